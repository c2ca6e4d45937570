# budget-4: drops among peers that all have the configured limit (partly fixed)

**Found by** a model-run review.

**Symptom.** Simulated for two minutes, 4 of the seeds 0 to 199 of `new-links.yaml` had one to three drops: 53, 64, 155 and 181.

**Cause.** A hidden peer behind slow links gains a fast one, and relays old and new messages in one second. Traces of the frames showed two forms.

1. The first test frame, which has the whole budget, skipped the path reserve after the beacon (seeds 53, 64 and 181).
2. The path reserve lets two batches take half of the budget each. In seed 155, a replacement of a third shared their second.

**Fix.** The frame now waits if the beacon's gossip left any peer unreached. The second form stays open without [reused channels](#the-sum-of-open-batches), as do networks to which the reserve does not apply.

| Attempt | Result | Why it was not kept |
|---|---|---|
| The frame always waits for the beacon | Small networks start about 11 s later. | Two tests of gap frames failed, and so did two [fault schedules](bug-budget-9.md#unexplained). |
| `CountOverlap` adds up all batches within the reserve | No drop on the 200 seeds, nor on 60 of the expected-to-fail test | With reused channels, 3 of 4 sweeps of this case were refused, against 1. The two tests of gap frames failed. |

**No mapper can prevent every case.** A path through hidden peers can take any time, and nothing shows it if it ends at a hidden peer. Each faster link that opens at that peer
delivers later messages beside those still on the older paths. For any schedule of more than `budget` gossiped messages, some delays and openings therefore put them all into one second
of an outgoing link. A reserve only covers an assumed delay and number of new links. The sum in the table covers 10 s, so the remaining drops within that time are a choice against refused sweeps.

**Tests.** `TestTruncationFrameSharesNoWindowWithALateBeacon` (lab/budgettest) fails on 4 of its 6 seeds without the fix. `TestBudgetHoldsAtPeersThatJoinOrGainLinks` runs with exclusive channels again.
`TestKnownBugNewLinkOfHiddenPeerCausesDrops` (lab/audittest) shows what remains.

**Rerun.** One of the 200 seeds, 13, has one drop, after 67 s.

**Cost.** Up to about 11 s at the start of a sweep on a sparse network with slow links or silent peers. Together with the changes of [budget-9](bug-budget-9.md), the median time to a map on 30 seeds of this case rose from 159 to 173 s.

## The sum of open batches

With reused channels, once a hit has been 2 s late, all open batches within the path reserve must fit into one flood window. Exclusive batches are not added up, because most hidden peers ignore them.
That removes the second form under the default settings. Simulated, on the network of the expected-to-fail test:

| | Before | After |
|---|---|---|
| Sweeps with drops in their first 8 minutes, of 30 | 21 | 0 |
| Whole sweeps with drops, of 6; all are refused for their churn | 6, with 196 drops | 4, with 82 |
| Seconds to a map at ordinary churn, 3 seeds | 1,297 to 1,462 | 1,360 to 1,432 |

The remaining drops were not traced. `TestBaselineCausesNoDropAtHiddenPeersThatGainLinks` (lab/audittest) fails without the change.
