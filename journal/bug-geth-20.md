# geth-20: the settlement's warning could contain an RPC key

- **Found by** a model-run tester of the go-ethereum connector, by reading.
- **Symptom.** The leader logged the text of a rejected transfer, in which a provider can repeat the key of `--rpc-url`.
- **Cause.** The settlement unwrapped the redacted error.
- **Fix.** It reports only the JSON-RPC code.
- **Test.** `TestSettlementErrorOmitsTextOfRejection`.
- **Cost.** The warning lacks the node's explanation.
