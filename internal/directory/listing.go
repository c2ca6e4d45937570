package directory

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"gossipmap/gossip"
	"gossipmap/internal/directory/optout"
	"gossipmap/internal/directory/table"
)

// MaxEntryCount is the limit of distinct ids. It bounds the leader's memory.
const MaxEntryCount = 125_000

const (
	maxFieldSize           = 512
	maxAddressCount        = 16
	maxPortCount           = 256
	maxAttributeNameCount  = 1024
	maxAttributeValueCount = 32 * MaxEntryCount
)

func isOversized(text string) bool { return len(text) > maxFieldSize }

// listedPeer holds the records of one id.
type listedPeer struct {
	id string
	// descriptions is parallel to addresses.
	addresses    []string
	descriptions []gossip.PeerDescription
}

func (p listedPeer) hasAttributes() bool {
	return slices.ContainsFunc(p.descriptions, func(d gossip.PeerDescription) bool { return len(d.Attributes) > 0 })
}

// listingBuilder merges the records of each id, over all pages of a directory.
type listingBuilder struct {
	*Reader
	mapping   fieldMapping
	optOuts   *optout.List
	peers     []listedPeer
	indexByID map[string]int
	// optedOut has the ids, and isMatched the entries of optOuts, of all matches.
	optedOut, isMatched map[string]bool
	// skippedOptOuts holds, by id, the addresses of skipped entries that the opt-out list names.
	skippedOptOuts map[string][]string
	spellings      spellingCounter
	omissions      gossip.DirectoryOmissions
	// entryCount includes the invalid entries.
	entryCount, attributeValueCount int
}

func (r *Reader) newListingBuilder() (b *listingBuilder, err error) {
	b = &listingBuilder{
		Reader: r, optOuts: optout.NewList(r.optOutEntries, r.Capabilities), indexByID: map[string]int{}, optedOut: map[string]bool{},
		isMatched: map[string]bool{}, skippedOptOuts: map[string][]string{}, spellings: spellingCounter{},
	}
	b.mapping, err = newFieldMapping(r.Fields)
	return b, err
}

// addDocument returns the fields around the entries of a JSON document.
func (b *listingBuilder) addDocument(document []byte) (envelope []field, err error) {
	text, err := table.DecodeText(document, maxUncompressedSize)
	switch trimmed := bytes.TrimSpace(text); {
	case err != nil:
		return nil, err
	case len(trimmed) == 0:
		return nil, errors.New("the document is empty")
	case trimmed[0] == '<':
		return nil, errors.New("the document is HTML or XML, expected JSON or CSV")
	case isJSON(trimmed):
		return b.addJSON(trimmed)
	default:
		return nil, b.addCSV(text)
	}
}

// addEntry skips an invalid entry. unit names what position counts.
func (b *listingBuilder) addEntry(unit string, position int, fields []field) error {
	b.entryCount++
	r, err := b.mapping.buildRecord(fields)
	if err == nil {
		err = b.addRecord(r)
	}
	if err != nil {
		b.skipEntry(unit, position, err)
		for _, f := range fields {
			if f.path == b.mapping.pathsByName[nameAddress] || f.path == b.mapping.pathsByName[nameAlternates] {
				r.addresses = append(r.addresses, f.value)
			}
		}
		b.matchSkippedEntry(r.id, r.addresses)
	}
	if len(b.peers) > MaxEntryCount {
		return fmt.Errorf("the directory lists more than the limit of %d ids", MaxEntryCount)
	}
	if len(b.spellings) > maxAttributeNameCount || b.attributeValueCount > maxAttributeValueCount {
		return fmt.Errorf("the directory has more than the limit of %d attribute names or %d values: name the attributes to keep in --directory-fields",
			maxAttributeNameCount, maxAttributeValueCount)
	}
	return nil
}

func (b *listingBuilder) skipEntry(unit string, position int, reason error) {
	if b.omissions.SkippedCount++; b.omissions.SkippedCount == 1 {
		b.omissions.SkipReason = fmt.Sprintf("%s %d %v", unit, position, reason)
	}
}

// matchOptOuts records that id has opted out if the list matches name, which is that id or one of its addresses.
func (b *listingBuilder) matchOptOuts(id, name string) bool {
	entries := b.optOuts.FindEntries(name)
	for _, entry := range entries {
		b.optedOut[id], b.isMatched[entry] = true, true
	}
	return len(entries) > 0
}

// matchSkippedEntry keeps the opt-out of an invalid entry, because its peer can have other rows and aliases.
func (b *listingBuilder) matchSkippedEntry(id string, addresses []string) {
	if len(b.optOutEntries) == 0 || id == "" || isOversized(id) {
		return
	}
	b.matchOptOuts(id, id)
	for _, value := range addresses {
		for _, address := range splitAddresses(strings.TrimSpace(value)) {
			if !isOversized(address) && b.matchOptOuts(id, address) && len(b.skippedOptOuts[id]) < maxAddressCount {
				b.skippedOptOuts[id] = append(b.skippedOptOuts[id], address)
			}
		}
	}
}

// addRecord returns an error that continues the sentence "entry 5".
func (b *listingBuilder) addRecord(r record) error {
	switch {
	case r.id == "":
		return errors.New("has no id")
	case len(r.addresses) == 0:
		return errors.New("has no address")
	case isOversized(r.id) || isOversized(r.Region) || slices.ContainsFunc(r.addresses, isOversized):
		return fmt.Errorf("has an id, address or region over %d bytes", maxFieldSize)
	}
	for index := range r.addresses {
		resolved, err := b.resolveAddress(r.addresses[index])
		if err != nil {
			return fmt.Errorf("has an invalid address: %w", err)
		}
		r.addresses[index] = resolved
		b.matchOptOuts(r.id, resolved)
	}
	b.matchOptOuts(r.id, r.id)
	attributeCount := len(r.Attributes)
	maps.DeleteFunc(r.Attributes, func(name, value string) bool { return isOversized(name) || isOversized(value) })
	b.omissions.DroppedAttributeCount += attributeCount - len(r.Attributes)
	b.attributeValueCount += len(r.Attributes)
	b.spellings.addDescription(r.PeerDescription)
	return b.mergeRecord(r)
}

func (b *listingBuilder) mergeRecord(r record) error {
	peerIndex, found := b.indexByID[r.id]
	if !found {
		peerIndex = len(b.peers)
		b.indexByID[r.id], b.peers = peerIndex, append(b.peers, listedPeer{id: r.id})
	}
	peer, isUsed := &b.peers[peerIndex], false
	for _, address := range r.addresses {
		if index := slices.Index(peer.addresses, address); index >= 0 {
			peer.descriptions[index], isUsed = peer.descriptions[index].AddDefaults(r.PeerDescription), true
		} else if len(peer.addresses) < maxAddressCount {
			peer.addresses, peer.descriptions, isUsed = append(peer.addresses, address), append(peer.descriptions, r.PeerDescription), true
		}
	}
	if !isUsed {
		return fmt.Errorf("exceeds the limit of %d addresses for one id", maxAddressCount)
	}
	if found {
		b.omissions.MergedCount++
	}
	return nil
}

func (b *listingBuilder) buildListing() (*gossip.Directory, error) {
	if len(b.peers) == 0 && b.omissions.SkippedCount > 0 {
		return nil, fmt.Errorf("all %d entries are invalid: %s; --directory-fields can name the fields", b.omissions.SkippedCount, b.omissions.SkipReason)
	}
	if b.mapping.keepsOthers {
		b.omissions.AddressAttributes = removeAddressAttributes(b.peers)
	}
	listing, chosen := &gossip.Directory{Omissions: b.omissions}, b.spellings.chooseSpellings()
	if optOuts, optedOut := b.optOuts, b.optedOut; len(b.optOutEntries) > 0 {
		listing.IsOptedOut = func(id string) bool { return optedOut[id] || len(optOuts.FindEntries(id)) > 0 }
		listing.UnmatchedOptOuts = slices.DeleteFunc(slices.Clone(b.optOutEntries), func(entry string) bool { return b.isMatched[entry] })
	}
	for _, id := range slices.Sorted(maps.Keys(b.skippedOptOuts)) {
		addresses := b.skippedOptOuts[id]
		listing.OptedOut = append(listing.OptedOut, gossip.DirectoryEntry{ID: id, Address: addresses[0], AlternateAddresses: addresses[1:]})
	}
	for _, peer := range b.peers {
		if b.optedOut[peer.id] {
			listing.OptedOut = append(listing.OptedOut, peer.buildEntry(chosen))
			listing.Omissions.OptOutCount++
		} else {
			listing.Peers = append(listing.Peers, peer.buildEntry(chosen))
		}
	}
	return listing, nil
}

func (p listedPeer) buildEntry(chosen chosenSpellings) gossip.DirectoryEntry {
	for index := range p.descriptions {
		chosen.applyTo(&p.descriptions[index])
	}
	return p.mergeDescriptions()
}

// mergeDescriptions describes each address by its own rows, and by the others where those have no value.
func (p listedPeer) mergeDescriptions() gossip.DirectoryEntry {
	first, alternates := p.descriptions[0], p.descriptions[1:]
	for _, description := range alternates {
		first = first.AddDefaults(description)
	}
	entry := gossip.DirectoryEntry{ID: p.id, Address: p.addresses[0], Region: first.Region, Attributes: first.Attributes}
	for index, description := range alternates {
		if entry.AlternateAddresses, alternates[index] = p.addresses[1:], description.AddDefaults(first); !alternates[index].Equal(first) {
			entry.AlternateDescriptions = alternates
		}
	}
	return entry
}
