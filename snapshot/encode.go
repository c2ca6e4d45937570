package snapshot

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"

	"gossipmap/internal/platform/parallel"
)

// The text around the elements of "links" in a document. Each contains an unescaped
// quotation mark, so neither can be inside a JSON string.
const (
	linksStart = `,"links":[`
	linksEnd   = `],"undecided_pairs":`
)

// linksPerPart links are about 1 MB of a document.
const linksPerPart = 2048

// Encode returns the JSON document of s: the output of encoding/json and a newline,
// except that a nil list is an empty array. Equal snapshots give equal bytes.
func Encode(s *Snapshot) ([]byte, error) {
	var document bytes.Buffer
	document.Grow(estimateSize(s.Links))
	if err := WriteDocument(&document, s); err != nil {
		return nil, err
	}
	return document.Bytes(), nil
}

// WriteDocument writes the result of Encode to w. It encodes the links on several cores,
// and never holds the whole document.
func WriteDocument(w io.Writer, s *Snapshot) error {
	envelope := *s
	envelope.Peers, envelope.Links, envelope.UndecidedPairs = replaceNil(s.Peers), []Link{}, replaceNil(s.UndecidedPairs)
	encodedEnvelope, err := json.Marshal(&envelope)
	if err != nil {
		return fmt.Errorf("encode snapshot %d: %w", s.Number, err)
	}
	offset := bytes.Index(encodedEnvelope, []byte(linksStart)) + len(linksStart)
	separator := encodedEnvelope[:offset]
	for part, err := range parallel.Map(slices.Chunk(s.Links, linksPerPart), encodeLinks) {
		if err == nil {
			err = writeAll(w, separator, part)
		}
		if err != nil {
			return fmt.Errorf("write the links of snapshot %d: %w", s.Number, err)
		}
		separator = []byte(",")
	}
	if len(s.Links) == 0 {
		offset = 0
	}
	return writeAll(w, encodedEnvelope[offset:], []byte("\n"))
}

func writeAll(w io.Writer, parts ...[]byte) error {
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func encodeLinks(links []Link) ([]byte, error) {
	e := linkEncoder{output: make([]byte, 0, estimateSize(links))}
	appendList(&e, links, e.appendLink)
	return e.output, e.err
}

func replaceNil[T any](values []T) []T {
	if values == nil {
		return []T{}
	}
	return values
}

// estimateSize extrapolates the encoded size of links from the last, with a margin of an eighth.
func estimateSize(links []Link) int {
	var sample linkEncoder
	appendList(&sample, links[max(0, len(links)-1):], sample.appendLink)
	return (len(sample.output) + len(sample.output)/8) * len(links)
}

// linkEncoder encodes links without reflection, because that time is part of every
// sweep. It retains its first error.
type linkEncoder struct {
	output []byte
	err    error
}

func appendList[T any](e *linkEncoder, values []T, appendValue func(*T)) {
	for index := range values {
		if index > 0 {
			e.appendLiteral(",")
		}
		appendValue(&values[index])
	}
}

func (e *linkEncoder) appendLink(link *Link) {
	e.appendString(`{"a":`, link.A)
	e.appendString(`,"b":`, link.B)
	e.appendFloat(`,"delay_ms":{"estimate":`, link.Delay.Estimate)
	e.appendFloat(`,"lower":`, link.Delay.Lower)
	e.appendFloat(`,"upper":`, link.Delay.Upper)
	e.appendLiteral(`},"evidence":[`)
	appendList(e, link.Evidence, e.appendEvidence)
	e.appendLiteral("]}")
}

func (e *linkEncoder) appendEvidence(evidence *Evidence) {
	e.appendString(`{"observation_id":`, string(evidence.ObservationID))
	e.output = strconv.AppendUint(append(e.output, `,"batch_id":"`...), uint64(evidence.BatchID), 10)
	e.appendString(`","prober":`, evidence.Prober)
	e.output = evidence.ReleasedAt.appendText(append(e.output, `,"released_at":"`...))
	e.output = evidence.ObservedAt.appendText(append(e.output, `","observed_at":"`...))
	e.output = strconv.AppendInt(append(e.output, `","layer":`...), int64(evidence.Layer), 10)
	e.appendString(`,"source":`, evidence.Source)
	e.appendString(`,"kind":`, string(evidence.Kind))
	e.appendLiteral("}")
}

func (e *linkEncoder) appendLiteral(text string) { e.output = append(e.output, text...) }

func (e *linkEncoder) appendString(prefix, text string) {
	e.appendLiteral(prefix)
	for _, c := range []byte(text) {
		if c <= '&' || c > '~' || c == '<' || c == '>' || c == '\\' {
			e.appendMarshaled(text) // It may need escapes.
			return
		}
	}
	e.output = append(append(append(e.output, '"'), text...), '"')
}

func (e *linkEncoder) appendFloat(prefix string, value float64) {
	e.appendLiteral(prefix)
	if value >= 1e-6 && value < 1e21 { // encoding/json uses no exponent in this range.
		e.output = strconv.AppendFloat(e.output, value, 'f', -1, 64)
	} else {
		e.appendMarshaled(value)
	}
}

func (e *linkEncoder) appendMarshaled(value any) {
	encoded, err := json.Marshal(value)
	e.output, e.err = append(e.output, encoded...), cmp.Or(e.err, err)
}
