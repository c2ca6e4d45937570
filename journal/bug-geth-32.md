# geth-32: a paused settlement destroyed the sweep of a cluster with the same secret

**Found by** a model-run tester of the fix of [geth-26](bug-geth-26.md), on 4 real nodes with `--max-link-stall 0`.

**Symptom.** A leader was paused for 62 s during its settlement, while a cluster with the same secret started a sweep. It then had every batch of that sweep mined,
for 462,000 and 567,000 gas in two runs. The sweep was refused with `peers_unreachable`.

**Cause.** `FinishSweep` checked for other clusters only at its start, and then replaced every pending transaction of its accounts.

**Fix.** Each poll first compares the pending nonces with the recorded usage. On an unknown nonce the settlement waits until no other cluster sweeps, and then starts again.
The nonces that it saw before the wait count as known after it, so they are settled too. No clock is needed to detect the pause or the stall of the node.

**Rerun**, once each on 4 real nodes.
- The tester's case: nothing of the other sweep was mined in the 150 s after the pause. It kept running, with a peak of 10.
- With the other cluster's coordinator killed 60 s after the pause, the first settled all 693,000 gas of both sweeps within 105 s. No marked transaction was mined.
- A lone cluster settled a cancelled sweep in 18 s, without a wait.

**Cost.** An unrecorded transaction, such as an operator's transfer from one of the accounts, delays a settlement by at least 150 s by default. If the node's filter then fails, the settlement is left to the next sweep.

**Limits**, by reading. A poll that is paused after reading the accounts still sends its transfers for the known nonces. If the other cluster has staged a batch at those nonces, it can be released early.
The settlement before a sweep does not compare nonces: it stops at the next poll of its filter, which runs every 2 s.

**Test.** `TestStalledSettlementLeavesOtherClusterPending` stalls a read or a transfer, and fails in both cases without the fix.
