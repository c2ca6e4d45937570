package optout

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func writeOptOutFile(t *testing.T, text string) *File {
	t.Helper()
	file := &File{Path: filepath.Join(t.TempDir(), "opt-out")}
	require.NoError(t, os.WriteFile(file.Path, []byte(text), 0o600))
	return file
}

func TestFormatsGiveEqualEntries(t *testing.T) {
	for _, text := range []string{
		"a1\n192.0.2.0/24\n\"relay #3, \"\"b\"\"\"\n",
		"\ufeff# list\r\n  a1\t# by mail, a2\r\n\r\n\"192.0.2.0/24\",,\r\n,,\r\n\"relay #3, \"\"b\"\"\" # a3\r\n#a4\r\n#192.0.2.7\r\n\u200ea1",
		"sep=;\nOpt-outs of May\n\nDate;Note;ID;Network\n2027-01-08;asked in #ops;a1;\n# a comment; with; all; columns\n;\"#ops\";\"relay #3, \"\"b\"\"\";192.0.2.0/24\n",
		"note,id\n\"#ops\",a1\n19 rack #a,192.0.2.0/24\n,\"relay #3, \"\"b\"\"\"\n",
		"a1\nid\n192.0.2.0/24\n\"relay #3, \"\"b\"\"\"\n",
	} {
		entries, err := writeOptOutFile(t, text).ReadEntries()
		assert.NoError(t, err, text)
		assert.Equal(t, []string{"192.0.2.0/24", "a1", `relay #3, "b"`}, entries, text)
	}
}

func TestInvalidLineIsNamed(t *testing.T) {
	for _, line := range []string{
		"<html><head><title>404 Not Found</title></head></html>", "<html>", `{"error":"forbidden"}`, "404 page not found", "\xff",
		"relay one b", "relay #3", "a1 a2", "a1,a2", "a1#by mail", "#12,a1", `"#ops",a1`, "2027-01-08,asked in #ops,a1", "id=a1", "[a1]", "-", `"a1`,
		"ip=192.0.2.7", "ip,192.0.2.7", "Please exclude 192.0.2.7", "192[.]0[.]2[.]7", "192.0.2.7:9000/tcp", "192.0.2.7:8000,9000",
		"192.0.2.1-192.0.2.9", "192.0.2.1-9", "192.0.2.1 to 192.0.2.9", "192.0.2.*", `"192.0.2.*"`, "192.0.2.x", "192.0.2", "192.0.2.2:1-10", "192.0.2/24", "192.0/16",
		"192.0.2.0/99", "192.0.2.0,24", `"192.0.2.0,24"`, "192.0.2.0 255.255.255.0", "*.example", ".example", "node.example:*", "2001:db8::*", "2001:db8/32",
		"2001:db8::1-2001:db8::9", "/ip4/192.0.2.0/ipcidr/24", strings.Repeat("a", 2000),
	} {
		file := writeOptOutFile(t, "c\n"+line+"\n")
		require.NoError(t, file.Validate())
		entries, err := file.ReadEntries()
		if assert.ErrorContains(t, err, "line 2 ", line) {
			assert.NotContains(t, err.Error(), "192.0.2")
		}
		assert.Empty(t, entries, line)
	}
}

func TestInvalidRowIsNamed(t *testing.T) {
	for _, row := range []string{"x,a1", "x,a1,,excess", "x,,", "x,,192.0.2.*", "#12,a1,", "#N/A,,192.0.2.7", "see # 12,a1,"} {
		_, err := writeOptOutFile(t, "note,id,address\nx,c,\n"+row+"\n").ReadEntries()
		assert.ErrorContains(t, err, "line 3 ", row)
	}
}

func TestMissingFileFailsValidation(t *testing.T) {
	require.ErrorIs(t, (&File{Path: filepath.Join(t.TempDir(), "missing")}).Validate(), os.ErrNotExist)
}
