// Package server holds the commands that run a coordinator or a prober.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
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

// identity holds the flags that name a process and its credentials.
type identity struct {
	name, credentialsDirectory string
}

func (i *identity) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&i.name, "name", "", "unique name of this process (required)")
	command.Flags().StringVar(&i.credentialsDirectory, "credentials", "", "directory with this process's certificate; required off loopback")
	cobra.CheckErr(command.MarkFlagRequired("name"))
}

func (i *identity) loadCredentials(role security.Role) (*security.Credentials, error) {
	credentials, err := security.Load(i.credentialsDirectory)
	if err != nil {
		return nil, err
	}
	return credentials, credentials.CheckIdentity(role, i.name)
}

func (i *identity) newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)).With("node", i.name)
}

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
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
