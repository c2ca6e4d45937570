package security

import (
	"crypto/x509"
	"time"
)

// GetExpiry returns when the node's certificate or its authority expires, whichever is
// earlier. It returns the zero time for nil credentials.
func (c *Credentials) GetExpiry() time.Time {
	if c == nil {
		return time.Time{}
	}
	expiry := c.certificate.Leaf.NotAfter
	// Load has verified the chain.
	chains, _ := c.certificate.Leaf.Verify(x509.VerifyOptions{Roots: c.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	for _, chain := range chains {
		if authority := chain[len(chain)-1]; authority.NotAfter.Before(expiry) {
			expiry = authority.NotAfter
		}
	}
	return expiry
}
