# map-33: a peer that remains reachable only under its alias loses its links (fixed)

**Found by** a model-run tester of the maps, on real processes.

**Symptom.** The mapped ids of 2 of 30 peers stopped answering and left the directory in mid-sweep, while their aliases stayed. The maps had 56 to 63 of 70 stable links, and were `good`.

**Cause.** Probers close an alias's connections for the rest of the sweep. The grade had two faults. It took the peer for departed.
And it counted only candidate links: in the tester's case the ids died after calibration and before the first probe, so none of their 14 links was one.
Only the limit of 10% unknown peers applied. The same held for any listed peer that the last measurement never probed, such as one that stopped answering in an earlier fill round.

**Fix of the grade.** A peer counts while any of its ids is listed. The links expected among the unprobed pairs of such peers count toward the limit of 0.5% (`estimateUnprobedLinks`).
The estimate is the density of the probed pairs, or the candidates that a baseline had there if those are more. Joiners, departed and silent peers, and dead entries do not count.

**Cost.** More maps are `degraded`: those with a few reachable keepers, and those whose directory still lists peers that left in mid-sweep, which look like live peers that refuse probers.

**Limit.** A hub that is lost before any probe counts at the mean degree. Among more than about 400 peers, one such peer leaves the map `good`.

**Rerun.** On real processes the tester's case has 56 of 70 links and is `degraded`, with and without reused channels. Its control has all 70 and is `good`.
The new reason is in none of 32 simulated maps of `peer-churn`, `crawled-directory`, `living` and `mixed-clients` at 120 peers.

**Fix of the links.** While a peer with aliases is unreachable, its probers dial its listed ids in turn. It keeps its index, its credits and its channels.
An earlier guess was that this needs a change of the control protocol and a new identity test. But an assignment already carries its entry, and an alias's id is no likelier to have passed to another peer than the first id, which is dialed again without a test.
Testing the alias as a new entry would give it no membership of the exclusive channels.

**Tests.** In `internal/sweep`: `TestLinksOfPeerWithListedAliasCountTowardTheGrade`, `TestLinksThatWereNeverCandidatesCountTowardTheGrade` and
`TestGradeUsesTheBaselineDegreeOfAnUnreachablePeer`. In `lab/calibrationtest`: `TestPeerThatRemainsUnderItsAliasKeepsItsLinks`.
