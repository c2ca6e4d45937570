package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"runtime"
	"strconv"

	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// The bounds on one analysis on a coordinator. A downloaded file has none.
const (
	maxSourceCount = 1024
	maxTrialCount  = 100
	// coresPerAnalysisWorker leaves three quarters of the cores to a running sweep.
	coresPerAnalysisWorker = 4
)

func (s *server) getAnalysis(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	if err := checkParameterNames(r, "seed", "source_count", "trial_count"); err != nil {
		return err
	}
	seed, seedErr := parseParameter(r, "seed", math.MaxUint64)
	sourceCount, sourceErr := parseParameter(r, "source_count", maxSourceCount)
	trialCount, trialErr := parseParameter(r, "trial_count", maxTrialCount)
	if err := errors.Join(seedErr, sourceErr, trialErr); err != nil {
		return newStatusError(http.StatusBadRequest, "%w (analyze a downloaded file for larger counts)", err)
	}
	options := analysis.Options{
		Seed: seed, SourceCount: int(sourceCount), TrialCount: int(trialCount),
		WorkerCount: max(1, runtime.GOMAXPROCS(0)/coresPerAnalysisWorker),
	}
	key := fmt.Sprintf("analysis/%d/%d/%d", seed, sourceCount, trialCount)
	return s.serveReport(w, r, manifest, key, func(index *query.Index) (any, error) {
		return analysis.Analyze(r.Context(), index.Snapshot, options)
	})
}

// parseParameter returns 0 for an absent query parameter.
func parseParameter(r *http.Request, name string, limit uint64) (uint64, error) {
	text := cmp.Or(r.URL.Query().Get(name), "0")
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value > limit {
		return 0, fmt.Errorf("%s %q is not an integer from 0 to %d", name, text, limit)
	}
	return value, nil
}
