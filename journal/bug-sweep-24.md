# sweep-24: peer churn withholds stable links

- **Found by** a model-run simulated fault campaign, at seed 8155.
- **Symptom.** `gossiplab campaign --simulated` missed stable links at seeds 8124, 8128, 8150, 8157, 8186 and 8198; at worst 30 of 43 were published.
  All six networks replace half of their peers an hour.
- **Cause.** The risk of a joined keeper counted every hidden peer as a keeper, and links moved to `uncertain_links` to keep within `max_false_links`.
  A repetition showed that at 8124, 8157 and 8186. The other three lost no link in it, and were not traced.
- **Fix.** The [control probes](bug-map-16.md) include pairs that relays have carried, and the risk counts only the share that passes.
  The seeds were measured before the fix of map-8.
- **With keepers**, a third [fill round](bug-map-29.md) follows if that risk exceeds half of `max_false_links`. On 40 peers with 30% keepers and 100% peer churn an hour,
  two of seeds 100-109 lacked stable links before, and none after. Five took a third round, in which fewer links are stable. Risk that remains after it can still withhold links.
- **Slow sweeps.** Those that the campaign stopped after an hour are slow, not stalled: at a flood limit of 3 to 5 a channel has one to three layers,
  so the sweep needs several waits. The campaign now allows six hours. The longest of seeds 8100-8176 took 14,237 s.
  Seeds 8108 and 8135, at a limit of 3, are refused after over two hours, with almost no candidate link left.
  Both replace their links once an hour. Those refusals were not certain earlier: candidates remained until the end, and one published link of two would have made a map.
- **Test.** `TestPeerChurnWithholdsNoStableLink`, whose case had 11 of 14 stable links before.
