# client-13: the bound on disconnected peers was false on a map with several components

**Found by** a model-run tester of the clients.

**Symptom.** With half of 300 peers hidden, 2 of 105 single removals had "at most 0" disconnected peers, and cut one off.

**Cause.** The largest remaining part of each component never counts as disconnected. A small component can depend on a hidden neighbor of the removed peer.

**Fix.** The count is a bound only if the map has one component, and is otherwise `map_only`.

**Cost.** One mapped peer without a link removes the bound.

**Superseded** by [client-23](bug-client-23.md): the count is `map_only` on every map.

**Test.** `TestDisconnectionIsNoBoundOnMapWithSeveralComponents`.

**On real processes.** The tester's case passes.
