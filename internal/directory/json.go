package directory

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// addJSON adds the entries of a top-level array, or of an object's "peers" array.
func (b *listingBuilder) addJSON(text []byte) error {
	var document struct {
		Peers []json.RawMessage `json:"peers"`
	}
	var target any = &document
	if text[0] == '[' {
		target = &document.Peers
	}
	if err := json.Unmarshal(text, target); err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if document.Peers == nil {
		return errors.New(`the JSON object has no "peers" array`)
	}
	for index, entry := range document.Peers {
		if parsed, err := parseJSONRecord(entry); err != nil {
			b.skipRecord(index, err.Error())
		} else if err := b.addRecord(index, parsed); err != nil {
			return err
		}
	}
	return nil
}

func parseJSONRecord(entry json.RawMessage) (parsed record, err error) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(entry, &fields) != nil {
		return parsed, errors.New("is not an object")
	}
	var alternates []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		value, text := fields[name], ""
		switch isComposite := value[0] == '{' || value[0] == '['; {
		case name == "alternate_addresses":
			if json.Unmarshal(value, &alternates) != nil {
				return parsed, errors.New("has alternate_addresses that are not an array of strings")
			}
		case isComposite && slices.Contains(defaultColumns, strings.ToLower(name)):
			return parsed, fmt.Errorf("has a field %q that is not a string", name)
		case json.Unmarshal(value, &text) != nil:
			text = string(value)
		}
		parsed.setField(name, text)
	}
	for _, address := range alternates {
		parsed.setField("address", address)
	}
	return parsed, nil
}
