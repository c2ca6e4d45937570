package devp2p

import (
	"encoding/hex"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/enr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/protocol"
	"gossipmap/server"
)

func TestEverySpellingOfAKeyOptsOut(t *testing.T) {
	key, err := crypto.ToECDSA(crypto.Keccak256([]byte("opted out")))
	require.NoError(t, err)
	var record enr.Record
	require.NoError(t, enode.SignV4(&record, key))
	withoutEndpoint, err := enode.New(enode.ValidSchemes, &record)
	require.NoError(t, err)
	node, publicKey := enode.NewV4(&key.PublicKey, net.IPv4(192, 0, 2, 1), 30303, 30303), hex.EncodeToString(crypto.FromECDSAPub(&key.PublicKey))
	rows := "id,address\nopted-out," + node.URLv4() + "\n"
	for _, id := range []string{"b", "c"} {
		other, err := crypto.ToECDSA(crypto.Keccak256([]byte(id)))
		require.NoError(t, err)
		rows += id + "," + enode.NewV4(&other.PublicKey, net.IPv4(192, 0, 2, 2), 30303, 30303).URLv4() + "\n"
	}
	directoryPath, optOutPath := filepath.Join(t.TempDir(), "peers.csv"), filepath.Join(t.TempDir(), "opt-out.txt")
	require.NoError(t, os.WriteFile(directoryPath, []byte(rows), 0o600))
	for _, entry := range []string{
		node.ID().String(), "0x" + strings.ToUpper(node.ID().String()), publicKey, "0x" + publicKey[2:], hex.EncodeToString(crypto.CompressPubkey(&key.PublicKey)),
		"enode://" + publicKey[2:], "enode://" + publicKey[2:] + "@198.51.100.1:1", node.ID().String() + "@198.51.100.1:1", withoutEndpoint.String(),
	} {
		require.NoError(t, os.WriteFile(optOutPath, []byte(entry), 0o600))
		var output strings.Builder
		command := server.NewDirectoryCommand(protocol.Capabilities{ResolveAddress: ResolveAddress, ParseKey: ParseKey})
		command.SetOut(&output)
		command.SetArgs([]string{directoryPath, "--opt-out-file", optOutPath})
		require.NoError(t, command.ExecuteContext(t.Context()), entry)
		assert.Regexp(t, `(?s)^Peers +2\n.*"b".*Opted out +1\n`, output.String(), entry)
		assert.NotContains(t, output.String(), "matches no peer", entry)
	}
}
