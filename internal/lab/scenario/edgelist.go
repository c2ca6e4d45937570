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
)

// maxHeaderRowCount is the number of leading rows that can be titles or a header.
const maxHeaderRowCount = 5

var (
	columnNamePattern = regexp.MustCompile(
		`(?i)^(a\|b|u\|v|(source|src|from).*\|(target|dst|dest|sink|to).*|(node|peer|id|vertex)[ _-]?[a1]\|(node|peer|id|vertex)[ _-]?[b2])$`)
	spreadsheetErrorPattern = regexp.MustCompile(`^([^#,;\s]*[,;\s]+)?"?#(N/A|[A-Z/0]+[!?])`)
	quotedTextPattern       = regexp.MustCompile(`"[^"]*"`)
	// ignoredTextPattern matches a comment, a spreadsheet's separator hint, or the
	// attribute dictionary that NetworkX appends.
	ignoredTextPattern = regexp.MustCompile(`^(%|"#|sep=).*|(^|\s)[#{].*`)
)

type edgeRow struct {
	lineNumber int
	fields     []string
}

// parseEdgeList returns the distinct undirected links of an edge list, and its
// peer count. Peers are numbered in order of appearance. Self-loops and columns
// after the second are ignored.
func parseEdgeList(content []byte) (edges [][2]int32, peerCount int, err error) {
	rows, err := splitRows(content)
	if err != nil {
		return nil, 0, err
	}
	indexes, seen := map[string]int32{}, map[[2]int32]bool{}
	for _, row := range rows[countHeaderRows(rows):] {
		if len(row.fields) < 2 || row.fields[0] == "" || row.fields[1] == "" {
			return nil, 0, fmt.Errorf("line %d has the fields %.60q; expected two peer ids", row.lineNumber, row.fields)
		}
		for _, id := range row.fields {
			if _, found := indexes[id]; !found {
				indexes[id] = int32(len(indexes))
			}
		}
		a, b := indexes[row.fields[0]], indexes[row.fields[1]]
		if edge := [2]int32{min(a, b), max(a, b)}; a != b && !seen[edge] {
			seen[edge] = true
			edges = append(edges, edge)
		}
		if len(indexes) > maxPeerCount || len(edges) > maxLinkCount {
			return nil, 0, fmt.Errorf("line %d exceeds the limit of %d peers or %d links", row.lineNumber, maxPeerCount, maxLinkCount)
		}
	}
	if len(edges) == 0 {
		return nil, 0, errors.New("the edge list contains no link")
	}
	return edges, len(indexes), nil
}

// splitRows returns the first two fields of each line that has content.
func splitRows(content []byte) ([]edgeRow, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || slices.Contains(decoded, 0) {
		return nil, errors.New("the edge list is not text; expected UTF-8, or UTF-16 with a byte order mark")
	}
	var rows []edgeRow
	lineNumber := 0
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded))) {
		lineNumber++
		line = strings.TrimSpace(line)
		if strings.ContainsAny(line, "#%{=") {
			if spreadsheetErrorPattern.MatchString(line) {
				return nil, fmt.Errorf("line %d is %.60q; expected a peer id in place of the spreadsheet error", lineNumber, line)
			}
			line = ignoredTextPattern.ReplaceAllString(line, "")
		}
		if strings.Trim(line, ",;\" \t") == "" {
			continue
		}
		fields, err := splitFields(line)
		if err != nil {
			return nil, fmt.Errorf("line %d is %.60q: %w", lineNumber, line, errors.Unwrap(err))
		}
		if rows = append(rows, edgeRow{lineNumber, fields[:min(2, len(fields))]}); len(rows) > 2*maxLinkCount {
			return nil, fmt.Errorf("line %d exceeds the limit of %d rows", lineNumber, 2*maxLinkCount)
		}
	}
	return rows, nil
}

func splitFields(line string) ([]string, error) {
	if !strings.ContainsAny(line, "\t;,\"") {
		return strings.Fields(line), nil
	}
	separator, unquoted := ' ', quotedTextPattern.ReplaceAllString(line, "")
	for _, candidate := range ",;\t" { // in ascending precedence
		if strings.ContainsRune(unquoted, candidate) {
			separator = candidate
		}
	}
	fields := strings.Split(line, string(separator))
	if separator == '\t' { // repeated tabs align columns
		fields = slices.DeleteFunc(fields, func(field string) bool { return field == "" })
	}
	if strings.Contains(line, `"`) {
		reader := csv.NewReader(strings.NewReader(line))
		reader.Comma, reader.TrimLeadingSpace = separator, true
		var err error
		if fields, err = reader.Read(); err != nil {
			return nil, err
		}
	}
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields, nil
}

// countHeaderRows returns the number of leading rows that are not links. They
// end with a row of usual column names, or with the last row that lacks the form
// (two integers, or two ids with digits) of all later rows. A row that shares an
// id with a later row is a link.
func countHeaderRows(rows []edgeRow) int {
	const digits = "0123456789"
	isInteger := func(id string) bool { return strings.Trim(id, digits) == "" }
	hasDigit := func(id string) bool { return strings.ContainsAny(id, digits) }
	for count := min(maxHeaderRowCount, len(rows)); count > 0; count-- {
		last, body := rows[count-1:count], rows[count:]
		differsInForm := func(form func(string) bool) bool {
			return len(body) > 0 && !matchAllIDs(last, form) && matchAllIDs(body, form)
		}
		isHeader := columnNamePattern.MatchString(strings.Join(last[0].fields, "|")) || differsInForm(isInteger) || differsInForm(hasDigit)
		containsLink := slices.ContainsFunc(rows[:count], func(row edgeRow) bool { return matchAllIDs([]edgeRow{row}, isInteger) })
		if isHeader && !containsLink && !haveCommonID(rows[:count], body) {
			return count
		}
	}
	return 0
}

func haveCommonID(header, body []edgeRow) bool {
	return !matchAllIDs(header, func(name string) bool {
		return matchAllIDs(body, func(id string) bool { return id != name })
	})
}

func matchAllIDs(rows []edgeRow, predicate func(id string) bool) bool {
	for _, row := range rows {
		for _, id := range row.fields {
			if !predicate(id) {
				return false
			}
		}
	}
	return true
}
