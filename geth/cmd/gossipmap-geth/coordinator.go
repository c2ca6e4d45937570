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

// baseQuietTime exceeds the period of rounds without --max-link-stall, which is about 55 s at a block time of 12 s.
const baseQuietTime = 75 * time.Second

// baseClaimTime covers the spread of a claim to another cluster's node and back, without --max-link-stall.
const baseClaimTime = 10 * time.Second

// defaultMaxGas covers 190 rounds under Osaka, and 60 under Amsterdam.
const defaultMaxGas = 60_000_000

// getCapabilities selects cut layers instead of exclusive channels, because a pending transaction never expires.
func getCapabilities() protocol.Capabilities {
	return protocol.Capabilities{CutLayers: true, ResolveAddress: devp2p.ResolveAddress, GetPeerKey: devp2p.GetPeerKey, ParseKey: devp2p.ParseKey}
}

var errMissingRPCURL = errors.New("the leader has no --rpc-url, without which a sweep can neither find unused accounts nor settle them")

// refusingPreparer refuses every sweep, so that a coordinator without --rpc-url still serves its maps.
type refusingPreparer struct{}

func (refusingPreparer) PrepareSweep(context.Context) (protocol.Preparation, error) {
	return protocol.Preparation{}, errMissingRPCURL
}

func (refusingPreparer) PrepareRound(context.Context, protocol.Preparation, int) (protocol.Preparation, error) {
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
		maxLinkStall, err := command.Flags().GetDuration("max-link-stall")
		if err != nil {
			return nil, err
		}
		config.QuietTime, config.ClaimTime = baseQuietTime+2*maxLinkStall, baseClaimTime+maxLinkStall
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
