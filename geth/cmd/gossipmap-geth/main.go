// Command gossipmap-geth is gossipmap with a prober for private Ethereum networks.
// All other commands are those of gossipmap.
package main

import (
	"os"

	"gossipmap/internal/cli"
	"gossipmap/server"
)

func main() {
	// Exclusive channels would keep hidden relays out of the proofs (journal/exclusive-channels.md),
	// but they need expiry, and a pending transaction never expires.
	const peersExpireChannels = false
	root := cli.NewRootCommand(server.NewCoordinatorCommand(peersExpireChannels), newProberCommand(), newGenesisCommand())
	root.Use = "gossipmap-geth"
	os.Exit(cli.Execute(root))
}
