# geth-23: the remaining time of a go-ethereum sweep was far too low

- **Found by** a review of the go-ethereum connector.
- **Symptom.** A simulated sweep with a batch every 45 s reported about 40 s left, when 3,555 s were.
- **Cause.** The estimate counted at most 4 s for each batch, and no receipt layers.
- **Fix.** With receipts it uses the median time between the latest batches, and adds one batch for each missing layer.
- **Test.** `TestRemainingTimeIncludesReceiptLayersAndSpacing`. The estimate was not compared with a sweep of real nodes.
- **Cost.** The projection of `--max-window` uses this estimate, so it can refuse a sweep that needs over twice that window earlier.
