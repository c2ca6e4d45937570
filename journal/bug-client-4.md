# client-4: every host of an address array got the last port

**Found by** a model-run tester of the clients (`address_array_takes_last_port.py`).

**Symptom.** With `address=addresses.host,port=addresses.port`, an opted-out peer was mapped, and a live one was not.

**Cause.** An entry was flattened to paths and values, and the record kept one port.

**Fix.** Each value keeps its array indexes. A host gets the ports of its own, an enclosing or an enclosed element, which also pairs parallel arrays. An entry with a host that has no port, or with two different ports in one element, is skipped and counted.

**Cost.** None.

**Tests**, failing without the fix: `TestEachHostGetsItsOwnPort`.

**On real processes.** The case passes.
