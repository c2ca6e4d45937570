# Peers and directories that differ

## Problem
Every emulated peer had the rules that the mapper was told, so no test could show what wrong settings do. The scorer also
compared one peak rate with one limit, which is wrong once limits differ and calibration may exceed them for one second.

## Counting the exempt second
| Option | Assessment |
|---|---|
| Exempt the first seconds of a sweep for all peers | Not built. It would hide a second burst, and blame the test of a peer that joins later. |
| Log every excess with its time, and let the scorer assign it to a sweep | Not built. The log is unbounded during a flood, and needs the harness's clock on every host. |
| Each peer starts its second at its first excess, and the harness announces sweeps | Chosen. The counters stay scalars. A missing announcement makes the check stricter. |

## Addresses
A closed port would refuse a dead entry at the TCP level, but its address would reveal it. Dead entries therefore have the
addresses of hosts and fail at the hello. An alias has the address of its peer's host, which narrows the peer to those of that
host: 20 among 1,000 hosts. Serving it from another host would need prober connections to be forwarded, and was not built.

## Seeds
Classes, the directory and delisting have random streams of their own, so a seed that showed a defect earlier
still gives the same topology and churn. With aliases or dead entries, replacement peers get other ids.
