package wallet

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
)

// Both clusters prepare before the first release, and then use the same account.
func TestKnownBugClustersThatStartTogetherBothSweep(t *testing.T) {
	f := newFixture(t, 1)
	f.fundAccount(t, 1, params.Ether/2)
	f.wallet.config.QuietTime = pollInterval
	other, err := New(f.wallet.config, []byte(testSecret))
	require.NoError(t, err)
	otherResult := make(chan error)
	go func() {
		_, err := other.PrepareSweep(t.Context())
		otherResult <- err
	}()
	preparation, err := f.wallet.PrepareSweep(t.Context())
	if err = errors.Join(err, <-otherResult); err == nil {
		f.addMessages(t, preparation, 1, 0, 1<<19)
		require.NoError(t, waitFor(t.Context(), pollInterval))
		err = errors.Join(f.wallet.CheckSweep(t.Context()), other.CheckSweep(t.Context()))
	}
	knownbug.RequireSymptom(t, "geth-9", err == nil, "the preparations and checks of both clusters returned %v", err)
}
