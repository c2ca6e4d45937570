# Measuring where the time goes

## Problem

A sweep's total time does not show whether it waits for the network's rules, for one prober or for a core. The measurement must not
delay the proxies, which share the harness's only scheduler thread, and must outlast a change of the stages.

## Options

| Quantity | Option | Result |
|---|---|---|
| Stages | Poll `progress.phase` | Replaced. One phase covered several stages, and each time was late by up to a poll. |
| | `progress.stages` | Chosen. Only the start of the publication is still polled. |
| Network bytes | `rchar` and `wchar` in `/proc/PID/io` | Wrong. They omit `sendto` and `recvmsg`, and showed 0.9 MB for an emulator that moves over 20 MB in such a run. |
| | Counters in the emulator's sockets and in the proxies | Chosen. They also separate the paths. |
| Disk time | The kernel's delay accounting | It is off by default, and turning it on needs root. |
| | Counting threads in uninterruptible sleep once a second | Chosen. It is coarse in a stage of a few seconds. |
| Why a prober was last | Faults, distance to the leader, lag and marker echoes | They explained none of 18 stages on two networks with six probers. |
| | Also the round trip to its slowest peer | Chosen. It explained every stage of one `demo` run on real processes, and about a third of those of a simulated `two-link-relays`. |
