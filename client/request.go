package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"gossipmap/internal/status"
)

const (
	maxErrorBytes = 16 << 10
	// maxPreallocationBytes bounds the memory allocated on a Content-Length alone.
	maxPreallocationBytes = 256 << 20
)

// ErrChecksum means that a download does not match its checksum.
var ErrChecksum = errors.New("download is truncated or corrupt")

// StatusError is a coordinator's error response.
type StatusError struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *StatusError) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.StatusCode) }

// GetStatusCode returns the HTTP status code in err, or 0 if no coordinator answered.
func GetStatusCode(err error) int {
	if statusError, exists := errors.AsType[*StatusError](err); exists {
		return statusError.StatusCode
	}
	return 0
}

// IsRetryable reports whether another coordinator or a later attempt can avoid err.
func IsRetryable(err error) bool {
	code := GetStatusCode(err)
	return err != nil && (code == 0 || code >= http.StatusInternalServerError)
}

// request is one call of the API.
type request struct {
	method, path string
	body         any
	// minTimeout extends Config.Timeout until the response starts.
	minTimeout time.Duration
	// hasDigest requires a matching Repr-Digest header or trailer.
	hasDigest bool
	// acceptsUnconfirmed accepts the response of a coordinator that may lack a withdrawal.
	acceptsUnconfirmed bool
	// attempt is zero for a GET.
	attempt status.WriteAttempt
}

// countingWriter records whether a stream has started, after which it cannot fail over.
type countingWriter struct {
	io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	return w.Writer.Write(data)
}

// send copies the response body to output. If output is a bytes.Buffer,
// an interrupted response also fails over.
func (c *Client) send(ctx context.Context, r request, output io.Writer) error {
	if r.method != "" {
		r.attempt.RequestID = rand.Text()
	}
	var failures []error
	first := int(c.preferredIndex.Load())
	for offset := range c.urls {
		index := (first + offset) % len(c.urls)
		counter := &countingWriter{Writer: output}
		err := c.sendTo(ctx, c.urls[index], r, counter)
		if !IsRetryable(err) {
			c.preferredIndex.Store(int64(index))
			return err
		}
		c.preferredIndex.CompareAndSwap(int64(index), int64((index+1)%len(c.urls)))
		failures = append(failures, fmt.Errorf("coordinator %s: %w", c.urls[index], err))
		buffer, isBuffer := output.(*bytes.Buffer)
		if ctx.Err() != nil || (counter.byteCount > 0 && !isBuffer) {
			return errors.Join(failures...)
		}
		if isBuffer {
			buffer.Truncate(buffer.Len() - int(counter.byteCount))
		}
	}
	err := errors.Join(failures...)
	if errors.Is(err, errUnconfirmed) {
		r.acceptsUnconfirmed = true
		return c.send(ctx, r, output)
	}
	return err
}

func (c *Client) sendTo(ctx context.Context, baseURL string, r request, output *countingWriter) error {
	timeout := max(c.timeout, r.minTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no response within the timeout: %w", context.DeadlineExceeded)) })
	defer timer.Stop()

	response, err := c.openResponse(ctx, baseURL, r)
	for err == nil && response.StatusCode == http.StatusPreconditionFailed && response.Header.Get(status.RevisionHeader) != "" {
		r.attempt.Revision = response.Header.Get(status.RevisionHeader)
		_, _ = io.CopyN(io.Discard, response.Body, maxErrorBytes) // An unread body would close the connection.
		_ = response.Body.Close()
		response, err = c.openResponse(ctx, baseURL, r)
	}
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if err := c.reportWithdrawals(response.Header, r); err != nil {
		return err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return readStatusError(response)
	}
	if response.ContentLength >= 0 {
		timeout = c.timeout // The computation has finished.
	}
	return copyBody(output, &idleTimeoutReader{response.Body, timer, timeout}, response, r.hasDigest)
}

func (c *Client) openResponse(ctx context.Context, baseURL string, r request) (*http.Response, error) {
	var body bytes.Buffer
	if r.body != nil {
		if err := json.NewEncoder(&body).Encode(r.body); err != nil {
			return nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, &body)
	if err != nil {
		return nil, err
	}
	if r.body != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	if r.attempt.RequestID != "" {
		httpRequest.Header.Set(status.RequestIDHeader, r.attempt.RequestID)
		httpRequest.Header.Set(status.RevisionHeader, r.attempt.Revision)
	}
	if c.token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.token)
	}
	return c.transport.RoundTrip(httpRequest)
}

func readStatusError(response *http.Response) error {
	statusError := &StatusError{StatusCode: response.StatusCode}
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(statusError) != nil || statusError.Message == "" {
		statusError.Message = http.StatusText(response.StatusCode) + " from a server that is not a coordinator, or that requires https"
	}
	return statusError
}

func copyBody(output *countingWriter, body io.Reader, response *http.Response, hasDigest bool) error {
	if buffer, isBuffer := output.Writer.(*bytes.Buffer); isBuffer && response.ContentLength > 0 {
		buffer.Grow(int(min(response.ContentLength, maxPreallocationBytes)))
	}
	checksum := sha256.New()
	if _, err := io.Copy(io.MultiWriter(output, checksum), body); err != nil {
		return fmt.Errorf("download was interrupted after %d bytes: %w", output.byteCount, err)
	}
	actual := "sha-256=:" + base64.StdEncoding.EncodeToString(checksum.Sum(nil)) + ":"
	expected := cmp.Or(response.Header.Get("Repr-Digest"), response.Trailer.Get("Repr-Digest"))
	if hasDigest && actual != expected {
		return fmt.Errorf("%w: its digest is %q, but Repr-Digest is %q", ErrChecksum, actual, expected)
	}
	return nil
}

// idleTimeoutReader runs timer only while a read is blocked, so neither a long
// download nor a slow destination times out.
type idleTimeoutReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r *idleTimeoutReader) Read(data []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(data)
}

func fetchJSON[Value any](ctx context.Context, c *Client, r request) (Value, error) {
	var value Value
	var body bytes.Buffer
	if err := c.send(ctx, r, &body); err != nil {
		return value, err
	}
	if err := json.Unmarshal(body.Bytes(), &value); err != nil {
		return value, fmt.Errorf("decode the response of %s: %w", r.path, err)
	}
	return value, nil
}
