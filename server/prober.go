package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"gossipmap/internal/platform/security"
	"gossipmap/internal/prober/daemon"
	"gossipmap/protocol"
)

// NewProberCommand returns the command that runs a prober on the peer protocol of newDialer.
func NewProberCommand(newDialer func(name, region string) (protocol.Dialer, error)) *cobra.Command {
	var options proberOptions
	command := &cobra.Command{
		Use:   "prober",
		Short: "Run a prober",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.config.PeerDialer, err = newDialer(options.name, options.config.Region); err != nil {
				return err
			}
			return options.run(command)
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.config.Region, "region", "", "region of this machine, as the directory names it (required)")
	flags.StringSliceVar(&options.config.Coordinators, "coordinators", []string{defaultProberAddress}, "--prober-listen addresses of all coordinators")
	flags.StringVar(&options.config.SpoolDirectory, "spool-directory", "", "directory for unacknowledged observations (required)")
	flags.StringVar(&options.metricsAddress, "metrics-listen", "", "address for /metrics, /healthz and /readyz (default: none)")
	cobra.CheckErr(command.MarkFlagRequired("region"))
	cobra.CheckErr(command.MarkFlagRequired("spool-directory"))
	return command
}

type proberOptions struct {
	processOptions
	config         daemon.Config
	metricsAddress string
}

func (o *proberOptions) run(command *cobra.Command) error {
	credentials, err := o.loadCredentials(security.RoleProber)
	if err != nil {
		return err
	}
	if err := checkAddresses(credentials, o.config.Coordinators...); err != nil {
		return err
	}
	// Connections to followers are idle. Keepalives replace one that a power loss left half open.
	dialer := &net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 15}}
	registry := newRegistry(credentials)
	o.config.Name, o.config.Logger, o.config.Metrics, o.config.CoordinatorDialer = o.name, o.newLogger(command), registry, dialer
	if tlsConfig := credentials.ClientTLS(); tlsConfig != nil {
		o.config.CoordinatorDialer = &tls.Dialer{NetDialer: dialer, Config: tlsConfig}
	}
	prober, err := daemon.New(o.config)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(command.Context())
	if o.metricsAddress != "" {
		if err := checkAddresses(credentials, o.metricsAddress); err != nil {
			return err
		}
		listener, err := openListener(ctx, "metrics-listen", o.metricsAddress, credentials.APITLS())
		if err != nil {
			return err
		}
		group.Go(func() error {
			return serveHTTP(ctx, listener, newProberHandler(prober, registry, credentials.GetAccess(false)), o.config.Logger)
		})
	}
	prober.Run(ctx)
	return group.Wait()
}

func newProberHandler(prober *daemon.Daemon, gatherer prometheus.Gatherer, access security.Access) http.Handler {
	metrics := promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if !prober.IsReady() {
			http.Error(writer, "no session with a leader", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		if err := access.Authorize(request, security.PermissionRead); err != nil {
			http.Error(writer, err.Error(), http.StatusUnauthorized)
			return
		}
		metrics.ServeHTTP(writer, request)
	})
	return mux
}
