# sweep-18: one peer that stored nothing refused the sweep

**Found by** a model-run tester of the core (`core-non-storing-peer.py`).

**Symptom.** From second 30, one peer of 60 ignored the probers' messages. The sweep was refused with 8 of 199 links proved twice.

**Cause.** As in bug-sweep-2.md, it stayed a member that was never staged. Its writes were answered, so that fix missed it.

**Fix.** A peer that lacks the versions that it has answered for gets a message on a new channel every 5 s. That tells it from a peer that has only lost the
batch's channel. If it stores none of 6, the leader disconnects it.

**Tests.** `TestPeerThatRejectsMarkedMessagesCostsOnlyItsOwnLinks` with `ErrFrameIgnored` fails without the fix, and passed on 10 seeds.

**Rerun.** A `degraded` map with 196 of 200 links.

**Cost.** One message, within the budget, to each peer that has lost a channel. Simulated sweeps with such a peer took 119 to 136 s, against about 80 s if it
stored nothing from the start.
