// Package api is a coordinator's HTTP API, as openapi.yaml describes it.
//
// Every coordinator answers reads from its own replica and forwards to the leader
// what only the leader can do. The work and memory that readers can use are
// bounded; limits.go lists the bounds.
package api

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/query"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
)

// Config holds the parts of the coordinator that the API exposes.
type Config struct {
	Archive    *archive.Archive
	Node       *replica.Node
	Controller status.Controller
	Access     security.Access
	// Metrics is served at /metrics. Nil means no metrics.
	Metrics prometheus.Gatherer
	// Logger receives administrative requests and internal errors. Nil discards them.
	Logger *slog.Logger
}

type server struct {
	Config
	leaderTransport *http.Transport
	metricsHandler  http.Handler

	indexes *cache[uint64, *query.Index]
	files   *cache[string, *document]
	// removals holds what-ifs, rankings and cuts, which must not queue behind slower reports and trends.
	reports, removals, trends *cache[string, *document]

	downloads, uploads, verifications, evidenceDownloads, backups limiter
}

// NewHandler returns the handler of the API and the web page.
func NewHandler(config Config) http.Handler {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Metrics == nil {
		config.Metrics = prometheus.NewRegistry()
	}
	s := &server{
		Config:            config,
		leaderTransport:   &http.Transport{TLSClientConfig: config.Access.ForwardTLS, IdleConnTimeout: idleTimeout / 2},
		metricsHandler:    promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{}),
		indexes:           newCache[uint64, *query.Index](indexCacheSize),
		files:             newCache[string, *document](fileCacheSize),
		reports:           newCache[string, *document](reportCacheSize),
		removals:          newCache[string, *document](reportCacheSize),
		trends:            newCache[string, *document](reportCacheSize),
		downloads:         newLimiter(maxConcurrentDownloads),
		uploads:           newLimiter(maxConcurrentStreams),
		verifications:     newLimiter(1),
		evidenceDownloads: newLimiter(maxConcurrentStreams),
		backups:           newLimiter(maxConcurrentStreams),
	}
	return s.newRouter()
}

// NewServer returns an HTTP server with the API's timeouts and header limit.
// tlsConfig may be nil. Handlers renew the write timeout as a response progresses.
func NewServer(handler http.Handler, tlsConfig *tls.Config) *http.Server {
	return &http.Server{
		Handler:        handler,
		TLSConfig:      tlsConfig,
		ConnContext:    attachConnection,
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
	}
}
