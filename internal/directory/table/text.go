package table

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrTooLarge means that a document exceeds its limit of bytes.
var ErrTooLarge = errors.New("the size exceeds the limit")

// CheckSize returns ErrTooLarge if size exceeds maxSize.
func CheckSize(size, maxSize int) error {
	if size > maxSize {
		return fmt.Errorf("%w of %d bytes", ErrTooLarge, maxSize)
	}
	return nil
}

// ReadFile reads a regular file of at most maxSize bytes.
func ReadFile(path string, maxSize int) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() { // opening a pipe would block
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	if err := CheckSize(int(info.Size()), maxSize); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// ReadLimited reads a source of at most maxSize bytes.
func ReadLimited(source io.Reader, maxSize int) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(source, int64(maxSize)+1))
	if err != nil {
		return nil, err
	}
	return content, CheckSize(len(content), maxSize)
}

// DecodeText decompresses gzip to at most maxSize bytes, removes a byte order mark, converts UTF-16
// and makes every line end a line feed.
func DecodeText(document []byte, maxSize int) ([]byte, error) {
	if archive, err := gzip.NewReader(bytes.NewReader(document)); err == nil {
		if document, err = ReadLimited(archive, maxSize); err != nil {
			return nil, fmt.Errorf("decompress gzip: %w", err)
		}
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), document)
	if err != nil || !bytes.ContainsRune(text, '\r') {
		return text, err
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n")), nil
}
