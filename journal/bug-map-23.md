# map-23: `verify` accepted a false link if the edited map also denied the receipt test

**Found by** a model-run tester of the clients.

**Symptom.** A go-ethereum archive verified after a pair that had failed its receipt test was added to the map, and `settings.receipts` was set to false.

**Cause.** The verifier took the settings that select its rules from the map under test.

**Fix.** It rejects a map whose events have a receipt layer or an exclusive channel that its settings deny. Reused channels already follow from the alarm in the events.

**Not covered.** The events do not state `strict_proofs`, `estimated_hidden_relays` or the rules' version, which `verify` prints. Only `--digest` detects a change of those.

**Cost.** None: the archives of earlier releases still verify.

**Test**, failing without the fix: `TestSettingsCannotDenyADefenseOfTheEvents` in `internal/verify`. `clients-verify-trusts-settings-of-map.py` was not rerun.
