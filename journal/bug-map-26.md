# map-26: links that are newer than the fills stay undecided

**Found by** simulations of reused channels.

**Symptom.** `observatory` has about 98.8% of the instant's links, where the map conditions require 99.5%. `living` is `degraded`. [map-2](bug-map-2.md) has the figures.

**Cause.** A pair that first passes after the fills can be the path of a keeper that joined after them.

**Open.** No sound rule is known that publishes such a link. `TestKnownBugLinksNewerThanTheFillsStayUndecided` is expected to fail.
