# sweep-3: an offline peer blocked the tests of all later peers

**Found by** model-run testers of the maps and of the budget (`offline_peer_blocks_calibration.py`, `dead_listed_peer_blocks_joiners.py`).

**Symptom.** While one tested peer was offline and listed, no joiner was tested.

**Cause.** A joiner's claim waited without a timeout until every listed, tested peer held the current identity keys.

**Fix.** It waits 8 s, or 38 s after a change among the probers. The offline entry is then treated like an unlisted one: on its return it gets no message until
a query shows that no other id has claimed its peer. That query also took the entry's own keys for another's if their answer had been lost, and refused the
sweep. It now asks for the entry's own claim first.

**Attempts.** With 8 s in every case, stress seed 92 was refused with `unresolved_alias`: while half of the probers were cut off, an alias claimed a peer. It
now publishes, and 90 runs of that network with such faults had no refusal in their first 90 s.

**Tests.** `TestListedPeerThatIsOfflineDoesNotBlockTheTestsOfLaterPeers` and `TestPeerThatReturnsWithItsOwnUnconfirmedKeysIsNoAlias` fail without the fix, and
`TestClaimsWaitUntilTheConnectionsOfFailedProbersHaveClosed` with the first attempt.

**Rerun.** Both cases publish 196 of 200 links, with every joiner mapped.

**Cost.** If a peer is offline under one id and reachable under a new one, the return of the first refuses the sweep, as it did for an unlisted id.
