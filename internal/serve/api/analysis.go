package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"time"

	"gossipmap/internal/directory"
	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// The bounds on one analysis on a coordinator. A downloaded file has none.
const (
	maxSourceCount      = 1024
	maxTrialCount       = 100
	maxRandomGraphCount = 40
	// maxTrendLength exceeds a year of the default schedule.
	maxTrendLength = 2000
	// coresPerAnalysisWorker leaves three quarters of the leader's cores to a running sweep.
	coresPerAnalysisWorker = 4
)

// unlistedCountHeader counts the IDs of uploaded attributes that the snapshot does not list.
const unlistedCountHeader = "Gossipmap-Unlisted-Id-Count"

// findingQuery computes a finding from query parameters.
type findingQuery func(context.Context, *analysis.Analyzer, url.Values) (any, error)

func computeReport(ctx context.Context, a *analysis.Analyzer, _ url.Values) (any, error) {
	return a.ComputeReport(ctx)
}

func computeWhatIf(ctx context.Context, a *analysis.Analyzer, parameters url.Values) (any, error) {
	return a.ComputeWhatIf(ctx, parseSelection(parameters, ""))
}

func computeRanking(ctx context.Context, a *analysis.Analyzer, parameters url.Values) (any, error) {
	return a.RankValues(ctx, cmp.Or(parameters.Get("by"), query.RegionAttribute))
}

func computeCut(ctx context.Context, a *analysis.Analyzer, parameters url.Values) (any, error) {
	return a.FindCut(ctx, parseSelection(parameters, "from_"), parseSelection(parameters, "to_"))
}

func parseSelection(parameters url.Values, prefix string) finding.Selection {
	return finding.Selection{Peers: parameters[prefix+"peer"], Attributes: parameters[prefix+"attribute"]}
}

// serveFinding returns a handler that runs compute in the slot of results. The body of a POST
// is a CSV file of attributes, and its result is not cached.
func (s *server) serveFinding(compute findingQuery, results *cache[string, *document]) func(http.ResponseWriter, *http.Request) error {
	return s.bindManifest(func(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
		options, err := parseOptions(r)
		if err != nil {
			return err
		}
		evaluate := func(index *query.Index) (any, error) {
			options.WorkerCount = s.countAnalysisWorkers(r.Context())
			analyzer, err := analysis.NewAnalyzer(index, options)
			if err != nil {
				return nil, err
			}
			return compute(r.Context(), analyzer, r.URL.Query())
		}
		if r.Method == http.MethodPost {
			return s.uploads.run(r.Context(), func() error { return s.serveWithAttributes(w, r, manifest, results.computations, evaluate) })
		}
		return serveCached(w, r, results, []snapshot.Manifest{manifest}, func() (*document, error) {
			return s.evaluateQuery(r.Context(), manifest, evaluate)
		})
	})
}

func (s *server) serveWithAttributes(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest, computations limiter, evaluate indexQuery) error {
	// The wait for a slot does not count. Only a closed connection or a recorder rejects a deadline.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTimeout))
	attributes, err := directory.ReadAttributeFile(r.Body, r.URL.Query().Get("key_column"))
	if errors.Is(err, directory.ErrTooLarge) {
		return newStatusError(http.StatusRequestEntityTooLarge, "attributes in the request body: %w", err)
	}
	if err != nil {
		return newStatusError(http.StatusBadRequest, "invalid attributes in the request body: %w", err)
	}
	return s.serveLookup(w, r, manifest, func(index *query.Index) (value any, err error) {
		index, unlistedIDs, err := index.WithAttributes(attributes)
		if err != nil {
			return nil, err
		}
		if len(unlistedIDs) > 0 {
			w.Header().Set(unlistedCountHeader, strconv.Itoa(len(unlistedIDs)))
		}
		err = computations.run(r.Context(), func() (err error) {
			value, err = evaluate(index)
			return err
		})
		return value, err
	})
}

func (s *server) getTrend(w http.ResponseWriter, r *http.Request, first snapshot.Manifest) error {
	options, err := parseOptions(r)
	if err != nil {
		return err
	}
	last, err := s.findManifest(w, r, "other")
	if err != nil {
		return err
	}
	page, err := parsePage(r)
	if err != nil {
		return err
	}
	page.After, page.Limit = first.Number-1, maxTrendLength+1
	manifests, _, err := s.Archive.ListManifests(r.Context(), page)
	if err != nil {
		return err
	}
	manifests = slices.DeleteFunc(manifests, func(m snapshot.Manifest) bool { return m.Number > last.Number })
	if len(manifests) == 0 || len(manifests) > maxTrendLength {
		count := "0"
		if len(manifests) > 0 {
			count = "too many"
		}
		return newStatusError(http.StatusBadRequest,
			"the range from %d to %d has %s snapshots between since and until, expected 1 to %d", first.Number, last.Number, count, maxTrendLength)
	}
	return serveCached(w, r, s.trends, manifests, func() (*document, error) {
		options.WorkerCount = s.countAnalysisWorkers(r.Context())
		trend, err := analysis.ComputeTrend(r.Context(), manifests, func(ctx context.Context, manifest snapshot.Manifest) (*query.Index, error) {
			return s.readIndex(ctx, manifest, snapshot.DecodeWithoutEvidence)
		}, options)
		if err != nil {
			return nil, err
		}
		return encodeDocument(trend)
	})
}

func (s *server) countAnalysisWorkers(ctx context.Context) int {
	if cluster, err := s.Controller.GetCluster(ctx); err == nil && cluster.Sweep != nil {
		return max(1, runtime.GOMAXPROCS(0)/coresPerAnalysisWorker)
	}
	return max(1, runtime.GOMAXPROCS(0)-1)
}

func parseOptions(r *http.Request) (finding.Options, error) {
	seed, seedErr := parseParameter(r, "seed", math.MaxUint64)
	sourceCount, sourceErr := parseParameter(r, "source_count", maxSourceCount)
	trialCount, trialErr := parseParameter(r, "trial_count", maxTrialCount)
	graphCount, graphErr := parseParameter(r, "random_graph_count", maxRandomGraphCount)
	if err := errors.Join(seedErr, sourceErr, trialErr, graphErr); err != nil {
		return finding.Options{}, newStatusError(http.StatusBadRequest, "%w (analyze a downloaded file for larger counts)", err)
	}
	return finding.Options{Seed: seed, SourceCount: int(sourceCount), TrialCount: int(trialCount), RandomGraphCount: int(graphCount)}, nil
}
