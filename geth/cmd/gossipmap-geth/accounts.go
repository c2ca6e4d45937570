package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"gossipmap/geth/chain"
)

// defaultAccountCount batches of 7 transactions fit in the 5,120 pending slots of
// a default pool, so they cause no eviction.
const defaultAccountCount = 700

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{Use: "genesis", Short: "Print a genesis that funds the probers' accounts", Args: cobra.NoArgs}
	var accountCount int
	addAccountsFlag(command, &accountCount)
	readSecret := addRequiredSecretFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		secret, err := readSecret()
		if err != nil {
			return err
		}
		generated, err := chain.Generate(secret, accountCount)
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(generated.Genesis)
	}
	return command
}

func newAccountsCommand() *cobra.Command {
	command := &cobra.Command{Use: "accounts", Short: "Print the addresses of the probers' accounts, to fund them on a running chain", Args: cobra.NoArgs}
	var accountCount int
	addAccountsFlag(command, &accountCount)
	readSecret := addRequiredSecretFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		secret, err := readSecret()
		if err != nil {
			return err
		}
		keyring, err := chain.NewKeyring(secret)
		if err != nil {
			return err
		}
		addresses, err := keyring.ListAddresses(accountCount)
		for _, address := range addresses {
			if _, err := fmt.Fprintln(command.OutOrStdout(), address); err != nil {
				return err
			}
		}
		return err
	}
	return command
}

func addAccountsFlag(command *cobra.Command, accountCount *int) {
	command.Flags().IntVar(accountCount, "accounts", defaultAccountCount, "number of accounts; each batch uses one")
}

func addRequiredSecretFlag(command *cobra.Command) func() ([]byte, error) {
	readSecret := addSecretFlag(command)
	cobra.CheckErr(command.MarkFlagRequired("account-secret-file"))
	return readSecret
}

// addSecretFlag adds --account-secret-file and returns the function that reads that file.
func addSecretFlag(command *cobra.Command) func() ([]byte, error) {
	path := command.Flags().String("account-secret-file", "", "file with the secret from which account keys derive")
	return func() ([]byte, error) {
		secret, err := os.ReadFile(*path)
		if err != nil {
			return nil, fmt.Errorf("--account-secret-file: %w", err)
		}
		return bytes.TrimSpace(secret), nil
	}
}
