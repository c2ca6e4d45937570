# client-42: a map with `--exclusive-channels=false` stated no assumption

**Found by** a model-run tester of request histories (`waived_map_lacks_assumption.py`).

**Symptom.** In `pair`, `peer`, `undecided`, `verify` and the table `evidence`, a map in which any hidden relay can pass for a link read like a default map.

**Cause.** The fix of [map-2](bug-map-2.md) gave an assumption only to maps with exclusive channels.

**Fix.** A map with neither exclusive channels nor receipts assumes that "no hidden peer relays", and the page labels it `assumes no hidden relay`.
A go-ethereum map has receipts, so it states none. The text follows from the document's `settings`, so maps of earlier releases state it too.

**Cost.** No stored byte changes, and archives of earlier releases verify. A new archive of such a map has the text in its manifest, so it needs this release's `verify`.

**Tests.** `TestMapWithWaivedDefenseStatesItsAssumption` (`internal/cli`) fails without the fix. `TestPageStatesAssumptionOfMapWithWaivedDefense` checks the page.
