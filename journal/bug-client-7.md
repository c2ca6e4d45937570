# client-7: a received withdrawal was discarded, and a deposed leader served its status

**Found by** a model-run tester of the clients (`failover_discards_withdrawal.py`, `deposed_leader_stale_status.py`).

**Symptom.** Without a quorum the client saved the export of a coordinator that lacked a withdrawal, although another had just reported it. A deposed leader showed a cancelled sweep as running.

**Cause.** The client rejected an unconfirmed response before it read its withdrawals, and then accepted the first coordinator. `/v1/cluster` was read from the leader's memory without a quorum.

**Fix.** The client remembers each withdrawal, and rejects an unconfirmed response without it. The status needs a read index and a term that has not ended.

Three leads of the same kind were reproduced in tests and fixed: `peer` and `pair` ignored `Repr-Digest`, and ranges without `If-Range` were served for `1/diff/latest` and across a withdrawal.

**Cost.** One quorum round trip for each status request.

**Tests**, failing without the fix: `TestWithdrawalOfAnyUnconfirmedCoordinatorApplies`, `TestLeaderWithoutQuorumServesNoClusterStatus`, `TestPeerAndPairAreCheckedAgainstDigest`, `TestRangeOfChangeableResponseNeedsIfRange`.

**On real processes.** Both cases pass.
