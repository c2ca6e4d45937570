// Package server holds the commands that run a coordinator or a prober.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"gossipmap/internal/cli"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/api"
)

// shutdownTimeout is how long open HTTP requests may delay a shutdown.
const shutdownTimeout = 2 * time.Second

// Execute runs the program of the given name, which has the client commands of gossipmap
// and commands, and returns its exit code.
func Execute(name string, commands ...*cobra.Command) int {
	root := cli.NewRootCommand(commands...)
	root.Use = name
	return cli.Execute(root)
}

// processOptions holds the flags that a coordinator and a prober share.
type processOptions struct {
	name, credentialsDirectory string
	logLevel                   slog.Level
}

func (o *processOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.name, "name", "", "unique name of this process (required)")
	command.Flags().StringVar(&o.credentialsDirectory, "credentials", "", "directory with this process's certificate; required off loopback")
	command.Flags().TextVar(&o.logLevel, "log-level", slog.LevelInfo, "lowest `level` that is logged: debug, info, warn or error")
	cobra.CheckErr(command.MarkFlagRequired("name"))
}

func (o *processOptions) loadCredentials(role security.Role) (*security.Credentials, error) {
	credentials, err := security.Load(o.credentialsDirectory)
	if err != nil {
		return nil, err
	}
	return credentials, credentials.CheckIdentity(role, o.name)
}

func (o *processOptions) newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: o.logLevel})).With("node", o.name)
}

func newRegistry(credentials *security.Credentials) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory, expirySeconds := promauto.With(registry), math.Inf(1)
	if expiry := credentials.GetExpiry(); !expiry.IsZero() {
		expirySeconds = float64(expiry.Unix())
	}
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "gossipmap_certificate_expiry_timestamp_seconds", Help: "Expiry of this node's certificate chain, or +Inf without credentials.",
	}).Set(expirySeconds)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "gossipmap_build_info", Help: "1, with the software version as a label.", ConstLabels: prometheus.Labels{"version": cli.GetVersion()},
	}).Set(1)
	return registry
}

func checkAddresses(credentials *security.Credentials, addresses ...string) error {
	for _, address := range addresses {
		if err := security.CheckAddress(address, credentials); err != nil {
			return err
		}
	}
	return nil
}

// openListener opens the address of the named flag, with TLS unless tlsConfig is nil.
func openListener(ctx context.Context, flagName, address string, tlsConfig *tls.Config) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flagName, err)
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

// serveHTTP serves handler until ctx ends.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := api.NewServer(handler, nil)
	server.ErrorLog = slog.NewLogLogger(logger.Handler(), slog.LevelWarn)
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}
