package main

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func TestAccountsAreThoseThatTheGenesisFunds(t *testing.T) {
	privateChain, err := loadChain(writeGenesis(t, testSecret, 3), []byte(testSecret))
	require.NoError(t, err)
	output, err := runCommand(t, newAccountsCommand(), "--account-secret-file", writeTemporaryFile(t, testSecret+"\r\n"), "--accounts", "3")
	require.NoError(t, err)
	require.Len(t, strings.Fields(output), 3)
	for address := range strings.FieldsSeq(output) {
		require.Contains(t, privateChain.Genesis.Alloc, common.HexToAddress(address))
	}
}
