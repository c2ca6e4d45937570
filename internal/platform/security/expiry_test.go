package security

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryIsThatOfNodeCertificate(t *testing.T) {
	require.WithinDuration(t, time.Now().AddDate(2, 0, 0), loadCredentials(t, issueCluster(t), "p0").GetExpiry(), 72*time.Hour)
	require.Zero(t, (*Credentials)(nil).GetExpiry())
}
