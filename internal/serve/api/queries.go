package api

import (
	"context"
	"fmt"
	"net/http"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// loadIndex is readIndex with a cache. A snapshot can be withdrawn after it is cached.
func (s *server) loadIndex(ctx context.Context, manifest snapshot.Manifest) (*query.Index, error) {
	index, err := s.indexes.getOrCompute(ctx, manifest.Number, func() (*query.Index, error) { return s.readIndex(ctx, manifest, snapshot.Decode) })
	if err != nil {
		return nil, err
	}
	return index.WithWithdrawal(manifest.Withdrawal), nil
}

func (s *server) readIndex(ctx context.Context, manifest snapshot.Manifest, decode func([]byte) (*snapshot.Snapshot, error)) (*query.Index, error) {
	content, err := s.Archive.ReadSnapshot(ctx, manifest.Number)
	if err != nil {
		return nil, err
	}
	decoded, err := decode(content)
	if err != nil {
		return nil, err
	}
	return query.NewIndex(decoded).WithWithdrawal(manifest.Withdrawal), nil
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

// serveLookup answers a query without caching its result.
func (s *server) serveLookup(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest, evaluate indexQuery) error {
	result, err := s.evaluateQuery(r.Context(), manifest, evaluate)
	if err != nil {
		return err
	}
	return result.serve(w, r)
}

// serveCached answers a query over whole snapshots. Its result may depend on the route, the
// query parameters, and the numbers and withdrawals of manifests.
func serveCached(w http.ResponseWriter, r *http.Request, results *cache[string, *document], manifests []snapshot.Manifest, compute func() (*document, error)) error {
	key := []byte(r.Pattern + "?" + r.URL.RawQuery)
	for _, manifest := range manifests {
		key = fmt.Appendf(key, " %d %q", manifest.Number, manifest.Withdrawal)
	}
	report, err := results.getOrCompute(r.Context(), string(key), compute)
	if err != nil {
		return err
	}
	return report.serve(w, r)
}

func (s *server) listManifests(w http.ResponseWriter, r *http.Request) error {
	page, err := parsePage(r)
	if err != nil {
		return err
	}
	manifests, nextAfter, err := s.Archive.ListManifests(r.Context(), page)
	if err != nil {
		return err
	}
	return writePage(w, "snapshots", manifests, nextAfter)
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
	return serveCached(w, r, s.reports, []snapshot.Manifest{manifest}, func() (*document, error) {
		return s.evaluateQuery(r.Context(), manifest, func(index *query.Index) (any, error) { return index.BuildGraph(), nil })
	})
}

func (s *server) getUndecided(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return s.serveLookup(w, r, manifest, func(index *query.Index) (any, error) { return index.ListUndecided(), nil })
}

func (s *server) getDiff(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	other, err := s.findManifest(w, r, "other")
	if err != nil {
		return err
	}
	compare := func(from *query.Index) (any, error) {
		to, err := s.loadIndex(r.Context(), other)
		if err != nil {
			return nil, err
		}
		return query.Compare(from, to)
	}
	return serveCached(w, r, s.reports, []snapshot.Manifest{manifest, other}, func() (*document, error) {
		return s.evaluateQuery(r.Context(), manifest, compare)
	})
}
