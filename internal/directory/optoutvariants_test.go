package directory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/platform/knownbug"
)

func TestOptOutMatchesAfterNumberSignColumnAndInsideMarkup(t *testing.T) {
	location := writeFile(t, "relay1,[2001:db8::1]:9000\nrelay one,192.0.2.7:9000\nab/cd=,h:1\nk=v,h:2\nb,[2001:db8::1]:9001")
	for name, expectedID := range map[string]string{
		"relay1": "relay1", "relay one": "relay one", "ab/cd=": "ab/cd=", "k=v": "k=v", "192.0.2.7": "relay one", "[2001:db8::1]:9000": "relay1",
	} {
		for _, template := range []string{
			"2027-01-08,#N/A,%s", "x, #REF!, #N/A, %s", `"#N/A","%s"`, "#DIV/0!;%s", "x\t#ops\t%s", "x,#ops team,%s", "https://example.org/7#note-5,%s",
			"ids=[%s]", "ids=[%s, x]", "peer.id=%s", "--exclude=%s", "**%s**",
		} {
			line := fmt.Sprintf(template, name)
			listing, err := (&Reader{Location: location, OptOutPath: writeFile(t, line)}).ReadListing(t.Context())
			if err != nil && name != expectedID && !strings.Contains(line, "#") { // markup around an IP address can be a wildcard
				assert.ErrorContains(t, err, "line 1 of", line)
			} else if assert.NoError(t, err, line) && assert.Len(t, listing.OptedOut, 1, line) {
				assert.Equal(t, expectedID, listing.OptedOut[0].ID, line)
			}
		}
	}
}

func TestOptOutDecodesJSONEscapes(t *testing.T) {
	for line, id := range map[string]string{
		`["m\u00fcnchen-1"]`: "münchen-1", `["x","ab\/cd="]`: "ab/cd=", `{"id":"\ud83d\ude00 relay"}`: "😀 relay", `"relay \"one\""`: `relay "one"`, `"lab\node"`: `lab\node`,
	} {
		assert.Equal(t, []string{id}, listOptedOutIDs(t, line, id, "b"), line)
	}
}

func TestOptOutVariantsKeepCommentsAndLongerIDs(t *testing.T) {
	for _, line := range []string{
		"#x,a", "#2027-01-08,a", "# 12,a", "x #old,a", "x,# old,a", "x,#old, now a", "x\t#old,a", "x,#N/A,y # a", `# "\u0061"`, "a[1]", "_a", "ws://x/?id=a",
	} {
		assert.Empty(t, listOptedOutIDs(t, line, "a", "1"), line)
	}
}

func TestOptOutRowWithLeadingTicketNumberIsRefused(t *testing.T) {
	_, err := (&Reader{Location: writeFile(t, "a,h:1"), OptOutPath: writeFile(t, "x\n#12,a")}).ReadListing(t.Context())
	assert.ErrorContains(t, err, "line 2 of")
	assert.Equal(t, []string{"a"}, listOptedOutIDs(t, `"#12",a`, "a", "b"))
}

func TestOptOutOfSkippedEntryKeepsShorterID(t *testing.T) {
	location := writeFile(t, `[{"id":"relay one","address":"h:1"},{"id":"relay one b"}]`)
	assert.Len(t, readListing(t, Reader{Location: location, OptOutPath: writeFile(t, "relay one b")}).Peers, 1)
}

func TestTabEndsOptedOutID(t *testing.T) {
	assert.Equal(t, []string{"relay one"}, listOptedOutIDs(t, "id=relay one\teu", "relay one", "relay one eu"))
}

// An unlisted id that starts with a listed one has the form of the listed id with a note.
func TestKnownBugUnlistedOptOutExcludesShorterID(t *testing.T) {
	ids := listOptedOutIDs(t, "relay one b", "relay one", "x")
	knownbug.RequireSymptom(t, "client-48", len(ids) == 1 && ids[0] == "relay one", "the line \"relay one b\" excludes %q", ids)
}

// client-56
func TestNumberSignAfterAnEscapedQuoteStartsNoComment(t *testing.T) {
	for _, reason := range []string{`asked in \"#ops\"`, `\"#ops\"`, `19\" rack #a`, `C:\\`} {
		line := `[{"id": "a1", "reason": "` + reason + `"}, {"id": "\u00e42"}] # a3`
		assert.ElementsMatch(t, []string{"a1", "ä2"}, listOptedOutIDs(t, line, "a1", "ä2", "a3"), line)
	}
}

// A comment with a comma has the same form.
func TestKnownBugOptOutAfterANumberSignInACSVNoteIsMissed(t *testing.T) {
	for _, line := range []string{`"#ops",a1`, "2027-01-08,asked in #ops,a1"} {
		knownbug.RequireSymptom(t, "client-56", len(listOptedOutIDs(t, line, "a1", "a2")) == 0, "the line %q excludes no peer", line)
	}
}
