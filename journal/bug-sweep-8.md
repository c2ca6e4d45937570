# sweep-8: leader changes refused a sweep with reachable keepers

**Found by** a model-run tester of reused channels (`keeper_refusal.py`).

**Symptom.** The second leader change refused the sweep with `unusable_channel_expiry`.

**Cause.** A new leader forgot that sentinels had expired, so keepers raised the saved age that all sentinels had survived. The next leader gave that age to
each keeper, and replayed the start of its test but not its end. It took them for peers that were tested late.

**Fix.** Replay ends a test through the same function as the running calibrator, and the survived age stops rising once two peers have a result.

**Tests.** `TestExpiryIsMeasuredBesideKeepersAcrossLeaderChanges` fails in all 8 variants without the fix, and passed on 8 seeds.

**Rerun.** The sweep is still running after the second restart, as the case expects.

**Cost.** None.
