package wallet

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stallFirstCall leaves the next request for method unanswered. It returns whether that has happened.
func (f *fixture) stallFirstCall(t *testing.T, method string) *atomic.Bool {
	t.Helper()
	var hasStalled atomic.Bool
	f.interceptRequests(t, f.node, func(request *http.Request, body []byte) string {
		if !bytes.Contains(body, []byte(method)) || hasStalled.Swap(true) {
			return ""
		}
		assert.ErrorIs(t, waitFor(request.Context(), time.Minute), context.DeadlineExceeded, "%s has no timeout", method)
		return successResponse
	})
	f.wallet.callTimeout = 3 * time.Second
	return &hasStalled
}

func TestPreparationFailsAfterStalledCall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.stallFirstCall(t, "eth_getBlockByNumber")
		_, err := f.wallet.PrepareSweep(t.Context())
		require.ErrorContains(t, err, "--rpc-url: the request timed out")
	})
}

func TestSettlementContinuesAfterStalledCall(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"eth_getBalance", "eth_chainId", "eth_maxPriorityFeePerGas", "eth_sendRawTransaction"} {
		t.Run(method, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				f.startSweep(t)
				hasStalled := f.stallFirstCall(t, method)
				require.NoError(t, f.finishSweep(t))
				require.True(t, hasStalled.Load())
				f.requireSettled(t, roundGas)
			})
		})
	}
}

func TestErrorsOmitTokenOfAnyURL(t *testing.T) {
	const token = "s3cr3t"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/rpc") {
			_, _ = fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"error":{"code":-32001,"message":"invalid key %s"}}`, token)
			return
		}
		http.Error(writer, "no route for "+request.RequestURI, http.StatusNotFound)
	}))
	defer server.Close()
	for pattern, cause := range map[string]string{
		"localhost/TOKEN":        "without a scheme",
		"HOST/TOKEN":             "expected a URL",
		"TOKEN:password@HOST":    "expected a URL",
		"http://HOSTTOKEN":       "expected a URL",
		"http://HOST/TOKEN":      "HTTP status 404",
		"http://HOST/?key=TOKEN": "HTTP status 404",
		"http://HOST/rpc/TOKEN":  "JSON-RPC error -32001",
		"ws://HOST/TOKEN":        "no valid JSON-RPC response",
	} {
		address := strings.NewReplacer("HOST", server.Listener.Addr().String(), "TOKEN", token).Replace(pattern)
		wallet, err := New(Config{URL: address, AccountCount: 1, MinTip: 1}, []byte(testSecret))
		if err == nil {
			_, err = wallet.PrepareSweep(t.Context())
		}
		require.Error(t, err, pattern)
		assert.NotContains(t, err.Error(), token, pattern)
		assert.Contains(t, err.Error(), cause, pattern)
	}
}
