package devp2p

import (
	"encoding/hex"
	"strings"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p/enode"
)

// The sizes of the encodings of a node's key, in bytes.
const (
	nodeIDSize        = 32
	compressedKeySize = 33
	publicKeySize     = 64
	// uncompressedKeySize includes the prefix 0x04.
	uncompressedKeySize = 65
)

// ParseKey returns the node ID of a node record, or of a node ID or a public key in hexadecimal, with or without 0x.
// It returns the empty string for any other text.
func ParseKey(text string) string {
	if strings.HasPrefix(text, "enr:") {
		node, err := enode.Parse(enode.ValidSchemes, text)
		if err != nil {
			return ""
		}
		return node.ID().String()
	}
	key, err := hex.DecodeString(strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(text), "enode://"), "0x"))
	if err != nil {
		return ""
	}
	switch len(key) {
	case nodeIDSize:
		return hex.EncodeToString(key)
	case publicKeySize, uncompressedKeySize:
		return hex.EncodeToString(crypto.Keccak256(key[len(key)-publicKeySize:]))
	case compressedKeySize:
		publicKey, err := crypto.DecompressPubkey(key)
		if err == nil {
			return enode.PubkeyToIDV4(publicKey).String()
		}
	}
	return ""
}
