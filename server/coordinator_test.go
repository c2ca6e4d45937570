package server

import (
	"context"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/security"
	"gossipmap/protocol"
)

func TestUnsafeAPIURLIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.IssueCertificates(directory, []security.Node{{Name: "c0", Role: security.RoleCoordinator}}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // A coordinator that starts then stops without an error.
	for expected, arguments := range map[string][]string{
		"expected https":    {"--api-url=http://127.0.0.1:1", "--credentials", filepath.Join(directory, "c0")},
		"not on loopback":   {"--api-url=http://c0.invalid"},
		"https://HOST:PORT": {"--api-url=localhost:1"},
	} {
		command := NewCoordinatorCommand(protocol.Capabilities{ExpiresChannels: true}, nil)
		command.SetErr(io.Discard)
		command.SetOut(io.Discard)
		command.SetArgs(append(arguments, "--name=c0", "--members=c0=127.0.0.1:0", "--api-listen=127.0.0.1:0", "--prober-listen=127.0.0.1:0",
			"--data-directory", t.TempDir(), "--directory-url", "directory.csv"))
		require.ErrorContains(t, command.ExecuteContext(ctx), expected)
	}
}
