# client-10: findings stated as exact, and biased lifetimes

**Found by** an earlier model-run audit, which recorded it in findings-as-bounds.md.

**Exact findings (fixed).** On 5 of 6 simulated networks of 30 peers with one hidden peer, the sweep detected none, and the largest component was stated
as exact although it was too small. A hidden peer with one link relays nothing, so no sweep can exclude it. Every finding now has its bounds.
`TestFindingsAreBoundsWithoutDetectedHiddenPeer` fails without the fix. Two tests that expected exact values now expect bounds.

**Old refusals (fixed).** See client-1.

**Lifetimes (open).** With consecutive simulated sweeps the mean lifetime was 1.579 h for a true 0.675 h; with 15 minutes between them, 1.146 h for 1.068 h.
A published link has lasted until its second proof, and one that ends inside the later window is often undecided, so the ends inside windows are missed while
their time is counted. No fix has been tried yet. One would count only the time in which an end shows.
`TestKnownBugLifetimeIsOverstatedByConsecutiveSweeps` shows it.

The bias of broadcast times and of the hidden-peer estimate has not been measured again.
