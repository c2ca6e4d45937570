# geth-76: a link that lasts only around the instant is called absent

The last receipt queries before the instant take a few seconds, and a new link needs a fetch to show. The next round tests the pair about 100 s later.
A link that opens in the first period and closes in the second is absent on both sides.

[cut-layers-leader.md](cut-layers-leader.md#false-absences) has the measured rate.
