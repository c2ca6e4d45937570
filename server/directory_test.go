package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/directory"
	"gossipmap/protocol"
)

func TestPrintedDirectoryIsReadBackUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peers.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,address,region,client\na,h:1,asia,x\na,h:2,europe,y\nb,h:3,asia,x\nb,h:4,,\n"), 0o600))
	output, err := os.Create(filepath.Join(t.TempDir(), "peers.json"))
	require.NoError(t, err)
	defer output.Close()
	command := NewDirectoryCommand(protocol.Capabilities{})
	command.SetOut(output)
	command.SetArgs([]string{path, "--json"})
	require.NoError(t, command.ExecuteContext(t.Context()))
	expected, err := (&directory.Reader{Location: path}).ReadListing(t.Context(), nil)
	require.NoError(t, err)
	actual, err := (&directory.Reader{Location: output.Name()}).ReadListing(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, expected.Peers, actual.Peers)
}

func TestDirectoryCommandNamesUnmatchedOptOutsAndOmittedAttributes(t *testing.T) {
	directoryPath, optOutPath := filepath.Join(t.TempDir(), "peers.csv"), filepath.Join(t.TempDir(), "opt-out.txt")
	require.NoError(t, os.WriteFile(directoryPath, []byte("id,address,ip\na,h:1,192.0.2.1\nb,h:2,\nb,h:3,\nc,h:4,\n"), 0o600))
	require.NoError(t, os.WriteFile(optOutPath, []byte("0xC\nd\n"), 0o600))
	var output strings.Builder
	command := NewDirectoryCommand(protocol.Capabilities{})
	command.SetOut(&output)
	command.SetArgs([]string{directoryPath, "--opt-out-file", optOutPath})
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.Regexp(t, `(?s)Merged entries +1\nOpted out +1\nUnmatched opt-out +"d" matches no peer\nOversized.*"ip" contains addresses`, output.String())
}
