package optout

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"gossipmap/internal/directory/address"
	"gossipmap/internal/directory/table"
	"gossipmap/protocol"
)

const maxFileSize = 4 << 20

// The columns of a CSV file that have entries. Any text in one of idColumns is an id.
var (
	idColumns      = []string{"id", "peer_id", "peer id", "node_id", "node id"}
	addressColumns = []string{"address", "host", "ip", "network", "key"}
)

var (
	// linePattern matches an optional quoted or bare entry, the empty columns that a spreadsheet adds, and an optional comment.
	linePattern = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")*)"|([^\s",;|#]*))[\s,;|]*?(?:(?:^|\s)(#.*))?$`)
	// numberPattern matches a comment that can also be a ticket number before an entry, or the end of an id such as "relay #3".
	numberPattern = regexp.MustCompile(`^#\d+([\s,;|]|$)`)
	// plainIDPattern matches an id that needs no quotes. It includes hexadecimal, base58 and base64 keys.
	plainIDPattern = regexp.MustCompile(`^[_+/-]*[\pL\pN][\pL\pM\pN_+/-]*=*$`)
)

// Errors continue the sentence "line 5". They omit the text, because they become the public reason of a refusal.
var (
	errInvalidLine = errors.New("is not one id, address, host or network with an optional # comment: " +
		"quote an id with spaces or punctuation, or give a CSV file a header with the column id or address")
	errInvalidEntry = errors.New("is no id, address, host, or network in CIDR notation: " +
		"ranges and wildcards are not supported, and an id with punctuation needs quotes and must contain no IP address")
)

// File is an opt-out file. Its methods are safe for concurrent use.
type File struct {
	// Path is empty if there is no file.
	Path         string
	Capabilities protocol.Capabilities

	// mutex guards the latest valid content and its entries.
	mutex   sync.Mutex
	content []byte
	entries []string
}

// Validate checks that the file is readable. An invalid line fails only ReadEntries, so that it keeps no coordinator from starting.
func (f *File) Validate() error {
	_, err := f.readContent()
	return err
}

func (f *File) readContent() ([]byte, error) {
	if f.Path == "" {
		return nil, nil
	}
	content, err := table.ReadFile(f.Path, maxFileSize)
	if err != nil {
		return nil, fmt.Errorf("opt-out file: %w", err)
	}
	return content, nil
}

// ReadEntries returns the distinct entries in sorted order, or none if any line is invalid. The caller must not change them.
func (f *File) ReadEntries() ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	content, err := f.readContent()
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(content, f.content) {
		entries, err := f.parseContent(content)
		if err != nil {
			return nil, fmt.Errorf("opt-out file %s: %w", f.Path, err)
		}
		slices.Sort(entries)
		f.content, f.entries = content, slices.Compact(entries)
	}
	return f.entries, nil
}

func (f *File) parseContent(content []byte) (entries []string, _ error) {
	text, err := table.DecodeText(content, maxFileSize)
	if err != nil {
		return nil, err
	}
	document := table.New(text, isHeader)
	isCSV := document.Columns != nil && document.Separator != ' '
	for index, line := range strings.Split(string(text), "\n") {
		if isCSV && index+1 == document.HeaderLine {
			return f.appendRows(entries, document)
		}
		entry, err := f.parseLine(line)
		isTitle := isCSV && len(document.Columns) > 1 && !address.ContainsIP(line)
		if err != nil && !isTitle {
			return nil, fmt.Errorf("line %d %w", index+1, err)
		}
		if err == nil && entry != "" {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

func isHeader(columns []string) bool {
	return !slices.ContainsFunc(columns, address.ContainsIP) &&
		slices.ContainsFunc(columns, func(name string) bool {
			return slices.Contains(idColumns, name) || slices.Contains(addressColumns, name)
		})
}

// parseLine returns "" for a line without an entry.
func (f *File) parseLine(line string) (string, error) {
	if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
		return "", errors.New("is not UTF-8 text")
	}
	match := linePattern.FindStringSubmatch(strings.TrimSpace(removeInvisibleCharacters(line)))
	switch {
	case match == nil:
		return "", errInvalidLine
	case numberPattern.MatchString(match[3]):
		return "", errors.New("has a # before a number: put a space after the # of a comment, or quote the id")
	case strings.HasPrefix(match[1], "# "), match[2] == "sep=": // a spreadsheet quotes a comment, and can name its separator
		return "", nil
	}
	entry := strings.TrimSpace(strings.ReplaceAll(match[1], `""`, `"`) + match[2])
	return entry, f.checkEntry(entry, match[1] != "")
}

func (f *File) appendRows(entries []string, document *table.Table) ([]string, error) {
	for row, err := range document.ReadRows() {
		if err != nil {
			return nil, err
		}
		previousCount := len(entries)
		for index := 0; row.Defect == nil && index < len(row.Fields); index++ {
			entry, isID := strings.TrimSpace(removeInvisibleCharacters(row.Fields[index])), slices.Contains(idColumns, document.Columns[index])
			if entry != "" && (isID || slices.Contains(addressColumns, document.Columns[index])) {
				entries, row.Defect = append(entries, entry), f.checkEntry(entry, isID)
			}
		}
		if row.Defect == nil && len(entries) == previousCount {
			row.Defect = errors.New("has no id, address, host or network")
		}
		if row.Defect != nil {
			return nil, fmt.Errorf("line %d %w", row.Line, row.Defect)
		}
	}
	return entries, nil
}

// checkEntry accepts any text without an IP address if isID is true.
func (f *File) checkEntry(entry string, isID bool) error {
	const maxEntrySize = 1024
	parsed, err := address.Parse(entry)
	isAddress := err == nil && parsed.Host != "" && !strings.Contains(entry, "/ipcidr/")
	isLiteral := isID && !address.ContainsIP(strings.NewReplacer("*", "0", "x", "0").Replace(entry))
	switch {
	case len(entry) > maxEntrySize:
		return fmt.Errorf("has an entry over %d bytes", maxEntrySize)
	case entry == "", isAddress, isLiteral, plainIDPattern.MatchString(entry), parseNetwork(entry).IsValid():
		return nil
	case f.Capabilities.ParseKey != nil && f.Capabilities.ParseKey(entry) != "":
		return nil
	}
	if resolveAddress := f.Capabilities.ResolveAddress; resolveAddress != nil {
		if _, err := resolveAddress(entry); err == nil {
			return nil
		}
	}
	return errInvalidEntry
}
