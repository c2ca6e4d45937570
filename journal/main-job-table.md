# Default maps of uneven networks

**Problem.** With [channel pairs](channel-pairs.md), `living` met its limit, and networks with hubs, a low budget or much churn did not.
The limit of a row is 750 s plus 1.5 times the same seed's sweep without reused channels at 8c0d70b. All figures are simulated, and from single runs.

    gossiplab simulate SCENARIO --seed 44010

## Results

The changes were tuned on seed 42010. Seed 44010 was new, except that its `mainnet` decided the cap on the supply.
Build A filled with less margin above 96 pairs, and lacked the fixes for [faults](#faults-that-the-new-timing-exposed). Build B is c5dcc43, or differs from it by a rule that these sweeps do not reach.
Every map below met the map conditions.

| Row | 42010: limit, before, after | 44010: old sweep | Limit | Build A | Build B | Instant recall |
|---|---|---|---|---|---|---|
| `goerli` | 1,110, 1,426, 1,011 | 239 | 1,109 | 1,027 | 1,067 | 99.6% |
| `long-tail` | 1,195, 1,476, 1,151 | 275 | 1,162 | 1,066 | 1,103 | 99.5% |
| `low-budget` | 1,241, 1,955, 1,020 | 319 | 1,229 | 1,022 | Not run | 99.7% |
| `clustered` | 1,402, 1,016, 1,016 | 201 | 1,052 | 1,000 | Not run | 99.7% |
| `hidden-majority` | 992, not finished, 863 | 156 | 984 | 856 | Not run | 97.8%, `degraded` |
| `hubs` | 1,296, not finished, 1,263 | 349 | 1,274 | 1,145 | 1,224 | 99.5% |
| `supernodes` | 1,289, over 2,200, **1,328** | 355 | 1,283 | **1,492** | **1,514** | 99.3% |
| `living`, 3,000 peers, 180% link churn | 900, 966, **951** | | 900 | **916** | **951** | 95.1% |
| `mainnet` | 1,520, not run, **stopped at 1,565** | 537 | 1,555 | **A second wait, stopped** | **A second wait from 1,497 s, stopped** | |

Full `living` took 868 s with 99.4% instant recall on seed 42010, before the fixes for faults.
Thirty maps of `two-link-relays` from seed 45000 (build B) had no false link against 0.11 expected, and all had 99.9% of the stable links.
Thirty of `hidden-no-expiry` from seed 43000, before the fixes for faults, had none against 0.0007.

## Each change, on seed 42010

| Change | Why | Gain |
|---|---|---|
| Screen only in spare time, unless pairs change twice between an absence and an exclusive proof | Five passes among hubs took longer than the wait | The control pass starts 293 s earlier on `goerli`, 320 s on `long-tail` and 1,069 s on `supernodes`, but not before its seeds |
| Twelve screening batches in any case | With fixed origins, 12 non-expiring relays among 120 peers showed no such pair | They then get 41 batches, and a network without them 13 |
| A plateau is 85% after eight batches, not 50% | The refresh of `supernodes` ended with 15,000 undecided pairs | Not measured apart |
| Predict the risk for the bracket from the control batches | Four times the risk of a refreshed map was a guess | No bracket on `goerli`: 135 s. The prediction was 0.0015, and the map's estimate 0.0022. |
| A one-sided bracket of the riskiest links, below a risk of 0.06 | Two passes took 271 s on `supernodes` | 87 s there, on seed 44010. At 180% churn 18 s instead of 29, and the map was no earlier. |
| Renew a control channel only until its batch | A budget of 4 held 40 pairs, and a pass takes about as many | `low-budget`: one wait, 935 s less, and its missing 1.3% of the stable links |
| Probe the census's hits on a control channel | New links counted as fresh relays | At 180% churn, the risk of two paths fell from 0.085 to 0.021, and no link is withheld instead of 409 |
| Links between hubs first, and stars in either direction | The last 3,000 links of `supernodes` took 55 batches | 46 pairs instead of 53 on 1,200 peers. Any direction alone: 49. The square of the weight: 49. |
| At most 180 open layers, and no false candidates in the supply | `hidden-majority` had 230,000 candidates for 38,000 links | Its discovery ends at 347 s instead of 498 s |
| Gap frames do not count toward a sparse network | Two frames from one origin missed half of `mainnet` | No path reserve: 3.5 s for a fill instead of 5.4, and 6 layers instead of 3 |

A hit that is a new link still counts for the share of the failed pairs that closures do not explain. Otherwise an old relay and a link that opens after the instant would be in no estimate.

## What failed

| Attempt | Effect |
|---|---|
| Counting the growth of the degrees twice, to fill earlier | The instant of `supernodes` stayed at 1,022 s, and `goerli` took 17 s more |
| Less margin above 96 pairs | Up to 40 s less on `goerli` and `long-tail`, but `mainnet` ran out of its 113 pairs |
| Five layers and one sink role for the pairs of a long pass, on seed 44010 and 1611510 | `supernodes` 1,308 s instead of 1,335 s, and `goerli` 1,072 s instead of 1,076 s. `mainnet`, without hidden peers, used all 136 pairs, and had 93.7% of the instant's links and 97.0% of the stable ones after 1,805 s. Not kept. |
| Skipping a refresh that is already overdue | No measured sweep reached the rule, so it was removed. It would have saved 86 s on `mainnet`, seed 42010. |

## Faults that the new timing exposed

A needless bracket had kept the faults of the tests away from the instant. Without it, five ways to lose stable links showed:

| Cause | Now |
|---|---|
| A connection that a move had replaced long before, or a move to a prober that had just joined, counted as an outage of the peer | Neither does. An outage that starts and ends between the two batches around such a move is therefore not seen. |
| A peer that one offer of a control channel lacked got no request, so no further offer came | Another channel's offer readmits it |
| One vanished member voided all six attempts of a link within 35 s | From the third on they are 20 s apart |
| A link's only strict proof preceded an outage of one end | The control stage repeats it |
| Only the screening gave the links of joiners a first proof | It goes on for them, and so does the control stage |

## What stands in the way

| Row | Obstacle |
|---|---|
| All with hubs | A batch takes up to 2 s, against 1.25 s without pairs. Its release waits 0.2 to 0.9 s for staging, which shares nine credits with the renewals. |
| `supernodes` | A pass takes 90 pairs, because few links between hubs fit into a layer. Their degrees show late, so the instant is at 1,020 s. The replays, 20 retries and the rediscovery, which must follow the stars, take over 300 s. |
| `mainnet` | A pass takes 100 pairs or more, over 30 retries follow, and a late fill takes 3.5 s. The discovery and the fills end at 720 to 900 s. |
| 180% churn | The instant is at about 815 s. New links spoil 15% of the replays, and the retries and the rediscovery take 100 s. |

The likely next step for hubs is an instant before the seeds, with the bracket inside the wait. Each filled channel could then follow its control channel at once.

## The sweep without reused channels

Real processes on an otherwise idle machine of 32 cores, `living`, seed 42040, alternating. Release 8c0d70b took 153.1, 150.6 and 152.7 s, and cdf51e4 162.1, 149.5 and 149.1 s.
The first two runs waited 550 and 860 s for the host's CPUs, and the others under 35 s. Every map met the map conditions.
