# client-28: `trend` of files takes rates from a misdated snapshot (fixed)

Found by a model-run tester of the clients. One sweep ran under clocks that were 1 h ahead. `trend` on the downloaded maps gave
36% churn an hour, and 153% on the same maps in the cluster.

**Cause.** `selectFiles` sorted by instant, so `churnTracker` never saw the misdating (client-11).

**Fix.** Files are sorted by snapshot number, as in the cluster. Files with duplicate numbers come from different histories, and
are still sorted by instant; a misdating among those is not detected.

**Test.** `TestSelectFilesOrdersSnapshots` failed before.

**Cost.** A map names no cluster. Files of two clusters with distinct numbers are thus taken as one history, and lose the rates
of up to three steps where their numbers and instants disagree.
