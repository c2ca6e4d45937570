# Data sets under pseudonyms

## Problem

Replacing the ids in a snapshot broke `verify`, because the events still had the original ids, and the checksums covered both.

## The order of peers

Replacing only the ids was the first plan. But a map lists its peers in the order of the directory, and the emulator and `devp2p` sort that by id.
Anyone with a crawl could have read each id from its position, or from the order of a link's ends or of any list in an observation.

| Option | Result |
|---|---|
| The leader shuffles the roster | Not built: it does nothing for existing maps, and the order selects the id of a peer with aliases |
| Permute the indexes field by field | Not built: a field that a record gains later would keep the original indexes |
| Permute every `PeerIndex` by reflection, and sort every list | Chosen. The 14 archives of earlier releases in the test data verify afterwards |

With the two conversions and the two verifications, an export takes 3.7 s for a simulated map of 1,500 peers that `verify` checks in 0.5 s.
The plans themselves still depend on the original indexes. No attack on them was tried.

## Equal findings

The goal was that `analyze` prints the same for both forms. That holds only for exact findings. On the same map, the broadcast time to 90% over mapped links went from 134.8 to 132.7 ms,
and the robustness under removal by degree from 0.4743 to 0.4740, because sources and ties are chosen by a hash of the id.

| Option | Result |
|---|---|
| Publish each peer's rank under the original hash | It reveals every id to someone with a crawl |
| Sample by a property that no renaming changes, such as a peer's link delays | It would give equal findings, but two maps of one network would no longer be sampled at the same peers. Not built |
| Keep the sampling, and state the difference | Chosen for now |
