package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"gossipmap/geth/chain"
)

// defaultAccountCount makes it unlikely that two clusters with one secret claim the same account.
const defaultAccountCount = 700

func newGenesisCommand() *cobra.Command {
	return newPrintCommand("genesis", "Print a genesis that funds the probers' accounts", printGenesis)
}

func newAccountsCommand() *cobra.Command {
	return newPrintCommand("accounts", "Print the addresses of the probers' accounts, to fund them on a running chain", printAddresses)
}

func newPrintCommand(name, summary string, printOutput func(output io.Writer, secret []byte, accountCount int) error) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	var accountCount int
	addAccountsFlag(command, &accountCount)
	readSecret := addRequiredSecretFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		secret, err := readSecret()
		if err != nil {
			return err
		}
		return printOutput(command.OutOrStdout(), secret, accountCount)
	}
	return command
}

func printGenesis(output io.Writer, secret []byte, accountCount int) error {
	generated, err := chain.Generate(secret, accountCount)
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(generated.Genesis)
}

func printAddresses(output io.Writer, secret []byte, accountCount int) error {
	keyring, err := chain.NewKeyring(secret)
	if err != nil {
		return err
	}
	addresses, err := keyring.ListAddresses(accountCount)
	for _, address := range addresses {
		if _, err := fmt.Fprintln(output, address); err != nil {
			return err
		}
	}
	return err
}

func addAccountsFlag(command *cobra.Command, accountCount *int) {
	command.Flags().IntVar(accountCount, "accounts", defaultAccountCount, "number of accounts; a sweep draws 3 funded ones")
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
