# map-11: delay bounds miss the links of hubs (open)

**Found by** a model-run review, on real processes.

**Symptom.** Reproduced in the simulator with 3 hubs, 300 leaves and machines that handle 8,000 packets a second. Of 6 maps, 4 were `good`, and their bounds covered
58.5%, 92.5%, 94.5% and 96.3% of the delays. `hubs-and-leaves.yaml` was not rerun. Tiny maps, and an exclusive sample beside a hidden detour, were not tried.

**Cause.** According to the review, the estimates of a hub's links are too low together. Disagreement between samples gives the margins, so it does not show such an error, and two thirds of these links
share each hub's error. Its source was not traced, and no fix was tried.

**Test.** `TestKnownBugDelayBoundsMissLinksOfHubs` (lab/audittest).
