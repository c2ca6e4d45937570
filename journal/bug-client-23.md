# client-23: the number of disconnected peers was stated as an upper bound

**Found by** a model-run tester of the clients.

**Symptom.** `what-if` and `rank` stated `at most 1` disconnected peer where the network had 2. The map was a small part at the edge of a sparse network.

**Cause.** A peer counts as disconnected if it is outside the largest remaining part. Hidden peers can make any part the largest.

**Fix.** No bound below all remaining peers exists. For any removal, a network can have more hidden peers than the map has peers, linked to each other and to one removed
peer only. Its map is the same, and the removal disconnects every mapped peer. The count is therefore `map_only`. The true statement, that the map's largest
part stays connected, is the `at_least` bound of the largest component beside it.

**Cost.** `bounds.disconnection` is never `at_most`. The counts and lists are unchanged.

**Test.** `TestDisconnectionIsNoBoundOnConnectedMap` fails without the fix. Three tests that expected `at most` now expect `map only`.
