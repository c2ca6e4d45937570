# geth-22: blocks contain marked transactions after a settlement

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** 122 of 153 mined transactions were marked with a price bump of 50 at the miners and a falling base fee, 12 of 80 with a rate limit at `--rpc-url`, and 4 of 70 when it lost transfers.
- **Cause.** The settlement counted any rejection as a replacement, and replaced the release without checking the versions. It also offered the lowest fee cap that the node at `--rpc-url` accepted.
- **Fix.** The release is replaced only after the node has shown a transfer at every other nonce: by its hash, or by rejecting another as known or underpriced. Missing transfers and a lost release are sent again. Only a rejection of the price raises an offer. The fee cap is at least twice that of a marker at the highest base fee of the last 1,024 blocks, which covers price bumps up to 100.
- **Cost.** One `eth_getTransactionByHash` for each version, and one `eth_feeHistory`. The gas and the tip are unchanged. A gateway must pass on the text of the node's rejections, or an account that an earlier attempt has begun to settle can stay unsettled.
- **Open.** A miner with a price bump above 100 keeps its markers, because the tip is twice theirs. Covering a bump of 1,000 would take 5.5 times that tip and the required balance, and was not tried. By reading, markers also remain at a miner that the transfers do not reach in 10 s, and with mixed bumps if the sweep's base fee is not in the fee history.
- **Tests.** `geth/wallet/marked_test.go`: 1 marked transaction after a gateway fault and 3 after a fall of the base fee before, none after. `TestKnownBugMinerWithHighPriceBumpMinesMarkers` shows the open case.
