# geth-25: go-ethereum links slower than about 1.2 s are undecided

- **Found by** the rerun of geth-9, whose fix causes it.
- **Symptom.** On real nodes, a link of 1,800 ms was undecided, and one of 1,050 ms was published.
- **Cause.** Two parallel hidden paths deliver their receipts as early as such a link, so it has no direct transit.
- **Open.** Publishing it after 64 layers, as before, gave a false link in 6 of 1,000 simulated maps with such paths, which is worse. A lead above 8 s would decide it,
  but one unanswered request holds a node for only 5 s.
- **Test.** `TestKnownBugLinkSlowerThanDirectTransitIsUndecided`.
