package directory

import (
	"errors"
	"slices"
	"strings"

	"gossipmap/internal/directory/address"
)

const addressSeparators = ",;| \t\n"

// splitAddresses returns the addresses in one value, which a CSV document needs for an array. It accepts the
// lists that Python, JSON and PostgreSQL print. Any other value is one address.
func splitAddresses(value string) []string {
	isEnclosed := len(value) >= 2 && (value[0] == '[' && value[len(value)-1] == ']' || value[0] == '{' && value[len(value)-1] == '}')
	if !isEnclosed && !strings.ContainsAny(value, addressSeparators) {
		return []string{value}
	}
	list := value
	if isEnclosed {
		list = value[1 : len(value)-1]
	}
	parts := strings.FieldsFunc(list, func(r rune) bool { return strings.ContainsRune(addressSeparators+`'"`, r) })
	hasQuery := strings.Contains(list, "?")
	if slices.ContainsFunc(parts, func(part string) bool {
		return !strings.ContainsAny(part, ".:/") || hasQuery && !strings.Contains(part, "://")
	}) {
		return []string{value}
	}
	return parts
}

// resolveAddress returns the address to dial. Unless the peer protocol decides, that is a multiaddr, a URL or a node record, or has a host and a port.
func (r *Reader) resolveAddress(text string) (string, error) {
	if r.Capabilities.ResolveAddress != nil {
		return r.Capabilities.ResolveAddress(text)
	}
	parsed, err := address.Parse(text)
	switch {
	case strings.HasPrefix(text, address.NodeRecordPrefix):
		return text, nil
	case err == nil && parsed.Port == 0 && !strings.Contains(text, "/"):
		return "", errors.New("it has no port")
	}
	return text, err
}
