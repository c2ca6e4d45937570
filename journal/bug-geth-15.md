# geth-15: a resumed sweep was prepared again

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** Probers used different accounts, and the sweep was refused with an untrue reason.
- **Cause.** A cancelled sweep's late preparation replaced the next one's, and adding `--rpc-url` prepared a running sweep.
- **Fix.** A preparation ends with its sweep. A sweep that resumes with the flag added or removed is refused for that reason.
- **Tests.** `TestPreparationEndsWithTheWindow`, `TestResumedSweepIsRefusedIfPreparerWasAddedOrRemoved`.
- **Rerun.** The script was not rerun.
- **Cost.** None.
