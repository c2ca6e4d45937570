# Retracting absences

## Problem

A batch is checked about a second after its release and confirmed 10 s later. Planning cannot wait for that, so an absence counts
at once and must be undone if its sink does not confirm it. A late marker retracts one sink's absences, a failed prober thousands,
and a leader change those of whole batches.

| Option | Outcome |
|---|---|
| A second pair table with the confirmed absences | Rejected on paper: another 1.25 GB at 100,000 peers. |
| An undo log for each pending batch | Rejected on paper: the first batches each decide a dense share of all pairs. |
| Make every pair of the retracted layer undecided | Rejected on paper: a late layer covers mostly pairs that earlier ones have confirmed, so a leader change would undo much of discovery. |
| Keep every layer's verdicts, and compute the affected rows again | Kept. |

A layer's verdicts are its sinks, its sources and their levels: 10 bits for each peer, or 35 MB for a sweep of 100,000 peers. The
levels are stored as eight bit planes, so one comparison covers 64 peers. The same record tells whether a pair was shown absent
after a star, and lets a refuted link's history be rebuilt. A sink that decided no new pair costs no row.

`BenchmarkRetraction` applies one result among 15,000 peers, on one core of a loaded 8-core machine:

| Sinks retracted | 0 | 1 | 1,500 |
|---|---|---|---|
| Time | 4-6 ms | 4-6 ms | 0.31-0.35 s |

## Cost at scale

The events of one simulated sweep each, without horizons, replayed into an engine on a loaded 8-core machine:

| Network | Apply, CPU s | Live heap at the peak, MiB | With the snapshot, MiB | `BuildSnapshot`, CPU s |
|---|---|---|---|---|
| `large` | 68 | 1,639 | 938 | 33 |
| `dense` | 37 | 661 | 1,047 | 38 |

On `large`, the pair table takes half of the time to apply and most of the peak. About 4 s of the snapshot collect proofs and
measure churn, in parallel, and most of the rest estimates delays. Trials and their indexes take about 350 MB.

## What went wrong

- The search for unaccounted carriers listed a peer's possible neighbors from the pair table, which already counts pending
  absences. A proof could then pass as confirmed too early. A unit test found it.
- A link slower than the check is absent, retracted and absent again without end. The stall detector took each round for progress.
- Such a link also looks intermittent, so relay detection waits for confirmation. Short sweeps then ended before a detection, counted
  the relay's pairs as reopened links, and were refused. A sweep now waits for the horizon while a detection is pending.
