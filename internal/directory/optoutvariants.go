package directory

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

var (
	jsonStringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
	// numberSignColumnPattern matches from a # to the end of its column. Its groups are the value, the separator and a space after that.
	numberSignColumnPattern = regexp.MustCompile(`^(#[^\s,;|"][^\t,;|"]*)"?([\t,;|])( ?)`)
	// leadingNumberColumnPattern matches both a row that starts with a ticket number and a commented row that starts with a number.
	leadingNumberColumnPattern = regexp.MustCompile(`^\s*#\d+[\t,;|].*[\pL\pN]`)
	// escapedQuoteReplacer keeps an escaped quote from ending a quoted text.
	escapedQuoteReplacer = strings.NewReplacer(`\\`, `\\`, `\"`, `'`)
	// assignmentPattern matches LABEL=NAME, but not the query of a URL or the padding of base64.
	assignmentPattern = regexp.MustCompile(`^[^=/@?]+=([^=].*)$`)
)

// listLineVariants returns line, and its text as a CSV row and as JSON where those differ.
// An opt-out list declares no format, so the names of every variant are excluded.
func listLineVariants(line string) []string {
	row := removeNumberSignValues(line)
	return slices.Compact([]string{line, row, decodeJSONEscapes(row), decodeJSONEscapes(escapedQuoteReplacer.Replace(line))})
}

// removeNumberSignValues removes from a # to the end of its column, if that text is data and another column follows:
// a spreadsheet's error value, or any text if no space is beside the # or after the separator.
func removeNumberSignValues(line string) string {
	for strings.Contains(line, "#") {
		content := removeOptOutComment(line)
		match := numberSignColumnPattern.FindStringSubmatch(line[len(content):])
		if match == nil {
			break
		}
		isInsideRow := strings.Trim(content, "\" \t") != "" && !strings.HasSuffix(content, " ") && match[3] == "" &&
			(!strings.HasSuffix(content, "\t") || match[2] == "\t")
		if !isInsideRow && !errorValuePattern.MatchString(strings.TrimSpace(match[1])) {
			break
		}
		line = content + line[len(content)+len(match[1]):]
	}
	return line
}

// decodeJSONEscapes keeps the quotes of each string, and adds no line feed.
func decodeJSONEscapes(line string) string {
	if !strings.Contains(line, `\`) {
		return line
	}
	return jsonStringPattern.ReplaceAllStringFunc(line, func(quoted string) string {
		var decoded string
		if json.Unmarshal([]byte(quoted), &decoded) != nil {
			return quoted
		}
		return `"` + strings.ReplaceAll(removeObfuscation(decoded), "\n", " ") + `"`
	})
}

// listNamesInMarkup returns name after the removal of each layer of brackets, asterisks, final punctuation and labels.
// It leaves a name with delimiters to optOutIndex.
func listNamesInMarkup(name string) (names []string) {
	if !strings.ContainsAny(name, "=[*") || strings.ContainsFunc(name, isNameDelimiter) {
		return nil
	}
	for previous := ""; name != previous && !parseAddress(name).ip.IsValid(); {
		previous = name
		name = strings.TrimRight(name, "*].!?")
		if name = strings.TrimLeft(name, "*"); !bracketedHostPattern.MatchString(name) {
			name = strings.TrimPrefix(name, "[")
		}
		if !strings.HasSuffix(name, "::") {
			name = strings.TrimSuffix(name, ":")
		}
		names = append(names, name)
		name = assignmentPattern.ReplaceAllString(name, "$1")
	}
	return append(names, name)
}
