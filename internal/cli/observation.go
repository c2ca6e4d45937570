package cli

import (
	"context"

	"github.com/spf13/cobra"

	"gossipmap/internal/measurement"
)

func newObservationCommand() *cobra.Command {
	return newClientCommand("observation ID", "Print a saved observation as JSON", cobra.ExactArgs(1), runObservation)
}

func runObservation(ctx context.Context, call *invocation) error {
	observation, err := call.client.GetObservation(ctx, measurement.ObservationID(call.arguments[0]))
	if err != nil {
		return err
	}
	return call.printJSON(observation)
}
