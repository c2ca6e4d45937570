// Package security creates and loads a cluster's certificates and tokens.
//
// A nil *Credentials means plaintext without authentication, which CheckAddress
// permits on loopback only. All methods accept a nil receiver.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Role is what a certificate's holder may do. It is the subject's organizational unit.
type Role string

// The roles of a node.
const (
	RoleCoordinator Role = "coordinator"
	RoleProber      Role = "prober"
)

// The files of a credentials directory.
const (
	authorityFile   = "ca.pem"
	certificateFile = "certificate.pem"
	keyFile         = "key.pem"
	adminTokenFile  = "admin.token"
	readTokenFile   = "read.token"
	adminDigestFile = "admin.sha256"
	readDigestFile  = "read.sha256"
)

// coordinatorServerName is a DNS name in every coordinator certificate and in no
// other. Clients verify it in place of the dialed host, so a coordinator can
// change its address. It is never resolved.
const coordinatorServerName = "coordinator.gossipmap.invalid"

// Credentials are the identity of one node.
type Credentials struct {
	authority               *x509.CertPool
	certificate             tls.Certificate
	adminDigest, readDigest tokenDigest
}

// Load reads a node directory that IssueCertificates wrote. It returns nil
// credentials if directory is empty.
func Load(directory string) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	credentials, err := loadNode(directory)
	if err != nil {
		return nil, fmt.Errorf("credentials %q: %w", directory, err)
	}
	return credentials, nil
}

func loadNode(directory string) (*Credentials, error) {
	authority, err := loadAuthorityPool(directory)
	if err != nil {
		return nil, err
	}
	certificate, err := loadKeyPair(directory)
	if err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{Roots: authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := certificate.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", certificateFile, authorityFile, err)
	}
	credentials := &Credentials{authority: authority, certificate: certificate}
	if credentials.adminDigest, err = readTokenDigest(directory, adminDigestFile); err != nil {
		return nil, err
	}
	credentials.readDigest, err = readTokenDigest(directory, readDigestFile)
	return credentials, err
}

func loadKeyPair(directory string) (tls.Certificate, error) {
	return tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
}

func loadAuthorityPool(directory string) (*x509.CertPool, error) {
	data, err := os.ReadFile(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s contains no PEM certificate", authorityFile)
	}
	return pool, nil
}

// ServerTLS returns the configuration of a mutual TLS listener that accepts only
// certificates with an allowed role. It returns nil for nil credentials.
func (c *Credentials) ServerTLS(allowed ...Role) *tls.Config {
	if c == nil {
		return nil
	}
	config := c.APITLS()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.authority
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if role := getRole(state.PeerCertificates[0]); !slices.Contains(allowed, role) {
			return fmt.Errorf("certificate %q has role %q, but this listener accepts %q", GetPeerName(state), role, allowed)
		}
		return nil
	}
	return config
}

// ClientTLS returns the configuration with which a node dials a coordinator. It
// accepts only coordinator certificates. It returns nil for nil credentials.
func (c *Credentials) ClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	config := newClientTLS(c.authority)
	config.Certificates = []tls.Certificate{c.certificate}
	return config
}

func newClientTLS(authority *x509.CertPool) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authority, ServerName: coordinatorServerName}
}

// APITLS returns the configuration of the HTTP API's listener, whose clients
// present tokens in place of certificates. It returns nil for nil credentials.
func (c *Credentials) APITLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.certificate}}
}

// CheckIdentity returns an error unless the certificate was issued for role and
// name. Nil credentials match any identity.
func (c *Credentials) CheckIdentity(role Role, name string) error {
	if c == nil {
		return nil
	}
	if leaf := c.certificate.Leaf; getRole(leaf) != role || leaf.Subject.CommonName != name {
		return fmt.Errorf("credentials were issued for %s %q, not for %s %q", getRole(leaf), leaf.Subject.CommonName, role, name)
	}
	return nil
}

// GetPeerName returns the node name in the remote certificate, or "" without one.
func GetPeerName(state tls.ConnectionState) string {
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return state.PeerCertificates[0].Subject.CommonName
}

func getRole(certificate *x509.Certificate) Role {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return Role(units[0])
	}
	return ""
}
