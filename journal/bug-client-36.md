# client-36: a prober whose connections flap was shown as `healthy`

**Found by** a developer, from a model-run tester's lead.

**Symptom.** In a test, a prober that had lost most of its connections three times was `healthy`, so no alert would fire.

**Cause.** The placement counts a flapping connection as missing, but the state did not.

**Fix.** The state is `flapping` while most connections are. The page and the alert for probers include it. The placement is unchanged.

**Cost.** API clients see one more state.

**Test.** `TestProberWithMostlyFlappingConnectionsIsNotHealthy` (`internal/leader/fleet`) fails without the fix.
