package api

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"

	"github.com/klauspost/compress/zstd"

	"gossipmap/internal/serve/export"
	"gossipmap/internal/serve/export/convert"
	"gossipmap/snapshot"
)

const zstdContentType = "application/zstd"

func (s *server) getSnapshot(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	options, err := export.ParseOptions(r.URL.Query().Get("format"), r.URL.Query().Get("table"))
	if err != nil {
		return err
	}
	fileName, buildFile := options.GetFileName(manifest.Number), s.buildFile
	switch compression := r.URL.Query().Get("compression"); compression {
	case "", "none":
	case "zstd":
		fileName, buildFile = fileName+".zst", s.buildCompressedFile
	default:
		return newStatusError(http.StatusBadRequest, "compression %q is not none or zstd", compression)
	}
	key := fileName + "/" + manifest.Withdrawal.Reason // exports state the reason
	return s.downloads.run(r.Context(), func() error {
		loadFile := func() (*document, error) {
			return s.files.getOrCompute(r.Context(), key, func() (*document, error) { return buildFile(r.Context(), manifest, options) })
		}
		mayRetainFile := len(s.downloads) <= maxRetainedFiles
		file, err := loadFile()
		if err != nil {
			return err
		}
		setFileName(w, fileName)
		if mayRetainFile {
			return file.serve(w, r)
		}
		return serveInPieces(w, r, file, loadFile)
	})
}

// buildFile returns JSON as it is stored, so its bytes never change.
func (s *server) buildFile(ctx context.Context, manifest snapshot.Manifest, options export.Options) (*document, error) {
	if options.Format == export.FormatJSON {
		content, err := s.Archive.ReadSnapshot(ctx, manifest.Number)
		return newDocument(content, options.Format.GetContentType()), err
	}
	var content bytes.Buffer
	if options.Format == export.FormatGraphML || options == (export.Options{Format: export.FormatCSV, Table: export.TableLinks}) {
		content.Grow(int(manifest.Size + manifest.Size/4)) // Neither is much larger than the JSON document.
	}
	err := s.writeExport(ctx, &content, manifest, options)
	return newDocument(content.Bytes(), options.Format.GetContentType()), err
}

func (s *server) buildCompressedFile(ctx context.Context, manifest snapshot.Manifest, options export.Options) (*document, error) {
	if options.Format == export.FormatJSON {
		content, err := s.Archive.ReadCompressedSnapshot(ctx, manifest.Number)
		return newDocument(content, zstdContentType), err
	}
	var content bytes.Buffer
	compressor, err := zstd.NewWriter(&content, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	err = cmp.Or(s.writeExport(ctx, compressor, manifest, options), compressor.Close())
	return newDocument(content.Bytes(), zstdContentType), err
}

func (s *server) writeExport(ctx context.Context, w io.Writer, manifest snapshot.Manifest, options export.Options) error {
	index, err := s.loadIndex(ctx, manifest)
	if err != nil {
		return err
	}
	return convert.Write(w, index.Snapshot, index.Withdrawal, options)
}
