package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"
)

// digestHeader carries the SHA-256 of a whole response body (RFC 9530).
const digestHeader = "Repr-Digest"

func formatDigest(checksum []byte) string {
	return "sha-256=:" + base64.StdEncoding.EncodeToString(checksum) + ":"
}

func writeJSON(w http.ResponseWriter, statusCode int, value any) error {
	body, err := encodeDocument(value)
	if err != nil {
		return err
	}
	body.setHeaders(w)
	w.WriteHeader(statusCode)
	_, err = w.Write(body.content)
	return err
}

func setFileName(w http.ResponseWriter, fileName string) {
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": fileName}))
}

// document is an immutable response body.
type document struct {
	content     []byte
	contentType string
	checksum    [sha256.Size]byte
}

func newDocument(content []byte, contentType string) *document {
	return &document{content: content, contentType: contentType, checksum: sha256.Sum256(content)}
}

func encodeDocument(value any) (*document, error) {
	content, err := json.Marshal(value)
	return newDocument(append(content, '\n'), "application/json"), err
}

func (d *document) setHeaders(w http.ResponseWriter) {
	w.Header().Set("Content-Type", d.contentType)
	w.Header().Set(digestHeader, formatDigest(d.checksum[:]))
}

// serve supports conditional and range requests.
func (d *document) serve(w http.ResponseWriter, r *http.Request) error {
	d.setHeaders(w)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, d.checksum))
	return serveContent(w, r, bytes.NewReader(d.content))
}

// serveContent is http.ServeContent, except that it returns an error instead of sending it as plain text.
func serveContent(w http.ResponseWriter, r *http.Request, content io.ReadSeeker) error {
	interceptor := &errorInterceptor{ResponseWriter: w}
	if http.ServeContent(interceptor, r, "", time.Time{}, content); interceptor.errorStatusCode == 0 {
		return nil
	}
	w.Header().Del("ETag")
	return newStatusError(interceptor.errorStatusCode, "%s: header Range is %.80q and If-Match is %.80q",
		strings.ToLower(http.StatusText(interceptor.errorStatusCode)), r.Header.Get("Range"), r.Header.Get("If-Match"))
}

// errorInterceptor discards a response with a status code of 400 or more, and records that code.
type errorInterceptor struct {
	http.ResponseWriter
	errorStatusCode int
}

func (i *errorInterceptor) WriteHeader(statusCode int) {
	if statusCode >= http.StatusBadRequest {
		i.errorStatusCode = statusCode
		return
	}
	i.ResponseWriter.WriteHeader(statusCode)
}

func (i *errorInterceptor) Write(data []byte) (int, error) {
	if i.errorStatusCode != 0 {
		return len(data), nil
	}
	return i.ResponseWriter.Write(data)
}

// streamFile sends a file that is too large to buffer, with its digest in a trailer.
func streamFile(w http.ResponseWriter, r *http.Request, fileName string, write func(io.Writer) error) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Trailer", digestHeader)
	setFileName(w, fileName)
	if r.Method == http.MethodHead {
		return nil
	}
	checksum := sha256.New()
	if err := write(io.MultiWriter(w, checksum)); err != nil {
		return err
	}
	w.Header().Set(digestHeader, formatDigest(checksum.Sum(nil)))
	return nil
}
