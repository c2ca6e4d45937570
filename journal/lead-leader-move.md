# `member replace` answers 503 while it moves the leader (not reproduced)

This was a model-run tester's lead. On real processes of `f838492`, on one core, 25 of 25 moves of the running leader succeeded.

The code had one race with that effect. A leader answers the write of its own move and then ends its term, and a caller that was
descheduled until both had happened took either at random. `awaitResult` now prefers the answer.
`TestResultIsReturnedIfItsContextEndsAfterIt` (`internal/storage/replica`) fails without that change.

A request during the election that follows gets 503, as does any write without a leader. Repeating it is safe.
