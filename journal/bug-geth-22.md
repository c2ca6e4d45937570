# geth-22: blocks contain marked transactions after a settlement

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** 122 of 153 mined transactions were marked with a price bump of 50 at the miners and a falling base fee, 12 of 80 with a rate limit at `--rpc-url`, and 4 of 70 when it lost transfers.
- **Cause.** The settlement counted any rejection as a replacement, and replaced the release without checking the versions. It also offers the lowest fee cap that the node at `--rpc-url` accepts.
- **Fix.** The release is replaced only after the node has shown a transfer at every other nonce: by its hash, or by rejecting another as known or underpriced. Missing transfers and a lost release are sent again. Only a rejection of the price raises an offer.
- **Cost.** One `eth_getTransactionByHash` for each version. A gateway must pass on the text of the node's rejections, or an account that an earlier leader has begun to settle can stay unsettled.
- **Open.** A miner with a higher price bump than that node.
- **Tests.** `geth/wallet/marked_test.go`.
