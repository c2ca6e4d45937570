package main

import (
	"fmt"

	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/spf13/cobra"

	"gossipmap/geth/chain"
)

func newEnodesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enodes PROBER_NAME...",
		Short: "Print the enode URLs with which nodes accept the probers as trusted peers",
		Args:  cobra.MinimumNArgs(1),
	}
	readSecret := addRequiredSecretFlag(command)
	command.RunE = func(_ *cobra.Command, names []string) error {
		secret, err := readSecret()
		if err != nil {
			return err
		}
		keyring, err := chain.NewKeyring(secret)
		if err != nil {
			return err
		}
		for _, name := range names {
			if _, err := fmt.Fprintln(command.OutOrStdout(), enode.NewV4(&keyring.GetNodeKey(name).PublicKey, nil, 0, 0).URLv4()); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
