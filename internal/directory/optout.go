package directory

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// optOutList names the peers that are never dialed. The zero value is empty.
type optOutList struct {
	// names holds ids, addresses and host names, in lower case.
	names    map[string]bool
	prefixes []netip.Prefix
}

func readOptOutList(path string) (optOutList, error) {
	list := optOutList{names: map[string]bool{}}
	if path == "" {
		return list, nil
	}
	text, err := readFile(path)
	if err == nil {
		text, err = normalizeText(text)
	}
	if err != nil {
		return list, err
	}
	for index, line := range strings.Split(string(text), "\n") {
		if err := list.addLine(line); err != nil {
			return list, fmt.Errorf("line %d of %s: %w", index+1, path, err)
		}
	}
	return list, nil
}

func (l *optOutList) addLine(line string) error {
	for field := range strings.FieldsFuncSeq(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) }) {
		if strings.HasPrefix(field, "#") {
			break
		}
		if !utf8.ValidString(field) || strings.ContainsRune(field, 0) {
			return fmt.Errorf("%.100q is not UTF-8 text", field)
		}
		host, _, hasLength := strings.Cut(field, "/")
		if _, err := netip.ParseAddr(host); err != nil || !hasLength {
			l.names[normalizeName(field)] = true
			continue
		}
		prefix, err := netip.ParsePrefix(field)
		if err != nil {
			return err
		}
		l.prefixes = append(l.prefixes, prefix)
	}
	id, _, _ := strings.Cut(line, " #") // an id can contain the field separators
	l.names[normalizeName(strings.TrimSpace(id))] = true
	delete(l.names, "")
	return nil
}

// normalizeName gives the spellings of one name or IP address the same text.
func normalizeName(name string) string {
	if address, err := netip.ParseAddr(strings.Trim(name, "[]")); err == nil {
		return address.Unmap().String()
	}
	return strings.ToLower(name)
}

func (l *optOutList) containsName(id string) bool {
	return len(l.names) > 0 && l.names[normalizeName(id)]
}

// containsAddress accepts host:port and URLs, such as enode://key@host:port.
func (l *optOutList) containsAddress(address string) bool {
	endpoint := address
	if strings.Contains(address, "://") {
		if parsed, err := url.Parse(address); err == nil {
			endpoint = parsed.Host
		}
	}
	host, _, err := net.SplitHostPort(endpoint)
	if err != nil {
		host = endpoint
	}
	ip, _ := netip.ParseAddr(host) // no prefix contains the zero value
	return l.containsName(address) || l.containsName(endpoint) || l.containsName(host) ||
		slices.ContainsFunc(l.prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(ip.Unmap().WithZone("")) })
}
