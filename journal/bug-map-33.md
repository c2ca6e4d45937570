# map-33: a peer that remains reachable only under its alias loses its links (open)

**Found by** a model-run tester of the maps, on real processes.

**Symptom.** The mapped ids of 2 of 30 peers stopped answering and left the directory in mid-sweep, while their aliases stayed. The maps had 56 to 63 of 70 stable links, and were `good`.

**Cause.** Probers close an alias's connections for the rest of the sweep. The grade took the peer for departed.

**Partial fix of the grade.** A peer and its candidate links count while any of its ids is listed, which degrades the map in the engine's test.
But a rerun of the tester's case on real processes still gave a `good` map with 56 of 70 links. That was not traced. Two unknown peers of 30 are within the grade's 10%,
and their ids may have died before any of their links was a candidate.

**Why the links stay undecided.** Two repairs were considered, and neither was built. Testing the alias as a new entry gives it no baseline and no membership of the exclusive channels, so none of its links could be published.
Dialing the mapped entry under the alias's id needs a change of the control protocol, and a new identity test before the first message, because that id may by then belong to another peer and its budget.
The next sweep maps the peer under its remaining id.

**Tests.** `TestLinksOfPeerWithListedAliasCountTowardTheGrade` and `TestKnownBugPeerThatRemainsUnderItsAliasLosesItsLinks` (sweep).
