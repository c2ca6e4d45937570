# sweep-24: faults around the second seeds lose stable links

- **Found by** a model-run simulated fault campaign, at seed 8155.
- **Symptom.** With reused channels, a `degraded` map lacked stable links.
- **Cause.** Not established.
- **Fix.** None was attempted: the bug is open.
- **Test.** None yet.
