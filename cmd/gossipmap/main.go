// Command gossipmap runs the mapper's coordinators and probers, and is their client.
package main

import (
	"os"
	"runtime"

	"gossipmap/protocol"
	"gossipmap/protocol/native"
	"gossipmap/server"
)

func main() {
	newDialer := func(name, region string) (protocol.Dialer, error) {
		runtime.GOMAXPROCS(1) // the prober's core is serialized, so more threads only add wake-ups
		return native.NewDialer(name, region), nil
	}
	capabilities := protocol.Capabilities{ExpiresChannels: true}
	os.Exit(server.Execute("gossipmap", server.NewCoordinatorCommand(capabilities, nil), server.NewProberCommand(newDialer), server.NewDirectoryCommand(capabilities)))
}
