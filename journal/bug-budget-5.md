# budget-5: a hidden peer's lower limit is missed, and its links close (partly fixed)

**Found by** an earlier audit, also on real processes.

**Symptom.** With one hidden peer of limit 3 among 40 peers with 300 links, 27 of 60 simulated sweeps kept a budget of 10, and closed 394 links in all.

**Cause.** A test frame shows a hidden peer's limit only if that peer is the first to deliver it to some other peer, and the test tried few origins. A joiner arrives after the test; that part was not reproduced,
because an emulated joiner has the class of the peer that it replaces.

**Fix.** With reused channels, which are the default, [gap frames](gap-frames.md) come from up to 64 origins on a network of any size, between the two full frames. They cause no drop at a limit above 1.
The second frame starts at an origin whose gap frame was short, and so measures the limit. Of the same 60 sweeps, 2 then closed links, 31 in all.

**Cost.** Simulated, one seed each: a map of 70 peers takes 1,005 s instead of 835 s, and at a budget of 3 it takes 2,554 s instead of 1,712 s. On 2,000 peers at a budget of 4, the first batch starts after 112 s.
Four tests of lab/calibrationtest reached their limits of virtual time for that reason. Those limits now add the time of the gap frames.

**What remains.** The test misses a peer that is on no fastest path from any of its origins, and a joiner. It is shorter with `--reused-channels=false`, or if faults end the gap frames of both full frames.

On a network of 16 peers with 40 links, 60% of them slower by up to 900 ms, 41 of 100 simulated default sweeps missed one hidden peer of limit 4, and closed links.
In all 41, every path through that peer was slower than another path, by 6 to 1,372 ms. Every peer on a fastest path was found. Further gap frames or origins therefore cannot help.

**Attempt: the same layer on two channels.** A prototype drove those 100 simulated networks directly, without the mapper. After one full frame, it released each layer on the frame's first channel and then on its last.
A layer had one source, and each other peer was a sink with a probability of 1 in 4. A hit on the first channel alone counted as a sign of a gap.

| Pairs of batches | 16 | 32 | 64 | 128 |
|---|---|---|---|---|
| Peers found, of the 41 | 26 | 31 | 36 | 39 |

It closed no link. Without a lower limit, 3 of 55 networks showed a false sign, and none did in three consecutive pairs. So the method works on this network, but it is not in the mapper.
It needs batches with layers that bypass the engine, on channels that survive faults. By estimate, 64 pairs at a safe budget of 3 add 26 minutes to every small sweep. Larger networks were not tried.

Untried: with reused channels, hidden peers that expire channels relay only the baseline, the fills and the seeds. A budget of 3 for those alone would protect every usable limit without a test, but needs another form of fill and a far longer baseline.

**No complete fix exists.** A hidden peer with one link relays to nobody, so no echo or answer depends on its limit, or on its link. Only a budget at or below that limit protects it.

**Tests.** `TestExtendedTestMeasuresARareHiddenFloodLimit` and `TestExtendedTestContinuesAfterALeaderChange` (lab/audittest). `TestKnownBugMissedHiddenFloodLimitClosesLinks` shows what remains under the default settings.

**With channel pairs** (simulated, 20 peers, hidden limits of 8 and 2, seeds 0 to 299): 71 sweeps closed links, against 64 under 8c0d70b, and 68 without the seeds that test the clocks.
The gap frames have the same origins. The seeds that differ are those where jitter decides whether the hidden peer delivers first, but 8 became worse and 1 better. No cause was found.
