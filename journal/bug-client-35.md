# client-35: a map took ids and attributes from the maps of another network

**Found by** a developer, from a model-run tester's lead.

**Symptom.** In a test, `a` and `b` were one peer under one `--network-name`. The entry `b` of another network then got that peer's identity: the id `a`, and its values.

**Cause.** `directory.History` stored the network name only with its baseline.

**Fix.** Each remembered peer has a network name. Opt-outs still use all aliases that no later map contradicts, because a network may only have been renamed.
The peers of an earlier release get the name of the latest map.

**Cost.** After a rename, a peer with several ids is published anew under the first listed. The stored history gains an optional field.

**Test.** `TestIdentitiesStayWithinTheirNetwork` (`internal/directory`) fails if the name is ignored.
