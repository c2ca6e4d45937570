package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/ethereum/go-ethereum/core"
	"github.com/spf13/cobra"

	"gossipmap/geth/chain"
	"gossipmap/geth/devp2p"
	"gossipmap/protocol"
	"gossipmap/server"
)

// newProberCommand returns a prober that exits with an error if the coordinator has another secret,
// because no sweep can then succeed.
func newProberCommand() *cobra.Command {
	var dialer cancellingDialer
	command := server.NewProberCommand(func(_, _ string) (protocol.Dialer, error) { return dialer, nil })
	readSecret := addRequiredSecretFlag(command)
	genesisPath := command.Flags().String("genesis", "", "genesis file of the private network (required)")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
	runProber := command.RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		secret, err := readSecret()
		if err != nil {
			return err
		}
		privateChain, err := loadChain(*genesisPath, secret)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(command.Context())
		defer cancel(nil)
		command.SetContext(ctx)
		dialer = cancellingDialer{Dialer: devp2p.NewDialer(privateChain, command.Flag("name").Value.String()), cancel: cancel}
		err = runProber(command, arguments)
		if cause := context.Cause(ctx); errors.Is(cause, chain.ErrAccountNotFunded) {
			return cause
		}
		return err
	}
	return command
}

func loadChain(genesisPath string, secret []byte) (*chain.Chain, error) {
	var genesis core.Genesis
	document, err := os.ReadFile(genesisPath)
	if err == nil {
		err = json.Unmarshal(document, &genesis)
	}
	if err != nil {
		return nil, fmt.Errorf("--genesis %s: %w", genesisPath, err)
	}
	return chain.New(&genesis, secret)
}

// cancellingDialer cancels the prober's context if its secret differs from that of the sweep.
type cancellingDialer struct {
	*devp2p.Dialer
	cancel context.CancelCauseFunc
}

func (d cancellingDialer) ConfigureSweep(parameters []byte) error {
	return d.checkFunding(d.Dialer.ConfigureSweep(parameters))
}

func (d cancellingDialer) checkFunding(err error) error {
	if errors.Is(err, chain.ErrAccountNotFunded) {
		d.cancel(err)
	}
	return err
}
