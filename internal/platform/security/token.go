package security

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// minTokenLength rejects an empty or guessable replacement of a generated token.
const minTokenLength = 20

// tokenDigest is what a server stores in place of a token, so that a stolen node
// directory does not reveal the token.
type tokenDigest [sha256.Size]byte

// computeTokenDigest returns what sha256sum prints for the token's file.
func computeTokenDigest(token string) tokenDigest { return sha256.Sum256([]byte(token + "\n")) }

func (d tokenDigest) matchesToken(token string) bool {
	actual := computeTokenDigest(token)
	return len(token) >= minTokenLength && subtle.ConstantTimeCompare(actual[:], d[:]) == 1
}

func readTokenDigest(directory, file string) (tokenDigest, error) {
	data, err := os.ReadFile(filepath.Join(directory, file))
	if err != nil {
		return tokenDigest{}, err
	}
	var digest []byte
	if _, err := fmt.Sscanf(string(data), "%x", &digest); err != nil || len(digest) != sha256.Size {
		return tokenDigest{}, fmt.Errorf("%s does not start with a hexadecimal SHA-256 digest", file)
	}
	return tokenDigest(digest), nil
}

func readToken(directory, file string) (string, error) {
	data, err := os.ReadFile(filepath.Join(directory, file))
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(data))
	if len(token) < minTokenLength {
		return "", fmt.Errorf("%s has %d characters, but the minimum is %d", file, len(token), minTokenLength)
	}
	return token, nil
}

// ClientCredentials are what a client of the HTTP API needs. The zero value suits
// a cluster without credentials.
type ClientCredentials struct {
	TLS   *tls.Config
	Token string
}

// LoadClient reads ca.pem from directory, and admin.token or else read.token if
// either exists. It returns the zero value if directory is empty.
func LoadClient(directory string) (ClientCredentials, error) {
	if directory == "" {
		return ClientCredentials{}, nil
	}
	authority, err := loadAuthorityPool(directory)
	if err != nil {
		return ClientCredentials{}, fmt.Errorf("credentials %q: %w", directory, err)
	}
	token, err := readToken(directory, adminTokenFile)
	if errors.Is(err, fs.ErrNotExist) {
		token, err = readToken(directory, readTokenFile)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return ClientCredentials{}, fmt.Errorf("credentials %q: %w", directory, err)
	}
	return ClientCredentials{TLS: newClientTLS(authority), Token: token}, nil
}
