# geth-7: a stall refused a sweep for hidden relays

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** A stall of 9 s gave `too_many_false_links`.
- **Cause.** Each late receipt counted as a one-way hidden path.
- **Fix.** The later check of [geth-2](bug-geth-2.md). The estimate is unchanged.
- **Tests.** `TestReceiptCheckOutlastsLinkStall`, `TestSweepMapsLinksThatStallInReceiptLayer`.
- **Rerun.** `stalled_links_refuse_sweep.py`: published, twice. Stalls of 35 and 60 s closed all links, and were refused with `insufficient_evidence`.
- **Cost.** See geth-2.
