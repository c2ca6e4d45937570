# map-26: links that are newer than the fills stay undecided (fixed)

**Found by** simulations of reused channels.

**Symptom.** `observatory` has about 98.8% of the instant's links, where the map conditions require 99.5%.

**Cause.** A pair that first passes after the fills can be the path of a keeper that joined after them.

**Attempt, undone.** If no hidden relay was detected, a [control probe](bug-map-16.md) replaced the baseline. `observatory` at 1,500 peers then had 99.94% of the instant's links.
A model-run tester found a simulated `good` map with a false link under that rule: 20 peers with undetected keepers and 300% link churn an hour, seed 3078.
`TestControlProbeAdmitsNoLinkThatTheBaselineLacks` fails with the rule.

**With two [fill rounds](bug-map-29.md)** a link must be older than the second baseline, so the loss is about the same: `observatory` at 600 peers had 98.6% on seed 1, simulated.
Where churn keeps the first baseline in force, the links of both waits are lost. A third round after the instant could confirm the newer links. It was not built.

**Test.** `TestKnownBugLinksNewerThanTheFillsStayUndecided` (lab/calibrationtest).

**Since.** [Channel pairs](channel-pairs.md) have replaced the fill rounds, and the text above describes those.
