package dataset

import (
	"bytes"
	"cmp"
	_ "embed" // readme.md.tmpl
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"text/template"
	"time"

	"gossipmap/snapshot"
)

const (
	formatVersion   = 1
	descriptionFile = "dataset.json"
	checksumFile    = "SHA256SUMS"
)

//go:embed readme.md.tmpl
var readmeText string

var readmeTemplate = template.Must(template.New("").Funcs(template.FuncMap{"join": strings.Join}).Parse(readmeText))

// Description is the content of descriptionFile.
type Description struct {
	FormatVersion int      `json:"format_version"`
	Title         string   `json:"title"`
	Creators      []string `json:"creators"`
	Citation      string   `json:"citation"`
	// KeyID is equal in the data sets whose pseudonyms can be joined.
	KeyID      string   `json:"key_id"`
	Attributes []string `json:"attributes"`
	// Snapshots describes the converted maps, in ascending order.
	Snapshots []snapshot.Manifest `json:"snapshots"`
}

// Summary identifies a data set.
type Summary struct {
	Description
	// Digest is the SHA-256 of checksumFile, in hexadecimal. It covers every file.
	Digest string `json:"digest"`
}

func newDescription(options Options, manifests []snapshot.Manifest) Description {
	slices.SortFunc(manifests, func(a, b snapshot.Manifest) int { return cmp.Compare(a.Number, b.Number) })
	first, last := manifests[0], manifests[len(manifests)-1]
	d := Description{
		FormatVersion: formatVersion, Creators: options.Creators, KeyID: options.Key.derivePseudonym("key", "id"), Attributes: options.Attributes, Snapshots: manifests,
		Title: cmp.Or(options.Title, "Topology of "+cmp.Or(last.Provenance.Network, "a gossip network")),
	}
	d.Citation = strings.TrimSpace(fmt.Sprintf("%s (%d). %s: snapshots %d to %d, %s to %s [data set]. Measured with gossipmap.", strings.Join(d.Creators, "; "),
		last.Window.End.Time().Year(), d.Title, first.Number, last.Number, first.Window.Instant.Time().Format(time.DateOnly), last.Window.Instant.Time().Format(time.DateOnly)))
	return d
}

func (d Description) formatFiles() (map[string][]byte, error) {
	var readme bytes.Buffer
	if err := readmeTemplate.Execute(&readme, d); err != nil {
		return nil, err
	}
	encoded, err := json.MarshalIndent(d, "", "  ")
	return map[string][]byte{"README.md": readme.Bytes(), descriptionFile: append(encoded, '\n')}, err
}
