# Where the main job's time goes, with channel pairs

The main job is one verified map of `living` from a cold start, under default settings: `gossiplab run living --seed N`. All runs used real processes on 12 cores of one
virtual machine, whose other cores ran tests and simulations. The limit is 750 s: 60 s for a channel to expire, 600 s in which peers ignore it, 60 s until hidden peers have lost its new seed,
and 30 s for one pass and the absence horizon. [Channel pairs](channel-pairs.md) has the argument.

| Commit | Scenario, seed | Seconds | Times the limit | Instant recall | Share of all links | Messages a peer | Grade |
|---|---|---|---|---|---|---|---|
| 8c0d70b, measured earlier | `living`, 12101 | 2,227 | 2.97 | 94.5% | 68% | 89,000 | `degraded` |
| 1279e2a | `living`, 41001 | 879.5 | 1.17 | 99.51% | 71.9% | 29,467 | `degraded`: the verifier rejected one link |
| Between 1279e2a and 24a5a00 | `observatory`, 41002 | 863.5 | 1.15 | 99.86% | 99.86% | 32,160 | `good` |
| Shortly after 24a5a00 | `living`, 41003 | 871.2 | 1.16 | 99.32% | 71.9% | 32,457 | `good` |
| 0b3ff03 | `living`, 41004 | 892.7 | 1.19 | 99.50% | 72.1% | 32,832 | `good` |

Each new map met every map condition. The rejected link was a fault of the engine, which had accepted a joiner's staged marker beside an unaccounted peer; that is fixed.
Seed 41004 shared its cores with tests for its first minutes, and its stage `prove` took 47 batches instead of 33.
An earlier run of `observatory` was stopped after 4 minutes, when a simulation showed that its refresh would repeat no absence.

## With hidden peers

The share of all links needs the [hidden peers](hidden-peers.md). Their recall and precision count the links between hidden and reachable peers. These are all the runs, and each shared the machine with tests.

| State | Seed | Seconds | Times the limit | Instant recall | Share of all links | Hidden recall | Precision | Delay coverage | Batches after the instant | Messages a peer |
|---|---|---|---|---|---|---|---|---|---|---|
| First wiring, with the first planner | 51101 | 891.7 | 1.19 | 99.28% | 85.8% | 54.9% | 99.97% | 96.3% | 5 | 57,397 |
| The new planner, before its model of precision, so nothing was withheld | 51102 | 897.7 | 1.20 | 99.37% | 95.9% | 94.3% | 99.20% | 98.8% | 13 | 56,855 |
| With that model; the confirmation still had a deadline | 51103 | 891.9 | 1.19 | 99.43% | 95.4% | 92.5% | 99.93% | 99.1% | 14 | 58,008 |
| 230ad77 | 51104 | 896.2 | 1.19 | 99.28% | 95.6% | 93.9% | 99.82% | 99.2% | 13 | 56,404 |

Each was `good`, and had no false link and no flood drop. The first missed the targets of 92% recall and 94% of all links, and the second that of 99.5% precision.
Seed 51104 lost 11 s: `finish` saw a voided proof only after the confirmation, and returned to `prove` for it. Checking that during the confirmation would overlap the two, and was not tried.

## Seed 51103

A batch is done at a prober when that prober has submitted its observation. The shares are of one core for each process. Sending is kernel time, and waiting is idle time or the run queue.

    Stage (seconds)  Start  End    In batches  Batches  Median  Slowest 1%  Mean tail  Half done  90% done  All done  Last prober, and why
    calibrate        0.0    6.7    0%          -        -       -           -          -          -         -         -
    flood-test       6.7    94.6   0%          -        -       -           -          -          -         -         -
    fill             94.6   142.9  0%          -        -       -           -          -          -         -         -
    discover         142.9  276.4  71%         46       4.96    5.81        0.26       281.03     281.12    281.51    p51 (last in 17); 472 ms after the median: waiting for its slowest peer, +730 ms
    screen           276.4  351.3  100%        43       4.97    6.79        0.25       354.90     355.02    355.19    p51 (last in 15); 292 ms after the median: waiting for its slowest peer, +734 ms
    wait             351.3  714.8  100%        215      5.86    6.96        0.24       713.52     713.96    714.17    p51 (last in 80); 650 ms after the median: waiting for its slowest peer, +737 ms
    refresh          714.8  740.0  100%        16       4.56    5.70        0.30       744.26     744.33    744.40    p4 (last in 7); 131 ms after the median: waiting for its slowest peer, +604 ms
    screen           740.0  752.1  100%        7        4.39    5.25        0.30       755.27     755.72    755.92    p4 (last in 3); 647 ms after the median: waiting for its slowest peer, +603 ms
    control          752.1  796.7  74%         13       4.52    5.35        0.28       795.49     795.65    796.08    p51 (last in 7); 588 ms after the median: waiting for its slowest peer, +740 ms
    prove            796.7  859.9  100%        40       4.35    6.40        0.33       863.21     863.28    863.44    p51 (last in 18); 225 ms after the median: waiting for its slowest peer, +735 ms
    finish           859.9  889.5  90%         13       5.87    6.64        0.26       886.32     886.45    886.60    p3 (last in 2); 287 ms after the median: distance to the leader from oceania, +180 ms
    publish          889.5  891.9  0%          -        -       -           -          -          -         -         -
    whole sweep      0.0    891.9  78%         393      5.50    6.96        0.26       886.32     886.45    886.60    p3 (last in 21); 287 ms after the median: distance to the leader from oceania, +180 ms

    Stage                  Role             User    Kernel  Run queue  Disk  Idle   Busiest      MB to disk
    calibrate, from 0 s    3 x coordinator  13.7%   6.2%    14.0%      0.0%  66.2%  c1, 40%      8.7
                           60 x prober      0.6%    0.9%    3.1%       0.0%  95.4%  p34, 2%      0.1
                           13 x emulator    3.2%    3.1%    5.4%       0.0%  88.4%  host11, 7%   0.0
    flood-test, from 7 s   3 x coordinator  10.2%   5.8%    9.6%       0.4%  74.0%  c1, 31%      28.0
                           60 x prober      0.5%    1.0%    1.5%       0.0%  97.1%  p27, 2%      0.0
                           13 x emulator    5.8%    4.9%    7.3%       0.0%  82.0%  host9, 12%   0.0
    fill, from 95 s        3 x coordinator  11.7%   6.0%    9.8%       1.4%  71.1%  c1, 35%      67.6
                           60 x prober      0.5%    0.8%    1.2%       0.0%  97.4%  p13, 1%      0.0
                           13 x emulator    7.5%    4.1%    7.9%       0.0%  80.5%  host11, 13%  0.0
    discover, from 143 s   3 x coordinator  23.8%   6.8%    14.6%      2.5%  52.2%  c1, 59%      1388.8
                           60 x prober      0.8%    1.3%    1.6%       0.0%  96.4%  p37, 2%      41.4
                           13 x emulator    7.6%    5.6%    8.5%       0.0%  78.4%  host0, 14%   0.0
    screen, from 276 s     3 x coordinator  48.4%   7.0%    41.2%      1.8%  28.3%  c1, 112%     1559.4
                           60 x prober      1.1%    1.8%    2.9%       0.0%  94.2%  p37, 3%      46.8
                           13 x emulator    9.8%    8.0%    13.5%      0.0%  68.7%  host2, 19%   0.0
    wait, from 351 s       3 x coordinator  34.1%   7.6%    41.5%      2.4%  25.9%  c1, 71%      6206.8
                           60 x prober      1.4%    1.9%    3.6%       0.1%  93.0%  p37, 4%      204.8
                           13 x emulator    11.4%   9.5%    15.2%      0.0%  63.9%  host1, 23%   0.0
    refresh, from 715 s    3 x coordinator  35.5%   9.0%    47.1%      1.3%  27.6%  c1, 87%      320.2
                           60 x prober      1.1%    2.0%    3.6%       0.1%  93.2%  p37, 4%      10.2
                           13 x emulator    8.8%    8.2%    17.7%      0.0%  65.2%  host0, 19%   0.0
    screen, from 740 s     3 x coordinator  32.7%   8.7%    35.7%      0.0%  35.0%  c1, 76%      164.9
                           60 x prober      1.1%    1.8%    3.1%       0.1%  93.8%  p37, 3%      6.2
                           13 x emulator    8.9%    8.2%    15.0%      0.0%  68.0%  host2, 19%   0.0
    control, from 752 s    3 x coordinator  36.6%   7.5%    31.3%      0.0%  39.1%  c1, 89%      513.2
                           60 x prober      0.9%    1.6%    2.5%       0.0%  94.9%  p3, 3%       12.3
                           13 x emulator    8.0%    6.9%    12.1%      0.0%  73.0%  host8, 16%   0.0
    prove, from 797 s      3 x coordinator  40.7%   8.2%    38.8%      4.2%  32.1%  c1, 100%     952.7
                           60 x prober      1.1%    2.0%    3.1%       0.2%  93.6%  p37, 4%      29.1
                           13 x emulator    9.0%    8.3%    14.7%      0.0%  68.0%  host0, 19%   0.0
    finish, from 860 s     3 x coordinator  42.5%   8.2%    35.6%      1.1%  40.4%  c1, 111%     422.4
                           60 x prober      1.2%    1.8%    2.7%       0.0%  94.3%  p37, 3%      13.0
                           13 x emulator    9.7%    8.4%    13.4%      0.0%  68.5%  host6, 20%   0.0
    publish, from 890 s    3 x coordinator  131.3%  12.4%   84.4%      0.0%  20.3%  c1, 359%     135.4
                           60 x prober      0.4%    0.7%    4.2%       0.0%  94.7%  p42, 2%      0.0
                           13 x emulator    2.3%    3.0%    11.6%      0.0%  83.1%  host2, 6%    0.0
    whole sweep, from 0 s  3 x coordinator  31.2%   7.3%    31.7%      2.0%  35.9%  c1, 72%      11768.0
                           60 x prober      1.1%    1.6%    2.8%       0.1%  94.5%  p37, 3%      363.9
                           13 x emulator    9.3%    7.7%    12.6%      0.0%  70.4%  host1, 18%   0.0

    Stage                  Messages a peer  MB, probers-peers  MB, among hosts  MB, probers-coordinators  MB, Raft
    calibrate, from 0 s    102              9.9                21.7             10.8                      2.3
    flood-test, from 7 s   2210             83.0               520.3            60.7                      5.3
    fill, from 95 s        5321             154.9              810.4            32.3                      11.1
    discover, from 143 s   9769             888.6              2109.3           182.0                     155.4
    screen, from 276 s     4751             639.1              1355.5           152.5                     143.0
    wait, from 351 s       26068            3332.6             7282.3           810.7                     600.7
    refresh, from 715 s    1638             236.2              411.7            43.4                      34.4
    screen, from 740 s     655              95.4               170.9            22.9                      12.3
    control, from 752 s    1802             223.1              429.3            60.8                      40.7
    prove, from 797 s      4024             539.7              1012.7           119.4                     84.4
    finish, from 860 s     1667             213.5              426.5            49.9                      35.0
    publish, from 890 s    2                1.3                0.0              0.8                       12.2
    whole sweep, from 0 s  58008            6417.3             14550.7          1546.3                    1136.8

## What stands between 892 s and the limit

The machines mostly wait: the probers are idle for 95% of the sweep, and the tail from 90% of the probers to the last is 0.3 s a batch. The critical path is a chain of timers, and then the budget.

| Seconds | What | Could it be shorter? |
|---|---|---|
| 95 | Calibration and the flood test, before the first fill | Fewer gap frames [miss more hidden limits](flood-test-time.md). A fill before them can close the links of a peer with a limit of 2. |
| 734 | From the first fill to the first batch on a filled channel: expiry, ignore duration, and the expiry of the seed | By 14 s at most |
| 31 | 13 replays, the census and four rounds of retries, back to back | Only with more layers in a pair |
| 22 | 12 batches that confirm hidden links | The rediscovery takes all but two slots between the instant and the replays. The 20 s that are idle before the instant would need an [earlier instant](hidden-peers.md#in-the-sweep), which raises the risk of reopened links. |
| 10 | The last result (5 s), the estimation of the delays (2.5 s) and publication | The estimation could overlap that result if the calibration of a joiner did not void it |

The margin to 900 s is 2 to 8 s, and without hidden peers the maps varied by 22 s. So a run with more retries can exceed it.
Discovery of hidden peers uses 210 batches of the wait and no time, but nearly doubles the messages that a peer gets. The coordinators wrote 11.8 GB for 1.1 GB of Raft traffic.
