package directory

import (
	"maps"
	"slices"
	"strings"

	"gossipmap/internal/directory/address"
)

// privateName replaces, in gossip.DirectoryOmissions, the name of an attribute if that name contains an address.
const privateName = "(a name with an address)"

// removeAddressAttributes removes from all peers each attribute that reveals an address at one of them, and returns the sorted names.
// It removes whole attributes, because the other values of such a column can encode addresses in ways that it does not detect.
func removeAddressAttributes(peers []listedPeer) []string {
	reportedNames := findAddressAttributes(peers)
	if len(reportedNames) == 0 {
		return nil
	}
	for _, peer := range peers {
		for _, description := range peer.descriptions {
			maps.DeleteFunc(description.Attributes, func(name, _ string) bool { return reportedNames[name] != "" })
		}
	}
	return slices.Compact(slices.Sorted(maps.Values(reportedNames)))
}

// findAddressAttributes maps the name of each attribute that reveals an address to a name that can be published.
func findAddressAttributes(peers []listedPeer) map[string]string {
	reportedNames := map[string]string{}
	for _, peer := range peers {
		if !peer.hasAttributes() {
			continue
		}
		var spellings []string
		for _, text := range peer.addresses {
			parsed, _ := address.Parse(text) // an address that only the peer protocol parses has no known host
			spellings = append(spellings, parsed.ListHostSpellings()...)
		}
		revealsAddress := func(text string) bool {
			words := address.JoinWords(text)
			return address.ContainsIP(text) || slices.ContainsFunc(spellings, func(host string) bool { return strings.Contains(words, host) })
		}
		for _, description := range peer.descriptions {
			for name, value := range description.Attributes {
				switch {
				case strings.ContainsAny(name, ".:") && revealsAddress(name):
					reportedNames[name] = privateName
				case reportedNames[name] == "" && revealsAddress(value):
					reportedNames[name] = name
				}
			}
		}
	}
	return reportedNames
}
