# geth-2: a map without its stalled links was graded good

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** After one stall, 40% of the links were missing.
- **Cause.** Receipts were checked after 5 s, one missing receipt rejects a pair, and rejected pairs did not count toward the grade.
- **Fix.** The check follows after 45 s, which outlasts any single stall that leaves a link open. The rule is unchanged: a retest would give hidden paths a second chance. Rejected pairs count. Two side effects were fixed: a stalled marker could make a link look slow, and in the longer sweeps refuted hidden paths passed for churn, which withheld 28 of 109 links in one of three runs. The latter fix was tested in simulation only.
- **Tests.** `TestReceiptCheckOutlastsLinkStall`, `TestSweepMapsLinksThatStallInReceiptLayer`, `TestPairsThatFailReceiptTestDegradeTheMap`, `TestHiddenPathsDoNotCountAsClosedLinks`, `TestTransitsAreInterpreted`.
- **Rerun.** `stalled_links_graded_good.py`: 20 of 20 links, twice.
- **Cost.** Receipt results come 40 s later. Maps with hidden nodes are usually `degraded` for connectivity.
