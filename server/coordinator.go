package server

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"gossipmap/internal/cli"
	"gossipmap/internal/coordinator"
	"gossipmap/internal/directory"
	"gossipmap/internal/directory/optout"
	"gossipmap/internal/leader"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/api"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
	"gossipmap/protocol"
)

const (
	defaultAPIAddress    = "127.0.0.1:7400"
	defaultProberAddress = "127.0.0.1:7401"
)

type coordinatorOptions struct {
	processOptions
	config                    coordinator.Config
	replica                   replica.Config
	apiAddress, proberAddress string
	directory                 directory.Reader
	optOutFile                optout.File
	leaderConfig              *leader.Config
	newPreparer               func() (protocol.Preparer, error)
	publicRead                bool
}

// NewCoordinatorCommand returns the command that runs a coordinator. newPreparer may
// be nil, and may return nil.
func NewCoordinatorCommand(capabilities protocol.Capabilities, newPreparer func() (protocol.Preparer, error)) *cobra.Command {
	o := coordinatorOptions{newPreparer: newPreparer}
	command := &cobra.Command{
		Use:   "coordinator",
		Short: "Run a coordinator",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return o.run(command) },
	}
	o.addFlags(command)
	flags := command.Flags()
	o.leaderConfig = leader.NewConfig(flags, capabilities)
	flags.StringVar(&o.replica.DataDirectory, "data-directory", "", "directory of the replicated store (required)")
	flags.StringToStringVar(&o.replica.Members, "members", nil, "NAME=HOST:PORT Raft addresses of all coordinators (required)")
	flags.StringVar(&o.replica.ListenAddress, "raft-listen", "", "address for other coordinators (default: this member's address in --members)")
	flags.BoolVar(&o.replica.TrustDisk, "trust-disk", false, "skip the restart check once; see docs/storage.md for when that is safe")
	flags.StringVar(&o.proberAddress, "prober-listen", defaultProberAddress, "address for probers")
	flags.StringVar(&o.apiAddress, "api-listen", defaultAPIAddress, "address of the HTTP API and the web page")
	flags.StringVar(&o.config.APIURL, "api-url", "", "URL at which other coordinators reach the API (default: from --api-listen)")
	flags.BoolVar(&o.leaderConfig.Provenance.Simulated, "simulated-network", false, "record in snapshots that the measured network is not a real one")
	flags.BoolVar(&o.publicRead, "public-read", false, "serve maps without a token")
	flags.StringVar(&o.directory.Location, "directory-url", "", "URL or path of the peer directory, in JSON or CSV (required)")
	addDirectoryFlags(flags, &o.directory, &o.optOutFile, capabilities)
	for _, name := range []string{"data-directory", "members", "directory-url"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (o *coordinatorOptions) run(command *cobra.Command) error {
	credentials, err := o.loadCredentials(security.RoleCoordinator)
	if err != nil {
		return err
	}
	if err := o.resolveConfig(); err != nil {
		return err
	}
	o.replica.ListenAddress = cmp.Or(o.replica.ListenAddress, o.replica.Members[o.name])
	if o.replica.ListenAddress == "" {
		return errors.New("--members does not contain --name " + o.name)
	}
	addresses := slices.AppendSeq([]string{o.apiAddress, o.proberAddress, o.replica.ListenAddress}, maps.Values(o.replica.Members))
	if err := checkAddresses(credentials, addresses...); err != nil {
		return err
	}
	if o.config.APIURL != "" {
		if err := credentials.GetAccess(o.publicRead).CheckAPIURL(o.config.APIURL); err != nil {
			return err
		}
	}
	o.replica.Name, o.replica.Logger = o.name, o.newLogger(command)
	o.replica.ServerTLS, o.replica.ClientTLS = credentials.ServerTLS(security.RoleCoordinator), credentials.ClientTLS()
	node, err := replica.Open(o.replica)
	if err != nil {
		return err
	}
	if err = o.serve(command, node, credentials); command.Context().Err() != nil {
		err = nil // a signal requested the shutdown
	}
	return errors.Join(cmp.Or(node.Err(), err), node.Close())
}

func (o *coordinatorOptions) resolveConfig() (err error) {
	if err := cmp.Or(o.directory.Validate(), o.optOutFile.Validate()); err != nil {
		return err
	}
	o.config.Config = *o.leaderConfig
	o.config.Provenance.SoftwareVersion, o.config.DirectoryLocation = cli.GetVersion(), o.directory.Location
	o.config.OpenDirectory = func() coordinator.DirectoryReader { return new(o.directory).ReadListing }
	o.config.ReadOptOutFile = o.optOutFile.ReadEntries
	if o.newPreparer != nil {
		o.config.Preparer, err = o.newPreparer()
	}
	return cmp.Or(err, o.config.Resolve())
}

func (o *coordinatorOptions) serve(command *cobra.Command, node *replica.Node, credentials *security.Credentials) error {
	group, ctx := errgroup.WithContext(command.Context())
	apiListener, err := openListener(ctx, "api-listen", o.apiAddress, credentials.APITLS())
	if err != nil {
		return err
	}
	proberListener, err := openListener(ctx, "prober-listen", o.proberAddress, credentials.ServerTLS(security.RoleProber))
	if err != nil {
		return errors.Join(err, apiListener.Close())
	}
	o.config.APIURL = cmp.Or(o.config.APIURL, buildAPIURL(apiListener.Addr().String(), o.replica.Members[o.name], credentials != nil))
	store, registry, logger := archive.New(node), newRegistry(credentials), o.replica.Logger
	member := coordinator.New(o.config, node, store, logger, registry)
	handler := api.NewHandler(api.Config{
		Archive: store, Node: node, Controller: member, Access: credentials.GetAccess(o.publicRead), Metrics: registry, Logger: logger,
	})
	logger.Info("coordinator started", "version", cli.GetVersion(), "api_url", o.config.APIURL, "prober_address", proberListener.Addr().String())
	group.Go(func() error { return serveHTTP(ctx, apiListener, handler, logger) })
	group.Go(func() error { return member.Run(ctx, proberListener) })
	return group.Wait()
}

// buildAPIURL returns the URL of listenAddress. If that is a wildcard, it takes
// the host of memberAddress, which the other coordinators are known to reach.
func buildAPIURL(listenAddress, memberAddress string, usesTLS bool) string {
	host, port, _ := net.SplitHostPort(listenAddress) // both addresses are validated
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(memberAddress)
	}
	if usesTLS {
		return "https://" + net.JoinHostPort(host, port)
	}
	return "http://" + net.JoinHostPort(host, port)
}
