package security

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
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

// CheckAPIURL refuses a base URL to which a coordinator must not forward requests: one
// without TLS if there are credentials, and one outside loopback if there are none.
func (a Access) CheckAPIURL(baseURL string) error {
	parsed, err := url.Parse(baseURL)
	switch {
	case err != nil || parsed.Hostname() == "" || parsed.User != nil || strings.ContainsAny(baseURL, "?#") || parsed.Scheme != "http" && parsed.Scheme != "https":
		return errors.New("--api-url is invalid, expected http://HOST:PORT or https://HOST:PORT")
	case a.ForwardTLS != nil && parsed.Scheme != "https":
		return fmt.Errorf("--api-url %q would receive tokens in plaintext, expected https", baseURL)
	}
	return a.CheckAddress(net.JoinHostPort(parsed.Hostname(), parsed.Port()))
}

// IsLoopbackHost reports whether host is localhost or a loopback IP address.
func IsLoopbackHost(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsLoopback()
	}
	return strings.EqualFold(host, "localhost")
}
