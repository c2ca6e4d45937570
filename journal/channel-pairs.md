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

The [order of a fill's messages](channel-pair-order.md) and the [time of the flood test](flood-test-time.md) have their own entries. [Where the time goes](main-job-time.md) has the result.
Figures below are simulated, and from single seeds unless stated.

## The stages

The sequence of a sweep had no type. It was spread over three structures, and a round ended by saving a synthetic alarm. It is now one transition function, `chooseNextStage`,
over saved events and the executor's description of its supply. A new leader replays the events and takes the same transitions. Saved stage events serve only the progress and the time table.
That step alone changed no timing. The baselines, the control probes and the joiners' risk model were deleted with the fill rounds.

| Choice | Alternative | Why |
|---|---|---|
| F repeats the plan of its C batch | Plan F anew | The same roles give the same order of arrivals, so nearly every probe passes twice, and the two transits need no offset. F also needs no result of C. |
| The instant follows C at once, and the rediscovery fills the 60 s until F is usable | C just before F | The rediscovery takes 30 s, which would otherwise follow F |
| Half of the pairs are decided in open batches | All in exclusive ones | Hidden peers show only in open batches, and their count had no upper bound |
| Four layers with two sink roles | Five with one | Full `living`, two seeds: 889 and 865 s against 900 and 874 s |

## What failed

| Attempt or omission | Effect | Now |
|---|---|---|
| Requesting a proof again whenever a vanished peer voided it | 41 million pairs were undecided after 90 s of discovery | Such proofs are left to the screening |
| Waiting for every candidate to be screened | With non-expiring relays each batch adds candidates, so the stage never ended | Pairs that pass again after the screening began are not awaited. A stage also ends on a plateau. With 800 peers that cut 1,317 s. |
| A pair for each link of each joiner | One joiner used up the supply | The last spares are kept for members |
| The refresh took its time from the latest event | Without peer churn no event follows the screening, so it repeated no absence: 58% of the instant's links at 300% link churn, in a `good` map | It takes the time from the supply: 100% on that seed |
| Reachable non-expiring peers were no members | They copied markers on C, voided the same proofs on every pair, and the sweep waited again for ever | They hold blockers, except on an F whose fill they have |
| Screening with the permanent origins | On 56 peers nearly all were origins, so a relay always copied its nearest neighbor: 28 of about 51 false pairs survived | Without them 19 survive |
| All idle peers as origins, which the prototype used | No change in 12 small maps, because a full pass leaves few peers idle. In a sparse retry a relay still copied a near end. | Deleted |

## The risk of two paths

The estimate is (pairs that passed on C and then failed) times (the chance that such a pair passes on F). Its first form was five times too high on small networks:
220 maps had no false link against 6.5 expected, and 55% withheld links. Each of these steps was measured on the same seeds:

| Step | Network | Before | After |
|---|---|---|---|
| A prior from the number of hidden peers, instead of half a hit | `clustered`, 1,000 peers, none hidden | 0.074 | 0.011 |
| Refutations on F are no closures | 56 peers, 30% non-expiring | Closure rate of 110% an hour, true 5% | 5 to 12% |
| A return needs a pass on C | 80 peers, 10 relays with two links | 0.14 for reopened links | Under 0.001 |
| The census is repeated while that may avoid withholding | 56 peers | 2 of 6 maps withheld links | 0 of 12 |
| The higher of a clustered and a random model, instead of their sum | 40 peers, 100% peer churn | 0.21 and 0.28, refused | 0.08 and 0.13, published |

A hard limit on the change of the transit loses true links: one beside a faster path through an old relay differs on every pair. So a slower replay alone withholds a link only if the census has a hit.

**Too high at first.** At 180% link churn an hour the census counted new links and the failures were closures. Their product was the risk of reopened links a second time, 0.11, and the map had 71% of the instant's links.
A [control probe of each hit](main-job-table.md) now tells the two apart.

## Links that reopen

That risk is proportional to (time from the first proof to the instant) times (time from the instant to the second). On `clustered`, 2,400 peers, the passes on C and F take 32 s each, because they have four layers and share their time with the seeds.

| Order | Expected false links | Stable links |
|---|---|---|
| C as soon as it is usable | 0.15 | 52% |
| A pass of stars on ordinary channels on each side of the instant | 0.076 | 85% |
| Strict probes in those passes, which are overtaken less often | 0.059 | 96% |
| They miss 0.5% of the links instead of 2%, and the second follows the order of the first | 0.053 | 98% |
| Census hits do not count where no relay shows | 0.048 | 99.99% |

That is seed 9106, on which the steps were tuned. Seed 9107 had 0.058 and 94%, and a test with other settings 98.4%. Sampling now starts if the closure rate's bound is 1.1 times its estimate, instead of 1.2.
Seed 9107 then has every stable link after 1,286 s, and the new seed 9108 after 972 s, without sampling. Release 8c0d70b had every stable link of seed 9106, after 2,625 s instead of 975 s.
Each of these passes still takes 24 s, against 17 s in a sweep without pairs.
