# client-21

**Found by** a model-run tester of the clients.

**Symptom.** Host and port arrays of different lengths lost ports.

**Cause.** They were paired by index.

**Fix.** With different lengths, each host gets every port.

**Tests**, failing without the fix: TestArraysOfDifferentLengthsGiveEachHostEveryPort.
