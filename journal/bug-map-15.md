# map-15: a map without links was published if withholding removed them all

**Found by** a model-run tester of the maps.

**Symptom.** With `max_false_links` 1e-12, all 200 links moved to `uncertain_links`, and the empty map became the latest.

**Cause.** `BuildSnapshot` required half of the candidates before it withheld links, and not afterwards. The baseline of reused channels had the same
mistake: it took the links that it disallows out of the candidates too.

**Fix.** The count is repeated after withholding, and a sweep whose baselines allow no link is refused too, each with `insufficient_evidence` and its cause.

**Failed attempt.** Requiring that the baselines allow half of the links refused two simulated networks that replace each peer once an hour (34 of 73 and 15 of 58 links).
Those would never be mapped, so such a map stays `degraded`.

**Cost.** A sweep that could publish under half of its candidates is refused, where it was `degraded`.

**Tests.** `TestSweepIsRefusedIfMostLinksAreWithheld` and `TestSweepIsRefusedIfAllLinksAreNewerThanTheBaseline` in `internal/sweep`.
`TestRedialedLinksAreEstimatedAndWithheld` had accepted a map with 6 of 510 links, and now requires the refusal.

**Rerun.** `withheld_majority.py` gets the refusal.
