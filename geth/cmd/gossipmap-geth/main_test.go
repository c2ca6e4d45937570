package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

const (
	testSecret = "secret of the test accounts"
	// mainVariable makes the test binary run as gossipmap-geth.
	mainVariable = "RUN_GOSSIPMAP_GETH"
)

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
	}
	m.Run()
}

func runCommand(t *testing.T, command *cobra.Command, arguments ...string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	command.SetOut(&output)
	command.SetErr(&output)
	command.SetArgs(arguments)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o700))
	return path
}

func writeGenesis(t *testing.T, secret string, accountCount int) string {
	t.Helper()
	genesis, err := runCommand(t, newGenesisCommand(),
		"--account-secret-file", writeTemporaryFile(t, secret), "--accounts", fmt.Sprint(accountCount))
	require.NoError(t, err)
	return writeTemporaryFile(t, genesis)
}

// writeProgram returns a script that runs gossipmap-geth with the prober's two additional settings.
func writeProgram(t *testing.T, genesisPath, secret string) string {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	return writeTemporaryFile(t, fmt.Sprintf("#!/bin/sh\nexport %s=1 GOSSIPMAP_GENESIS=%q GOSSIPMAP_ACCOUNT_SECRET_FILE=%q\nexec %q \"$@\"\n",
		mainVariable, genesisPath, writeTemporaryFile(t, secret), executable))
}
