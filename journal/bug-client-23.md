# client-23

**Found by** a model-run tester of the clients.

**Symptom.** The bound on disconnected peers is too low if the map is a small part at the edge of a sparse network.

**Cause.** Hidden peers can make another remaining component the largest.

**Fix.** Open: there was no time for an attempt.

**Tests**: TestKnownBugDisconnectionBoundFailsOnConnectedMap.
