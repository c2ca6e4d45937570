package main

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/core"
	"github.com/stretchr/testify/require"
)

func TestProberRejectsInvalidChain(t *testing.T) {
	genesisPath := writeGenesis(t, testSecret, 1)
	publicGenesis, err := json.Marshal(core.DefaultSepoliaGenesisBlock())
	require.NoError(t, err)
	for _, test := range []struct{ genesisPath, secret, expectedError string }{
		{genesisPath + ".missing", testSecret, "no such file"},
		{writeTemporaryFile(t, "{"), testSecret, "unexpected end of JSON input"},
		{writeTemporaryFile(t, `{"gasLimit": "0x1", "difficulty": "0x0", "alloc": {}}`), testSecret, "config.chainId"},
		{genesisPath, "short", "account secret has 5 bytes"},
		{writeTemporaryFile(t, string(publicGenesis)), testSecret, "public network"},
	} {
		_, err := loadChain(test.genesisPath, []byte(test.secret))
		require.ErrorContains(t, err, test.expectedError)
	}
}
