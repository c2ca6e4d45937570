# geth-77: a relay that replaces equal versions fakes links

Such a relay passes on every version that reaches it, in both directions, whenever it holds the origins' class. No Ethereum client whose source was read does that.
With one such listed node among 30, 6 of 40 simulated sweeps published false links between its neighbors, and one was refused. A listed one fails calibration, which degrades the map. A hidden one is not noticed.

Tried: withholding each link whose ends both belong to pairs with a refuted proof in two rounds. It missed the case of a relay that passes every round, and
withheld over a third of the true links when 20 hidden nodes only rejected nonce gaps, which is far likelier.
