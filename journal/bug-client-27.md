# client-27: further forms of an opt-out are ignored

**Found by** a model-run tester of the operator's tools.

**Symptom.** All 6 peers that an opt-out list named were dialed and mapped, without an error, in 2 of 2 runs on real processes. One had its address in a CSV cell beside another,
and one name followed U+200E. The other forms are those of [client-25](bug-client-25.md). `192[.]0[.]2[.]7`, U+2060 and U+202A excluded nothing either.

**Cause.** A cell with several addresses became one address, which matched nothing and could not be dialed. Only two invisible characters were removed, and only at the ends of a line.

**Fix.** A value of `address` or `alternate_addresses` is split if all its parts look like addresses. All Unicode format characters, and the brackets around a dot or colon,
are removed from both sides of a comparison. On real processes the same list then left all 6 peers out.

**Cost.** An address of a custom protocol cannot contain a comma, a semicolon, `|` or a space between two parts that each have a dot, colon or slash, except in the query of a URL.

**Tests.** `TestOptOutNameIgnoresInvisibleAndDefangingCharacters` and `TestEachAddressOfOneValueIsDialedAndMatched` fail without the fix.
