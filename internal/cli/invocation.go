package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"gossipmap/client"
	"gossipmap/internal/platform/security"
	"gossipmap/snapshot"
)

// defaultAPIAddress is the default of the coordinator's --api-listen.
const defaultAPIAddress = "127.0.0.1:7400"

// invocation is one run of a client command.
type invocation struct {
	client         *client.Client
	arguments      []string
	stdout, stderr io.Writer
	printsJSON     bool
	// withdrawals holds those that coordinators have reported, by snapshot number.
	withdrawals     map[uint64]snapshot.Withdrawal
	withdrawalMutex sync.Mutex
	// warnings is the set of messages that warnOnce has printed.
	warnings sync.Map
}

// newClientCommand returns a command with the flags that all clients share.
func newClientCommand(usage, summary string, checkArguments cobra.PositionalArgs, run func(context.Context, *invocation) error) *cobra.Command {
	var credentialsDirectory string
	call := &invocation{withdrawals: map[uint64]snapshot.Withdrawal{}}
	config := client.Config{HandleWithdrawal: call.reportWithdrawal, HandleWarning: call.warnOnce}
	command := &cobra.Command{Use: usage, Short: summary, Args: addUsageToError(checkArguments)}
	flags := command.Flags()
	flags.StringSliceVar(&config.URLs, "api", []string{defaultAPIAddress}, "API addresses or URLs of the coordinators")
	flags.StringVar(&credentialsDirectory, "credentials", "", "directory with ca.pem and admin.token or read.token")
	flags.StringVar(&config.Token, "token", "", "bearer token, in place of the one in --credentials")
	flags.DurationVar(&config.Timeout, "timeout", client.DefaultTimeout, "how long a coordinator may be silent before the next is tried")
	flags.BoolVar(&call.printsJSON, "json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		credentials, err := security.LoadClient(credentialsDirectory)
		if err != nil {
			return err
		}
		config.TLS, config.Token = credentials.TLS, cmp.Or(config.Token, credentials.Token)
		if call.client, err = client.New(config); err != nil {
			return err
		}
		defer call.client.Close()
		call.arguments, call.stdout, call.stderr = arguments, command.OutOrStdout(), command.ErrOrStderr()
		err = run(command.Context(), call)
		if errors.Is(err, syscall.ECONNREFUSED) && config.URLs[0] == defaultAPIAddress {
			return fmt.Errorf("%w; set --api or GOSSIPMAP_API to a running coordinator", err)
		}
		return err
	}
	return command
}

func (call *invocation) warnOnce(message string) {
	if _, isRepeated := call.warnings.LoadOrStore(message, nil); !isRepeated {
		fmt.Fprintln(call.stderr, "Warning:", message)
	}
}

// reportWithdrawal warns once of each nonzero withdrawal.
func (call *invocation) reportWithdrawal(number uint64, withdrawal snapshot.Withdrawal) {
	call.withdrawalMutex.Lock()
	defer call.withdrawalMutex.Unlock()
	if withdrawal.Reason != "" && call.withdrawals[number] != withdrawal {
		call.withdrawals[number] = withdrawal
		fmt.Fprintf(call.stderr, "Warning: snapshot %d was withdrawn at %s: %q\n", number, formatTime(withdrawal.At.Time()), withdrawal.Reason)
	}
}

func addUsageToError(checkArguments cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if err := checkArguments(command, arguments); err != nil {
			return fmt.Errorf("%w; usage: %s", err, command.UseLine())
		}
		return nil
	}
}

// getOptionalArgument returns the only argument, or "latest" without one.
func (call *invocation) getOptionalArgument() string {
	if len(call.arguments) == 0 {
		return latestReference
	}
	return call.arguments[0]
}
