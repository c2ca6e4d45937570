# client-34: `sweep follow` failed at once if it started in an outage

**Found by** a developer, from a model-run tester's lead.

**Symptom.** On real processes, it exited with 1 when it started 2 s before the coordinators.

**Cause.** The 5 minutes counted from the last answer, and the search for the latest sweep had no retry.

**Fix.** Both requests use `Client.RetryDuringOutage`, which prints its first error as a warning.

**Cost.** With a wrong address, the command warns at once but fails only after 5 minutes.

**Test.** `TestFollowStartsDuringAnOutage` (`internal/cli`) fails without the fix. The case passes on real processes.
