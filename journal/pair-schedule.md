# Fitting channel pairs into the budget

Figures are simulated. [Channel pairs](channel-pairs.md) has the rule itself.

## The shape of a batch on a pair

**Problem.** The batch on a filled channel repeats a plan, so it cannot avoid the peers that have open sink roles. The guard also counts all of the body's blockers,
which a relay without the head releases with it. With the control batch's shape taken from its own backlog, repetitions waited 11 s each for earlier batches to settle.

The sink roles are therefore capped, so that a batch fits behind any others.

| Blockers, layers, sink roles at a budget of 10 | `living`, 2,000 peers, seed 9002 | Full size, seed 9003 | Full size, seed 9004 |
|---|---|---|---|
| 6, 5, 2: no room for a backlog | 901 s, with repetitions 2.2 s apart | | |
| 6, 5, 1 | 892 s | 900 s | 874 s |
| **5, 4, 2** | 887 s | 889 s | 865 s |
| 4, 3, 3 | 863 s, because its retries happened to share pairs; its fills took 21 s longer | | |

Seed 9004 also had the [correction for clock drift](flood-test-time.md#clock-drift). On `hubs` at 1,000 peers the two middle rows took 924 s and 928 s.
A fixed cap failed on slow links, where a backlog has three batches: on `clustered` the batches on pairs were 5 to 10 s apart. The cap now divides the room by the measured depth of a copier's backlog, and they are 1.4 s apart.

## Renewals

A fill needs nearly all credits of its origins, and a hundred control channels need two credits a second.

| Attempt | Result |
|---|---|
| Renew each channel at two fifths of the expiry | The renewals that fills had postponed stayed in step, and stopped the batches for 3 s in every 24. |
| One at a time, evenly | Enough for 35 pairs. With 50 to 110, and 170 to 250 peers for each prober, batches took 10 to 20 s. |
| Fewer pairs at short expiries | Needed there, but the wrong guess for the rest: the credits sufficed, and the same rate ran well with 100 peers for each prober. What ran out was a prober's quota of 1,200 requests a second. |
| **Three channels in one write, and batches that leave three credits** | 1.2 to 2 s a batch in both cases |

The ignore test's polls starved a truncation frame on networks of up to 32 peers, and renewals a filler frame of the whole budget. Both now pause for any long frame, and other frames take half of the budget at most.

## The ignore test

A rotating sample gives no tight lower bound for any one peer, so a fixed sample is polled every second. Three faults of the first version, found by a model-run tester:

| Fault | Before | After |
|---|---|---|
| Silent peers store the beacon without relaying it, and so never ignore it | 1,528 s | 948 s: only peers that echoed are polled |
| An outage of 11 minutes loosened both bounds for the rest of the sweep | 2,791 s | 1,801 s: the test is repeated |
| A majority with a short duration ended the survey early | No end | 1,479 s |
