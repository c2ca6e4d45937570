package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/directory"
	"gossipmap/protocol"
)

func TestPrintedDirectoryIsReadBackUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peers.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,address,region,client\na,h:1,asia,x\na,h:2,europe,y\nb,h:3,asia,x\nb,h:4\n"), 0o600))
	output, err := os.Create(filepath.Join(t.TempDir(), "peers.json"))
	require.NoError(t, err)
	defer output.Close()
	command := NewDirectoryCommand(protocol.Capabilities{})
	command.SetOut(output)
	command.SetArgs([]string{path, "--json"})
	require.NoError(t, command.ExecuteContext(t.Context()))
	expected, err := (&directory.Reader{Location: path}).ReadListing(t.Context())
	require.NoError(t, err)
	actual, err := (&directory.Reader{Location: output.Name()}).ReadListing(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
