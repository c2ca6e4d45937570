package directory

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"gossipmap/internal/directory/attribute"
)

var (
	// addressPattern matches the key and the endpoint of [SCHEME://][KEY@]ENDPOINT[/PATH][?QUERY].
	addressPattern = regexp.MustCompile(`^(?:[a-z][a-z0-9+.-]*://)?(?:([^@/?]*)@)?([^/?]*)`)
	// multiaddrPattern matches the host, the port and the key of a libp2p address.
	multiaddrPattern    = regexp.MustCompile(`^/(?:ip[46]|dns[^/]*)/([^/]+)(?:/(?:tcp|udp)/(\d+))?(?:.*/p2p/([^/]+))?`)
	leadingZerosPattern = regexp.MustCompile(`\b0+(\d)`)
	// unsupportedNamePattern matches a wildcard, a domain suffix, a port range, a netmask, and a multiaddr of a network or a key.
	unsupportedNamePattern = regexp.MustCompile(`[.:]\*|\*[.:]|^\.\w|[\w\]]:\d+-\d+$|^255\.[\d.]+$|^/\d+$|/ipcidr/|^/(p2p|ipfs)/`)
	// partialIPPattern matches a host that is meant as one or more IP addresses.
	partialIPPattern = regexp.MustCompile(`^\W*\d{1,3}\.\d{1,3}\.(\d{1,3}|x+)([^\da-z][^a-wyz]*)?$|^\[?[\da-f:]*::`)
	rangePattern     = regexp.MustCompile(`(\.\d+\.\d+|::[\da-fA-F:]*)\s+(\p{Pd}|to|\.\.+)\s*(\d+\.\d+\.\d+\.\d|[\da-fA-F:]*::)`)
)

// optOutList names the peers that are never dialed. The zero value is empty.
type optOutList struct {
	// names holds ids, keys, endpoints and hosts, each in the form of parsedAddress.
	names    map[string]bool
	prefixes []netip.Prefix
}

// parsedAddress holds the parts of an address or id, each with one text for all its spellings.
// A part that the address lacks is empty.
type parsedAddress struct {
	key, host string
	// endpoint is the host, with the port if there is one.
	endpoint string
	ip       netip.Addr
}

func parseAddress(address string) (parsed parsedAddress) {
	address, port := attribute.Fold(address), ""
	if parsed.host = address; strings.HasPrefix(address, "/") {
		if match := multiaddrPattern.FindStringSubmatch(address); match != nil {
			parsed.host, port, parsed.key = match[1], match[2], match[3]
		}
	} else if strings.Contains(address, "@") || strings.Contains(address, "://") {
		match := addressPattern.FindStringSubmatch(address)
		parsed.key, parsed.host = match[1], match[2]
	}
	if host, suffix, err := net.SplitHostPort(parsed.host); err == nil {
		parsed.host, port = host, suffix
	}
	ip, err := netip.ParseAddr(parsed.host)
	if err != nil && strings.ContainsAny(parsed.host, ".[") {
		ip, err = netip.ParseAddr(leadingZerosPattern.ReplaceAllString(strings.Trim(parsed.host, "[]"), "$1"))
	}
	if err == nil {
		parsed.ip = ip.Unmap().WithZone("")
		parsed.host = parsed.ip.String()
	}
	parsed.host = strings.TrimSuffix(parsed.host, ".")
	if parsed.endpoint = parsed.host; port != "" {
		parsed.endpoint = net.JoinHostPort(parsed.host, strings.TrimLeft(port, "0"))
	}
	return parsed
}

// readOptOutList takes Reader.OptOutPath and Reader.ResolveAddress.
func readOptOutList(path string, resolveAddress func(string) (string, error)) (optOutList, error) {
	list := optOutList{names: map[string]bool{}}
	if path == "" {
		return list, nil
	}
	text, err := readFile(path)
	if err == nil {
		text, err = decodeText(text, maxDocumentSize)
	}
	if err != nil {
		return list, err
	}
	for index, line := range strings.Split(string(text), "\n") {
		line = strings.Trim(line, "\ufeff\u200b") // a concatenated or pasted text can have these
		if err := checkOptOutLine(line); err != nil {
			return list, fmt.Errorf("line %d of %s: %w", index+1, path, err)
		}
		for _, name := range splitOptOutLine(line) {
			if resolveAddress != nil {
				if resolved, err := resolveAddress(name); err == nil {
					name = resolved
				}
			}
			if err := list.addName(name); err != nil {
				return list, fmt.Errorf("line %d of %s: %w", index+1, path, err)
			}
		}
	}
	delete(list.names, "")
	return list, nil
}

func isOptOutSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) }

// checkOptOutLine refuses a line that is meant as hosts, but would match only an id with that text.
func checkOptOutLine(line string) error {
	content, _, _ := strings.Cut(line, "#")
	if rangePattern.MatchString(content) || slices.ContainsFunc(listBareNames(content), func(name string) bool {
		parsed := parseAddress(name)
		return unsupportedNamePattern.MatchString(name) || !isNetwork(name) && !parsed.ip.IsValid() && partialIPPattern.MatchString(parsed.host)
	}) {
		return errors.New("it has a range, a wildcard or an incomplete address, expected an id, an address, a host or a network in CIDR notation")
	}
	return nil
}

// listBareNames returns the fields of line before any #, without enclosing punctuation.
func listBareNames(line string) []string {
	content, _, _ := strings.Cut(line, "#")
	return strings.FieldsFunc(content, func(r rune) bool {
		return isOptOutSeparator(r) || strings.ContainsRune("|<>()`", r) || unicode.Is(unicode.Quotation_Mark, r)
	})
}

// splitOptOutLine returns the fields of line, and also the whole line, because an id can contain separators.
func splitOptOutLine(line string) []string {
	names := strings.FieldsFunc(line, isOptOutSeparator)
	if index := slices.IndexFunc(names, func(name string) bool { return name[0] == '#' }); index >= 0 {
		names = names[:index]
	}
	if whole, _, _ := strings.Cut(line, " #"); len(names) > 1 && !isNetwork(names[0]) {
		names = append(names, strings.Trim(whole, "\" \t"))
	}
	return append(slices.DeleteFunc(names, isNetwork), listBareNames(line)...)
}

func isNetwork(name string) bool {
	host, _, hasLength := strings.Cut(name, "/")
	return hasLength && parseAddress(host).ip.IsValid()
}

// addName returns errors without the name, because they become the public reason of a refusal.
func (l *optOutList) addName(name string) error {
	if !utf8.ValidString(name) || strings.ContainsRune(name, 0) {
		return errors.New("it is not UTF-8 text")
	}
	if !isNetwork(name) {
		parsed := parseAddress(name)
		if l.names[parsed.key] = true; parsed.key == "" || parsed.endpoint != parsed.host { // NAME@HOST is no opt-out of the whole host
			l.names[parsed.endpoint] = true
		}
		return nil
	}
	prefix, err := netip.ParsePrefix(leadingZerosPattern.ReplaceAllString(name, "$1"))
	if err != nil {
		return errors.New("the network is not in CIDR notation")
	}
	const mappedPrefixLength = 96
	if prefix.Addr().Is4In6() {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), max(0, prefix.Bits()-mappedPrefixLength))
	}
	l.prefixes = append(l.prefixes, prefix)
	return nil
}

// contains takes an id or an address.
func (l *optOutList) contains(name string) bool {
	if len(l.names)+len(l.prefixes) == 0 {
		return false
	}
	parsed := parseAddress(name)
	return l.names[parsed.key] || l.names[parsed.endpoint] || l.names[parsed.host] ||
		slices.ContainsFunc(l.prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(parsed.ip) })
}
