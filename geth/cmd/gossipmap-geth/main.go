// Command gossipmap-geth is gossipmap with a prober for private Ethereum networks.
// The client commands are those of gossipmap.
package main

import (
	"os"

	"gossipmap/server"
)

func main() {
	os.Exit(server.Execute("gossipmap-geth", newCoordinatorCommand(), newProberCommand(), server.NewDirectoryCommand(getCapabilities()),
		newGenesisCommand(), newAccountsCommand(), newEnodesCommand()))
}
