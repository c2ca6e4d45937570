# map-29: a keeper that is disconnected during the fills is published as a link (fixed)

**Found by** reasoning about the fix of [map-16](bug-map-16.md), and shown in the simulator.

**Symptom.** A hidden keeper loses both of its links just before the fills, keeps its pool, and regains the same neighbors before the second seeds. A `good` map has its path as a link.

**Cause.** It has the control channels and no fill, so it relays every probe.

**Fix.** Every sweep has two fill rounds, and a link needs a proof in both. The second round's fills follow the first round's proofs, so a keeper that carried one of those has links again.
No single outage, partition, join or restart of any length covers both. The first round ends where its instant would be. Version 5 of the rules requires that pass.

**Cost.** One more wait of about 13 minutes, unless peer churn already caused it. A `--max-window` under 23 minutes is refused. A peer that is unreachable in either round loses its links.
On the network of [map-32](bug-map-32.md), seeds 4060-4071 took 1,692 to 1,750 simulated seconds instead of 943 to 1,002. At its 300% link churn an hour the maps have 8 to 41% of the instant's links
instead of 23 to 41%, and one sweep is refused because no link is old enough.

**Open.** A keeper with two outages still passes: it misses the fills of each round, is back with the same neighbors for the seeds and proofs of each, and gets a control channel in between.
`expected_false_links` does not count that. More rounds would only raise the number of outages. It is not shown to be indistinguishable from a link.

**Failed attempt.** After each fill, a prototype released the next sequence of all four control channels, each in a batch of its own, so that a keeper that is disconnected then has a gap in them.
Simulated on the ring of the tests, one run each:

| Keeper | False links without it | With it |
|---|---|---|
| Always connected | 0 | 0 |
| Disconnected for 10 minutes in each round | 1 | 0 |
| Disconnected for 10 minutes in the first round, and for 1.1 s at each fill of the second | Not run | 1 |
| Always connected, with a pool of 512 messages (a patched peer) | 0 | 1, in a `good` map |

No run had a flood drop, but the second round had 93 fills instead of 141. The last row rules the prototype out. A control channel that advances is more recently active than the fills,
so a keeper evicts those first, which undoes the fix of [map-16](bug-map-16.md) and needs no outage. Advancing it in the frame of each fill has the same order of eviction,
and takes a message from each fill, which a flood limit of 3 cannot spare.

Two designs avoid that, and were not built. Both kinds of control channel, with a probe of each link on each, would double the control batches and still admit the third row.
A new control channel that starts in the frame of each fill would exclude it too. But 141 such channels take over 2 renewals a second at every peer, and the rules would have to tie each control probe to the fill of a proof.

**Tests** (lab/calibrationtest). `TestKeeperThatIsDisconnectedDuringTheFillsIsNoLink`, whose outage after the control channels gave a false link before.
`TestKnownBugKeeperThatMissesTheFillsOfBothRoundsIsPublishedAsALink` is expected to fail. `TestOnlyLinksWithAPassInAnEarlierFillRoundVerify` is in `internal/sweep`.

**Since.** [Channel pairs](channel-pairs.md) have replaced the fill rounds, and the text above describes those.
