package api

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/web"
)

// route is one operation of openapi.yaml.
type route struct {
	method, path string
	permission   security.Permission
	handle       func(http.ResponseWriter, *http.Request) error
}

// queryParameters holds the query parameters of each operation below /v1/ that has any.
var queryParameters = map[string][]string{
	"GET /v1/sweeps":                           {"since", "until", "order", "after", "limit"},
	"GET /v1/snapshots":                        {"since", "until", "order", "after", "limit"},
	"GET /v1/snapshots/{number}":               {"format", "table", "compression"},
	"GET /v1/snapshots/{number}/analysis":      {"seed", "source_count", "trial_count", "random_graph_count"},
	"GET /v1/snapshots/{number}/what-if":       {"peer", "attribute", "seed", "source_count"},
	"POST /v1/snapshots/{number}/what-if":      {"peer", "attribute", "seed", "source_count", "key_column"},
	"GET /v1/snapshots/{number}/ranking":       {"by", "seed", "source_count"},
	"POST /v1/snapshots/{number}/ranking":      {"by", "seed", "source_count", "key_column"},
	"GET /v1/snapshots/{number}/cut":           {"from_peer", "from_attribute", "to_peer", "to_attribute"},
	"POST /v1/snapshots/{number}/cut":          {"from_peer", "from_attribute", "to_peer", "to_attribute", "key_column"},
	"GET /v1/snapshots/{number}/trend/{other}": {"since", "until", "seed", "source_count", "trial_count"},
}

func (s *server) listRoutes() []route {
	const none, read, admin = security.PermissionNone, security.PermissionRead, security.PermissionAdmin
	return []route{
		{http.MethodGet, "/healthz", none, s.getHealth},
		{http.MethodGet, "/readyz", none, s.getReadiness},
		{http.MethodGet, "/openapi.yaml", none, getOpenAPI},
		{http.MethodGet, "/metrics", read, s.getMetrics},

		{http.MethodGet, "/v1/node", read, s.getNode},
		{http.MethodGet, "/v1/cluster", read, s.runOnLeader(s.getCluster)},
		{http.MethodPut, "/v1/probers/{name}/drain", admin, s.writeOnLeader(s.setProberDrained)},
		{http.MethodDelete, "/v1/probers/{name}/drain", admin, s.writeOnLeader(s.setProberDrained)},
		{http.MethodPut, "/v1/members/{name}", admin, s.writeOnLeader(s.setMemberAddress)},
		{http.MethodGet, "/v1/opt-outs", admin, s.listOptOuts},
		{http.MethodDelete, "/v1/opt-outs/{entry}", admin, s.writeOnLeader(s.removeOptOut)},
		{http.MethodGet, "/v1/backup", admin, s.getBackup},
		{http.MethodPost, "/v1/backup", admin, s.getBackup},

		{http.MethodGet, "/v1/sweeps", read, s.listSweeps},
		{http.MethodPost, "/v1/sweeps", admin, s.writeOnLeader(s.startSweep)},
		{http.MethodGet, "/v1/sweeps/{id}", read, s.getSweep},
		{http.MethodPost, "/v1/sweeps/{id}/cancel", admin, s.writeOnLeader(s.cancelSweep)},
		{http.MethodGet, "/v1/observations/{id}", read, s.getObservation},

		{http.MethodGet, "/v1/snapshots", read, s.listManifests},
		{http.MethodGet, "/v1/snapshots/{number}", read, s.bindManifest(s.getSnapshot)},
		{http.MethodGet, "/v1/snapshots/{number}/manifest", read, s.bindManifest(getManifest)},
		{http.MethodGet, "/v1/snapshots/{number}/graph", read, s.bindManifest(s.getGraph)},
		{http.MethodGet, "/v1/snapshots/{number}/peers/{id}", read, s.bindManifest(s.getPeer)},
		{http.MethodGet, "/v1/snapshots/{number}/pairs/{a}/{b}", read, s.bindManifest(s.getPair)},
		{http.MethodGet, "/v1/snapshots/{number}/undecided", read, s.bindManifest(s.getUndecided)},
		{http.MethodGet, "/v1/snapshots/{number}/diff/{other}", read, s.bindManifest(s.getDiff)},
		{http.MethodGet, "/v1/snapshots/{number}/analysis", read, s.serveFinding(computeReport, s.reports)},
		{http.MethodGet, "/v1/snapshots/{number}/what-if", read, s.serveFinding(computeWhatIf, s.removals)},
		{http.MethodPost, "/v1/snapshots/{number}/what-if", read, s.serveFinding(computeWhatIf, s.removals)},
		{http.MethodGet, "/v1/snapshots/{number}/ranking", read, s.serveFinding(computeRanking, s.removals)},
		{http.MethodPost, "/v1/snapshots/{number}/ranking", read, s.serveFinding(computeRanking, s.removals)},
		{http.MethodGet, "/v1/snapshots/{number}/cut", read, s.serveFinding(computeCut, s.removals)},
		{http.MethodPost, "/v1/snapshots/{number}/cut", read, s.serveFinding(computeCut, s.removals)},
		{http.MethodGet, "/v1/snapshots/{number}/trend/{other}", read, s.bindManifest(s.getTrend)},
		{http.MethodPut, "/v1/snapshots/{number}/withdrawal", admin, s.writeOnLeader(s.withdrawSnapshot)},
		{http.MethodGet, "/v1/snapshots/{number}/evidence", read, s.bindManifest(s.getEvidence)},
		{http.MethodGet, "/v1/snapshots/{number}/verify", read, s.bindManifest(s.verifySnapshot)},
	}
}

func (s *server) newRouter() http.Handler {
	mux := http.NewServeMux()
	routesByPath := map[string]map[string]route{}
	for _, r := range s.listRoutes() {
		if routesByPath[r.path] == nil {
			routesByPath[r.path] = map[string]route{}
			mux.Handle(r.path, s.dispatchByMethod(routesByPath[r.path]))
		}
		routesByPath[r.path][r.method] = r
		if r.method == http.MethodGet {
			routesByPath[r.path][http.MethodHead] = r
		}
	}
	page := web.NewHandler()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.serveRoute(w, r, route{permission: security.PermissionNone, handle: func(w http.ResponseWriter, r *http.Request) error {
			page.ServeHTTP(w, r)
			return nil
		}})
	})
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		s.writeError(w, r, newStatusError(http.StatusNotFound, "unknown path %q: /openapi.yaml lists the paths", r.URL.Path))
	})
	return mux
}

// dispatchByMethod replaces the mux's method matching, whose 405 is not JSON.
func (s *server) dispatchByMethod(routes map[string]route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if matched, exists := routes[r.Method]; exists {
			s.serveRoute(w, r, matched)
			return
		}
		allowed := strings.Join(slices.Sorted(maps.Keys(routes)), ", ")
		w.Header().Set("Allow", allowed)
		s.writeError(w, r, newStatusError(http.StatusMethodNotAllowed, "method %s is not one of %s", r.Method, allowed))
	}
}

func (s *server) serveRoute(w http.ResponseWriter, r *http.Request, matched route) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "private, no-cache")
	writer := &deadlineWriter{ResponseWriter: w}
	err := s.Access.Authorize(r, matched.permission)
	if err == nil && strings.HasPrefix(matched.path, "/v1/") {
		err = checkParameterNames(r, queryParameters[matched.method+" "+matched.path]...)
	}
	if err == nil {
		err = matched.handle(writer, r)
		if matched.permission == security.PermissionAdmin {
			s.Logger.Info("administrative request", "method", r.Method, "path", r.URL.Path, "remote", r.RemoteAddr, "error", err)
		}
	}
	if err == nil {
		return
	}
	if writer.hasWritten {
		// Aborting the connection prevents a partial stream from looking complete.
		s.Logger.Warn("response aborted", "path", r.URL.Path, "error", err)
		panic(http.ErrAbortHandler)
	}
	s.writeError(writer, r, err)
}
