# geth-10: a link that opened after the instant was published

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** Both such links were in a good, verified map.
- **Cause.** A hidden neighbor carried the first proof, and all receipt layers followed the instant.
- **Fix.** Each end must lead a layer on each side of the instant, in the sweep and under proof rules 3. The 16 layers are the total of both sides.
- **Tests.** `TestLinkThatOpensAfterInstantBesideHiddenPeerIsNotPublished`, `TestReceiptsNeedLeadsOnEachSideOfInstant`.
- **Rerun.** `clients-geth-link-opened-after-instant.py`, also with `--outage`: no false link.
- **Cost.** A map of 32 nodes took 1,082 and 1,129 s instead of 990 s. It extends proof rules 3, and raises no version.
