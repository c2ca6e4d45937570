package directory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"gossipmap/internal/directory/attribute"
)

const (
	defaultEntriesPath = "peers"
	// rootPath as Reader.EntriesPath selects the top-level object.
	rootPath = "."
)

// jsonParser reads one JSON document. After an error its methods read nothing.
type jsonParser struct {
	*listingBuilder
	decoder *jsontext.Decoder
	err     error
	// fields belongs to the current entry, and envelope to the document around the entries.
	fields, envelope []field
	hasEntries       bool
	// paths caches joinPath.
	paths map[[2]string]string
}

func (r *Reader) getEntriesPath() string {
	return attribute.Fold(cmp.Or(r.EntriesPath, defaultEntriesPath))
}

// isJSON takes trimmed text. A CSV row can start with a bracket too, that of an IPv6 address.
func isJSON(text []byte) bool {
	return text[0] == '{' || text[0] == '[' && (len(text) == 1 || !strings.ContainsRune("0123456789abcdefABCDEF:", rune(text[1])))
}

// addJSON adds the entries of a JSON or JSON Lines document, and returns the fields around them.
func (b *listingBuilder) addJSON(text []byte) (envelope []field, err error) {
	newDecoder := func() *jsontext.Decoder {
		return jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	}
	p := jsonParser{listingBuilder: b, decoder: newDecoder(), paths: map[[2]string]string{}}
	entriesPath := b.getEntriesPath()
	switch first := newDecoder(); {
	case first.SkipValue() == nil && first.InputOffset() < int64(len(text)):
		for p.hasEntries = true; p.err == nil && p.decoder.InputOffset() < int64(len(text)); {
			p.readEntry("")
		}
	case text[0] == '[' || entriesPath == rootPath:
		p.readEntries()
	default:
		p.readEnvelope("", entriesPath)
	}
	if p.err == nil && !p.hasEntries {
		p.err = fmt.Errorf("the JSON object has no %q array or object: name the field with the entries, or %q for the object itself, in --directory-entries",
			entriesPath, rootPath)
	}
	return p.envelope, p.err
}

func (p *jsonParser) recordError(err error) {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil && p.err == nil {
		p.err = fmt.Errorf("invalid JSON: %w", err)
	}
}

// readText returns the text of the next token. That of a number is as in the document.
func (p *jsonParser) readText() string {
	token, err := p.decoder.ReadToken()
	if p.recordError(err); err != nil || token.Kind() == 'n' {
		return ""
	}
	return strings.TrimSpace(token.String())
}

// readMembers calls readValue for each member of the next value, an object, or for each element
// of an array, whose name is empty.
func (p *jsonParser) readMembers(readValue func(name string)) {
	isObject := p.readText() == "{"
	for p.err == nil && p.decoder.PeekKind() != '}' && p.decoder.PeekKind() != ']' {
		name := ""
		if isObject {
			name = p.readText()
		}
		readValue(name)
	}
	p.readText()
}

func (p *jsonParser) joinPath(parent, name string) string {
	path, found := p.paths[[2]string{parent, name}]
	if !found && !isOversized(parent) {
		path = strings.Trim(parent+"."+attribute.Fold(name), ".")
		if len(p.paths) < maxAttributeNameCount {
			p.paths[[2]string{parent, name}] = path
		}
	}
	return cmp.Or(path, parent)
}

// readEnvelope reads the value at path, which can contain the entries.
func (p *jsonParser) readEnvelope(path, entriesPath string) {
	switch kind := p.decoder.PeekKind(); {
	case path == entriesPath && (kind == '{' || kind == '['):
		p.readEntries()
	case kind == '{':
		p.readMembers(func(name string) { p.readEnvelope(p.joinPath(path, name), entriesPath) })
	case kind == '[':
		p.envelope = append(p.envelope, field{path: path})
		p.recordError(p.decoder.SkipValue())
	default:
		p.envelope = append(p.envelope, field{path: path, value: p.readText()})
	}
}

func (p *jsonParser) readEntries() {
	p.hasEntries = true
	p.readMembers(p.readEntry)
}

// readEntry numbers the elements of an entry that is an array. A string is an array of one element.
func (p *jsonParser) readEntry(key string) {
	if p.fields = p.fields[:0]; key != "" {
		p.fields = append(p.fields, field{path: keyPath, value: key})
	}
	position := 0
	readElement := func(string) {
		p.readFields(strconv.Itoa(position), "", nil)
		position++
	}
	switch p.decoder.PeekKind() {
	case '{':
		p.readFields("", "", nil)
	case '[':
		p.readMembers(readElement)
	default:
		readElement("")
	}
	if p.err == nil {
		p.err = p.addEntry("entry", p.entryCount, p.fields)
	}
}

func (p *jsonParser) readFields(path, indexes string, array *jsonArray) {
	switch p.decoder.PeekKind() {
	case '{':
		p.readMembers(func(name string) { p.readFields(p.joinPath(path, name), indexes, array) })
	case '[':
		inner := &jsonArray{path: path, indexes: indexes}
		p.readMembers(func(string) {
			p.readFields(path, indexes[:min(len(indexes), maxFieldSize)]+strconv.Itoa(inner.length)+"/", inner)
			inner.length++
		})
	default:
		if value := p.readText(); value != "" && path != "" {
			p.fields = append(p.fields, field{path, value, indexes, array})
		}
	}
}
