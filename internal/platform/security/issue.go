package security

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// The subdirectories that IssueCertificates writes besides one for each node.
const (
	// AuthorityDirectory holds the key that signs certificates.
	AuthorityDirectory = "authority"
	// AdminDirectory holds the client credentials of an operator.
	AdminDirectory = "admin"
	// ReaderDirectory holds the client credentials of a researcher.
	ReaderDirectory = "reader"
)

var (
	nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]{0,252}$`)
)

// Node describes the holder of a new certificate.
type Node struct {
	Name string
	Role Role
	// Hosts are the DNS names and IP addresses, besides loopback, under which
	// generic HTTPS clients reach the node. The gossipmap programs ignore them.
	Hosts []string
}

// fileSet maps file names to contents.
type fileSet map[string]string

// authority is the content of AuthorityDirectory.
type authority struct {
	keyPair tls.Certificate
	// sharedFiles are the files that every node gets.
	sharedFiles fileSet
}

// IssueCertificates writes a credentials directory for each node under
// outputDirectory. The first call also creates the authority, the tokens and the
// client directories; later calls reuse them. It never overwrites a directory.
func IssueCertificates(outputDirectory string, nodes []Node) error {
	if err := validateNodes(outputDirectory, nodes); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(outputDirectory, AuthorityDirectory)); errors.Is(err, fs.ErrNotExist) {
		if err := createAuthority(outputDirectory); err != nil {
			return fmt.Errorf("create certificate authority: %w", err)
		}
	}
	issuer, err := loadAuthority(filepath.Join(outputDirectory, AuthorityDirectory))
	if err != nil {
		return fmt.Errorf("load certificate authority: %w", err)
	}
	for _, node := range nodes {
		if err := issuer.issueNode(filepath.Join(outputDirectory, node.Name), node); err != nil {
			return fmt.Errorf("issue certificate for %q: %w", node.Name, err)
		}
	}
	return nil
}

func validateNodes(outputDirectory string, nodes []Node) error {
	used := map[string]bool{AuthorityDirectory: true, AdminDirectory: true, ReaderDirectory: true}
	for _, node := range nodes {
		if !nodeNamePattern.MatchString(node.Name) {
			return fmt.Errorf("node name %q does not match %s", node.Name, nodeNamePattern)
		}
		if used[node.Name] {
			return fmt.Errorf("node name %q is reserved or duplicated", node.Name)
		}
		used[node.Name] = true
		path := filepath.Join(outputDirectory, node.Name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("node %q already has credentials: remove %s to issue new ones", node.Name, path)
		}
		for _, host := range node.Hosts {
			if net.ParseIP(host) == nil && (!hostNamePattern.MatchString(host) || strings.EqualFold(host, coordinatorServerName)) {
				return fmt.Errorf("host %q of node %q is not an IP address or a permitted DNS name", host, node.Name)
			}
		}
	}
	return nil
}

func createAuthority(outputDirectory string) error {
	if _, err := os.Lstat(filepath.Join(outputDirectory, AdminDirectory)); err == nil {
		return fmt.Errorf("%s has credentials but no %s directory: restore it to add a node", outputDirectory, AuthorityDirectory)
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	files, err := createKeyPair(newAuthorityTemplate(), nil)
	if err != nil {
		return err
	}
	for directory, tokenFile := range map[string]string{AdminDirectory: adminTokenFile, ReaderDirectory: readTokenFile} {
		files[tokenFile] = rand.Text() + "\n"
		clientFiles := fileSet{authorityFile: files[certificateFile], tokenFile: files[tokenFile]}
		if err := writeDirectory(filepath.Join(outputDirectory, directory), clientFiles); err != nil {
			return err
		}
	}
	return writeDirectory(filepath.Join(outputDirectory, AuthorityDirectory), files)
}

func loadAuthority(directory string) (*authority, error) {
	keyPair, err := loadKeyPair(directory)
	if err != nil {
		return nil, err
	}
	files := fileSet{authorityFile: encodePEM("CERTIFICATE", keyPair.Leaf.Raw)}
	for tokenFile, digestFile := range map[string]string{adminTokenFile: adminDigestFile, readTokenFile: readDigestFile} {
		token, err := readToken(directory, tokenFile)
		if err != nil {
			return nil, err
		}
		files[digestFile] = fmt.Sprintf("%x  %s\n", computeTokenDigest(token), tokenFile)
	}
	return &authority{keyPair: keyPair, sharedFiles: files}, nil
}

func (a *authority) issueNode(directory string, node Node) error {
	files, err := createKeyPair(newNodeTemplate(node), &a.keyPair)
	if err != nil {
		return err
	}
	maps.Copy(files, a.sharedFiles)
	return writeDirectory(directory, files)
}

// writeDirectory creates directory with all files or none, readable by the owner only.
func writeDirectory(directory string, files fileSet) (err error) {
	temporary, err := os.MkdirTemp(filepath.Dir(directory), ".credentials-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporary)) }()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(temporary, name), []byte(content), 0o600); err != nil {
			return err
		}
	}
	return os.Rename(temporary, directory)
}
