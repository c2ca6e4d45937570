# A possible alias was never checked

Found by `TestBudgetHoldsOnRandomFaultSchedules/18_exclusive`, which failed 8 of 16 runs: after a leader change, two peers got no
message for the rest of the sweep.

**Cause.** The ledger blocks messages to a possible alias. The presence test tried one in every step, and each attempt set the
entry's `nextExchangeAt`, so the query that ends the block was never sent.

**Fix.** `sendExchange` refuses such messages before it delays the entry.

**Tests.** `TestPresenceMessageDoesNotDelayTheCheckOfAPossibleAlias` failed before. The unchanged fault test passes 18 of 18 runs.

**Cost.** None.
