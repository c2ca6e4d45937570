// Command gossipmap runs the mapper's coordinators and probers, and is their client.
package main

import (
	"os"

	"gossipmap/internal/cli"
	"gossipmap/internal/cli/server"
	"gossipmap/internal/mapper/protocol"
	"gossipmap/internal/mapper/protocol/native"
)

func main() {
	newDialer := func(name, region string) (protocol.Dialer, error) { return native.NewDialer(name, region), nil }
	const peersExpireChannels = true
	os.Exit(cli.Execute(cli.NewRootCommand(server.NewCoordinatorCommand(peersExpireChannels), server.NewProberCommand(newDialer))))
}
