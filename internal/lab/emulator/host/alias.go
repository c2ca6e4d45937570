package host

import (
	"context"
	"io"
	"net"
	"slices"
)

// forwardConnection passes c to the host at address, which runs the peer behind an alias.
// input is what c has received so far. That host applies all delays and rules.
func (c *proberConnection) forwardConnection(address string, input []byte) error {
	c.detachPeer(c.host.getTime())
	client, err := c.socket.Detach()
	if err == nil {
		go copyStreams(client, address, slices.Clone(input))
	}
	return err
}

// copyStreams runs until client or the host at address closes its connection.
func copyStreams(client net.Conn, address string, input []byte) {
	defer client.Close()
	target, err := new(net.Dialer).DialContext(context.Background(), "tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer target.Close()
		if _, err := target.Write(input); err == nil {
			_, _ = io.Copy(target, client)
		}
	}()
	_, _ = io.Copy(client, target)
}
