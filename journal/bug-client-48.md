# client-48: an opt-out excluded another peer

**Found by** a model-run tester of the fix of [client-41](bug-client-41.md), which caused it.

**Symptom.** `relay one b` excluded `relay one` if its own row was skipped. `id=relay one<TAB>eu` excluded only `relay one eu`.

**Cause.** `optOutIndex` knew only the ids of valid entries, and folded a tab to a space.

**Fix.** It gets the ids of skipped entries too, and keeps tabs. Both cases of the tester's script now give the expected peers.

**Still open.** If no row has `relay one b`, that line excludes `relay one`. It has the form of that id with a note, so ignoring it would restore client-41.

**Cost.** Beside a label or a note, a tab no longer matches a space inside an id.

**Tests.** `TestOptOutOfSkippedEntryKeepsShorterID` and `TestTabEndsOptedOutID` (`internal/directory`) fail without the fix. `TestKnownBugUnlistedOptOutExcludesShorterID` shows the rest.

**Later.** The [strict format](opt-out-list.md) closed the rest. `TestInvalidLineIsNamed` and `TestFormatsGiveEqualEntries` have these cases.
