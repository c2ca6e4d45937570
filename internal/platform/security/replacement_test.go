package security

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDocumentedTokenReplacementUpdatesNodeDirectories(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, IssueCertificates(directory, []Node{{Name: "c0", Role: RoleCoordinator}}))
	loadToken := func() string {
		admin, err := LoadClient(filepath.Join(directory, AdminDirectory))
		require.NoError(t, err)
		return admin.Token
	}
	replacedToken := loadToken()
	page, err := os.ReadFile("../../../docs/security.md")
	require.NoError(t, err)
	script := regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(page)
	require.NotNil(t, script)
	command := exec.CommandContext(t.Context(), "sh", "-ec", string(script[1]))
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))

	node, err := Load(filepath.Join(directory, "c0"))
	require.NoError(t, err)
	assert.False(t, node.adminDigest.matchesToken(replacedToken))
	assert.True(t, node.adminDigest.matchesToken(loadToken()))
}
