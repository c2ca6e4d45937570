package directory

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAmbiguousRowIsCountedAsSkipped(t *testing.T) {
	for text, expected := range map[string]string{
		"name,id,address\n# a note, with, commas\n#1 hub,a,h:1\n,b,h:2\n": "line 3 can be a comment or a row",
		"id address region client\na h:1  besu\nb h:2 \"\" \"\"\n":        "line 2 has 3 fields, but the header has 4",
		"id,address\n#a,h:1\nb,h:2\n":                                     "^$",
	} {
		listing := readListing(t, Reader{Location: writeFile(t, text)})
		assert.Equal(t, "b [h:2] map[]", formatEntries(listing))
		assert.Regexp(t, expected, listing.Omissions.SkipReason)
	}
	for text, expected := range map[string]string{"name,id\n#1 hub,a\nx,b\n": "line 2", "id region client\nb x y\na  besu\n": "line 3"} {
		_, err := ReadAttributeFile(strings.NewReader(text), "")
		assert.ErrorContains(t, err, expected)
	}
}

func TestRowWithOtherFieldCountIsSkipped(t *testing.T) {
	for _, text := range []string{
		"id,address,region\nb,h:2,\nc,h:25", "id,address,region\nc,h:25\nb,h:2,\n", "id;address;region;\nb;h:2;\nc;h:3;eu;x\n", "id,name,address\nc,Acme # West,h:3\nb,,h:2\n",
		"b,h:2,\nc,h:25", "b,h:2\nc,h:3,eu,x\n",
	} {
		listing := readListing(t, Reader{Location: writeFile(t, text)})
		assert.Equal(t, "b [h:2] map[]", formatEntries(listing), text)
		assert.Equal(t, 1, listing.Omissions.SkippedCount, text)
	}
}

func TestCommentsAreNotData(t *testing.T) {
	expected := readListing(t, Reader{Location: writeFile(t, "a,h:1\nb,h:2,europe\n")})
	for _, text := range []string{
		"id,address,region\na,h:1,  # bootstrap\nb,h:2,europe # old, \"slow\n",
		"id,address,region # 2 peers, by hand\na,h:1, # bootstrap, old\nb,h:2,europe\n",
		"  # peers; all of them\nid,address,region\n  # c,h:3\n#d,h:4,asia\n\"# a, b\",,\na,h:1,\nb,h:2,europe\n",
		"\"a\",\"h:1\" # bootstrap\n\"b\",\"h:2\",\"europe\" # old\n",
		"a h:1 # bootstrap, old\n   # c h:3\nb h:2 europe\n",
	} {
		assert.Equal(t, expected, readListing(t, Reader{Location: writeFile(t, text)}), text)
	}
}

func TestNumberSignInValueOrNameIsData(t *testing.T) {
	for text, expected := range map[string]string{
		"address,id\nh:1,node #1\nh:2,\"node # 2\"\n":         "node #1 [h:1] map[]; node # 2 [h:2] map[]",
		"id,address,name\na,h:1,\"x \"\" # y\"\nb,h:2,C# z\n": "a [h:1] map[name:x \" # y]; b [h:2] map[name:C# z]",
		"id address color\na ws://h:1/#x #ff0000\n":           "a [ws://h:1/#x] map[color:#ff0000]",
		"id\taddress\t# of links\na\th:1\t5\n":                "a [h:1] map[# of links:5]",
		"peer #,id,address,AS #\n1,a,h:1,#N/A\n":              "a [h:1] map[as #:#N/A peer #:1]",
		"\tname\tid\taddress\n\t#1\ta\th:1\n":                 "a [h:1] map[name:#1]",
	} {
		assert.Equal(t, expected, formatEntries(readListing(t, Reader{Location: writeFile(t, text)})), text)
	}
}
