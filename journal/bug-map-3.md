# map-3: a lost fill counted as a reused channel

**Found by.** A model-run tester of reused channels (`lost_fill.py`).

**Symptom.** With `--reused-channels`, a stall of 5 s between the probers and the peers put a hidden keeper's path into a `good`, verified map.

**Cause.** A batch is released after its staging timeout even if no peer is staged. A fill had no check and no result, so its channel entered the supply
without having reached a peer, and the verifier took the fill on trust.

**Fix.** A fill is checked and saved like any batch. The leader discards the channel unless the observations show the whole fill at most relaying peers.
A peer that they do not show is never a sink on that channel: a marker's last hop comes from a neighbor of the sink, and every neighbor of a peer that relayed the fill has got it.
Version 3 of the proof rules derives the same from the observations, and requires that the fill follows the latest baseline and covers the batch's sequences.
Requiring every listed peer was rejected on paper, because one offline peer would then block the sweep.

**Test.** `TestFillThatIsLostInAStallLeavesNoFalseLink` (`internal/lab/calibrationtest`) had a false link in 4 of its 6 cases before the fix. `TestOnlyObservedFillsVerify` (`internal/sweep`)
edits the fills in seven ways, of which version 3 rejects all. Version 2 accepts the map without any.

**Rerun.** `lost_fill.py` lost one fill, and published all 18 links and no false one. Of 288 simulated sweeps of 30 peers with six keepers, random stalls, restarts and wall-clock errors,
285 published, without a false link. One of those lacked 4 of 29 links and was `degraded`, after a stall of 20 s and a leader change just before its instant; that is not traced, and the seed is complete with the later fixes of other bugs.
One refusal followed 80 s without a usable prober, and two are described under [map-4](bug-map-4.md).

**Cost.** Proof rules version 3. The evidence gains one result for each fill, up to about 150 for each wait at the default budget, and `batch_count` includes them.
