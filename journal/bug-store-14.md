# store-14: a flipped bit in a spool file reaches inference

**Found by** a model-run tester of the operator's tools.

**Symptom.** After a restart, an observation with a flipped bit in a peer index was acknowledged, and the sweep was refused with `malformed_event`.
By reading, a flip that stays in range would have become evidence.

**Cause.** Spool files had no checksum.

**Fix.** Version 2 of the file has a CRC-32. A damaged file is logged and skipped. Its observation was not acknowledged, so the sweep repeats the probes.
Files of version 1 are still read, unchecked. They belong to ended sweeps if the upgrade takes place between two sweeps.

**Test.** `TestSpoolFileWithAFlippedBitIsNotLoaded` (prober/daemon) flips every bit in turn, and fails without the fix. The coordinator's upgrade tests submit the spools of earlier releases.

**Rerun.** `operator-spool-bit-flip.py`: published.

**Cost.** The spool file's format is version 2.
