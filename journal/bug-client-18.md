# client-18: installing a coordinator again revived a replaced token

**Found by** a model-run tester of the operator's tools.

**Symptom.** After the documented replacement of the admin token and a documented move, the old token downloaded a backup from the moved member.

**Cause.** The steps updated the digests on the nodes, but not in the directories from which nodes are installed.

**Fix.** The documented commands now update those directories, and the nodes are installed from them. The documented environment file, which can hold a directory key, is no longer world-readable.

**Cost.** None.

**Tests**, failing without the fix: `TestDocumentedTokenReplacementUpdatesNodeDirectories`, which runs the commands of docs/security.md.
