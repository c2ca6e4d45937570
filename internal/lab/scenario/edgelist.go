package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

var errNoLink = errors.New("the edge list contains no link")

// parseEdgeList returns the distinct undirected links of an edge list, and its
// peer count. Peers are numbered in order of appearance. Self-loops are ignored.
func parseEdgeList(content []byte) (edges [][2]int32, peerCount int, err error) {
	text, err := decodeEdgeList(content)
	if err != nil {
		return nil, 0, err
	}
	rows, err := readIDPairs(text, "\t;,|")
	// Punctuation can also be a part of the ids. The right split has more ids in both columns.
	if hasSpace := func(row edgeRow) bool { return strings.Contains(row.getField(0)+row.getField(1), " ") }; slices.ContainsFunc(rows, hasSpace) {
		if spaced, spacedErr := readIDPairs(text, "\t"); computeEndSimilarity(spaced) > computeEndSimilarity(rows) {
			rows, err = spaced, spacedErr
		}
	}
	if err == nil {
		err = cmp.Or(checkOutlierRows(rows), checkPeerTable(rows))
	}
	if err != nil {
		return nil, 0, err
	}
	indexes, seen := map[string]int32{}, map[[2]int32]bool{}
	for _, row := range rows {
		var ends [2]int32
		for end, id := range row.fields {
			if _, found := indexes[id]; !found {
				indexes[id] = int32(len(indexes))
			}
			ends[end] = indexes[id]
		}
		if edge := [2]int32{min(ends[0], ends[1]), max(ends[0], ends[1])}; edge[0] != edge[1] && !seen[edge] {
			seen[edge] = true
			edges = append(edges, edge)
		}
		if len(indexes) > maxPeerCount || len(edges) > maxLinkCount {
			return nil, 0, fmt.Errorf("line %d exceeds the limit of %d peers or %d links", row.lineNumber, maxPeerCount, maxLinkCount)
		}
	}
	if len(edges) == 0 {
		return nil, 0, errNoLink
	}
	return edges, len(indexes), nil
}

// readIDPairs takes the arguments of splitRows. If it finds no id columns, it returns the whole rows with the error.
func readIDPairs(text, separators string) ([]edgeRow, error) {
	rows, comment, err := splitRows(text, separators)
	if err != nil {
		return nil, err
	}
	pairs, err := selectIDColumns(rows, comment)
	if err != nil {
		return rows, err
	}
	for _, row := range pairs {
		for end, id := range row.fields {
			if integer := strings.TrimSuffix(id, ".0"); isInteger(integer) { // pandas can write one column as floats
				row.fields[end] = integer
			}
		}
	}
	return pairs, nil
}

func computeEndSimilarity(rows []edgeRow) float64 {
	return computeJaccardIndex(collectValues(rows, 0), collectValues(rows, 1))
}

// checkPeerTable refuses rows that each describe one peer, by its neighbors or otherwise.
func checkPeerTable(rows []edgeRow) error {
	firsts := collectValues(rows, 0)
	if len(rows) < 3 || len(firsts) < len(rows) {
		return nil
	}
	for _, row := range rows {
		words := strings.FieldsFunc(row.fields[1], func(character rune) bool { return strings.ContainsRune(" ,;|<>[]'", character) })
		if len(slices.DeleteFunc(words, func(word string) bool { return !firsts[word] })) > 1 {
			return fmt.Errorf("line %d has several peer ids in the field %.60q, as in an adjacency list; write one link on each line", row.lineNumber, row.fields[1])
		}
	}
	if len(collectValues(rows, 0, 1)) == 2*len(rows) {
		return fmt.Errorf("line %d has the fields %.60q, and no id is on two lines; expected the two peer ids of a link on each line", rows[0].lineNumber, rows[0].fields)
	}
	return nil
}

// checkOutlierRows refuses a first row that can be the counts of the others, and a single
// row of another form, such as a total.
func checkOutlierRows(rows []edgeRow) error {
	if len(rows) < 3 {
		return nil
	}
	first, linkCount := rows[0], strconv.Itoa(len(rows)-1)
	if first.fields[1] == linkCount {
		if ids := collectValues(rows[1:], 0, 1); !ids[linkCount] && first.fields[0] == strconv.Itoa(len(ids)) {
			return fmt.Errorf("line %d has the fields %q, which can be the peer and link counts; remove it, or move it down if it is a link",
				first.lineNumber, first.fields)
		}
	}
	hasText := func(row edgeRow) bool { return !isInteger(row.fields[0]) || !isInteger(row.fields[1]) }
	index := slices.IndexFunc(rows, hasText)
	if index < 0 || slices.ContainsFunc(rows[index+1:], hasText) {
		index = len(rows) - 1
	}
	if differsInForm(rows[index], slices.Concat(rows[:index], rows[index+1:])) {
		return fmt.Errorf("line %d has the fields %.60q; expected ids of the same form as on all other lines", rows[index].lineNumber, rows[index].fields)
	}
	return nil
}

// collectValues returns the distinct values in columns.
func collectValues(rows []edgeRow, columns ...int) map[string]bool {
	values := map[string]bool{}
	for _, row := range rows {
		for _, column := range columns {
			if value := row.getField(column); value != "" {
				values[value] = true
			}
		}
	}
	return values
}

const digits = "0123456789"

func isInteger(id string) bool { return id != "" && strings.Trim(id, digits) == "" }

func hasDigit(id string) bool { return strings.ContainsAny(id, digits) }

// differsInForm reports whether row lacks a form (integers, or ids with digits) that the
// first two fields of all others have.
func differsInForm(row edgeRow, others []edgeRow) bool {
	differs := func(form func(string) bool) bool {
		lacksForm := func(r edgeRow) bool { return !form(r.getField(0)) || !form(r.getField(1)) }
		return lacksForm(row) && !slices.ContainsFunc(others, lacksForm)
	}
	return len(others) > 0 && (differs(isInteger) || differs(hasDigit))
}
