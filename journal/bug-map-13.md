# map-13: `verify` accepted an absence that later proofs contradict

**Found by** a model-run tester of the clients.

**Symptom.** An archive verified after a link that had opened during the sweep was deleted from its map. By reading, the verifier checked nothing about
baselines. Also, a grade's reason counted 127 undecided links beside 137 uncertain ones.

**Cause.** Any absence in the window supported a pair's statement, and an alarm discarded all results. The count subtracted all published links
from the candidates, although those left out the proved links that had reopened or lost an end.

**Fix.** Under version 3 of the rules:

- an absent pair that passed a strict probe in an exclusive batch needs an absence between that probe and the instant. The sweep makes any other such pair undecided;
- every baseline must list both ends of a link, and must not show it absent.

Every proved link counts as a candidate.

**Cost.** The verifier keeps the baselines' layers in memory, 2 bytes for each peer and layer besides their hits. Earlier maps verify under their own version.

**Tests**, failing without the fix: `TestDeletedLinkNeverVerifiesAsAbsent` and `TestBaselineRules` in `internal/verify`, and
`TestUndecidedLinkCountIncludesAllUncertainLinks` in `internal/sweep`.

**Rerun.** `verify_accepts_contradicted_absence.py`: all 337 edited archives of its last sweep are rejected.
