package wallet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
)

const defaultCallTimeout = 20 * time.Second

// checkURL accepts what go-ethereum can dial. Its error omits address, which may contain a token.
func checkURL(address string) error {
	if parsed, err := url.Parse(address); err != nil || !slices.Contains([]string{"http", "https", "ws", "wss", ""}, parsed.Scheme) {
		return errors.New("invalid --rpc-url: expected a URL with the scheme http, https, ws or wss, or the path of an IPC socket")
	}
	return nil
}

// callNode runs one request within timeout.
func callNode[T any](ctx context.Context, timeout time.Duration, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := call(ctx)
	if err != nil {
		return result, callError{err}
	}
	return result, nil
}

// callError is a failed request. It becomes the public reason of a refusal, so its text has only fixed
// phrases and codes: messages of the client, the node and any proxy can all repeat a token of the URL.
type callError struct{ cause error }

func (e callError) Unwrap() error { return e.cause }

func (e callError) Error() string {
	if response, ok := errors.AsType[rpc.HTTPError](e.cause); ok {
		return fmt.Sprintf("HTTP status %d", response.StatusCode)
	}
	if response, ok := errors.AsType[rpc.Error](e.cause); ok {
		return fmt.Sprintf("JSON-RPC error %d", response.ErrorCode())
	}
	if _, ok := errors.AsType[*net.DNSError](e.cause); ok {
		return "the host name does not resolve"
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](e.cause); ok {
		return "the TLS certificate is not trusted"
	}
	if failure, ok := errors.AsType[net.Error](e.cause); ok && failure.Timeout() {
		return "the request timed out"
	}
	if code, ok := errors.AsType[syscall.Errno](e.cause); ok {
		if operation, ok := errors.AsType[*net.OpError](e.cause); ok && operation.Net == "unix" {
			return "a value without a scheme is the path of an IPC socket: " + code.Error()
		}
		return code.Error()
	}
	return "no valid JSON-RPC response"
}
