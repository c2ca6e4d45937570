# map-22: A stalled heartbeat at a failover shifted the instant

Found by a model-run tester of the core. With right clocks, a failover during a partition and a pause of 45 s dated the instant 22
s late, at which 3-6 links were false.

**Cause.** The new leader anchored its time on the first exchange with each prober, whose error is half of its round trip. A
prober also kept a `ClockOrigin` from such an estimate until the next batch.

**Fix.** The leader waits for an exchange of at most 1 s, and then ignores the slower ones. A pause of the leader does not count
toward that wait. A prober gets a new origin when its estimate moves by 100 ms. If every exchange takes over 1 s for 10 s, the
leader still uses those.

**Tests.** `TestStalledExchangeDoesNotAnchorAResumedSweep` and `TestClockOriginFromAStalledExchangeIsCorrected` failed before,
each by 22 s.

**Rerun.** `core-stale-heartbeat-shifts-instant.py`: the instant is off by 0.1 s, and no link is false.

**Cost.** If every control path has a round trip above 1 s, a sweep starts or resumes up to 10 s later.
