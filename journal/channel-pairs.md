# Channel pairs: one wait instead of two

**Problem.** A default map of `living` took 2,227 s on real processes against a limit of about 750 s, and lacked 5.5% of the links between reachable peers.
It waited twice for peers to forget a channel, and discarded every link that was newer than its baselines.

**The limit.** While neither end forgets a key, a non-expiring relay with two neighbors gives the same echoes as a link. So an end must forget a channel that it has relayed:
60 s to expire it, 600 s of ignoring it, and 60 s until ordinary hidden peers have lost the new seed. One pass and the horizon add about 30 s.

## The rule

A pair is a **filled channel** F and a **control channel** C. F is gossiped with a blocker at every sequence that its one batch will use, and left to expire.
C is gossiped in the same frames, and then only renewed at the reachable peers. After the wait F is seeded again. A hidden relay that still has the fill blocks F.
One that accepted the seed had lost or missed the fill, and so has lost or missed C. A link is published with

1. a proof on any exclusive channel before the instant, normally on C;
2. a proof on F after the instant; and
3. a pass on the C of that F, after F's seed has spread. At a sink that lacks the start of C, such as a joiner, `Has` shows that pass.

The design prescribed the first proof on C. Separating 1 from 3 loses nothing, because only 2 and 3 exclude a single relay. It makes a retry and a joiner's link the same case as any other.

## The order of the messages

A relay must never have all of C without the blockers of F, and F must be the more recently active of the two, so that a full pool evicts C first.

| Layout | Windows for a pair | Fails if |
|---|---|---|
| `[C, F, F]`, four times (the prototype's) | 4 | Nothing at limits of 3 or more. But it must precede the flood tests to end in time, and then closes the links of a hidden peer with a limit of 2. 100 pairs take 8 minutes. |
| `[C0, F0..F8]` | 1 | Any missed lower limit truncates F |
| `[F0..F8, C0]` | 1 | A small pool evicts F first |
| `[C1a, F0a..F7a, C0b]` | 1 | A peer that missed the previous frame relays F without C, so its neighbors store F first |
| **`[C1a, F2a..F7a, F0b, F1b, C0b]`** | 1 | See below |

In the chosen layout, each frame has the **body** of one pair and the **head** of the next. `C0` is the last message of a full frame, so a peer that has it accepts a whole body in one piece,
with C before F. A peer that misses or truncates a head has a gap in both channels, and relays nothing of the body. If a frame has no body, filler on a spare channel gives it the same length.
Below a budget of 8, heads and bodies take separate frames, and a head is padded to the length of a body.

What remains needs a hidden peer whose limit is exactly one below the frame's length, and which all flood tests have missed. It relays a body's F without its C. A second, non-expiring, hidden peer behind it
must then have a pool that overflows within 8 messages of the seed, and be offline from the seed to the probe on C. Any short echo of a fill frame discards its pairs.
