package snapshot

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ReadWindow returns the window of a JSON document, without reading what follows it.
func ReadWindow(document io.Reader) (window Window, err error) {
	err = readMember(document, "window", &window)
	return window, err
}

// ReadNumber returns the snapshot number of a JSON document, without reading what follows it.
func ReadNumber(document io.Reader) (number uint64, err error) {
	err = readMember(document, "number", &number)
	return number, err
}

// ReadAssumption returns the result of Snapshot.GetAssumption, and reads no further than the settings.
func ReadAssumption(document io.Reader) (string, error) {
	var s Snapshot
	var settings jsontext.Value
	err := readMember(document, "settings", &settings)
	if err == nil {
		err = json.Unmarshal(settings, &s.Settings)
	}
	return s.GetAssumption(), err
}

func readMember(document io.Reader, name string, target any) (err error) {
	decoder := jsontext.NewDecoder(document)
	for err == nil && (decoder.StackDepth() != 1 || decoder.StackPointer() != jsontext.Pointer("/"+name)) {
		_, err = decoder.ReadToken()
	}
	if err == nil {
		err = jsonv2.UnmarshalDecode(decoder, target)
	}
	if err != nil {
		return fmt.Errorf("snapshot document is not a JSON object with a %s member: %w", name, err)
	}
	return nil
}

// DecodeWithoutEvidence is a faster Decode for callers that do not use Link.Evidence. It
// skips most of the evidence of a document with the layout of Encode.
func DecodeWithoutEvidence(document []byte) (*Snapshot, error) {
	const evidenceStart, evidenceEnd = `},"evidence":[`, `]}` + linkSeparator
	reduced, remaining := make([]byte, 0, len(document)/4), document
	for {
		link, evidence, _ := bytes.Cut(remaining, []byte(evidenceStart))
		end := bytes.IndexByte(evidence, ']')
		if end < 0 || !bytes.HasPrefix(evidence[end:], []byte(evidenceEnd)) { // the last link, or another layout
			break
		}
		reduced, remaining = append(append(reduced, link...), '}'), evidence[end+len("]"):]
	}
	if s, err := Decode(append(reduced, remaining...)); err == nil {
		return s, nil
	}
	return Decode(document) // its error has the offsets of document
}
