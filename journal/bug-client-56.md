# client-56: a `#` after an escaped quote hides later opt-outs

**Found by** a model-run tester of the clients, with `gossipmap directory`.

**Symptom.** In a JSON opt-out list of one line, every id after the reason `asked in \"#ops\"` stayed listed, without an error.

**Cause.** The escaped quote ended the quoted text, so the `#` started a comment.

**Fix.** Each line is also read with an apostrophe for each escaped quote. A quoted text that starts with `#` is still a comment, as a spreadsheet saves one.

**Test.** `TestNumberSignAfterAnEscapedQuoteStartsNoComment` (directory).
