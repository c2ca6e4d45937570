# map-26: links that are newer than the fills stay undecided

**Found by** simulations of reused channels.

**Symptom.** `observatory` had about 98.8% of the instant's links, where the map conditions require 99.5%. `living` was `degraded`.

**Cause.** A pair that first passes after the fills can be the path of a keeper that joined after them. The risk that called for a second baseline counted every hidden peer as a keeper.

**Fix.** No such keeper carries a [control probe](bug-map-16.md). If no hidden relay was detected, that probe replaces the baseline for a pair of two of its peers.
Control probes of pairs without a link also show how many relays are keepers, so a large network without any needs no second baseline.
With detected relays, newer links stay undecided: an older keeper could carry their control probe.

| Simulated at 1,500 peers and 13,000 links, seed 1, before the fix of map-8 | Seconds | Stable links | Grade | |
|---|---|---|---|---|
| `observatory` | 972 | 100% | `good` | 99.94% of the instant's links |
| `living` | 1,257 | 100% | `good` | One baseline |

**Test.** `TestLinksNewerThanTheFillsArePublishedWithoutHiddenRelays`, whose case had 96.25% of the instant's links before.
