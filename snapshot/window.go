package snapshot

import (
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
