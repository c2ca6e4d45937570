package security

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func issueCluster(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "credentials")
	nodes := []Node{{Name: "c0", Role: RoleCoordinator, Hosts: []string{"c0.example.org"}}, {Name: "p0", Role: RoleProber}}
	require.NoError(t, IssueCertificates(directory, nodes))
	return directory
}

func loadCredentials(t *testing.T, directory, name string) *Credentials {
	t.Helper()
	credentials, err := Load(filepath.Join(directory, name))
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the client's name as the server sees it.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (string, error) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	clientEnd, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	serverEnd, err := listener.Accept()
	require.NoError(t, err)
	clientResult := make(chan error)
	go func() { clientResult <- tls.Client(clientEnd, clientConfig).HandshakeContext(t.Context()) }()
	server := tls.Server(serverEnd, serverConfig)
	handshakeErr := errors.Join(server.HandshakeContext(t.Context()), <-clientResult)
	require.NoError(t, errors.Join(listener.Close(), clientEnd.Close(), serverEnd.Close()))
	return GetPeerName(server.ConnectionState()), handshakeErr
}

func TestMutualTLSEnforcesAuthorityAndRole(t *testing.T) {
	directory := issueCluster(t)
	coordinator, prober := loadCredentials(t, directory, "c0"), loadCredentials(t, directory, "p0")
	foreign := loadCredentials(t, issueCluster(t), "c0")
	foreign.authority = coordinator.authority

	name, err := runHandshake(t, coordinator.ServerTLS(RoleCoordinator), coordinator.ClientTLS())
	require.NoError(t, err)
	require.Equal(t, "c0", name)

	for _, rejected := range []struct {
		server, client *tls.Config
		expected       string
	}{
		{coordinator.ServerTLS(RoleCoordinator), prober.ClientTLS(), `has role "prober"`},
		{coordinator.ServerTLS(RoleCoordinator), foreign.ClientTLS(), "unknown authority"},
		{coordinator.ServerTLS(RoleProber), newClientTLS(coordinator.authority), "didn't provide a certificate"},
		{prober.APITLS(), coordinator.ClientTLS(), "not " + coordinatorServerName},
		{foreign.APITLS(), prober.ClientTLS(), "unknown authority"},
	} {
		_, err := runHandshake(t, rejected.server, rejected.client)
		require.ErrorContains(t, err, rejected.expected)
	}
}

func TestNodeAddedLaterIsAccepted(t *testing.T) {
	directory := issueCluster(t)
	coordinator := loadCredentials(t, directory, "c0")
	require.NoError(t, IssueCertificates(directory, []Node{{Name: "p1", Role: RoleProber}}))
	added := loadCredentials(t, directory, "p1")
	name, err := runHandshake(t, coordinator.ServerTLS(RoleProber), added.ClientTLS())
	require.NoError(t, err)
	require.Equal(t, "p1", name)
	require.NoError(t, added.CheckIdentity(RoleProber, "p1"))
	require.ErrorContains(t, added.CheckIdentity(RoleProber, "p0"), `issued for prober "p1"`)
}

func TestGenericClientVerifiesHostName(t *testing.T) {
	coordinator := loadCredentials(t, issueCluster(t), "c0")
	generic := newClientTLS(coordinator.authority)
	generic.ServerName = "c0.example.org"
	_, err := runHandshake(t, coordinator.APITLS(), generic)
	require.NoError(t, err)
}

func TestDirectoriesHoldOnlyTheirOwnSecrets(t *testing.T) {
	directory := issueCluster(t)
	for name, expected := range map[string][]string{
		"p0":            {authorityFile, certificateFile, keyFile, adminDigestFile, readDigestFile},
		ReaderDirectory: {authorityFile, readTokenFile},
	} {
		entries, err := os.ReadDir(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Len(t, entries, len(expected))
		for _, file := range expected {
			info, err := os.Stat(filepath.Join(directory, name, file))
			require.NoError(t, err)
			require.Equal(t, os.FileMode(0o600), info.Mode())
		}
	}
}

func TestIssueRejectsInvalidNodes(t *testing.T) {
	directory := issueCluster(t)
	for expected, node := range map[string]Node{
		"does not match":          {Name: "../outside"},
		"reserved":                {Name: AdminDirectory},
		"already has credentials": {Name: "p0"},
		"permitted DNS name":      {Name: "p9", Hosts: []string{coordinatorServerName}},
	} {
		node.Role = RoleProber
		require.ErrorContains(t, IssueCertificates(directory, []Node{node}), expected)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(directory, AuthorityDirectory)))
	require.ErrorContains(t, IssueCertificates(directory, []Node{{Name: "p9", Role: RoleProber}}), "no authority directory")
}

func TestLoadRejectsEmptyDigest(t *testing.T) {
	directory := filepath.Join(issueCluster(t), "c0")
	require.NoError(t, os.WriteFile(filepath.Join(directory, adminDigestFile), nil, 0o600))
	_, err := Load(directory)
	require.ErrorContains(t, err, "admin.sha256 does not start with")
}

func TestNilCredentialsPermitOnlyLoopback(t *testing.T) {
	none, err := Load("")
	require.NoError(t, err)
	require.Equal(t, []*tls.Config{nil, nil, nil}, []*tls.Config{none.ServerTLS(RoleProber), none.ClientTLS(), none.APITLS()})
	for _, address := range []string{"127.0.0.1:1", "127.3.2.1:1", "[::1]:1", "localhost:1"} {
		require.NoError(t, CheckAddress(address, none))
	}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "192.0.2.1:1", "localhost.example.org:1"} {
		require.ErrorContains(t, CheckAddress(address, none), "--credentials is required")
		require.NoError(t, CheckAddress(address, &Credentials{}))
	}
	require.ErrorContains(t, CheckAddress("localhost", none), "not HOST:PORT")
}
