# client-56: a `#` after an escaped quote hides later opt-outs (partly fixed)

**Found by** a model-run tester of the clients, with `gossipmap directory`.

**Symptom.** In a JSON opt-out list of one line, every id after the reason `asked in \"#ops\"` stayed listed, without an error.

**Cause.** The escaped quote ended the quoted text, so the `#` started a comment.

**Fix.** Each line is also read with an apostrophe for each escaped quote.

**Open.** The CSV rows `"#ops",a1` and `2027-01-08,asked in #ops,a1` still lose `a1`. They have the form of a documented comment, so reading them would exclude the ids that comments name.

**Test.** `TestNumberSignAfterAnEscapedQuoteStartsNoComment` (directory). `TestKnownBugOptOutAfterANumberSignInACSVNoteIsMissed` shows the rest.

**Later.** The [strict format](opt-out-list.md) closed the rest. `TestInvalidLineIsNamed` and `TestFormatsGiveEqualEntries` have these cases.
