# store-22: a process that `--members` replaced still votes (open)

**Found by** a model-run tester of the fixes of store-16 and store-18.

**Symptom.** c2 moved to A by `member replace`, and then to B by `--members`, while A kept running. c1 restarted with A in `--members`, or on an
empty disk with its original `--members`. In a partition, c0 and B published a map, while c1 and A elected a second leader that lacked it.
The first variant is in 6429855 too. The second is a regression: there c1 waited forever ([store-5](bug-store-5.md)).

**Cause.** `selectAddress` gives the record's address to a member whose configured address is no override, so c1 dials A while c0 dials B.
`applyOwnMove` ignores overrides since [store-18](bug-store-18.md), so A keeps its target and votes. Overrides have no order, and addresses may
differ between members, so the view does not show whether an override is a new process, another route to the same one, or a mistake.

**Fix.** None.

**Failed attempts.** Each brings back store-18: `TestOutdatedConfigurationOfOneMemberLeavesTheOthersAvailable` fails.

- A process applies the restart rule after a new override of its name. Neither variant gave the stale read within 60 s.
- A member whose configured address is no override dials an override. The variant with A in `--members` remained.

**Test.** `TestKnownBugProcessReplacedByConfigurationElectsASecondLeader` shows, in both variants, a linearizable read that misses an
acknowledged write. The case is `store3-override-splits-cluster.py`.
