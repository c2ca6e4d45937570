package api

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
)

// pieceReader reads a cached file without retaining it. It copies one piece at a time,
// and loadFile builds the file again if the cache has evicted it.
type pieceReader struct {
	loadFile func() (*document, error)
	checksum [sha256.Size]byte
	// piece holds the file from pieceOffset on.
	piece       []byte
	pieceOffset int64
}

// ReadAt requires that the file does not end within data.
func (p *pieceReader) ReadAt(data []byte, offset int64) (int, error) {
	if offset < p.pieceOffset || offset+int64(len(data)) > p.pieceOffset+int64(len(p.piece)) {
		file, err := p.loadFile()
		if err != nil {
			return 0, err
		}
		if file.checksum != p.checksum {
			return 0, fmt.Errorf("the rebuilt file has SHA-256 %x, expected %x", file.checksum, p.checksum)
		}
		remaining := file.content[offset:]
		length := min(len(remaining), max(len(data), downloadPieceBytes))
		p.piece, p.pieceOffset = append(p.piece[:0], remaining[:length]...), offset
	}
	return copy(data, p.piece[offset-p.pieceOffset:]), nil
}

// serveInPieces is file.serve, except that the response does not retain file.
func serveInPieces(w http.ResponseWriter, r *http.Request, file *document, loadFile func() (*document, error)) error {
	file.setHeaders(w)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, file.checksum))
	pieces := &pieceReader{loadFile: loadFile, checksum: file.checksum}
	return serveContent(w, r, io.NewSectionReader(pieces, 0, int64(len(file.content))))
}
