# budget-16

**Found by** a model-run tester of the clients.

**Symptom.** Opt-out lines such as `192.0.2.0 / 24` excluded nothing.

**Cause.** Their fields passed as ids.

**Fix.** Such a network or range is an error that names its line. `HOST/`, `HOST:1/tcp` and `HOST:1,2` match.

**Tests**, failing without the fix: TestOptOutOfSeveralHostsIsNotIgnored.
