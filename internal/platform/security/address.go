package security

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
)

// CheckAddress refuses a HOST:PORT address outside loopback unless there are
// credentials. It resolves no name: the only loopback name is localhost.
func CheckAddress(address string, credentials *Credentials) error {
	return credentials.GetAccess(false).CheckAddress(address)
}

// CheckAddress applies the function CheckAddress to an address in an API request.
func (a Access) CheckAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("address %q is not HOST:PORT: %w", address, err)
	}
	if !a.requiresToken && !IsLoopbackHost(host) {
		return fmt.Errorf("address %q is not on loopback, so --credentials is required (create them with gossipmap certificates)", address)
	}
	return nil
}

// IsLoopbackHost reports whether host is localhost or a loopback IP address.
func IsLoopbackHost(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsLoopback()
	}
	return strings.EqualFold(host, "localhost")
}
