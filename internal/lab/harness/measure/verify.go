package measure

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"

	"gossipmap/internal/evidence"
)

// VerifySnapshot checks document against its evidence archive in this process, so that it
// trusts no coordinator's verdict. It uses the first archive that can be read to its end.
func (s *Session) VerifySnapshot(ctx context.Context, number uint64, document []byte) (evidence.Report, error) {
	ready, err := s.listReadyCoordinators(ctx)
	for _, c := range ready {
		var report evidence.Report
		if report, err = c.verifyArchive(ctx, number); err != nil {
			continue
		}
		if checksum := sha256.Sum256(document); hex.EncodeToString(checksum[:]) != report.SnapshotSHA256 {
			report.AddFailure(fmt.Sprintf("the archived snapshot has SHA-256 %s, but the downloaded one %x", report.SnapshotSHA256, checksum))
		}
		return report, nil
	}
	return evidence.Report{}, fmt.Errorf("read the evidence archive: %w", err)
}

func (c coordinator) verifyArchive(ctx context.Context, number uint64) (evidence.Report, error) {
	archive, writer := io.Pipe()
	defer archive.Close()
	go func() { writer.CloseWithError(c.DownloadEvidence(ctx, number, writer)) }()
	return evidence.VerifyArchive(archive)
}
