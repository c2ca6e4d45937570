package dataset

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
)

const (
	minKeySize = 26
	// pseudonymSize makes a collision among a million ids less likely than 1 in 10^12.
	pseudonymSize = 10
)

// Key is the secret from which pseudonyms derive.
type Key []byte

// CreateKeyFile writes a random key to path, which must not exist.
func CreateKeyFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, rand.Text()+rand.Text())
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadKeyFile ignores white space around the key.
func ReadKeyFile(path string) (Key, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key := bytes.TrimSpace(content)
	if len(key) < minKeySize {
		return nil, fmt.Errorf("the key in %s has %d bytes, expected at least %d random ones", path, len(key), minKeySize)
	}
	return key, nil
}

// derivePseudonym returns "KIND-HEX". It keeps an empty name.
func (k Key) derivePseudonym(kind, name string) string {
	if name == "" {
		return ""
	}
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(kind + ":" + name))
	return fmt.Sprintf("%s-%x", kind, mac.Sum(nil)[:pseudonymSize])
}

// GetPeerPseudonym returns the pseudonym of a peer's id.
func (k Key) GetPeerPseudonym(id string) string { return k.derivePseudonym("peer", id) }
