package snapshot

import (
	"bytes"
	"fmt"
	"io"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ReadWindow returns the window of a JSON document, without reading what follows it.
func ReadWindow(document io.Reader) (window Window, err error) {
	decoder := jsontext.NewDecoder(document)
	for err == nil && (decoder.StackDepth() != 1 || decoder.StackPointer() != "/window") {
		_, err = decoder.ReadToken()
	}
	if err == nil {
		err = jsonv2.UnmarshalDecode(decoder, &window)
	}
	if err != nil {
		return window, fmt.Errorf("snapshot document is not a JSON object with a window: %w", err)
	}
	return window, nil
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
