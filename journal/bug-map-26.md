# map-26: links that are newer than the fills stay undecided (open)

**Found by** simulations of reused channels.

**Symptom.** `observatory` has about 98.8% of the instant's links, where the map conditions require 99.5%.

**Cause.** A pair that first passes after the fills can be the path of a keeper that joined after them.

**Attempt, undone.** If no hidden relay was detected, a [control probe](bug-map-16.md) replaced the baseline. `observatory` at 1,500 peers then had 99.94% of the instant's links.
A model-run tester found a simulated `good` map with a false link under that rule: 20 peers with undetected keepers and 300% link churn an hour, seed 3078.
`TestControlProbeAdmitsNoLinkThatTheBaselineLacks` fails with the rule.

**What is kept.** Control probes of pairs without a link show how many relays are keepers, so a large network without any needs no second baseline.

**Test.** `TestKnownBugLinksNewerThanTheFillsStayUndecided` (lab/calibrationtest).
