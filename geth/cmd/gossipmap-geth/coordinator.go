package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"gossipmap/geth/devp2p"
	"gossipmap/geth/wallet"
	"gossipmap/protocol"
	"gossipmap/server"
)

// maxLinkDelay allows for an announced transaction, which crosses its link 3 times and waits in queues.
const maxLinkDelay = 5 * time.Second

// baseQuietTime exceeds the period of batches without --max-link-stall, which is at most about 21 s.
const baseQuietTime = 25 * time.Second

// baseClaimTime covers the spread of a claim to another cluster's node and back, without --max-link-stall.
const baseClaimTime = 10 * time.Second

// defaultMaxGas pays for about 260 batches of the largest size.
const defaultMaxGas = 60_000_000

// getCapabilities selects receipts instead of exclusive channels, because a pending transaction never expires.
func getCapabilities() protocol.Capabilities {
	return protocol.Capabilities{
		Receipts: true, RelayModel: "push-or-announce", MaxLinkDelay: maxLinkDelay, ResolveAddress: devp2p.ResolveAddress, GetPeerKey: devp2p.GetPeerKey,
		ParseKey: devp2p.ParseKey,
	}
}

var errMissingRPCURL = errors.New("the leader has no --rpc-url, without which a sweep can neither find unused accounts nor settle them")

// refusingPreparer refuses every sweep, so that a coordinator without --rpc-url still serves its maps.
type refusingPreparer struct{}

func (refusingPreparer) PrepareSweep(context.Context) (protocol.Preparation, error) {
	return protocol.Preparation{}, errMissingRPCURL
}

func (refusingPreparer) ResumeSweep(saved protocol.Preparation) (protocol.Preparation, error) {
	return saved, errMissingRPCURL
}

func (refusingPreparer) CheckSweep(context.Context) error  { return errMissingRPCURL }
func (refusingPreparer) FinishSweep(context.Context) error { return errMissingRPCURL }

func newCoordinatorCommand() *cobra.Command {
	var (
		command    *cobra.Command
		config     wallet.Config
		readSecret func() ([]byte, error)
	)
	command = server.NewCoordinatorCommand(getCapabilities(), func() (protocol.Preparer, error) {
		if config.URL == "" {
			if flags := command.Flags(); flags.Changed("min-tip") || flags.Changed("settlement-tip") || flags.Changed("max-gas") {
				return nil, errors.New("--min-tip, --settlement-tip and --max-gas require --rpc-url")
			}
			return refusingPreparer{}, nil
		}
		secret, err := readSecret()
		if err != nil {
			return nil, err
		}
		if config.MaxLinkStall, err = command.Flags().GetDuration("max-link-stall"); err != nil {
			return nil, err
		}
		config.QuietTime, config.ClaimTime = baseQuietTime+config.MaxLinkStall, baseClaimTime+config.MaxLinkStall
		return wallet.New(config, secret)
	})
	readSecret = addSecretFlag(command)
	addAccountsFlag(command, &config.AccountCount)
	flags := command.Flags()
	flags.StringVar(&config.URL, "rpc-url", "", "JSON-RPC endpoint of a node, for nonces, prices and settlement (required for sweeps)")
	flags.Uint64Var(&config.MinTip, "min-tip", 1, "highest --txpool.pricelimit of any node, in wei")
	flags.Uint64Var(&config.SettlementTip, "settlement-tip", 0, "lowest tip that miners accept, in wei (default: the node's suggestion)")
	flags.Uint64Var(&config.MaxGas, "max-gas", defaultMaxGas, "refuse a sweep before it needs more gas; 0 removes the limit")
	return command
}
