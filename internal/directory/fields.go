package directory

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"gossipmap/gossip"
	"gossipmap/internal/directory/attribute"
)

// The names of the fields that are no attributes.
const (
	nameID         = "id"
	nameAddress    = "address"
	namePort       = "port"
	nameRegion     = "region"
	nameAlternates = "alternate_addresses"
)

const (
	// keyPath is the path of an entry's key in a JSON object of entries.
	keyPath = "@key"
	// firstAddressPath, as the path of the id, selects the first address with its port.
	firstAddressPath = "@address"
	// attributesPrefix starts the path of an attribute in the JSON of a gossip.DirectoryEntry.
	attributesPrefix = "attributes."
)

// field is one nonempty value of an entry. The elements of a JSON array share a path.
type field struct {
	// path is a result of attribute.Fold.
	path, value string
	// indexes has the index in each enclosing array, the outermost first, each followed by a slash.
	indexes string
	// array is the innermost enclosing array, or nil.
	array *jsonArray
}

// jsonArray is an array within an entry. Its path and indexes are as in field.
type jsonArray struct {
	path, indexes string
	length        int
}

// isPortOfHost pairs by index, except in sibling arrays of different lengths, where each host has every port.
func isPortOfHost(port, host field) bool {
	if host.array != nil && port.array != nil && host.array.indexes == port.array.indexes && host.array.path != port.array.path && host.array.length != port.array.length {
		return true
	}
	return strings.HasPrefix(host.indexes, port.indexes) || strings.HasPrefix(port.indexes, host.indexes)
}

// record is one entry of the document, before validation.
type record struct {
	id        string
	addresses []string
	gossip.PeerDescription
}

// fieldMapping assigns names to the paths of an entry.
type fieldMapping struct {
	pathsByName map[string]string
	namesByPath map[string][]string
	// keepsOthers is true if each path without a name is an attribute.
	keepsOthers bool
}

// newFieldMapping takes Reader.Fields.
func newFieldMapping(fields map[string]string) (fieldMapping, error) {
	m := fieldMapping{pathsByName: map[string]string{}, namesByPath: map[string][]string{}, keepsOthers: true}
	standardNames := []string{nameID, nameAddress, nameRegion, nameAlternates}
	for _, name := range standardNames {
		m.pathsByName[name] = name
	}
	for name, path := range fields {
		if name, path = attribute.Fold(name), attribute.Fold(path); name == "" || path == "" {
			return m, fmt.Errorf("directory-fields has %q, expected NAME=PATH", name+"="+path)
		}
		m.pathsByName[name], m.keepsOthers = path, m.keepsOthers && (name == namePort || slices.Contains(standardNames, name))
	}
	for name, path := range m.pathsByName {
		m.namesByPath[path] = append(m.namesByPath[path], name)
	}
	return m, nil
}

// isPositional reports whether the address is a column number, so that rows have no header.
func (m fieldMapping) isPositional() bool {
	return strings.Trim(m.pathsByName[nameAddress], "0123456789") == ""
}

// buildRecord returns an error that continues the sentence "entry 5".
func (m fieldMapping) buildRecord(fields []field) (r record, err error) {
	var key string
	var hosts, ports []field
	var alternates []string
	for _, f := range fields {
		names := m.namesByPath[f.path]
		if f.path == keyPath {
			key = f.value
		} else if names == nil && m.keepsOthers {
			r.addAttribute(strings.TrimPrefix(f.path, attributesPrefix), f.value)
		}
		for _, name := range names {
			switch name {
			case nameID:
				if f.indexes != "" || r.id != "" && r.id != f.value {
					return r, fmt.Errorf("has a field %q that is not one string", f.path)
				}
				r.id = f.value
			case nameAddress:
				for _, host := range splitAddresses(f.value) {
					hosts = append(hosts, field{f.path, host, f.indexes, f.array})
				}
			case nameAlternates:
				alternates = append(alternates, splitAddresses(f.value)...)
			case namePort:
				ports = append(ports, f)
			case nameRegion:
				r.Region = cmp.Or(r.Region, f.value)
			default:
				r.addAttribute(name, f.value)
			}
		}
	}
	r.id = cmp.Or(r.id, key)
	r.addresses, err = m.joinPort(hosts, ports)
	if r.addresses = append(r.addresses, alternates...); m.pathsByName[nameID] == firstAddressPath && len(r.addresses) > 0 {
		r.id = r.addresses[0]
	}
	return r, err
}

// joinPort gives each host the ports that isPortOfHost selects.
func (m fieldMapping) joinPort(hosts, ports []field) (addresses []string, _ error) {
	path := m.pathsByName[namePort]
	if len(ports) > maxPortCount {
		return nil, fmt.Errorf("has over %d ports in the field %q", maxPortCount, path)
	}
	for _, host := range hosts {
		if path == "" {
			addresses = append(addresses, host.value)
			continue
		}
		if len(addresses) > maxAddressCount*maxPortCount {
			return nil, fmt.Errorf("has over %d pairs of host and port", maxAddressCount*maxPortCount)
		}
		var previous field
		for _, port := range ports {
			if !isPortOfHost(port, host) {
				continue
			}
			if previous.value != "" && previous.indexes == port.indexes && previous.value != port.value {
				return nil, fmt.Errorf("has the field %q twice", path)
			}
			previous = port
			number := strings.TrimSuffix(port.value, ".0") // pandas can write a column as floats
			if strings.Trim(number, "0123456789") != "" {
				return nil, fmt.Errorf("has a port in the field %q that is not a number", path)
			}
			addresses = append(addresses, net.JoinHostPort(strings.Trim(host.value, "[]"), number))
		}
		if previous.value == "" {
			return nil, fmt.Errorf("has no port in the field %q", path)
		}
	}
	return addresses, nil
}

// addAttribute joins the distinct values of one name with commas, until they are oversized.
func (r *record) addAttribute(name, value string) {
	switch previous := r.Attributes[name]; {
	case r.Attributes == nil:
		r.Attributes = map[string]string{name: value}
	case previous == "":
		r.Attributes[name] = value
	case previous != value && !isOversized(previous):
		r.Attributes[name] = previous + "," + value
	}
}
