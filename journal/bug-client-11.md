# client-11: A clock correction dates a snapshot before its predecessor (partly fixed)

Found by a model-run tester of the core. Most clocks were 1 h ahead during one sweep. The next snapshot had an earlier instant,
and `trend` failed from then on.

**Cause.** Each sweep takes the median clock, and `trend` required ascending instants.

**Fix.** `trend` keeps the order of the numbers. Either snapshot can be the misdated one, so the steps from and to both have
counts, but no rates or lifetimes. The instants stay out of order: a floor would date every later map wrongly until the real time
has caught up, which is map-12. The order of files is client-28.

**No fix is possible for the rest.** With all clocks ahead by D, a sweep sees what it sees after an outage of length D, so it must publish, at the instant T + D.
That document is immutable. For a time D after the correction, a further map can only have an earlier instant, have a false one, or be refused.
A false instant is a wrong answer. A refusal ends all maps for D, which can be years, and leaves the misdated one as the latest. The present behavior is the first.

**Tests.** `TestTrendTakesNoRateFromSnapshotsWhoseInstantsAreOutOfOrder` failed before.
`TestKnownBugSweepIsDatedBeforeItsPredecessorAfterAClockCorrection` shows the rest.

**Rerun.** `core-snapshot-time-order.py`: `trend` exits with 0, and the script still fails on the order of the instants.

**Cost.** None.
