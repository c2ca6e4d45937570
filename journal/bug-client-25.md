# client-25: comments of a CSV directory are read as data, and opt-outs are missed

**Found by** a model-run tester of the clients.

**Symptom.** With rows like `ID,HOST:PORT  # bootstrap node`, a `good` map lacked 6 of 29 peers, and no entry counted as skipped (2 of 2 runs). An indented comment was listed as a peer.
These opt-out lines excluded nothing and gave no error: `"Acme (ticket #12)",127.0.0.2`, `[a1, b]`, `ip=127.0.0.2`, `tcp:127.0.0.2:9000`, `127.0.0.2:9000.`,
`127.0.0.0,24`, `127.0.0.0,127.0.0.255` and `127.0.0.0 0.0.0.255`. An opted-out address in a skipped row left the other rows and the aliases of its id in the sweep.

**Cause.** `csv.Reader.Comment` applies only in column 1, and the invalid address then counted as a dead entry. Any word of an opt-out line can be an id, so
an unrecognized one was no error. Validation of an entry preceded its comparison with the list.

**Fix.** `removeComments` removes indented and trailing comments outside quotes, also from files of attributes. Programs write `node #1` without quotes, so a `#` that touches
its text is a comment only in an address, a port or a region, or after the last column. The opt-out list also takes the names inside labels, brackets and other text, and
refuses a network in two fields. A skipped entry is compared with the list too.

**Cost.** An unquoted last value such as `Acme # West` loses its end. Two hosts on one opt-out line are refused as a range if the first ends in `.0` or the second in `.255`.

**Tests.** `TestCommentsAreNotData`, `TestOptOutNameIsFoundInsideOtherText`, `TestOptOutNetworkInTwoFieldsIsRefused` and `TestSkippedRowOptsOutItsIDAndAliases` fail without the fix.
