# client-46: an opted-out peer was dialed after `#N/A`, with a JSON escape, or inside markup

**Found by** a model-run tester of the fix of [client-41](bug-client-41.md), on real processes.

**Symptom.** A sweep dialed the peers of `2027-01-08,#N/A,relay2` and `["m\u00fcnchen-1"]`. `ids=[relay1]`, `**relay1**` and `#12,relay1` had no effect either.

**Cause.** Each line had one interpretation, although the list declares no format. Only one layer of labels and brackets was removed.

**Fix.** `listLineVariants` also interprets a line as a CSV row and as JSON, and `listNamesInMarkup` removes every layer. Both only add names.
`#12,relay1` can be a comment or a row, so it is an error that names its line.

**Measured.** Of 300 generated lines, 2b2f35d silently keeps the opted-out peer for 71, 1732bdd for 50, and the fix for none. No line that was right on either became wrong.
A sweep with the tester's list dials no opted-out peer.

**Cost.** A commented row that starts with a number (`#12,a1`) refuses sweeps until a space follows its `#`. In `a1,#old,a2`, `a2` is now excluded.

**Tests.** `TestOptOutMatchesAfterNumberSignColumnAndInsideMarkup`, `TestOptOutDecodesJSONEscapes` and `TestOptOutRowWithLeadingTicketNumberIsRefused` (`internal/directory`) fail without the fix.
