// Command gossipmap runs the mapper's coordinators and probers, and is their client.
package main

import (
	"os"

	"gossipmap/internal/cli"
	"gossipmap/protocol"
	"gossipmap/protocol/native"
	"gossipmap/server"
)

func main() {
	newDialer := func(name, region string) (protocol.Dialer, error) { return native.NewDialer(name, region), nil }
	const peersExpireChannels = true
	os.Exit(cli.Execute(cli.NewRootCommand(server.NewCoordinatorCommand(peersExpireChannels), server.NewProberCommand(newDialer))))
}
