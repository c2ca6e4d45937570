package cli

import (
	"context"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/query"
)

// newPeriodCommand returns a client command with the flags --since and --until.
func newPeriodCommand(usage, summary string, checkArguments cobra.PositionalArgs, run func(context.Context, *invocation, query.Period) error) *cobra.Command {
	var since, until string
	command := newClientCommand(usage, summary, checkArguments, func(ctx context.Context, call *invocation) error {
		period, err := query.ParsePeriod(since, until)
		if err != nil {
			return err
		}
		return run(ctx, call, period)
	})
	command.Flags().StringVar(&since, "since", "", "first `DATE` (2027-01-31, in UTC) or RFC 3339 time to include")
	command.Flags().StringVar(&until, "until", "", "last `DATE` or time to include")
	return command
}
