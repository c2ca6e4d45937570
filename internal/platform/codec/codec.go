// Package codec is the CBOR encoding of the mapper's stored records and
// control messages.
package codec

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// maxElementCount bounds the length of a decoded array or map.
const maxElementCount = 1 << 24

// ErrTooLarge means that a value exceeds a limit of its readers.
var ErrTooLarge = errors.New("size limit exceeded")

// The options are constants, so EncMode and DecMode cannot fail. The encoder writes
// a string's bytes unchecked, so the decoder must accept invalid UTF-8.
var (
	encoder, _ = cbor.EncOptions{Time: cbor.TimeRFC3339NanoUTC, Sort: cbor.SortCoreDeterministic}.EncMode()
	decoder, _ = cbor.DecOptions{MaxArrayElements: maxElementCount, MaxMapPairs: maxElementCount, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
)

// Marshal returns the deterministic encoding of value. Times keep nanoseconds.
// It returns ErrTooLarge for an array or map that Unmarshal would refuse.
func Marshal(value any) ([]byte, error) {
	data, err := encoder.Marshal(value)
	if len(data) > maxElementCount { // an element has at least one byte
		if err := decoder.Wellformed(data); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrTooLarge, err)
		}
	}
	return data, err
}

// Unmarshal decodes data into the value that target points to.
func Unmarshal(data []byte, target any) error { return decoder.Unmarshal(data, target) }
