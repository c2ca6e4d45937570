# One value for a quantity, and its cost in trends

Rankings and trends sampled 64 broadcast sources and 4 removal orders, and other findings 256 and 20, so one map had two broadcast times.
On eight simulated maps of one network, 64 sources gave 142-159 ms and 256 gave 144-155 ms: much of the apparent trend was sampling error.
All findings now use the larger sample.

Times are for 120 synthetic maps of 15,000 peers on one 8-core virtual machine. Its speed varied widely: the released program took 23, 26
and 31 s as a command, and 17, 22 and 26 s as a request. Search times are from another, loaded machine.

| Change, cumulative unless dropped | By itself | Command |
|---|---|---|
| 256 sources. The searches at the delay bounds start from the first search's paths. | No gain: 2.8-4.0 ms, against 3.0-4.5 ms for a full search. Dropped. | 66 s |
| The same with a branch-free pass over incoming arcs; and branch-free relaxation in the full search | Within noise. Dropped. | |
| Only 16 sources are searched at the bounds; the others get their relative width | 288 searches instead of 768; within 0.5% in a test with 62 | 31 s |
| Arcs sorted by delay, and omitted beyond the time that reached 95% of the peers in the previous search | 26-31% of a search, in three interleaved runs | 33, 36 s |
| Mean betweenness from 2,048 sources, and shuffles that sort plain integers | They were 15% and 5% of the profile | 33 s |
| Surplus tasks on a client, for cores that wait for an earlier map | Not distinguishable from noise | 25, 28, 35 s |

The wrong guess was that mispredicted branches dominate a search. A pass without them cost the same, and only reading fewer arcs helped.

The mean betweenness of a trend differed from that of `analyze` by 0.8%, for the same reason. It equals the mean hop count less one, divided by the
other peers, so a bit-parallel search gives it without Brandes' algorithm. It is exact up to 2,048 peers, and a sample above. Only JSON shows it.

A trend holds a few maps at a time: the peak memory of 1,460 maps was 0.77 GiB after 40 s, and 0.81 GiB at the end, after 304 s.
Storing each map's metrics would not remove the decoding that churn needs, and does nothing for downloaded files.
