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

## Seed 41003

A batch is done at a prober when that prober has submitted its observation. The shares are of one core for each process. Sending is kernel time, and waiting is idle time or the run queue.

    Stage (seconds)  Start  End    In batches  Batches  Median  Slowest 1%  Mean tail  Half done  90% done  All done  Last prober, and why
    calibrate        0.0    5.9    0%          -        -       -           -          -          -         -         -
    flood-test       5.9    94.1   0%          -        -       -           -          -          -         -         -
    fill             94.1   141.1  0%          -        -       -           -          -          -         -         -
    discover         141.1  277.9  69%         46       4.91    6.49        0.19       281.41     281.48    281.77    p51 (last in 15); 357 ms after the median: waiting for its slowest peer, +513 ms
    screen           277.9  358.9  100%        51       4.15    5.69        0.22       362.17     362.23    362.62    p51 (last in 13); 457 ms after the median: waiting for its slowest peer, +514 ms
    wait             358.9  708.0  8%          13       5.67    6.45        0.26       387.04     387.43    387.62    p4 (last in 1); 581 ms after the median: waiting for its slowest peer, +454 ms
    refresh          708.0  734.8  100%        14       4.25    5.49        0.25       735.10     735.60    735.70    p4 (last in 4); 598 ms after the median: waiting for its slowest peer, +454 ms
    screen           734.8  751.6  100%        9        4.55    5.44        0.26       754.00     754.08    754.12    p3 (last in 3); 122 ms after the median: distance to the leader from oceania, +180 ms
    control          751.6  801.5  73%         13       4.66    5.79        0.18       800.25     800.67    800.91    p4 (last in 6); 659 ms after the median: waiting for its slowest peer, +360 ms
    prove            801.5  867.4  97%         33       4.47    5.84        0.21       865.38     865.72    866.03    p51 (last in 8); 645 ms after the median: waiting for its slowest peer, +513 ms
    publish          867.4  871.2  0%          -        -       -           -          -          -         -         -
    whole sweep      0.0    871.2  40%         179      4.66    6.45        0.21       865.38     865.72    866.03    p51 (last in 51); 645 ms after the median: waiting for its slowest peer, +513 ms

    Stage                  Role             User    Kernel  Run queue  Disk  Idle   Busiest     MB to disk
    calibrate, from 0 s    3 x coordinator  16.1%   7.0%    15.3%      0.1%  61.5%  c2, 51%     7.2
                           60 x prober      0.7%    1.2%    5.0%       0.0%  93.1%  p20, 3%     0.1
                           13 x emulator    3.3%    3.5%    6.8%       3.4%  82.9%  host10, 7%  0.0
    flood-test, from 6 s   3 x coordinator  11.5%   6.7%    9.2%       0.8%  71.7%  c2, 37%     28.5
                           60 x prober      0.5%    1.1%    1.3%       0.0%  97.1%  p37, 2%     0.0
                           13 x emulator    7.1%    5.7%    6.8%       0.0%  80.4%  host9, 14%  0.0
    fill, from 94 s        3 x coordinator  12.9%   8.2%    16.0%      0.7%  62.2%  c2, 41%     59.4
                           60 x prober      0.6%    1.1%    1.9%       0.0%  96.4%  p3, 2%      0.0
                           13 x emulator    9.4%    5.6%    11.0%      0.0%  74.0%  host4, 16%  0.0
    discover, from 141 s   3 x coordinator  26.2%   8.8%    25.9%      1.2%  46.7%  c2, 77%     1361.4
                           60 x prober      0.9%    1.6%    2.7%       0.0%  94.8%  p37, 3%     41.6
                           13 x emulator    9.4%    7.3%    13.8%      0.0%  69.5%  host8, 18%  0.0
    screen, from 278 s     3 x coordinator  42.4%   8.1%    28.2%      1.6%  46.0%  c2, 121%    2167.8
                           60 x prober      1.1%    1.7%    2.9%       0.2%  94.2%  p37, 3%     51.9
                           13 x emulator    9.3%    7.6%    12.8%      0.0%  70.3%  host8, 18%  0.0
    wait, from 359 s       3 x coordinator  17.9%   8.8%    39.2%      1.6%  41.5%  c2, 54%     2418.5
                           60 x prober      0.7%    1.3%    5.0%       0.0%  93.0%  p37, 2%     19.9
                           13 x emulator    5.3%    6.8%    17.7%      0.0%  70.2%  host8, 13%  0.0
    refresh, from 708 s    3 x coordinator  41.4%   11.6%   80.8%      0.0%  25.6%  c2, 123%    403.2
                           60 x prober      1.4%    2.5%    9.2%       0.1%  86.8%  p37, 5%     10.9
                           13 x emulator    10.6%   10.2%   34.8%      0.0%  44.3%  host8, 23%  0.0
    screen, from 735 s     3 x coordinator  33.5%   10.5%   101.3%     0.0%  19.0%  c2, 97%     333.4
                           60 x prober      1.4%    2.5%    11.7%      0.0%  84.4%  p37, 4%     6.6
                           13 x emulator    9.7%    9.7%    43.6%      0.0%  37.0%  host3, 22%  0.0
    control, from 752 s    3 x coordinator  43.6%   11.5%   80.2%      2.8%  26.2%  c2, 132%    704.1
                           60 x prober      1.2%    2.2%    8.0%       0.3%  88.3%  p37, 4%     12.7
                           13 x emulator    9.5%    9.7%    31.0%      0.0%  49.9%  host8, 21%  0.0
    prove, from 802 s      3 x coordinator  51.9%   10.4%   123.9%     2.1%  16.6%  c2, 156%    982.6
                           60 x prober      1.4%    2.6%    13.3%      0.2%  82.5%  p37, 5%     26.7
                           13 x emulator    10.0%   10.2%   45.2%      0.0%  34.7%  host1, 22%  0.0
    publish, from 867 s    3 x coordinator  204.9%  9.2%    90.7%      0.0%  39.6%  c2, 615%    76.9
                           60 x prober      0.4%    0.8%    3.9%       0.0%  95.0%  p30, 2%     0.0
                           13 x emulator    2.0%    4.1%    15.4%      0.0%  78.5%  host4, 8%   0.0
    whole sweep, from 0 s  3 x coordinator  26.4%   8.9%    43.1%      1.4%  41.3%  c2, 79%     8543.1
                           60 x prober      0.9%    1.6%    4.9%       0.1%  92.6%  p37, 3%     170.4
                           13 x emulator    7.5%    7.3%    18.9%      0.0%  66.2%  host8, 16%  0.0

    Stage                  Messages a peer  MB, probers-peers  MB, among hosts  MB, probers-coordinators  MB, Raft
    calibrate, from 0 s    26               8.0                5.8              10.5                      1.8
    flood-test, from 6 s   2298             85.1               540.8            59.5                      5.0
    fill, from 94 s        5290             154.4              794.6            29.2                      9.8
    discover, from 141 s   9829             893.0              2144.1           182.2                     141.4
    screen, from 278 s     5365             708.8              1487.8           160.0                     134.5
    wait, from 359 s       2074             614.2              523.1            255.5                     99.9
    refresh, from 708 s    1426             217.2              358.3            44.6                      31.1
    screen, from 735 s     851              121.4              218.1            25.8                      12.6
    control, from 752 s    1881             228.2              437.1            66.0                      38.6
    prove, from 802 s      3419             486.1              855.2            106.3                     69.5
    publish, from 867 s    0                0.1                0.0              0.8                       11.2
    whole sweep, from 0 s  32457            3516.5             7364.8           940.4                     555.5

## What stands between 871 s and the limit

The machines mostly wait: the probers are idle for 93% of the sweep, and the tail from 90% of the probers to the last is 0.2 s a batch. The critical path is a chain of timers.

| Seconds | What | Could it be shorter? |
|---|---|---|
| 94 | Calibration and the flood test, before the first fill | Fewer gap frames [miss more hidden limits](flood-test-time.md). A fill before them can close the links of a peer with a limit of 2. |
| About 20 | The fills of the pairs that the first pass uses, one a window | Only with more than one pair in a frame |
| 720 | Expiry, ignore duration, and the expiry of the seed | No |
| About 37 | The last replays, the retries, their horizon, and publication | The limit allows 30 |

Discovery and screening end at 359 s, so 350 s of the wait are free for the inference of hidden peers, which the share of all links needs.
The coordinators wrote 8.5 GB for 556 MB of Raft traffic, and 2.4 GB of that during the wait. Each store had 503 MB afterwards.
