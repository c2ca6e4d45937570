# client-53: the What-if view split ids at their spaces

**Found by** a model-run tester of the clients, as a lead. A browser test confirmed it.

**Symptom.** `relay one, relay two` removed the 3 peers `relay`, `one` and `two`.

**Cause.** `parseIds` recognized an id with spaces only as a whole line.

**Fix.** It also recognizes one between commas or semicolons. Other text is split at spaces, as the form's label says.

**Test.** `TestWhatIfKeepsSpacesOfIDsBetweenCommas` (`internal/serve/web`) fails without the fix.
