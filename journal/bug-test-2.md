# test-2: gaps in the generators and the scorer

Found by a model-run review of the tests. Partly fixed.

**Done.** The scorer ignored a false absence unless the link lasted the whole window. It now counts any link of the instant, unless it both
opened and closed inside the window. `TestEachDefectFailsOnlyItsCondition` shows it. The simulator can stall or reject the probers'
traffic to peers alone, and `TestExhaustiveSearch` includes moves and restores.

**Open.** The scorer does not judge the grade. The existing random generators still draw no hidden-only keepers, rare peer classes,
changing latency, probers that lose only their peers, or restores. No expected-to-fail test covers these gaps.
