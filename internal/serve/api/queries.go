package api

import (
	"context"
	"fmt"
	"net/http"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func (s *server) loadIndex(ctx context.Context, manifest snapshot.Manifest) (*query.Index, error) {
	return s.indexes.getOrCompute(ctx, manifest.Number, func() (*query.Index, error) {
		content, err := s.Archive.ReadSnapshot(ctx, manifest.Number)
		if err != nil {
			return nil, err
		}
		return query.DecodeIndex(content)
	})
}

// indexQuery computes a response value from a snapshot.
type indexQuery func(*query.Index) (any, error)

func (s *server) evaluateQuery(ctx context.Context, manifest snapshot.Manifest, evaluate indexQuery) (*document, error) {
	index, err := s.loadIndex(ctx, manifest)
	if err != nil {
		return nil, err
	}
	value, err := evaluate(index)
	if err != nil {
		return nil, err
	}
	return encodeDocument(value)
}

// serveLookup answers a query that costs microseconds, without queueing.
func (s *server) serveLookup(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest, evaluate indexQuery) error {
	result, err := s.evaluateQuery(r.Context(), manifest, evaluate)
	if err == nil {
		result.serve(w, r)
	}
	return err
}

// serveReport answers a query over the whole snapshot. key identifies the query.
func (s *server) serveReport(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest, key string, evaluate indexQuery) error {
	report, err := s.reports.getOrCompute(r.Context(), fmt.Sprintf("%d/%s", manifest.Number, key), func() (*document, error) {
		return s.evaluateQuery(r.Context(), manifest, evaluate)
	})
	if err == nil {
		report.serve(w, r)
	}
	return err
}

func (s *server) getPeer(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return s.serveLookup(w, r, manifest, func(index *query.Index) (any, error) {
		return index.GetNeighborhood(r.PathValue("id"))
	})
}

func (s *server) getPair(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return s.serveLookup(w, r, manifest, func(index *query.Index) (any, error) {
		return index.GetPair(r.PathValue("a"), r.PathValue("b"))
	})
}

func (s *server) getGraph(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return s.serveReport(w, r, manifest, "graph", func(index *query.Index) (any, error) { return index.BuildGraph(), nil })
}

func (s *server) getDiff(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	other, err := s.findManifest(r.Context(), r.PathValue("other"))
	if err != nil {
		return err
	}
	return s.serveReport(w, r, manifest, fmt.Sprintf("diff/%d", other.Number), func(from *query.Index) (any, error) {
		to, err := s.loadIndex(r.Context(), other)
		if err != nil {
			return nil, err
		}
		return query.Compare(from, to), nil
	})
}
