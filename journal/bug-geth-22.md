# geth-22: blocks contain marked transactions after a settlement

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** 122 of 153 mined transactions were marked with a price bump of 50 at the miners and a falling base fee, 12 of 80 with a rate limit at `--rpc-url`, and 4 of 70 when it lost transfers.
- **Cause.** The settlement counted any rejection as a replacement, and replaced the release without checking the versions. It also offered the lowest fee cap that the node at `--rpc-url` accepted.
- **Fix.** The release is replaced only after the node has shown a transfer at every other nonce: by its hash, or by rejecting another as known or underpriced. Missing transfers and a lost release are sent again. Only a rejection of the price raises an offer. Both caps are at least 11.1 times those of a marker at the highest base fee of the last 1,024 blocks. That covers price bumps up to 1,000, the highest that calibration supports; a first fix with twice those caps covered 100.
- **Cost.** One `eth_getTransactionByHash` for each version, and one `eth_feeHistory`. The gas is unchanged. The lowest tip rose from 0.21 to 1.16 gwei, and the required balance of an account doubled, to 0.045 ether at a base fee of 1 gwei. A gateway must pass on the text of the node's rejections, or an account that an earlier attempt has begun to settle can stay unsettled.
- **Open.** A miner with a price bump above 1,000 keeps its markers. No price covers every bump, which is any 64-bit number and is not visible for a hidden miner.
  Once the release's nonce is mined, the next marker is valid there, so only an account that is never settled would be safe. Two ways to invalidate the markers in the same
  transaction fail, by reading of the pool: it rejects an EIP-7702 authorization of an account with several pooled transactions, and a transfer of the balance that they need.
  By reading, markers also remain at a miner that the transfers do not reach in 10 s, and with mixed bumps if the sweep's base fee is not in the fee history.
- **Tests.** `geth/wallet/marked_test.go`: 1 marked transaction after a gateway fault, and 3 after a fall of the base fee or at bumps of 200 and 1,000 before, none after. `TestKnownBugMinerWithHighPriceBumpMinesMarkers` shows the open case at 2,000.
