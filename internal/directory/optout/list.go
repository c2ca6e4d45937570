// Package optout reads opt-out files, and matches their entries with the ids and addresses of peers.
package optout

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"gossipmap/internal/directory/address"
	"gossipmap/internal/directory/attribute"
	"gossipmap/protocol"
)

// List is an immutable index of opt-out entries.
type List struct {
	capabilities protocol.Capabilities
	// entriesByName has ids, keys, endpoints and hosts as results of normalizeName, and networks in CIDR notation.
	entriesByName map[string][]string
	prefixLengths []int
}

// NewList takes entries that File.ReadEntries has returned.
func NewList(entries []string, capabilities protocol.Capabilities) *List {
	l := &List{capabilities: capabilities, entriesByName: map[string][]string{}}
	for _, entry := range entries {
		names, parsed := l.listNames(entry)
		if parsed.Port == 0 && parsed.Key == "" { // KEY@HOST is no opt-out of the whole host
			names = append(names, parsed.Host)
		}
		if network := parseNetwork(entry); network.IsValid() {
			names, l.prefixLengths = []string{network.String()}, append(l.prefixLengths, network.Bits())
		}
		for _, name := range names {
			l.entriesByName[name] = append(l.entriesByName[name], entry)
		}
	}
	delete(l.entriesByName, "")
	slices.Sort(l.prefixLengths)
	l.prefixLengths = slices.Compact(l.prefixLengths)
	return l
}

// FindEntries returns the entries that match an id or an address. The result can have duplicates.
func (l *List) FindEntries(text string) (entries []string) {
	if len(l.entriesByName) == 0 {
		return nil
	}
	names, parsed := l.listNames(text)
	for _, length := range l.prefixLengths {
		if network, err := parsed.IP.Prefix(length); err == nil {
			names = append(names, network.String())
		}
	}
	for _, name := range append(names, parsed.Host) {
		entries = append(entries, l.entriesByName[name]...)
	}
	return entries
}

// listNames returns text as an id, with its key and its endpoint if it is an address. Names can be empty.
func (l *List) listNames(text string) ([]string, address.Address) {
	text = removeInvisibleCharacters(text)
	parsed, err := address.Parse(text)
	if err != nil && !parsed.IP.IsValid() { // an id such as node:a has no host
		parsed.Host = ""
	}
	if err != nil && l.capabilities.ResolveAddress != nil {
		if resolved, err := l.capabilities.ResolveAddress(text); err == nil {
			parsed, _ = address.Parse(resolved)
		}
	}
	names := []string{normalizeName(text), normalizeName(parsed.Key)}
	if parseKey := l.capabilities.ParseKey; parseKey != nil {
		names = append(names, normalizeName(parseKey(text)), normalizeName(parseKey(parsed.Key)))
	}
	if parsed.Port != 0 {
		names = append(names, net.JoinHostPort(parsed.Host, strconv.Itoa(int(parsed.Port))))
	}
	return names, parsed
}

// normalizeName returns one text for the spellings of an id or a key that differ in case or by the prefix 0x.
func normalizeName(name string) string { return strings.TrimPrefix(attribute.Fold(name), "0x") }

// removeInvisibleCharacters removes the format characters that pasted text can have.
func removeInvisibleCharacters(text string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII && unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, text)
}

// parseNetwork returns an invalid prefix unless text is in CIDR notation.
func parseNetwork(text string) netip.Prefix {
	const mappedPrefixLength = 96
	host, suffix, _ := strings.Cut(text, "/")
	length, err := strconv.ParseUint(suffix, 10, 8)
	if err != nil {
		return netip.Prefix{}
	}
	ip := address.ParseIP(host)
	if ip.Is4() && strings.Contains(host, ":") {
		return netip.PrefixFrom(ip, int(length)-mappedPrefixLength).Masked()
	}
	return netip.PrefixFrom(ip, int(length)).Masked()
}
