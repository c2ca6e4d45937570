package directory

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttributeFileVariantsAreEqual(t *testing.T) {
	expected := map[string]map[string]string{"007": {"provider": "A, Inc.", "country": "NA"}, "b": {"country": "CH"}}
	for _, text := range []string{
		"id,provider,country\n007,\"A, Inc.\",NA\nb,,CH\n",
		"\ufeffsep=;\r\n# comment\r\nprovider;ID;country;\r\nA, Inc. ; 007;NA;\r\n;;\r\n;b;CH",
		"id\tprovider\tcountry\r007\tA, Inc.\tNA\rid\tprovider\tcountry\rb\t\tCH\rb\t\tCH\r",
		"Providers\nid,Provider,COUNTRY\n007,\"A, Inc.\",NA\nb,,CH\n",
		",id,provider,country\n0,007,\"A, Inc.\",NA\n1,b,,CH\n",
	} {
		actual, err := ReadAttributeFile(strings.NewReader(text), "")
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestInvalidAttributeFileNamesCause(t *testing.T) {
	for expected, text := range map[string]string{
		"no row of attributes":               "id,provider\n",
		`no header with the key column "id"`: "a,x\n",
		`the column "id" twice`:              "id,provider,ID\n",
		"line 2 has 3 fields":                "id,provider\na,A, Inc.\n",
		"line 2 has no id":                   "id,provider\n,x\n",
		`but an earlier row has "x"`:         "id,provider\na,x\na,y\n",
		"exceeds the limit of 33554432":      strings.Repeat("\n", maxAttributeFileSize+1),
	} {
		_, err := ReadAttributeFile(strings.NewReader(text), "")
		require.ErrorContains(t, err, expected)
	}
}

func TestKeyColumnIsChosen(t *testing.T) {
	actual, err := ReadAttributeFile(strings.NewReader("owner,Pub_Key\nA,007\n"), "pub_key")
	require.NoError(t, err)
	require.Equal(t, map[string]map[string]string{"007": {"owner": "A"}}, actual)
}
