# geth-75: parallel hidden relays that reject nonce gaps fake a link

A proof assumes that a hidden node keeps an origin's version. One that has the delayed class rejects the origin's release. If it also rejects the version behind that gap,
as Nethermind does while its pool is full, it later carries the delayed node's version. A false link needs that in every layer and both directions, and so two such relays
that each have few links and are near a different end.

[cut-layers-leader.md](cut-layers-leader.md#hidden-relays-with-other-rules) has the measured rate and the options.
