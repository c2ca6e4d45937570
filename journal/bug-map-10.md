# map-10: a link that is closed only around the instant is published (open)

**Found by** a model-run review and earlier audits, in the simulator.

**Symptom.** `reopened-link.yaml` and `churn-4400017.yaml` still gave one false link each, in maps that expected 0.007 and 0.004. `low-risk-estimate.yaml` gave none.
With one link closed for a second around the instant, a `good` map has it, and expects 0.000001 false links.

**Cause.** The proofs lie before and after the instant. The [estimate](reopening-risk.md) rests on the changes that the sweep has seen, and a small map sees few or none.

**No probe can prevent the link.** A closure between two messages on a link, after which it has the same delay, changes no observation, and the budget keeps messages apart.
An upper confidence bound of the churn would make the estimate higher on small maps. That was not tried.

**Test.** `TestKnownBugLinkClosedOnlyAroundTheInstantIsPublished` (lab/audittest).
