# geth-3: a sweep spent more than --max-gas

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** 6-24% more was mined.
- **Cause.** A delayable release that is mined early uses 61,960 gas, and was charged 21,000.
- **Fix.** The limit reserves the difference.
- **Tests.** `TestCostLimitReservesForDelayableReleases`, `TestReserveCoversDelayableReleaseThatIsMinedEarly`.
- **Rerun.** `early_mining_exceeds_max_gas.py`: 1,937,400 gas under a limit of 2,000,000.
- **Cost.** Each receipt layer takes 40,960 gas more of the limit. `cost` omits it, and so is too low after early mining.
