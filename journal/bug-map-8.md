# map-8: a link is published whose pair was first linked after the instant

**Found by** a model-run tester of the maps, in simulation.

**Symptom.** `first-proof-star.yaml` published a pair that was first linked 2.3 s after the instant, and the verifier accepted it. That seed no longer
shows it, because the fix of map-7 has moved the instant.

**Cause.** A first proof could be a star without a recheck, which a new link between two holders passes. Unless a relay was detected, it could also come from an open batch.

**Fix.** Both proofs are strict or rechecked, and exclusive where the sweep uses such channels. The sweep and version 4 of the verifier's rules require that, and the scorer rejects a plain star.
The phases before the instant run a second time in exclusive batches. Maps of earlier versions verify under their own rules.

| Cost, measured before f7c0453 without reused channels | Without the fix | With it |
|---|---|---|
| Simulated `living` with 1,800 peers and 16,000 links | 127.8 s, all stable links | 128.5 s, all stable links |
| Simulated `first-proof-star.yaml` | 289 s, all stable links | 305 s, all stable links |
| The fastest sweep of 60 peers in the harness tests, under unequal load | about 90 s | 108 s |

**Reused channels.** The further pass first used up the seeded channels of a clustered network with 26,400 links. Its second proofs ran on remnants of two layers,
their risk rejected the instant, and the sweep had to wait for new fills. Discovery now ends in open batches, a redundant refresh is omitted,
and the pool keeps the seeds above a large buffer. Two simulated seeds publish 99.98% of the stable links or more after about 1,535 s. One of them took about 1,405 s before the fix.

**Tests.** `TestUndetectedRelayCarriesNoFirstProof` (sweep), `TestStarIsFirstProofOnlyWithRecheck` and `TestOpenBatchGivesNoFirstProofWithExclusiveChannels` (sweep/infer),
and `TestFirstProofMustBeStrictOrRechecked` (verify). `TestArchivesVerifyUnderTheirRulesVersion` (coordinator) reads an archive that f7c0453 wrote.
