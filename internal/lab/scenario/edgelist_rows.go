package scenario

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// signatureBytes is the length of the prefix in which otherFormats are recognized.
const signatureBytes = 4096

var (
	spreadsheetErrorPattern = regexp.MustCompile(`^([^#,;|\s]*[,;|\s]+)?"?#(N/A|[A-Z/0]+[!?])`)
	quotedTextPattern       = regexp.MustCompile(`"[^"]*"`)
	// ignoredTextPattern matches a comment, a spreadsheet's separator hint, or the
	// attribute dictionary that NetworkX appends.
	ignoredTextPattern = regexp.MustCompile(`^\s*(%|"#|//|sep=).*|(^|\s)[#{].*`)
	// arrowPattern matches the first id and an arrow after it.
	arrowPattern = regexp.MustCompile(`^\s*("[^"]*"|[^\s",;|]+?)[\s,;|]*(?:<?[-=]+>|<-+|[↔→←]|\s-+\s)[\s,;|]*`)

	otherFormats = []struct {
		name      string
		signature *regexp.Regexp
	}{
		{"XML (such as GraphML or GEXF)", regexp.MustCompile(`^\s*<([?!]|(graphml|gexf|graph|html)\b)`)},
		{"JSON", regexp.MustCompile(`^\s*(\{|\[\s*([\[{"]|\d+\s*,))`)},
		{"GML", regexp.MustCompile(`(?m)^\s*graph\s*\[`)},
		{"Graphviz DOT", regexp.MustCompile(`(?m)^\s*(strict\s+)?(di)?graph\b.*\s*\{`)},
		{"Pajek", regexp.MustCompile(`(?im)^\*(vertices|edges|arcs)\b`)},
		{"Matrix Market", regexp.MustCompile(`^%+MatrixMarket`)},
		{"DIMACS", regexp.MustCompile(`(?m)^p\s+[a-z]+\s+\d+\s+\d+\s*$`)},
	}
)

type edgeRow struct {
	lineNumber int
	fields     []string
	// With either kind of tab, fields can lack an empty one.
	hasLeadingTab, hasRepeatedTabs bool
}

// getField returns the empty string for a column that the row lacks.
func (r edgeRow) getField(column int) string {
	if column >= len(r.fields) {
		return ""
	}
	return r.fields[column]
}

// countColumns ignores trailing empty fields.
func (r edgeRow) countColumns() int {
	count := len(r.fields)
	for count > 0 && r.fields[count-1] == "" {
		count--
	}
	return count
}

// decodeEdgeList returns the text with "\n" as its line ending.
func decodeEdgeList(content []byte) (string, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || slices.Contains(decoded, 0) {
		return "", errors.New("the edge list is not text; expected UTF-8, or UTF-16 with a byte order mark")
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "", "\u200b", "", "\x1a", "").Replace(norm.NFKC.String(string(decoded)))
	for _, format := range otherFormats {
		if format.signature.MatchString(text[:min(len(text), signatureBytes)]) {
			return "", fmt.Errorf("the format is %s; expected an edge list with two peer ids on each line", format.name)
		}
	}
	return text, nil
}

// splitRows returns the fields of each line that has content, and those of the last
// comment before the first such line.
// A line is split at the first of separators that it contains, or else at spaces.
func splitRows(text, separators string) (rows []edgeRow, comment edgeRow, err error) {
	lineNumber := 0
	for wholeLine := range strings.Lines(text) {
		lineNumber++
		line := strings.Trim(wholeLine, " \n")
		if strings.ContainsAny(line, "#%{=/") {
			if spreadsheetErrorPattern.MatchString(line) {
				return nil, comment, fmt.Errorf("line %d is %.60q; expected a peer id in place of the spreadsheet error", lineNumber, line)
			}
			line = ignoredTextPattern.ReplaceAllString(line, "")
		}
		if strings.Trim(line, ",;|:-=\" \t") == "" { // also the rule below a table's header
			if names := strings.Trim(wholeLine, "#%/ \t\n"); len(rows) == 0 && names != "" {
				comment.lineNumber = lineNumber
				comment.fields, _ = splitFields(names, separators) // a comment that cannot be split is no header
			}
			continue
		}
		fields, err := splitFields(line, separators)
		if err != nil {
			return nil, comment, fmt.Errorf("line %d is %.60q: %w", lineNumber, line, errors.Unwrap(err))
		}
		if rows = append(rows, edgeRow{lineNumber, fields, line[0] == '\t', strings.Contains(line, "\t\t")}); len(rows) > 2*maxLinkCount {
			return nil, comment, fmt.Errorf("line %d exceeds the limit of %d rows", lineNumber, 2*maxLinkCount)
		}
	}
	return rows, comment, nil
}

func splitFields(line, separators string) ([]string, error) {
	separator := findSeparator(line, separators)
	if strings.ContainsAny(line, "<>↔→←") || strings.Contains(line, "- ") || strings.Contains(line, "-\t") {
		line = arrowPattern.ReplaceAllString(line, "${1}"+string(separator))
	}
	var fields []string
	switch {
	case strings.Contains(line, `"`):
		reader := csv.NewReader(strings.NewReader(strings.TrimSpace(line)))
		reader.Comma, reader.TrimLeadingSpace = separator, true
		var err error
		if fields, err = reader.Read(); err != nil {
			return nil, err
		}
	case separator == ' ':
		fields = strings.Fields(line)
	case separator == '\t': // repeated tabs align columns
		fields = strings.FieldsFunc(line, func(character rune) bool { return character == separator })
	default:
		fields = strings.Split(strings.TrimPrefix(line, "|"), string(separator))
	}
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields, nil
}

func findSeparator(line, separators string) rune {
	if strings.Contains(line, `"`) {
		line = quotedTextPattern.ReplaceAllString(line, "_")
	}
	for _, candidate := range separators {
		if strings.ContainsRune(strings.TrimSpace(line), candidate) {
			return candidate
		}
	}
	return ' '
}
