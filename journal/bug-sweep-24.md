# sweep-24: faults around the second seeds lose stable links

- **Found by** a model-run simulated fault campaign, at seed 8155.
- **Symptom.** With reused channels, a `degraded` map lacked stable links. Under default settings, `gossiplab campaign --simulated`
  shows missing stable links at seeds 8124, 8128, 8150, 8157, 8186 and 8198; at worst 30 of 43 were published.
- **Cause.** Not established. All six networks replace half of their peers an hour. At seed 8157 the missing links match in number those
  that were proved, and withheld as `uncertain_links` to keep within `max_false_links`.
- **Fix.** None was attempted: the bug is open.
- **Test.** `TestKnownBugPeerChurnWithholdsStableLinks` is expected to fail.
