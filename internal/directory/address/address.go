// Package address parses the addresses of peers, and finds IP addresses in text.
package address

import (
	"errors"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Errors omit the address, because the status and refusals publish them.
var (
	errInvalidHost = errors.New("the host is neither an IP address nor a host name")
	errInvalidPort = errors.New("the port is not a number from 1 to 65535")
)

// Address holds the parts of an address, each with one text for all its spellings. A missing part is zero.
type Address struct {
	Key, Host string
	Port      uint16
	// IP is valid if Host is an IP address.
	IP netip.Addr
}

// Parse accepts [SCHEME://][KEY@]HOST[:PORT], with a path or a query after a scheme, and a libp2p multiaddr.
// With an error it returns the parts before the invalid one.
func Parse(text string) (Address, error) {
	if strings.HasPrefix(text, "/") {
		return parseMultiaddr(text)
	}
	key, endpoint, hasKey := strings.Cut(text, "@")
	if strings.Contains(text, "://") {
		location, err := url.Parse(text)
		if err != nil {
			return Address{}, errors.New("the URL is invalid")
		}
		key, endpoint = location.User.Username(), location.Host
	} else if !hasKey {
		key, endpoint = "", text
	}
	host, port, err := net.SplitHostPort(endpoint)
	if err != nil {
		return newAddress(key, endpoint, "")
	}
	if port == "" {
		return Address{}, errInvalidPort
	}
	return newAddress(key, host, port)
}

// parseMultiaddr returns the first host, port and key. It accepts any other component, because their set is open.
func parseMultiaddr(text string) (Address, error) {
	components := strings.Split(text, "/")
	findValue := func(names ...string) string {
		index := slices.IndexFunc(components[:len(components)-1], func(name string) bool { return slices.Contains(names, name) })
		return components[index+1] // components[0] is empty
	}
	host := findValue("ip4", "ip6", "dns", "dns4", "dns6", "dnsaddr")
	parsed, _ := newAddress(findValue("p2p", "ipfs"), host, findValue("tcp", "udp")) // it keeps the valid parts
	if host != "" && parsed.Host == "" {
		return parsed, errInvalidHost
	}
	return parsed, nil
}

func newAddress(key, host, port string) (Address, error) {
	parsed := Address{Key: key, IP: ParseIP(host)}
	name := strings.ToLower(strings.TrimSuffix(host, "."))
	switch {
	case parsed.IP.IsValid():
		parsed.Host = parsed.IP.String()
	case isHostName(name):
		parsed.Host = name
	default:
		return parsed, errInvalidHost
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if port != "" && (err != nil || number == 0) {
		return parsed, errInvalidPort
	}
	parsed.Port = uint16(number)
	return parsed, nil
}

// ParseIP also accepts brackets, a zone and leading zeros. It converts an IPv4-mapped address. The result is invalid for other text.
func ParseIP(text string) netip.Addr {
	if len(text) > 2 && text[0] == '[' && text[len(text)-1] == ']' {
		text = text[1 : len(text)-1]
	}
	if strings.Contains(text, ":") {
		ip, _ := netip.ParseAddr(text)
		return ip.Unmap().WithZone("")
	}
	var octets [4]byte
	if strings.Count(text, ".") != len(octets)-1 {
		return netip.Addr{}
	}
	for index, part := range strings.Split(text, ".") {
		octet, err := strconv.ParseUint(part, 10, 8)
		if err != nil {
			return netip.Addr{}
		}
		octets[index] = byte(octet)
	}
	return netip.AddrFrom4(octets)
}

// isHostName requires a last label that can be a top-level domain, so that 192.0.2, 192.0.2.x and 192.0.2.1-9 are no host names.
func isHostName(name string) bool {
	labels := strings.Split(name, ".")
	last := labels[len(labels)-1]
	if slices.Contains(labels, "") || len(labels) > 1 && (len(last) < 2 || unicode.IsDigit(rune(last[0]))) {
		return false
	}
	return strings.ContainsFunc(name, isAlphanumeric) && !strings.ContainsFunc(name, func(r rune) bool { return !isAlphanumeric(r) && !strings.ContainsRune("._-", r) })
}

func isAlphanumeric(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }
