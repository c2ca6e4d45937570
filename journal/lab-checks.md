# Checks that can fail

Several checks of the lab passed whatever the mapper did. Each took an input from the mapper, or read "nothing seen" as "kept".

| Check | How it passed wrongly | Now |
|---|---|---|
| Recall | With `window.start` before the network's start, no link was stable, and 0 of 0 passed | The window must lie within the sweep on the harness's clock, and a network with links must have a stable one |
| Delay | Not judged above 5 ms of lag, which every full-size run had | Always judged |
| Absences | Exempt above the mapper's own `max_link_delay` | Exempt only above a stated horizon, and never below 10 s |
| Budget | Read from the coordinator's record | From the scenario and the operator's flags |
| Saved | Kept after checking no acknowledgement | Reported as not checked |
| Verification | Never called | The harness verifies the evidence archive itself |

`simulate --verify` is off by default, because the verifier needs the snapshot before the events, so all of them stay in memory.

## Stalls

An interval counted only if it *ended* within 10 s of the fault's end, so the longest stalls read 0. It now counts if it starts by then.
That would charge a small sweep's wait for channel expiry to a fault. Options:

- Ignore all gaps before the expiry. That hides every stall in the first minute.
- Take the wait from the mapper. A new leader extends the wait, and would call the extension planned.
- Chosen: a gap is planned if the last progress shows nothing left but second proofs, and only until the true expiry after the
  emulator saw the first message. Time without a leader counts even then.

A remaining weakness: the latency of the first exclusive batch, a few seconds, is charged to a fault that is active then.

## Edge lists

The loader took the first two fields of a line, so `a <----> b` gave a star and a pandas index became a peer. A header now selects
the columns. Without one, refusing every third column would refuse ordinary weighted lists, and refusing a first column that counts
upward would refuse a sorted ring. The loader compares value sets instead: the two ends of links draw on one set of ids.

The first version searched for the header from the fifth row upward. Generated variants of the samples showed that it then took a
damaged first link for the header, and that full-width digits made an extra peer.

## What the harness costs

One run of `observatory` on one 8-core machine, with profiling on: 53 of the lab's 793 CPU-seconds. Of 45 s of samples:

| Part | CPU-seconds |
|---|---|
| Proxies, mostly their system calls | 16 |
| The Go scheduler, waking and parking threads | 10 |
| Decoding the observations that are read back | 4.7 |
| Snapshot downloads, scoring, verification | 1.8, 1.7, 1.4 |

Polling, the first suspect, is not among the large parts. `run` now uses one scheduler thread during the sweeps. In three alternating
15 s runs with 20 probers on a saturated 8-core machine, the harness fell from 1.6, 1.5 and 1.5 s to 1.4, 1.3 and 1.5 s. The gain at full
size is not measured. Delivering on a coarser time grid would merge writes, but would change the emulated delay.

Eight busy processes on 8 cores got 337 CPU-seconds in 103 s of a full-size sweep: 41% of the machine, not half.
