# client-25: trailing and indented comments of a CSV directory are read as data

**Found by** a model-run tester of the clients.

**Symptom.** With rows like `ID,HOST:PORT  # bootstrap node`, a `good` map lacked 6 of 29 peers, and no entry counted as skipped (2 of 2 runs). An indented comment is listed as a peer.

**Cause.** `csv.Reader.Comment` applies only in column 1. The invalid address then counts as a dead entry.

**Open.** No fix has been tried. `TestKnownBugTrailingCommentBecomesPartOfTheAddress` shows it.

**Related lead**, seen once each with `gossipmap directory`. These opt-out lines exclude nothing and give no error: `"Acme (ticket #12)",127.0.0.2`, `[a1, b]`, `ip=127.0.0.2`,
`tcp:127.0.0.2:9000`, `127.0.0.2:9000.`, `127.0.0.0,24`, `127.0.0.0,127.0.0.255` and `127.0.0.0 0.0.0.255`.
