# sweep-10: an outage counted twice, and a window of 35 minutes lost links

**Found by.** Model-run testers of the maps (`reused_channels_outage.py`) and of reused channels (`recommended_window.py`).

**Symptom.** An outage of 5 minutes refused a sweep of 13 minutes in a window of 20. With `--max-window=35m` and peer churn, a map withheld 20 to 30% of the stable links.

**Cause.** The wait for the second seed ran on a clock that stops without a leader, and the late seed then lengthened the next wait by the outage again.
A second baseline ran only within the first third of the window, although it takes no longer than the first round.

**Fix.** The outage, as a surviving prober's monotonic clock [measures it](bug-map-4.md), counts toward the wait. A fill whose seed is over 680 s overdue is repeated instead.
The second baseline runs if 1.25 times the duration of the first round is left.

**Test.** `TestOutageOfTheCoordinatorsCountsTowardTheWaitForReusedChannels` and `TestSecondBaselineRunsIfTheWindowHasTimeForIt` (`internal/lab/calibrationtest`) failed before the fix.

**Rerun.** `reused_channels_outage.py` published after 713 s. `recommended_window.py` had two baselines, and all 257 stable links.

**Cost.** A fault in the second round can now take a sweep beyond a short window. A restart of all processes repeats the wait.
