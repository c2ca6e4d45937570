package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	jsonv2 "github.com/go-json-experiment/json" // It decodes twice as fast as encoding/json.
	jsonv1 "github.com/go-json-experiment/json/v1"

	"gossipmap/internal/platform/parallel"
)

const (
	// linkSeparator is a comma and the start of the next link.
	linkSeparator = `,{"a":`
	// segmentBytes is the length from which a run of links is decoded as one task.
	segmentBytes = 256 << 10
)

// Decode parses a JSON document and checks it with Validate. It rejects duplicate
// keys, which other parsers resolve differently. The result does not refer to document.
func Decode(document []byte) (*Snapshot, error) {
	s, isDecoded := decodeInParallel(document)
	if !isDecoded {
		s = &Snapshot{}
		if err := jsonv2.Unmarshal(document, s, jsonv1.FormatDurationAsNano(true)); err != nil {
			return nil, explainParserError(document, err)
		}
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// decodeInParallel splits a document with the layout of Encode by a text search. If
// every part parses, the splits were between links: only the top-level object has a
// known member "links". It reports false for any other document.
func decodeInParallel(document []byte) (*Snapshot, bool) {
	start, end := bytes.Index(document, []byte(linksStart))+len(linksStart), bytes.LastIndex(document, []byte(linksEnd))
	if start < len(linksStart) || end <= start || document[start] != '{' {
		return nil, false
	}
	var s Snapshot
	envelope := slices.Concat(document[:start], document[end:])
	if jsonv2.Unmarshal(envelope, &s, jsonv1.FormatDurationAsNano(true), jsonv2.RejectUnknownMembers(true)) != nil {
		return nil, false
	}
	var segments [][]Link
	for links, err := range parallel.Map(splitLinks(document[start:end]), decodeLinks) {
		if err != nil {
			return nil, false
		}
		segments = append(segments, links)
	}
	s.Links = slices.Concat(segments...)
	return &s, true
}

func splitLinks(elements []byte) iter.Seq[[]byte] {
	var segments [][]byte
	for len(elements) > segmentBytes {
		offset := bytes.Index(elements[segmentBytes:], []byte(linkSeparator))
		if offset < 0 {
			break
		}
		segments, elements = append(segments, elements[:segmentBytes+offset]), elements[segmentBytes+offset+len(","):]
	}
	return slices.Values(append(segments, elements))
}

func decodeLinks(elements []byte) ([]Link, error) {
	var links []Link
	err := jsonv2.Unmarshal(slices.Concat([]byte("["), elements, []byte("]")), &links)
	return links, err
}

func explainParserError(document []byte, cause error) error {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	switch trimmed := bytes.TrimSpace(document); {
	case len(trimmed) == 0:
		return errors.New("snapshot document is empty")
	case trimmed[0] != '{':
		return errors.New("snapshot document is not a JSON object: download it with format json and no compression")
	case errors.Is(cause, io.ErrUnexpectedEOF):
		return fmt.Errorf("snapshot document is truncated after %d bytes", len(document))
	case jsonv2.Unmarshal(document, &header) == nil && header.FormatVersion != FormatVersion:
		return checkFormatVersion(header.FormatVersion)
	default:
		return fmt.Errorf("snapshot document is malformed: %w", cause)
	}
}
