// Package dataset exports maps under keyed pseudonyms, in the layout of docs/data-sets.md, and verifies such data sets.
package dataset

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"gossipmap/internal/evidence"
	"gossipmap/internal/serve/export"
	"gossipmap/internal/serve/export/convert"
	"gossipmap/snapshot"
)

// Options describe a data set.
type Options struct {
	Key Key
	// Attributes names those to publish, in lower case. The region is always published.
	Attributes []string
	Title      string
	Creators   []string
}

// tableDirectories has the directory of each Parquet table.
var tableDirectories = map[export.Table]string{
	export.TableLinks: "links", export.TablePeers: "peers", export.TableEvidence: "proofs", export.TableUndecided: "undecided",
	export.TableInferredLinks: "inferred-links",
}

func getArchivePath(number uint64) string { return fmt.Sprintf("evidence/%d.tar.zst", number) }

// getDocumentPath keeps a withdrawn map apart, because its document cannot state the withdrawal.
func getDocumentPath(manifest snapshot.Manifest) string {
	if manifest.Withdrawal.Reason != "" {
		return fmt.Sprintf("withdrawn/%d.json", manifest.Number)
	}
	return fmt.Sprintf("snapshots/%d.json", manifest.Number)
}

// Writer builds a data set in a temporary directory beside its path. After an error, only Close may be called.
type Writer struct {
	options             Options
	path, temporaryPath string
	// checksums has the SHA-256 of each file, by its path within the data set.
	checksums map[string][]byte
	manifests []snapshot.Manifest
	// attributeNames has those of the original maps.
	attributeNames map[string]bool
}

// NewWriter fails if path exists.
func NewWriter(path string, options Options) (*Writer, error) {
	path = filepath.Clean(path)
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s exists, and a data set needs a new directory", path)
	}
	parent, err := os.MkdirTemp(filepath.Dir(path), "."+filepath.Base(path)+"-") // only its owner can read it
	if err != nil {
		return nil, err
	}
	return &Writer{options: options, path: path, temporaryPath: filepath.Join(parent, "files"), checksums: map[string][]byte{}, attributeNames: map[string]bool{}}, nil
}

// Close removes the files of a data set that Finish has not completed.
func (w *Writer) Close() error { return os.RemoveAll(filepath.Dir(w.temporaryPath)) }

// AddMap adds the map of an evidence archive. It fails unless both the archive and its converted form verify.
func (w *Writer) AddMap(archive io.ReaderAt) error {
	openArchive := func() io.Reader { return io.NewSectionReader(archive, 0, 1<<62) }
	report, err := verifyArchive(openArchive())
	if err != nil {
		return err
	}
	if w.checksums[getArchivePath(report.Snapshot)] != nil {
		return fmt.Errorf("the data set has a snapshot %d already", report.Snapshot)
	}
	// The manifest needs the checksums of the converted events, so they are converted twice instead of held in memory.
	var p *pseudonymizer
	var checksums evidence.Checksums
	err = w.convertArchive(openArchive(), func(converter *pseudonymizer, events evidence.Events) error {
		p = converter
		for event, err := range events {
			if err != nil {
				return err
			}
			checksums.Events = append(checksums.Events, sha256.Sum256(event))
		}
		return nil
	})
	if err != nil {
		return err
	}
	converted, err := p.convertSnapshot()
	if err != nil {
		return err
	}
	document, err := snapshot.Encode(converted)
	if err != nil {
		return err
	}
	checksums.Document = sha256.Sum256(document)
	manifest := snapshot.NewManifest(converted, len(document), checksums.Document)
	manifest.EvidenceDigest = checksums.ComputeDigest()
	manifest.Withdrawal = snapshot.Withdrawal{Reason: p.redactOperatorText(report.Withdrawal.Reason), At: report.Withdrawal.At}
	err = w.convertArchive(openArchive(), func(_ *pseudonymizer, events evidence.Events) error {
		return w.writeFile(getArchivePath(manifest.Number), func(output io.Writer) error { return evidence.WriteArchive(output, manifest, document, events) })
	})
	if err != nil {
		return err
	}
	for _, peer := range p.original.Peers {
		for name := range peer.Attributes {
			w.attributeNames[name] = true
		}
	}
	w.manifests = append(w.manifests, manifest)
	return errors.Join(verifyMap(os.DirFS(w.temporaryPath), manifest), w.writeContent(getDocumentPath(manifest), document), w.writeTables(converted, manifest))
}

// convertArchive calls consume with the converted events of archive.
func (w *Writer) convertArchive(archive io.Reader, consume func(*pseudonymizer, evidence.Events) error) error {
	return evidence.ReadArchive(archive, func(document []byte, events evidence.Events) error {
		original, err := snapshot.Decode(document)
		if err != nil {
			return err
		}
		p := newPseudonymizer(w.options, original)
		return consume(p, func(yield func([]byte, error) bool) {
			for event, err := range events {
				if err == nil {
					event, err = p.convertEvent(event)
				}
				if !yield(event, err) {
					return
				}
			}
		})
	})
}

// writeTables changes s: it gives each peer all attributes, so that the tables of all maps have the same columns.
func (w *Writer) writeTables(s *snapshot.Snapshot, manifest snapshot.Manifest) error {
	for index, peer := range s.Peers {
		s.Peers[index].Attributes = map[string]string{}
		for _, name := range w.options.Attributes {
			s.Peers[index].Attributes[name] = peer.Attributes[name]
		}
	}
	for table, directory := range tableDirectories {
		err := w.writeFile(fmt.Sprintf("%s/%d.parquet", directory, s.Number), func(output io.Writer) error {
			return convert.Write(output, s, manifest.Withdrawal, export.Options{Format: export.FormatParquet, Table: table})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) writeContent(name string, content []byte) error {
	return w.writeFile(name, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

func (w *Writer) writeFile(name string, write func(io.Writer) error) error {
	path := filepath.Join(w.temporaryPath, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	checksum := sha256.New()
	err = errors.Join(write(io.MultiWriter(file, checksum)), file.Sync(), file.Close())
	w.checksums[name] = checksum.Sum(nil)
	return err
}

// ListOmittedAttributes returns the sorted names of the attributes that the original maps have, and the data set lacks.
func (w *Writer) ListOmittedAttributes() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.attributeNames)), func(name string) bool { return slices.Contains(w.options.Attributes, name) })
}

// Finish writes the description and the checksums, and renames the directory to its path.
func (w *Writer) Finish() (Summary, error) {
	if len(w.manifests) == 0 {
		return Summary{}, errors.New("no snapshot is selected")
	}
	for _, name := range w.options.Attributes {
		if !w.attributeNames[name] {
			return Summary{}, fmt.Errorf("no map has the attribute %q", name)
		}
	}
	description := newDescription(w.options, w.manifests)
	files, err := description.formatFiles()
	for name, content := range files {
		err = errors.Join(err, w.writeContent(name, content))
	}
	list := formatChecksums(w.checksums)
	if err := errors.Join(err, w.writeContent(checksumFile, list)); err != nil {
		return Summary{}, err
	}
	return Summary{description, fmt.Sprintf("%x", sha256.Sum256(list))}, os.Rename(w.temporaryPath, w.path)
}

// formatChecksums returns the content of checksumFile, as sha256sum prints it.
func formatChecksums(checksums map[string][]byte) []byte {
	var list bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(checksums)) {
		fmt.Fprintf(&list, "%x  %s\n", checksums[name], name)
	}
	return list.Bytes()
}
