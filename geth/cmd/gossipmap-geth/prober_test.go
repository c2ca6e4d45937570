package main

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/core"
	"github.com/stretchr/testify/require"
)

func TestProberExitsWhenAccountsAreExhausted(t *testing.T) {
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, 2), nil)
	d.startMapper(t)
	_, err := d.runSweep()
	require.ErrorContains(t, err, "Error: no funded account for batch 3")
}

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
