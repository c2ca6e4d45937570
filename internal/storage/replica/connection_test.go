package replica

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, secondCount = 125_000, 30
		sender, receiver := net.Pipe()
		go func() {
			for range secondCount {
				time.Sleep(time.Second)
				_, _ = io.CopyN(io.Discard, receiver, bytesPerSecond) // the sender checks the count
			}
		}()
		stream, value := idleConnection{sender, transferIdleTimeout}, make([]byte, bytesPerSecond*secondCount)
		count, slowErr := stream.Write(value)
		_, stalledErr := stream.Write(value)
		require.NoError(t, sender.Close())
		time.Sleep(secondCount * time.Second) // the receiver ends
		require.NoError(t, slowErr)
		require.Equal(t, len(value), count)
		require.ErrorContains(t, stalledErr, "timeout")
	})
}
