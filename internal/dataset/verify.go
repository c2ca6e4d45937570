package dataset

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"gossipmap/internal/evidence"
	"gossipmap/snapshot"
)

// Verify checks the checksum of every file of a data set, and each map against its evidence.
func Verify(files fs.FS) (summary Summary, _ error) {
	list, err := fs.ReadFile(files, checksumFile)
	if err != nil {
		return summary, fmt.Errorf("the directory is no data set: %w", err)
	}
	checksums, err := computeChecksums(files)
	if err != nil {
		return summary, err
	}
	if err := compareChecksums(string(list), string(formatChecksums(checksums))); err != nil {
		return summary, err
	}
	encoded, err := fs.ReadFile(files, descriptionFile)
	if err == nil {
		err = json.Unmarshal(encoded, &summary.Description)
	}
	if err != nil {
		return summary, fmt.Errorf("%s: %w", descriptionFile, err)
	}
	if summary.FormatVersion != formatVersion || len(summary.Snapshots) == 0 {
		return summary, fmt.Errorf("%s has format_version %d and %d snapshots, expected version %d and at least one",
			descriptionFile, summary.FormatVersion, len(summary.Snapshots), formatVersion)
	}
	for _, manifest := range summary.Snapshots {
		if path := getDocumentPath(manifest); fmt.Sprintf("%x", checksums[path]) != manifest.SHA256 {
			return summary, fmt.Errorf("%s is not the document that %s describes", path, descriptionFile)
		}
		if err := verifyMap(files, manifest); err != nil {
			return summary, err
		}
	}
	summary.Digest = fmt.Sprintf("%x", sha256.Sum256(list))
	return summary, nil
}

// computeChecksums omits checksumFile, and the hidden files that file managers and version control add.
func computeChecksums(files fs.FS) (map[string][]byte, error) {
	checksums := map[string][]byte{}
	return checksums, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		isHidden := err == nil && path != "." && strings.HasPrefix(entry.Name(), ".")
		switch {
		case isHidden && entry.IsDir():
			return fs.SkipDir
		case err != nil || isHidden || entry.IsDir() || path == checksumFile:
			return err
		}
		file, err := files.Open(path)
		if err != nil {
			return err
		}
		checksum := sha256.New()
		_, err = io.Copy(checksum, file)
		checksums[path] = checksum.Sum(nil)
		return errors.Join(err, file.Close())
	})
}

// compareChecksums names the first file that differs between two results of formatChecksums.
func compareChecksums(expected, actual string) error {
	lineCounts := map[string]int{}
	for line := range strings.Lines(expected + actual) {
		lineCounts[line]++
	}
	for line := range strings.Lines(expected + actual) {
		if _, name, _ := strings.Cut(strings.TrimSpace(line), "  "); lineCounts[line] != 2 {
			return fmt.Errorf("the file %q is changed, missing or not in %s", name, checksumFile)
		}
	}
	return nil
}

// verifyMap checks the evidence archive of manifest.
func verifyMap(files fs.FS, manifest snapshot.Manifest) error {
	path := getArchivePath(manifest.Number)
	archive, err := fs.ReadFile(files, path)
	if err != nil {
		return err
	}
	report, err := verifyArchive(bytes.NewReader(archive))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if report.SnapshotSHA256 != manifest.SHA256 || report.EvidenceDigest != manifest.EvidenceDigest || report.Withdrawal != manifest.Withdrawal {
		return fmt.Errorf("%s has another document, evidence digest or withdrawal than %s", path, descriptionFile)
	}
	return nil
}

// verifyArchive also returns an error for a contradiction.
func verifyArchive(archive io.Reader) (evidence.Report, error) {
	report, err := evidence.VerifyArchive(archive)
	if err == nil && !report.Verified {
		err = fmt.Errorf("snapshot %d failed verification: %s", report.Snapshot, report.Reason)
	}
	return report, err
}
