# client-32: `undecided` omits the assumption of a map without reused channels

**Found by** a model-run review.

**Symptom.** `gossipmap undecided` and `GET /v1/snapshots/{n}/undecided` did not say that a map made with `--reused-channels=false` assumes that hidden peers expire channels.

**Cause.** The result had no such field. The other queries, the findings and the exports have one.

**Fix.** The result has `assumption`, and the command prints it.

**Test.** `TestEveryViewOfMapStatesItsAssumption` (`internal/cli`).
