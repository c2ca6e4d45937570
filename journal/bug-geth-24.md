# geth-24: the settlement replaced a release before its versions

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** A sweep that ended while a release was delayed at the node of `--rpc-url` left 5 to 7 marked transactions in blocks. A refusal for a falling base fee left 12 in one run.
- **Cause.** The settlement read the account as unreleased. The release then arrived, the node rejected the transfer at `--min-tip` as a replacement, and the fallback
  sent one at the full price, which made the versions minable. In the second case, by reading, the 125 ms between transfers outlasted the 5 blocks of margin.
- **Fix.** A rejected replacement means that the batch is released. Transfers are not spaced while the base fee is within that margin.
- **Rerun.** The cancellation during a delayed release, on real nodes behind a slow gateway: the same rejections, and no marked transaction in a block.
- **Cost.** Nodes then relay the transfers of a whole sweep within seconds.
- **Limit.** Releases are replaced 10 s after their versions, so blocks of about 3 s or less can still contain them.
- **Tests.** `TestReleaseThatArrivesDuringSettlementIsReplacedLast`, `TestVersionsAreReplacedBeforeFallingBaseFeeAdmitsRelease`.
