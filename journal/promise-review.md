# Review of the promises of 6429855

A model-run review, by a model that wrote none of the documents. It compared the 178 promises of the project's brief and of release `6429855` with the README,
docs/, openapi.yaml and the main commands' `--help` at `6b780b5`. It read documents, bug records and constants, and ran no sweep.
A promise that is not named here is stated as before, or more strongly.

## Broken

These promises stand, and a [known issue](../docs/known-issues.md) breaks each. "New" means that a change since `6429855` causes it under default settings.

| Promise | Broken by | New |
|---|---|---|
| No peer gets more than its budget, apart from two seconds of test frames, and no connection closes. | budget-4, 5, 8, 22, 23; by reasoning, budget-2, 9, 19 | |
| The budget holds on go-ethereum too, and no batch is mined before its settlement. | geth-1, 22; by reasoning, geth-24 | |
| The budget is the lowest measured flood limit, and a limit below 3 refuses the sweep. | sweep-12; budget-5, 23 | |
| Reused channels exclude hidden peers that keep channels. | map-29 | |
| A map shows a graph that existed at its instant. | map-10 | |
| A map of `observatory` has 99.5% of the links of its instant. | map-26: 98.3% at full size, simulated | Yes |
| Default maps of `living` are `good`, and no alert fires on a healthy cluster. | map-34 | Yes |
| A map has 99.9% of the stable links. | map-17, 30, 33; by reasoning, map-6, 14 | map-30 |
| A go-ethereum map has no false link, and 99% of the links. | geth-9, 25 | geth-25 |
| A directory that shows further pages is read whole or refused. | client-40, 45 | |
| A complete directory in a listed format is read, and only peers that opted out are left out. | client-47, 48 | Yes |
| One restored member beside a running majority only catches up. | store-17 | |
| Snapshot numbers only increase, also after a restore. | store-12 | |
| All members catch up once all run. | store-34, 35 | Yes |
| No slot of the schedule is served twice, and published times never move before a saved time. | sweep-30, client-11 | |

## Weaker

| Promise of `6429855` | Now | Cause |
|---|---|---|
| A default map of `living` takes 106 to 127 s on real processes. | 41 simulated minutes, or 148 s with `--reused-channels=false`. No default sweep of that size has run on real processes. | map-2, 7, 8, 29 |
| Default maps of all measured scenarios have no false link or drop, 99.93% of the stable links and 97% delay coverage. | Those figures are of that release. [Performance](../docs/performance.md) has newer ones only for `living` and `observatory`. | The same |
| A scheduled sweep starts early by its wait for reused channels. | The early start covers one of two rounds, so the map arrives about 13 minutes later. | map-29 |
| The test of hidden peers gossips at most two frames of the whole budget. | Up to three more can follow at a budget of 3. | budget-22 |
| The circuit breaker trips once a fifth of the peers refuse probers, from 38 s after a change among the probers. | It trips 30 s later. No batch is planned meanwhile. | sweep-19 |
| A refused sweep is retried after 15 s. | After 10 minutes, if the circuit breaker has tripped. | sweep-16, 29 |
| A prober spools each observation before it submits it. | It does not wait for the spool. Acknowledged observations are as durable as before. | sweep-1 |
| A leader with too few probers transfers the leadership within 10 s. | A member whose takeover ended no shortage waits 5 minutes before the next. | `ec19d04` |
| If a majority loses its data, the cluster resumes from the most recent copy. | If every disk is old or empty, it can need `--trust-disk` or a restore. | store-22 to 24 |
| `member replace` moves a member. | It refuses a move that would end the quorum. | store-15 |
| An unpublished sweep's observations are deleted after 168 h. | Time without a leader does not count. | store-13 |
| A token is replaced with one restart at a time, and only forwarded requests fail meanwhile. | Any command can fail with 401 meanwhile. Only the description has changed. | client-52 |
| Robustness to random removal is a lower bound, and the count of disconnected peers an upper bound. | Both hold for the map only. The bounds were false. | client-12, 13, 23 |
| A `partial` peer without a link is not analyzed as isolated. | It is, and the count of isolated peers is an upper bound. | client-2 |
| A peer with aliases keeps its id and attributes from map to map. | Only within one `--network-name`. | client-35 |
| Exports have the JSON's values, in the documented columns. | Characters that a format excludes become U+FFFD. An empty CSV table of a withdrawn map has one more header field. | client-9, 49 |
| Only a range of `latest` needs `If-Range`. | So does one of a difference, a trend or a withdrawn map's export. | client-7 |
| A go-ethereum sweep's `cost` equals the gas that the blocks use. | It omits the extra gas of a release that is mined early, and the claims of a refused or interrupted preparation. | geth-3, 9 |

## Vanished

| Promise of `6429855` | Now | Cause |
|---|---|---|
| Reused channels cost no link that lasts through the sweep. | A peer that is unreachable in one round loses its links, and high peer churn can withhold others. | map-30, 35; sweep-24 |
| An outage alone refuses no sweep. | One that outlasts the channel expiry can require a further round, and so refuse a sweep whose `--max-window` has no time for it. | map-16, 29, 35 |
| No map is published before the canary test has passed. | Default sweeps have no canaries. They use reused channels, the stronger defense. | map-2 |
| A go-ethereum sweep can run without `--rpc-url`. | It is refused. | geth-9 |

# New promises since 07b5534

A model-run tester listed these from the manual. [The check](promise-check.md) has its runs.

| Promise | Page | Result |
|---|---|---|
| After the retention period a map keeps what verification reads. It verifies, and every cited observation resolves, in reduced form. | storage | Held |
| Maps and backups of `8c0d70b` and `07b5534` open whole, and members can be upgraded one at a time. | storage | Held. A member that is not upgraded yet cannot serve the evidence of a new map. |
| An incremental backup restores with its chain. | storage | Held |
| The budget holds while probers renew without a leader. A standing grant ends at a fence, with its sweep, or after 11 minutes. | budget | Held |
| After a restore, a sweep sends nothing until the original cluster's grants have ended. | storage | Held |
| A sweep waits for silent probers while `--max-window` has room. | architecture | Was broken for cut layers |
| A follower's engine equals a cold replay. | architecture | Not tested independently |
| No hidden peer is published if the opt-out list had an entry during the sweep, unless `--hidden-peers` is `on`. | hidden-peers | Was broken while the directory was down |
| Inferred links are apart from proved ones, and have pseudonyms in a data set. | hidden-peers, data-sets | Held |
| Inferred links have a precision of 99%. | hidden-peers | 98% over many small or dense maps |
| A peer that may have been offline at the instant has no link. | hidden-relays | Was broken by map-91, of which a part remains |
| A link whose transits on its two channels differ is undecided. | hidden-relays | Broken by map-90 |
| False links stay within `expected_false_links`. | method | Held in 564 sweeps, and broken by map-91 in aimed ones |
| No drop occurs where peers have the configured limit. | budget | Broken by budget-90 |
| Cut layers give no false absence, and keep the budget through faults. | cut-layers | Held in the simulator |

One promise is weaker: an acknowledged observation of a published sweep was kept whole forever, and is now reduced after `--retention`.
