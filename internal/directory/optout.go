package directory

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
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
	unsupportedNamePattern = regexp.MustCompile(`[.:]\*|\*[.:]|^\.\w|[\w\]]:\d+-\d+$|^255\.[\d.]+$|^0\.\d+\.\d+\.(1|3|7|15|31|63|127|255)$|^/\d+$|/ipcidr/|^/(p2p|ipfs)/`)
	// partialIPPattern matches a host that is meant as one or more IP addresses.
	partialIPPattern = regexp.MustCompile(`^\W*\d{1,3}\.\d{1,3}\.(\d{1,3}|x+)([^\da-z][^a-wyz]*)?$|^\[?[\da-f:]*::`)
	rangePattern     = regexp.MustCompile(`(\.\d+\.\d+|::[\da-fA-F:]*)\s+(\p{Pd}|to|\.\.+)\s*(\d+\.\d+\.\d+\.\d|[\da-fA-F:]*::)`)
	// spacedSuffixPattern matches a prefix length, a last octet or a last port that spaces separate from its address.
	spacedSuffixPattern = regexp.MustCompile(`(?i)((\.\d+){3}|::[\da-f:]*|(:[\da-f]+){7})\s+/\s*\d{1,3}([\s,;|"']|$)|` +
		`((\.\d+){3}\s+(\p{Pd}|to|\.\.+)\s*\d{1,3}|(\.\w+|\]):\d+\s+(\p{Pd}|to)\s*\d{1,5})\s*([\t,;|"']|$)`)
	fullIPv6RangePattern = regexp.MustCompile(`(?i)(:[\da-f]+){7}\s*(\p{Pd}|to|\.\.+)\s*[\da-f]{1,4}(::|(:[\da-f]*){3}|\s*$)`)
	// shortNetworkPattern matches a network with two octets, or with too few groups.
	shortNetworkPattern = regexp.MustCompile(`(?i)^\d{1,3}\.\d{1,3}(\.|\.?/\d{1,2})$|^[\da-f]{4}(:[\da-f]{0,4})+/\d+$`)
	// dateOrVersionPattern overlaps with partialIPPattern and shortNetworkPattern.
	dateOrVersionPattern = regexp.MustCompile(`^\d{1,2}\.\d{1,2}\.(\d{1,3}(\.|[+-]\d+)?)?$`)
	// hostSuffixPattern matches a host name or an endpoint that ends in a slash or a transport.
	hostSuffixPattern = regexp.MustCompile(`(?i)^([^/]*[.:][^/]*)/(tcp|udp)?$`)
	// optOutContentPattern matches a line up to its comment.
	optOutContentPattern = regexp.MustCompile(`^\s*(?:(?:"[^"#][^"]*"|"#\d+"|[^#\s])(?:"[^"]*"|#(?:\d{1,3}:|\d{5,}:|\d{4}:\[)|` +
		`#\d+(?:[-/]\d+)*(?:[,;|)\]]|:[^\s:#"]*\.|(?:[.!?]|:[^\s:#"]*)?(?:\s|$))|[^#])*)?`)
	// referenceNumberPattern matches a number after #. It is an id only in a line that numberedPeerPattern matches.
	referenceNumberPattern = regexp.MustCompile(`#\d+(?:[-/]\d+)*(?::|[.!?]?([\s,;|)\]"]|$))`)
	numberedPeerPattern    = regexp.MustCompile(`(?i)(^|[^\w.-])(id|(peer|node)([_-]?id)?)s?[\s:=]*#\d`)
	ticketNamePattern      = regexp.MustCompile(`#\d{4}:([^\s,;|)"]+)`)
	// optOutColumnPattern matches a quoted text or a column, either of which can be an id with spaces.
	optOutColumnPattern = regexp.MustCompile(`"[^"]*"|[^",;|\t]+`)
	// labelPattern matches LABEL=NAME and LABEL:NAME, but not HOST:PORT or a URL.
	labelPattern         = regexp.MustCompile(`(?i)^[a-z][\w-]*(?:=(.+)|:(\d*[^\d/].*))$`)
	bracketedHostPattern = regexp.MustCompile(`^\[[^\[\]]*\]:\d+`)
	rangeStartPattern    = regexp.MustCompile(`(\.0|:0|::)$`)
	rangeEndPattern      = regexp.MustCompile(`(\.255|:ffff)$`)
	obfuscationPattern   = regexp.MustCompile(`\p{Cf}|\[([.:])\]`)
	embeddedIPPattern    = regexp.MustCompile(`(?:^|[^\d.])(\d{1,3}(?:\.\d{1,3}){3}(?:[:/]\d+)?)(?:$|[^\w.-])`)
)

// optOutList names the peers that are never dialed. The zero value is empty.
type optOutList struct {
	// names holds ids, keys, endpoints and hosts, each in the form of parsedAddress.
	names    map[string]bool
	prefixes []netip.Prefix
	index    optOutIndex
}

// parsedAddress holds the parts of an address or id, each with one text for all its spellings.
// A part that the address lacks is empty.
type parsedAddress struct {
	key, host string
	// endpoint is the host, with the port if there is one.
	endpoint string
	ip       netip.Addr
}

// removeObfuscation removes what a pasted text adds to a name: invisible format characters, and the brackets of 192[.]0[.]2[.]7.
// It keeps invalid UTF-8.
func removeObfuscation(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r == '[' || r >= utf8.RuneSelf }) {
		return text
	}
	return obfuscationPattern.ReplaceAllString(text, "$1")
}

func parseAddress(address string) (parsed parsedAddress) {
	address, port := attribute.Fold(removeObfuscation(address)), ""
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
	var variants []string
	for index, line := range strings.Split(string(text), "\n") {
		for _, variant := range listLineVariants(removeObfuscation(line)) {
			if err := list.addLine(variant, resolveAddress); err != nil {
				return list, fmt.Errorf("line %d of %s: %w", index+1, path, err)
			}
			variants = append(variants, variant)
		}
	}
	delete(list.names, "")
	list.index = newOptOutIndex(variants)
	return list, nil
}

func (l *optOutList) addLine(line string, resolveAddress func(string) (string, error)) error {
	if err := checkOptOutLine(line); err != nil {
		return err
	}
	for _, name := range splitOptOutLine(line) {
		if err := l.addName(resolveName(name, resolveAddress)); err != nil {
			return err
		}
		for _, inner := range listNamesInMarkup(name) {
			_ = l.addName(resolveName(inner, resolveAddress)) // name itself is valid
		}
	}
	if name := findNameAfterTicket(line); name != "" {
		_ = l.addName(resolveName(name, resolveAddress)) // an invalid name is part of a comment
	}
	return nil
}

// resolveName returns name itself unless resolveAddress, which may be nil, accepts it.
func resolveName(name string, resolveAddress func(string) (string, error)) string {
	if resolveAddress != nil {
		if resolved, err := resolveAddress(name); err == nil {
			return resolved
		}
	}
	return name
}

// removeOptOutComment keeps a # within quotes, and that of a number such as "ticket #12".
func removeOptOutComment(line string) string {
	return optOutContentPattern.FindString(line)
}

// findNameAfterTicket returns NAME of "ticket #1234:NAME" if that has the form of a commented IPv6 address, and otherwise "".
// The rest of a real commented address is the address of no peer.
func findNameAfterTicket(line string) string {
	match := ticketNamePattern.FindStringSubmatchIndex(line)
	if match == nil || strings.TrimSpace(line[:match[0]]) == "" || len(removeOptOutComment(line)) != match[0] {
		return ""
	}
	return strings.TrimRight(line[match[2]:match[3]], ".!?")
}

func isNameDelimiter(r rune) bool {
	return isOptOutSeparator(r) || strings.ContainsRune("|<>(){}`#", r) || unicode.Is(unicode.Quotation_Mark, r)
}

func isOptOutSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) }

// checkOptOutLine refuses a line that is meant as hosts, but would match only an id with that text, and one that may be no comment.
func checkOptOutLine(line string) error {
	if leadingNumberColumnPattern.MatchString(line) {
		return errors.New("it can be a comment or a row that starts with a ticket number, expected a space after the # of a comment, or quotes around the first column")
	}
	content, names := removeOptOutComment(line), listBareNames(line)
	isSplit := hasSplitNetwork(names)
	names = append(names, listEmbeddedNames(names)...)
	if slices.ContainsFunc(names, canNamePeer) {
		names = slices.DeleteFunc(names, dateOrVersionPattern.MatchString)
	}
	if rangePattern.MatchString(content) || spacedSuffixPattern.MatchString(content) || fullIPv6RangePattern.MatchString(content) ||
		isSplit || slices.ContainsFunc(names, isUnsupportedName) {
		return errors.New("it has a range, a wildcard or an incomplete address, expected an id, an address, a host or a network in CIDR notation")
	}
	return nil
}

// hasSplitNetwork reports whether two consecutive names are a network and its prefix length, or the ends of an aligned range.
func hasSplitNetwork(names []string) bool {
	const minPrefixLength, minHostBitCount = 8, 3
	for index := 1; index < len(names); index++ {
		first, err := netip.ParseAddr(names[index-1])
		if err != nil {
			continue
		}
		if length, err := strconv.Atoi(names[index]); err == nil && length >= minPrefixLength && length <= first.BitLen()-minHostBitCount &&
			netip.PrefixFrom(first, length).Masked().Addr() == first {
			return true
		}
		if last, err := netip.ParseAddr(names[index]); err == nil && first.BitLen() == last.BitLen() && first.Less(last) &&
			(rangeStartPattern.MatchString(first.String()) || rangeEndPattern.MatchString(last.String())) {
			return true
		}
	}
	return false
}

// listEmbeddedNames returns what names contain after a label, within brackets, before punctuation, or as an IPv4 address among other text.
func listEmbeddedNames(names []string) (embedded []string) {
	for _, name := range names {
		if isNetwork(name) {
			continue
		}
		inner := strings.TrimRight(name, ".!?")
		if !parseAddress(inner).ip.IsValid() {
			if !bracketedHostPattern.MatchString(inner) {
				inner = strings.TrimPrefix(inner, "[")
			}
			inner = strings.TrimRight(inner, "]:")
			if match := labelPattern.FindStringSubmatch(inner); match != nil && !parseAddress(inner).ip.IsValid() {
				inner = match[1] + match[2]
			}
		}
		if inner != name {
			embedded = append(embedded, inner)
		}
		if !parseAddress(inner).ip.IsValid() && !isNetwork(inner) {
			for _, match := range embeddedIPPattern.FindAllStringSubmatch(inner, -1) {
				embedded = append(embedded, match[1])
			}
		}
	}
	return embedded
}

// canNamePeer is false for punctuation, a date and a version.
func canNamePeer(name string) bool {
	return !dateOrVersionPattern.MatchString(name) && strings.ContainsFunc(name, func(r rune) bool { return unicode.In(r, unicode.Letter, unicode.Digit) })
}

func isUnsupportedName(name string) bool {
	host := parseAddress(name).host // it has no trailing dot
	return unsupportedNamePattern.MatchString(name) ||
		!isNetwork(name) && !parseAddress(host).ip.IsValid() && (partialIPPattern.MatchString(host) || shortNetworkPattern.MatchString(name))
}

// listImpliedNames returns HOST for "HOST/", HOST:1 for "HOST:1/tcp", and HOST:2 for the names of "HOST:1,2".
func listImpliedNames(names []string) (implied []string) {
	var previous parsedAddress
	for _, name := range names {
		if _, err := strconv.ParseUint(name, 10, 16); err == nil && previous.endpoint != previous.host {
			implied = append(implied, net.JoinHostPort(previous.host, name))
			continue
		}
		if match := hostSuffixPattern.FindStringSubmatch(name); match != nil {
			name, implied = match[1], append(implied, match[1])
		}
		previous = parseAddress(name)
	}
	return implied
}

// listBareNames returns the fields of line before any comment, without enclosing punctuation and ticket numbers.
func listBareNames(line string) []string {
	content := removeOptOutComment(line)
	if !numberedPeerPattern.MatchString(content) {
		content = referenceNumberPattern.ReplaceAllString(content, " $1")
	}
	return strings.FieldsFunc(content, isNameDelimiter)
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
	for _, column := range optOutColumnPattern.FindAllString(removeOptOutComment(line), -1) {
		if column = strings.Trim(column, "\"' "); strings.ContainsFunc(column, isOptOutSeparator) {
			names = append(names, column, strings.TrimSpace(referenceNumberPattern.ReplaceAllString(column, "$1")))
		}
	}
	bareNames := listBareNames(line)
	bareNames = append(bareNames, listEmbeddedNames(bareNames)...)
	if content := strings.Trim(removeOptOutComment(line), "\" \t"); strings.Contains(content, "#") {
		names = append(names, content)
	}
	return slices.Concat(slices.DeleteFunc(names, isNetwork), bareNames, listImpliedNames(bareNames))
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
