# client-55: a download erases the caller's buffer

**Found by** a model-run tester of the clients, against real coordinators.

**Symptom.** After a failover, `DownloadBackup` and `DownloadEvidence` succeeded, but a `bytes.Buffer` had lost its earlier content.

**Cause.** The client reset the buffer to discard a partial response.

**Fix.** It removes only the bytes that the failed attempt wrote.

**Test.** `TestFailoverKeepsTheEarlierContentOfABuffer` (client).
