package parallel

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMapKeepsOrderAndEndsAfterError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inputs := []int{90, 80, 70, 60, 50, 40, 30, 20, 10, 5, 1}
		for _, expectedCount := range []int{1, 6, len(inputs)} {
			var outputs []int
			var lastErr error
			for output, err := range Map(slices.Values(inputs), func(input int) (int, error) {
				time.Sleep(time.Duration(input))
				if input == inputs[expectedCount-1] {
					return input, io.ErrUnexpectedEOF
				}
				return input, nil
			}) {
				outputs, lastErr = append(outputs, output), err
			}
			require.Equal(t, inputs[:expectedCount], outputs)
			require.ErrorIs(t, lastErr, io.ErrUnexpectedEOF)
		}
	})
}
