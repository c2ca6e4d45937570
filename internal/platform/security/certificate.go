package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"time"
)

const (
	authorityValidityYears = 10
	nodeValidityYears      = 2
	// clockSkewAllowance backdates certificates for hosts whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
)

func newTemplate(subject pkix.Name, validityYears int) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.AddDate(validityYears, 0, 0),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

func newAuthorityTemplate() *x509.Certificate {
	template := newTemplate(pkix.Name{CommonName: "gossipmap certificate authority"}, authorityValidityYears)
	template.IsCA = true
	template.MaxPathLenZero = true
	template.KeyUsage |= x509.KeyUsageCertSign
	return template
}

func newNodeTemplate(node Node) *x509.Certificate {
	template := newTemplate(pkix.Name{CommonName: node.Name, OrganizationalUnit: []string{string(node.Role)}}, nodeValidityYears)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	if node.Role == RoleCoordinator {
		template.DNSNames = []string{coordinatorServerName}
	}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, node.Hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// createKeyPair returns the certificate and key files for template. A nil issuer
// makes the certificate self-signed.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (fileSet, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return fileSet{certificateFile: encodePEM("CERTIFICATE", certificate), keyFile: encodePEM("PRIVATE KEY", encodedKey)}, nil
}

func encodePEM(blockType string, data []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}))
}
