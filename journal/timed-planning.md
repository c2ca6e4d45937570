# Timed planning, stars for hubs, and phases without a drain

With strict second proofs, networks with hubs or a high degree needed 1,100 to 2,200 layers, against 260
for the even one. A sweep also drained its pipeline twice.

Unless stated, figures come from a **model**: a scratch program that runs the real engine on the lab's
generated networks, computes each batch from shortest paths with jitter, and has no churn or loss. Its first
version released a batch every 1.2 s; a later one every 1.3 s, with a slower start. Compare figures only within a
row. A figure is one seed, and the same settings vary by about 4% on hub networks.

| Name | Network |
|---|---|
| even | 3,000 peers, mean degree 17 |
| dense | 3,000 peers, mean degree 80 |
| hubs | 4,000 peers, power law up to degree 500 |
| goerli, long-tail, low-budget | those scenarios |

## What each change gained

| Change, each on top of the last | Measure | even | dense | hubs | goerli | long-tail | low-budget |
|---|---|---|---|---|---|---|---|
| None | layers before the instant | | 1,363 | 695 | 945 | 976 | 183 |
| Use every hit; exclusive batches before the instant no longer force a third proof | the same | | 953 | 523 | 579 | 829 | 135 |
| None | layers after the instant | 79 | 764 | 433 | 1,291 | 528 | 69 |
| Rechecked stars | the same | | | about 300 | about 440 | about 470 | |
| Timed proofs | the same | 71 | 360 | 227 | 336 | 353 | 48 |
| Five layers and two sink roles in a proof pass | the same | 44 | | | | | |
| The same | seconds in all | 77.8 to 74.2 | | | | | |
| Constants from a random search | seconds in all | 72.8 to 67.6 | | | 204 to 181 | | 171 to 164 |
| Best of 17 orderings | seconds in all | | | | 182 to 174 | | |

The 953 of dense was measured with timed proofs already on.

## Timed proofs

The planner treated every known link as a path that a marker will take. But a sink keeps the first marker, and
after discovery the delay of every link is known. Excluding only the earlier neighbors halves the peers that a sink
closes, and lets closed peers be sinks, which gives the greedy choice far more candidates. We estimated 2 ln(d)/d
sinks for each peer in a layer, against ln(d/2)/d: 0.11 against 0.046 at degree 80. The first run gave 0.11, and
the search 0.15 at full size (266 layers for a million links), where sink roles bind.

That is about what rising ranks promised for the same pass (226 messages, in an untimed model), without a new
kind of batch. So rising ranks were not built.

It needs the same origins in every batch. A margin of 1.5 mean errors lost 1.2% of the probes on dense, and 2.2
lost 0.4%. **We expected the narrow margin to win.** The wide one was faster or equal on every network, because a
lost probe also spoils the winner's proof, and its retry comes three batches later.

## Stars

Each late star restarts the 10 s wait for the horizon of its rechecks: two runs of hubs took 146 and 160 s for that
reason. So the threshold applies to a peer's outstanding requests, not its degree, and doubles once rechecks start. Strict
proofs have a tenth of a star's priority, so they are left for that wait, which gained 3 to 7 s. Load limits from 40 to 120 were within 4 s.

## The search

Each of 330 runs for each of five networks drew all 25 constants at random, and an additive fit gave the effects.

| Constant | Better value | Gain |
|---|---|---|
| Layers in an exclusive batch | 7, not 8 | 11 to 12 s on hubs and goerli, 3 s on long-tail; a loss of 2 s at degree 60 |
| Price of a hub's strict proofs | 0.02, not 0.5 | 5 to 8 s with hubs |
| Share of peers that close between rankings | 0.12, not 0.33 | 1 to 7 s |
| Price of proofs against discovery | 1.5 to 5, not 0.5 | up to 5 s |

With 8 layers a peer is a sink only in every other batch, and the few hubs that hold all the remaining work then
run out of roles. A higher price for all proofs starved a joiner's pairs during a pass, so only first proofs and stars have it.

## What failed

| Idea | Result |
|---|---|
| Adjacent sinks in discovery, priced by each peer's recent hit rate | 1 to 6 s slower, and up to 17 s at a low price |
| Half of the early sources as blockers, since 45% of the first hits repeat a link | the same, or up to 4 s slower |
| Discovery among hubs first, by a power of the degree | the same, or slower |
| Probing stars that still await absences, near the end of discovery | 0.7 s faster on even, up to 5 s slower on goerli |
| Lowering each source to the level that it needs, then inserting sinks between levels | goerli the same, hubs 159 to 156 s; not worth 100 lines |
| Stars over undecided pairs | the same, or 2 s slower |

## The instant

The leader used to wait for the batches in flight, on a forecast of their outcome. The engine now asks for the instant
when the applied results suffice, and the three batches that straddle it show absences. If more than 0.09% of the links
turn out to lack a first proof, it places the instant again. A limit of 0.06% cost an overloaded real run 45 s for
a map that would have passed.

A link is false if it closes and reopens around the instant, with a chance proportional to the product of its two
proofs' distances from it. On 400 small-world peers with all links replaced each hour (simulator), the mean product was 211 s².
We assumed that the wait for an exclusive channel would leave time for a refresh, but discovery fills that minute. Nor
did the sweep see the churn, because it probed no link twice. Samples in free sink roles now measure it, and a refresh that the instant waits
for gave 58 to 62 s². Keeping every batch of that refresh full, oldest links first, gave 50 s².
False links fell from 63 in 120 maps to 20 in 240. Continuing the refresh into the first exclusive batches gave 18 in 240, which is within chance.
So did 240 new seeds, as 7 and 11 in their halves, with 26 expected.

The refresh does not save every network. With 20,000 peers, 800,000 links and hubs, at the default churn, a sweep took 923 simulated
seconds and was refused with 0.098 expected false links (one seed). Its second proofs alone take over four minutes.

## Peers that leave

The model has no churn, and predicted about 235 s for `long-tail`. The simulator took 247 to 373 s on eight seeds, with a mean of 307 s.
A member of the exclusive channel that leaves with undecided pairs voids most proofs until the channel changes, and the
planner repeated those proofs for up to 100 s, ahead of discovery. Giving them the lowest priority brought the mean to 291 s.

Two further losses showed in one run. Fifteen void links, where ten could be left over, held the instant for 40 s. And with a
relay detected there were no churn samples, so the closure rate was estimated 15 times too high and caused a refresh.
With both fixed, the eight seeds took 243 to 346 s, with a mean of 285 s: still above the target of 225 s. The larger leftover
has a price: the lowest recall of stable links was 99.915%.

## Lower bounds

Full size, in the model. A batch is 7 layers with one sink role for each peer, or 5 with two.

| Term | Bound | Measured | The gap |
|---|---|---|---|
| `observatory`, second proofs | 4.3 batches of sink roles | 8 to 10 | A layer holds 28% of the peers as sinks, not 40%; the last batches are not full |
| `dense`, second proofs | 20 batches | about 45 | The same, at 15% |
| `observatory`, first proofs | 8.7 batches of hits | 37 to 41 | 45% of the early hits repeat one in flight; a sink that is hit decides no pair |
| `dense`, first proofs | about 640 layers | 993 | The bound integrates (ln u + 0.58)/k hits a peer and layer, for u unknown and k known links. It has no repeats and no wrong candidates |
| `hubs`, first proofs | about 300 layers | 784 | The bound is the 2,890 links among the 175 highest degrees at the 10 sinks that a layer holds there. Their absences need the same layers |
| Hubs, after the instant | 13 s for a recheck and its horizon | 55 to 65 s | Stars 25 s, rechecks 12 s, and links between hubs, which stars do not speed up |

Discovery among hubs is now the largest term, and none of the ideas above moved it.

## Planning time

At 100,000 peers on 8 cores, a plan took 0.77 s on average and up to 2.2 s. Coarser rankings for large rounds,
no second scoring of an unchanged sink, merged levels in predictions and a bounded row scan gave 0.62 s and 1.3 s;
the first run shared its machine. A result takes another 0.45 s. So the engine keeps the pace of discovery, but not
quite of the five full batches of second proofs. A third of a plan is the sequential choice of sinks.

The live heap peaks at 1.8 GB, of which the pair table is 1.25 GB. Rows become lists only near the end of discovery, so
that shortens scans and frees memory for the second proofs, but hardly lowers the peak. A triangular table would halve it,
and make half of each row a column.
