package directory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"gossipmap/gossip"
)

// MaxEntryCount is the limit of distinct ids. It bounds the leader's memory.
const MaxEntryCount = 125_000

const (
	maxFieldSize      = 512
	maxAddressCount   = 16
	maxAttributeCount = 32
)

// record is one entry of the document, before validation.
type record struct {
	id, region string
	addresses  []string
	attributes map[string]string
}

func (r *record) setField(name, value string) {
	if value == "" {
		return
	}
	switch strings.ToLower(name) {
	case "id":
		r.id = value
	case "address":
		r.addresses = append(r.addresses, value)
	case "region":
		r.region = value
	case "":
	default:
		if r.attributes == nil {
			r.attributes = map[string]string{}
		}
		r.attributes[name] = value
	}
}

func isOversized(field string) bool { return len(field) > maxFieldSize }

// listingBuilder merges the records of each id.
type listingBuilder struct {
	gossip.Directory
	optOut    optOutList
	indexByID map[string]int
	optedOut  map[string]bool
	// unit names what the position of a record counts.
	unit string
}

func parseListing(document []byte, optOut optOutList) (gossip.Directory, error) {
	text, err := normalizeText(document)
	if err != nil {
		return gossip.Directory{}, err
	}
	builder := listingBuilder{optOut: optOut, indexByID: map[string]int{}, optedOut: map[string]bool{}}
	switch trimmed := bytes.TrimSpace(text); {
	case len(trimmed) == 0:
		err = errors.New("the document is empty")
	case trimmed[0] == '<':
		err = errors.New("the document is HTML or XML, expected JSON or CSV")
	case trimmed[0] == '{' || trimmed[0] == '[':
		builder.unit = "entry"
		err = builder.addJSON(trimmed)
	default:
		builder.unit = "line"
		err = builder.addCSV(text)
	}
	if err == nil && len(builder.Peers) == 0 && builder.Omissions.SkippedCount > 0 {
		err = fmt.Errorf("all %d entries are invalid: %s", builder.Omissions.SkippedCount, builder.Omissions.SkipReason)
	}
	builder.Omissions.OptOutCount = len(builder.optedOut)
	builder.Peers = slices.DeleteFunc(builder.Peers, func(entry gossip.DirectoryEntry) bool { return builder.optedOut[entry.ID] })
	return builder.Directory, err
}

func (b *listingBuilder) skipRecord(position int, reason string) {
	if b.Omissions.SkippedCount++; b.Omissions.SkippedCount == 1 {
		b.Omissions.SkipReason = fmt.Sprintf("%s %d %s", b.unit, position, reason)
	}
}

func (b *listingBuilder) addRecord(position int, r record) error {
	switch {
	case r.id == "":
		b.skipRecord(position, "has no id")
	case len(r.addresses) == 0:
		b.skipRecord(position, "has no address")
	case isOversized(r.id) || isOversized(r.region) || slices.ContainsFunc(r.addresses, isOversized):
		b.skipRecord(position, fmt.Sprintf("has an id, address or region over %d bytes", maxFieldSize))
	default:
		b.mergeRecord(position, r)
	}
	if len(b.Peers) > MaxEntryCount {
		return fmt.Errorf("the directory lists more than the limit of %d ids", MaxEntryCount)
	}
	return nil
}

func (b *listingBuilder) mergeRecord(position int, r record) {
	index, found := b.indexByID[r.id]
	if !found {
		index = len(b.Peers)
		b.indexByID[r.id] = index
		b.Peers = append(b.Peers, gossip.DirectoryEntry{ID: r.id, Address: r.addresses[0]})
	}
	if b.optOut.containsName(r.id) || slices.ContainsFunc(r.addresses, b.optOut.containsAddress) {
		b.optedOut[r.id] = true
	}
	entry := &b.Peers[index]
	entry.Region = cmp.Or(entry.Region, r.region)
	b.mergeAttributes(entry, r.attributes)
	for _, address := range r.addresses {
		if address == entry.Address || slices.Contains(entry.AlternateAddresses, address) {
			continue
		}
		if 1+len(entry.AlternateAddresses) == maxAddressCount {
			b.skipRecord(position, fmt.Sprintf("exceeds the limit of %d addresses for one id", maxAddressCount))
			return
		}
		entry.AlternateAddresses = append(entry.AlternateAddresses, address)
	}
}

func (b *listingBuilder) mergeAttributes(entry *gossip.DirectoryEntry, attributes map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		switch value := attributes[name]; {
		case entry.Attributes[name] != "":
		case isOversized(name) || isOversized(value) || len(entry.Attributes) == maxAttributeCount:
			b.Omissions.DroppedAttributeCount++
		case entry.Attributes == nil:
			entry.Attributes = map[string]string{name: value}
		default:
			entry.Attributes[name] = value
		}
	}
}
