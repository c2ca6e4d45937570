# map-6: maps without half of their links are graded good

**Found by** model-run testers of the budget and the maps.

**Symptom.** A `good` map had 99 of 300 links when a region's probers reached no peer, and 73 of 200 when addresses were stale for the first 3 s.

**Cause.** The grade leaves dead entries out, and live peers passed as dead in two ways. Only an entry's owner and witness dialed it. And the roster
compared only ids, so a corrected address was never dialed.

**Fix.** Every prober tries an entry whose dial has failed, as a [substitute](bug-sweep-1.md). If the entry's own probers reach no peer at all, the first batch waits for the first of those dials.
A change of an id's addresses is a saved roster event, which the leader passes on to the probers. Evidence archives omit it, like all addresses.
The rules of the grade are unchanged: an entry that no prober reaches is dead.

**Tests.** In lab/simulator, each failing without the fix: `TestOtherProbersServeThePeersThatAProberCannotReach`, `TestPeersThatOnlyTwoProbersReachAreMapped`,
`TestEveryProberDialsADeadEntryButOnlyTwoKeepRetrying` and `TestCorrectedAddressesAreDialed`, which had 73 of 200 links.
`TestChangedAddressesAreStoredButAreNoEvidence` (storage/archive) guards the archives.

**Rerun**, without reused channels. `unreachable_shard_is_not_offloaded.py`, also with `--mid-sweep`: 300 of 300 links. `changed_address_ignored.py`: 200 of 200.

**Cost.** More dials of dead entries: 19,880 dials instead of 16,343 in a simulated sweep of 1,500 peers and 6,000 dead entries, which took 78 s both times.
Stored roster events have one more optional field.

**Limit.** A prober tries 20 such entries a second, and more after each success. With thousands of dead entries, a short sweep can end before every prober
has tried each. A peer that only a few probers can reach may then stay `unknown`, and count as dead.
