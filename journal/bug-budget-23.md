# budget-23: gap frames close the links of a hidden peer whose flood limit is 1 (partly fixed)

**Found by** a model-run tester of the fix for budget-22, on real processes. 2b2f35d has it too.

**Symptom.** About 18 s into a default sweep of 30 peers, 11 to 15 links closed, on 4 of 5 seeds. The sweep should have been refused.

**Cause.** A [gap frame](gap-frames.md) has two messages, so it exceeds that limit. The first truncation frame and two gap frames are three seconds with drops. A short echo did not stop the gap frames.

**Fix.** With reused channels, a short echo of the first gap frame ends them. The second truncation frame then tests that origin after the penalty period, and all origins follow at the limit that it measures.
Ending them after any short echo saved no further link on 60 seeds: the second gap frame has already closed the links.

**Rerun.** On real processes, seeds 35 and 44 are refused after 77 s without a closed link. Seeds 34 and 36 still close 11 and 15 links.

| Hidden limits among 20 peers, on new seeds | Simulated sweeps | Closed links before | After |
|---|---|---|---|
| 1 | 50 | 35 sweeps | 28 |
| 2 | 40 | 11 | 11 |
| 5 | 29 | 7 | 7 |
| 8 and 2 | 60 | 16 | 15 |
| 8 and 4 | 60 | 11 | 11 |
| 8 and 4, only seeds whose first gap frame has a short echo | 175 | 27 | 28 |

**What remains.** Links still close if neither the first frame nor the first gap frame shows the peer, or if the second frame then misses it. A sweep without a short echo continues at its full budget.
The sweeps that the fix refuses have drops beyond the exemption. A first sweep with `--reused-channels=false` is unchanged.

By reasoning, a test with at most two frames in a penalty period would close no link, but 64 origins would add over 30 minutes to every sweep. It would save only peers that some echo shows.
Of 36 sweeps that closed links on seeds 0 to 59 before the fix, 26 had no short echo, although closed links can hide later ones.
A peer on no fastest path shows in no such frame, and the batches then close its links: see [budget-5](bug-budget-5.md). Only one message a second on each link is safe for an unknown peer, and a sweep needs 3.

**Cost.** None without a short echo of the first gap frame. With one, all origins are tried after the second frame, so the batches can start later.
An origin with a short echo is tried once instead of twice. With limits of 8 and 4, 4 seeds began to close links and 3 ceased to, which is too few to show or exclude a small loss.

**Tests** (lab/audittest). `TestShortEchoOfTheFirstGapFrameClosesNoLink` fails without the fix. `TestKnownBugGapFramesCloseLinksAtAFloodLimitOfOne` shows what remains.

On real processes the outcome of a seed varies. In a model-run tester's repetitions with the fix, seed 44 closed links in 7 of 8 runs, and seed 35 in 2 of 7.
