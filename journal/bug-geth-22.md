# geth-22: blocks contain marked transactions after a settlement

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** 122 of 153 mined transactions were marked with a price bump of 50 at the miners and a falling base fee, 12 of 80 with a rate limit at `--rpc-url`, and 4 of 70 when it lost transfers.
- **Cause.** The settlement offers the lowest fee cap that the node at `--rpc-url` accepts, counts any rejection as a replacement, and replaces the release without checking the versions.
- **Fix.** None yet.
- **Tests.** The `TestKnownBug` tests in `geth/wallet/marked_test.go`.
