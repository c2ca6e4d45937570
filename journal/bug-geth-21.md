# geth-21: a lost settlement was not sent again

- **Found by** a model-run tester of the go-ethereum connector, by reading.
- **Symptom.** If the node accepted a transfer and lost it, the batch stayed pending until the next sweep.
- **Cause.** Each nonce was sent once.
- **Fix.** After 40 s without progress, the settlement repeats its steps.
- **Test.** `TestLostTransfersAreSentAgain`.
- **Cost.** More requests while no block is produced.
