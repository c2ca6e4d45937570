# sweep-11: a peer that changed its id raised a keeper alarm

**Found by.** A model-run tester of the maps (`id_change.py`).

**Symptom.** The sweep measured again on reused channels, as did all sweeps of the next 30 days.

**Cause.** The peer was a member under its former id, so under the new one it relayed without being a member.

**Fix.** That is no sign of a keeper if a member of the batch has shown nothing since the new id first answered. The proofs account for that member, which has the same links.

Suppressing the alarm alone was wrong: 18 of 20 simulated maps then had the peer twice, which the second measurement had prevented. The possible former ids are now `unknown` in the map, without links.

**Test.** `TestPeerThatChangesItsIDRaisesNoAlarmAndIsMappedOnce` (`internal/lab/calibrationtest`) failed in all six cases before the fix. In 42 simulated sweeps with a change between 12 and 74 s, none had an alarm, a duplicate or a false link.

**Rerun.** `id_change.py` had no alarm, and mapped no peer twice.

**Cost.** The peer's links are undecided if its id changes shortly before the second proofs. A true keeper that first answers after a member has vanished raises no alarm by this sign; its expiry test and the canaries still can.
