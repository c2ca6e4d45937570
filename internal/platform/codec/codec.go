// Package codec is the CBOR encoding of the mapper's stored records and
// control messages.
package codec

import "github.com/fxamacker/cbor/v2"

// maxElementCount bounds the length of a decoded array or map.
const maxElementCount = 1 << 24

// The options are constants, so EncMode and DecMode cannot fail.
var (
	encoder, _ = cbor.EncOptions{Time: cbor.TimeRFC3339NanoUTC, Sort: cbor.SortCoreDeterministic}.EncMode()
	decoder, _ = cbor.DecOptions{MaxArrayElements: maxElementCount, MaxMapPairs: maxElementCount}.DecMode()
)

// Marshal returns the deterministic encoding of value. Times keep nanoseconds.
func Marshal(value any) ([]byte, error) { return encoder.Marshal(value) }

// Unmarshal decodes data into the value that target points to.
func Unmarshal(data []byte, target any) error { return decoder.Unmarshal(data, target) }
