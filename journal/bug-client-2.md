# client-2: bounds left out partial peers without a link

**Found by** a model-run tester of the clients (`isolated_peer_bound_is_false.py`).

**Symptom.** `analyze` stated "at most 0" isolated mapped peers where there were 9. What-if said that only a peer outside the map could reconnect peers that a mapped one connected.

**Cause.** The analyzed graph dropped a `partial` peer without a link, because it is not known to be isolated. The bounds refer to all mapped peers, though,
and one undecided pair with a joiner makes an isolated peer `partial`. Its undecided pairs were dropped with it, and the mean degree was no lower bound either.

**Fix.** The graph has every mapped peer. The counts are bounds whenever a pair is undecided, so none states that such a peer is isolated.
`TestUnmeasuredPeersAreNotIsolated` expected the wrong counts, and now expects the exact right ones.

**Cost.** A mapped joiner without a proved link loosens the bounds.

**Test**, failing without the fix: `TestPartialPeerWithoutLinkCountsInBounds`.

**On real processes.** The case passes.
