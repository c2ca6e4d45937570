# map-18: A slow clock after an outage understated the channel expiry

Found by a model-run tester of the core. All processes were down for 125 s and returned with clocks that had not counted the
outage. Peers with an expiry of 120 s were stated at 41 s, and a `good` map had 2 false links.

**Cause.** The expiry test subtracted the cluster times of two leaders, which had each been anchored to wall clocks. So did the
flood and truncation cooldowns and the recovery of flood frames. A backward step also left the presence test without periods to
query.

**Fix.** The executor saves its cluster time with the probers' monotonic clocks (`execute/continuity.go`). Unless those show that
the next executor continues that time, it repeats the open expiry tests, counts no undated time toward a cooldown, and takes an
open flood frame as possibly expired (`calibrate/discontinuity.go`). The state records that moment, so a third leader does not
revive the old tests. Repeating the presence test as well was tried and dropped: its periods are wall-clock times, so it finds
nothing under a wrong clock. The stated length of the window still rests on the wall clocks if no process survives, because
nothing else has measured the outage.

**Tests.** `TestMeasuredExpiryIsIndependentOfWallClocks` (calibrationtest) failed in all 10 cases before, with false links in the
4 slow ones, and also passes on seeds 100-119. `TestBackwardClockStepDoesNotDisableThePresenceTest` failed before its part of the
fix. `TestForwardClockStepShortensNoCooldown` fails
without the shift of the saved times.

**Rerun.** `core-slow-clock-expiry.py`: no false link, expiries of 120-121 s.

**Cost.** A restart of all processes during the expiry test costs up to one more channel expiry. The state has one more key,
`execute/v4/clock`.
