package address

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// NodeRecordPrefix starts an Ethereum node record, which encodes an IP address in base64.
const NodeRecordPrefix = "enr:-"

// ContainsIP reports whether text has an IPv4 address, an IPv6 address or a node record. A version such as v1.2.3.4 is none.
func ContainsIP(text string) bool {
	if strings.Count(text, ".") < 3 && !strings.Contains(text, ":") {
		return false
	}
	words := strings.FieldsFunc(text, func(r rune) bool { return !isAlphanumeric(r) && r != '.' && r != ':' })
	return strings.Contains(text, NodeRecordPrefix) || slices.ContainsFunc(words, containsIPv4) || slices.ContainsFunc(words, containsIPv6)
}

func containsIPv4(word string) bool {
	if len(word) > 1 && word[0] == 'v' && ParseIP(word[1:]).Is4() {
		return false
	}
	for run := range strings.FieldsFuncSeq(word, func(r rune) bool { return !unicode.IsDigit(r) && r != '.' }) {
		for parts := strings.Split(run, "."); len(parts) >= 4; parts = parts[1:] {
			if ParseIP(strings.Join(parts[:4], ".")).IsValid() {
				return true
			}
		}
	}
	return false
}

// containsIPv6 allows a label before the address and a port after it.
func containsIPv6(word string) bool {
	word = strings.TrimRight(word, ".")
	for strings.Count(word, ":") >= 2 && strings.ContainsFunc(word, unicode.IsDigit) {
		if ParseIP(word).IsValid() || ParseIP(word[:strings.LastIndex(word, ":")]).IsValid() {
			return true
		}
		_, word, _ = strings.Cut(word, ":")
	}
	return false
}

// JoinWords returns the letters and digits of text in lower case, with one space before and after each run of them.
func JoinWords(text string) string {
	return " " + strings.Join(strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !isAlphanumeric(r) }), " ") + " "
}

// ListHostSpellings returns the host as results of JoinWords. An IPv4 address is also reversed, as in
// many reverse DNS names, and is also one integer.
func (a Address) ListHostSpellings() []string {
	if a.Host == "" {
		return nil
	}
	spellings := []string{JoinWords(a.Host)}
	if a.IP.Is4() {
		octets := strings.Split(a.Host, ".")
		slices.Reverse(octets)
		integer := strconv.FormatUint(uint64(binary.BigEndian.Uint32(a.IP.AsSlice())), 10)
		spellings = append(spellings, " "+strings.Join(octets, " ")+" ", " "+integer+" ")
	}
	return spellings
}
