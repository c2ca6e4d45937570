# client-39: an id with a space opted out only if it was alone in its line

**Found by** a model-run tester of the fix of [client-37](bug-client-37.md), on real processes.

**Symptom.** With lines such as `"relay one",2027-01-08`, 3 of 3 peers that had opted out were dialed. `ticket #5:2001:db8::1` excluded nothing.

**Cause.** A line named only its words and its whole text. A ticket number before a colon could be the start of a commented IPv6 address.

**Fix.** Each column and quoted text is a name too. Only a number of four digits can start such an address.

**Cost.** `ticket #1234:2001:db8::1` has two readings. It excludes `2001:db8::1`, and the rest of its line is a comment.

**Test.** `TestIDWithSeparatorsOptsOutBesideOtherColumns` and `TestAddressAfterFourDigitTicketNumberOptsOut` (`internal/directory`) fail without the fix. The tester's script passes.
