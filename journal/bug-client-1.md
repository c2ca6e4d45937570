# client-1: a token and a directory password leaked

**Found by** a model-run tester of the operator's tools (`api_url_sends_token_in_plaintext.py`, `directory_url_without_scheme.py`).

**Symptom.** With credentials and `--api-url http://...`, followers forwarded the admin token without TLS. A directory URL without its scheme
appeared whole, with its password, in the log and in the permanent sweep record.

**Cause.** Nothing checked `--api-url`. A location without a scheme is a path, and the error of `stat` repeats the path.

**Fix.** One check of the URL applies at start-up and before each forwarded request, since an earlier release can be the leader. It also refuses an address
outside loopback without credentials. The client had the same fault with `--credentials` and an `http` URL on loopback, and refuses that too.
No rule can tell a mistyped URL from a path, so the error no longer names the path at all. The API reduces each address in a stored reason to its host,
in the forms that releases since 17c6da7 wrote. Stored records and backups are unchanged.

**Cost.** The error for a missing directory file lacks its path.

**Tests**, all failing without the fix: `TestUnsafeAPIURLIsRefused`, `TestTokenIsNotForwardedWithoutTLS`, `TestURLWithoutSchemeIsNotRepeatedInError`,
`TestRefusalsOfEarlierReleasesAreServedWithoutCredentials`.

**On real processes.** Both cases pass.
