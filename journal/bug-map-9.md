# map-9: a restart merged two networks in one map

**Found by.** A model-run tester of the maps (`restart_merges_networks.py`).

**Symptom.** A coordinator that restarted with another `--directory-url` and `--network-name` continued its sweep, and published both networks as one `good` map.

**Cause.** A resumed sweep compared nothing with the new configuration, and took the other network's entries for joiners.

**Fix.** The sweep is refused if the network name, `--simulated-network` or the peer protocol differs. Names are optional, and one location can begin to serve another network, so a reading
is also judged by its content. It is refused if all of its entries are new, or if the location has changed and the listings share under half of their entries.
Comparing locations alone was rejected, because coordinators may read mirrors and keys in URLs change.

**Test.** `TestSweepResumesOnlyOnItsNetworkAndWithCurrentSafeguards` (`internal/leader`) failed before the fix. It also requires that a mirror and heavy churn continue.

**Rerun.** The script's next sweep mapped the 60 peers of the new network and none of the old one.

**Cost.** A sweep is also refused if the same network is renamed, or has replaced every listed peer during an outage. Two networks that share an id, a name and a location are not told apart.
