# geth-11: a reorganization exceeds the budget

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** 92-118 marked transactions crossed a link in a second.
- **Cause.** One block holds most of a settlement, and nodes relay it again if it is dropped.
- **Fix.** The settlement replaces every version with a plain transfer, and the release 10 s later, so blocks contain no marked message. A reorganization still relays those transfers, like all transactions of its blocks. One batch for each block was rejected, because it fails at a depth of two.
- **Test.** `TestReorganizationRelaysNoMarkedTransaction`: 12 marked transactions before, none after.
- **Cost.** One transfer for each nonce instead of each account, 8 a second, all at the settlement's tip.
