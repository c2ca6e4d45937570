package wallet

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core"
)

var (
	// memoryHandlers maps each host of startMemoryServer to its http.Handler.
	memoryHandlers    sync.Map
	memoryServerCount atomic.Int64
)

func TestMain(m *testing.M) {
	core.SenderCacher() // its global goroutines must not belong to the synctest bubble of the first test
	http.DefaultTransport.(*http.Transport).RegisterProtocol("http", memoryTransport{})
	m.Run()
}

// runInVirtualTime runs test beside the others, with a clock that advances only while all its goroutines wait.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // some goroutines of a closed node end after a timeout
		test(t)
	})
}

// startMemoryServer returns a URL that reaches handler without a socket, on which the virtual clock would stop.
func startMemoryServer(t *testing.T, handler http.Handler) string {
	t.Helper()
	host := fmt.Sprintf("node%d.invalid", memoryServerCount.Add(1))
	memoryHandlers.Store(host, handler)
	return "http://" + host
}

type memoryTransport struct{}

func (memoryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	handler, found := memoryHandlers.Load(request.URL.Host)
	if !found {
		return nil, http.ErrSkipAltProtocol
	}
	recorder, served := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(served)
		handler.(http.Handler).ServeHTTP(recorder, request.Clone(request.Context()))
	}()
	select {
	case <-served:
	case <-request.Context().Done():
	}
	if request.Context().Err() != nil {
		return nil, request.Context().Err()
	}
	return recorder.Result(), nil
}

// interceptRequests puts a proxy between the wallet and node. getResponse returns the JSON member that
// answers a request, or "" to forward it.
func (f *fixture) interceptRequests(t *testing.T, node http.Handler, getResponse func(request *http.Request, body []byte) string) {
	t.Helper()
	f.wallet.config.URL = startMemoryServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // the node rejects a truncated body
		request.Body = io.NopCloser(bytes.NewReader(body))
		if response := getResponse(request, body); response != "" {
			_, _ = fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,%s}`, response)
			return
		}
		node.ServeHTTP(writer, request)
	}))
}

// interceptMethod answers the wallet's requests for method with the JSON member from getResponse, unless that is empty.
func (f *fixture) interceptMethod(t *testing.T, method string, getResponse func() string) {
	t.Helper()
	f.interceptRequests(t, f.node, func(_ *http.Request, body []byte) string {
		if !bytes.Contains(body, []byte(method)) {
			return ""
		}
		return getResponse()
	})
}
