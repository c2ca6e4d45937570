# Probing a chain that produces blocks

A batch is checked about 7 s after its release, and its decoys again after 10 s. A block every 12 s would mine one version of each
key in most batches, and remove all others from the pools.

| Option | Assessment |
|---|---|
| Price probes like any transaction, and lose the batches that are mined | A sweep of 24 listed nodes was still discovering after 9 minutes and 237 batches. Unmined, it needs about 65 in all |
| Price all probes below the base fee | Costs no gas, but pools fill up and each account serves once |
| Price only the release below it, and replace the release after the sweep | Chosen. The release blocks the nonces behind it. One transaction settles a batch |

A release at half the base fee would be mined after six empty blocks. One at 1 wei is below the floor of 7 wei at which the base fee
stops falling, so it needs no timing. A full pool evicts it first, which was not tested.

All probers must sign identical transactions, so the leader reads nonces and the base fee once and saves them with the sweep. The tag
moved from the data to the recipient, so that every key costs exactly 21,000 gas whichever version is mined.

## What failed

- The settlement read the accounts once, when the sweep ended. In 2 of about 20 sweeps a last batch was still spreading then, and
  stayed pending. The accounts are now read again after 10 s.
- Calibration took 4,096 channel numbers, so the first batch asked for genesis account 4,097. Its channels now have their own range.

## Faults

One run with 24 listed and 6 hidden nodes, on a shared 8-core machine at a load average of up to 58: the leader and then a prober
were killed in the first sweep, and a second sweep reused the settled accounts. Both maps had all 109 links and no false one.
