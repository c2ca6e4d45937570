package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxHeaderRowCount is the number of leading rows that can be titles or a header.
	maxHeaderRowCount = 5
	headerAdvice      = "add a header that names every column, with source and target for the peer ids"
	// idWords can surround the word that tells the two ends apart, as in FromNodeId or node1_pub.
	idWords = `(node|peer|vertex|as|id|pub|key|name|[\s_.:-])`
)

// endPatterns match the names of the two id columns. The first pair that matches applies.
var endPatterns = [][2]*regexp.Regexp{
	{compileEndPattern("source|src|from|a|u", "1"), compileEndPattern("target|dst|dest|destination|sink|to|b|v", "2")},
	{regexp.MustCompile(`(?i)^(source|src|from|(node|peer)_?[1a]_)`), regexp.MustCompile(`(?i)^(target|dst|dest|sink|to(?-i:[^a-z])|(node|peer)_?[2b]_)`)},
}

func compileEndPattern(words, number string) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(`(?i)^(%[1]s*(%[2]s)|%[1]s+%[3]s)%[1]s*$`, idWords, words, number))
}

// selectIDColumns removes titles and headers, and reduces each other row to its two peer ids.
// comment serves as the header if it has one name for each column.
func selectIDColumns(rows []edgeRow, comment edgeRow) ([]edgeRow, error) {
	header, body := splitHeader(rows)
	if len(body) == 0 {
		return nil, errNoLink
	}
	if header.fields == nil && comment.countColumns() == body[0].countColumns() {
		header = comment
	}
	if header.hasLeadingTab && len(body[0].fields) == len(header.fields)+1 { // an unnamed index column
		header.fields = slices.Insert(header.fields, 0, "")
	}
	firsts, seconds := matchEndColumns(header)
	if len(firsts) == 0 && len(header.fields) > 0 && header.fields[0] == "" {
		return nil, fmt.Errorf("line %d has the header %.60q, whose first column has no name; %s", header.lineNumber, header.fields, headerAdvice)
	}
	if len(firsts) > 1 || len(seconds) > 1 {
		return nil, fmt.Errorf("line %d has the header %.60q, in which more than two columns can be the peer ids; rename the others",
			header.lineNumber, header.fields)
	}
	columns := []int{0, 1}
	if len(firsts) == 1 {
		columns = []int{min(firsts[0], seconds[0]), max(firsts[0], seconds[0])}
	}
	// A header that is shorter than a row can lack the name of a leading index column.
	if len(firsts) == 0 || body[0].countColumns() > len(header.fields) {
		if err := checkUnnamedColumns(body); err != nil {
			return nil, err
		}
	}
	for index, row := range body {
		canBeShifted := len(firsts) == 1 && (columns[1] > 1 || row.hasRepeatedTabs)
		if canBeShifted && (row.countColumns() > len(header.fields) || len(row.fields) < header.countColumns()) {
			return nil, fmt.Errorf("line %d has %d fields, but the header on line %d has %d",
				row.lineNumber, len(row.fields), header.lineNumber, len(header.fields))
		}
		a, b := row.getField(columns[0]), row.getField(columns[1])
		if isMissingValue(a) || isMissingValue(b) {
			return nil, fmt.Errorf("line %d has the fields %.60q; expected two peer ids", row.lineNumber, row.fields[:min(len(row.fields), columns[1]+1)])
		}
		body[index].fields = []string{a, b}
	}
	return body, nil
}

func isMissingValue(id string) bool {
	return slices.Contains([]string{"", "-", "NA", "N/A", "n/a", "NaN", "nan", "NULL", "null", "None", `\N`}, id) || id[0] == '#'
}

// matchEndColumns returns the columns that header names as the first and the second end.
// Either both results are empty, or neither.
func matchEndColumns(header edgeRow) (firsts, seconds []int) {
	for _, patterns := range endPatterns {
		firsts, seconds = nil, nil
		for column, name := range header.fields {
			if patterns[0].MatchString(name) {
				firsts = append(firsts, column)
			} else if patterns[1].MatchString(name) {
				seconds = append(seconds, column)
			}
		}
		if len(firsts) > 0 && len(seconds) > 0 {
			return firsts, seconds
		}
	}
	return nil, nil
}

// splitHeader returns the first leading row that has usual column names or differs in form
// from all later rows, and those rows without its repetitions.
// A row that shares an id with a later row is a link.
func splitHeader(rows []edgeRow) (header edgeRow, body []edgeRow) {
	for count := 1; count <= min(maxHeaderRowCount, len(rows)); count++ {
		if slices.ContainsFunc(rows[:count], func(row edgeRow) bool { return isInteger(row.getField(0)) && isInteger(row.getField(1)) }) {
			break
		}
		header = rows[count-1]
		body = slices.DeleteFunc(slices.Clone(rows[count:]), func(row edgeRow) bool { return slices.Equal(row.fields, header.fields) })
		// A title such as "Links from May to June" also matches, but has other columns than the next row.
		firsts, _ := matchEndColumns(header)
		hasNames := len(firsts) > 0 && (len(body) == 0 || header.countColumns() <= len(body[0].fields)+1)
		if !hasNames && !differsInForm(header, body) {
			continue
		}
		ids := collectValues(body, 0, 1)
		isRepetition := slices.ContainsFunc(rows[:count-1], func(row edgeRow) bool { return slices.Equal(row.fields, header.fields) })
		if !isRepetition && !slices.ContainsFunc(rows[:count], func(row edgeRow) bool { return ids[row.getField(0)] || ids[row.getField(1)] }) {
			if len(firsts) > 0 && !hasNames {
				header = edgeRow{}
			}
			return header, body
		}
	}
	return edgeRow{}, rows
}

// checkUnnamedColumns returns an error unless the first two columns are evidently the ends of a link.
func checkUnnamedColumns(rows []edgeRow) error {
	first, isMatrix := rows[0], len(rows) > 2
	for index, row := range rows {
		if min(len(row.fields), len(first.fields)) > 1 && len(row.fields) != len(first.fields) && row.countColumns() != first.countColumns() {
			return fmt.Errorf("line %d has %d fields and line %d has %d, as in an adjacency list; write one link on each line, or %s",
				first.lineNumber, len(first.fields), row.lineNumber, len(row.fields), headerAdvice)
		}
		isMatrix = isMatrix && len(row.fields) == len(rows) && strings.Trim(row.fields[index], "0.e+") == ""
	}
	if isMatrix {
		return fmt.Errorf("the format is an adjacency matrix of %d rows; expected an edge list with two peer ids on each line", len(rows))
	}
	thirds := collectValues(rows, 2)
	if len(thirds) == 0 || len(rows) == 1 {
		return nil
	}
	// The two ends draw on one set of ids, and an index column repeats no value.
	firsts, seconds := collectValues(rows, 0), collectValues(rows, 1)
	similarity, shiftedSimilarity := computeJaccardIndex(firsts, seconds), computeJaccardIndex(seconds, thirds)
	canBeIndex := len(firsts) == len(rows) && shiftedSimilarity >= similarity
	if canBeIndex || similarity == 0 && (len(seconds) == 1 || shiftedSimilarity > 0 || computeJaccardIndex(firsts, thirds) > 0) {
		return fmt.Errorf("line %d starts with the fields %.60q, and it is ambiguous which two are peer ids; %s",
			first.lineNumber, first.fields[:min(3, len(first.fields))], headerAdvice)
	}
	return nil
}

func computeJaccardIndex(a, b map[string]bool) float64 {
	commonCount := 0
	for value := range a {
		if b[value] {
			commonCount++
		}
	}
	return float64(commonCount) / float64(len(a)+len(b)-commonCount)
}
