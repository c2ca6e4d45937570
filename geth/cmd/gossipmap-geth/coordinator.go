package main

import (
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

// getCapabilities selects receipts instead of exclusive channels, because a pending transaction never expires.
func getCapabilities() protocol.Capabilities {
	return protocol.Capabilities{Receipts: true, RelayModel: "push-or-announce", MaxLinkDelay: maxLinkDelay, ResolveAddress: devp2p.ResolveAddress}
}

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
			return nil, nil
		}
		secret, err := readSecret()
		if err != nil {
			return nil, err
		}
		return wallet.New(config, secret)
	})
	readSecret = addSecretFlag(command)
	addAccountsFlag(command, &config.AccountCount)
	flags := command.Flags()
	flags.StringVar(&config.URL, "rpc-url", "", "JSON-RPC endpoint of a node, for nonces, prices and settlement (default: use each genesis account once)")
	flags.Uint64Var(&config.MinTip, "min-tip", 1, "highest --txpool.pricelimit of any node, in wei")
	flags.Uint64Var(&config.SettlementTip, "settlement-tip", 0, "lowest tip that miners accept, in wei (default: the node's suggestion)")
	flags.Uint64Var(&config.MaxGas, "max-gas", 0, "refuse a sweep before it needs more gas (default: no limit)")
	return command
}
