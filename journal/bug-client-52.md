# client-52: a token replacement fails commands with an undocumented 401

**Found by** a model-run tester of the operator's tools, on real processes.

**Symptom.** During the documented rolling replacement, `cluster status` failed with 401 under both tokens. docs/security.md named only a 502.

**Cause.** The 502 applies to a forwarded request. A coordinator that gets the other token directly answers 401, after which the client tries no other address.

**Fix.** The page states both answers. The programs are unchanged, so there is no new test.
