package cli

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"gossipmap/client"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

const latestReference = "latest"

// parseSnapshotNumber reports whether reference names a snapshot on the cluster.
// Any other reference is a file path.
func parseSnapshotNumber(reference string) (uint64, bool) {
	if reference == latestReference {
		return client.Latest, true
	}
	number, err := strconv.ParseUint(reference, 10, 64)
	return number, err == nil && number > 0
}

func addSnapshotFlag(command *cobra.Command, reference *string) {
	command.Flags().StringVar(reference, "snapshot", latestReference, "snapshot number, latest, or a downloaded JSON file")
}

func explainOpenError(reference string, err error) error {
	return fmt.Errorf("%q is not a positive snapshot number, latest or a readable file: %w", reference, err)
}

// loadIndex downloads or reads a whole snapshot.
func (call *invocation) loadIndex(ctx context.Context, reference string) (*query.Index, error) {
	return call.decodeIndex(ctx, reference, snapshot.Decode)
}

func (call *invocation) decodeIndex(ctx context.Context, reference string, decode func([]byte) (*snapshot.Snapshot, error)) (*query.Index, error) {
	document, err := call.readDocument(ctx, reference)
	if err != nil {
		return nil, err
	}
	content, err := decode(document)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", reference, err)
	}
	index := query.NewIndex(content)
	if _, isRemote := parseSnapshotNumber(reference); isRemote {
		call.withdrawalMutex.Lock()
		defer call.withdrawalMutex.Unlock()
		return index.WithWithdrawal(call.withdrawals[content.Number]), nil
	}
	return index, nil
}

func (call *invocation) readDocument(ctx context.Context, reference string) ([]byte, error) {
	if number, isRemote := parseSnapshotNumber(reference); isRemote {
		return call.client.DownloadSnapshot(ctx, number)
	}
	document, err := os.ReadFile(reference)
	if err != nil {
		return nil, explainOpenError(reference, err)
	}
	return document, nil
}

// runQuery asks the cluster if reference is a number, and evaluates locally if it is a file.
func runQuery[Result any](
	ctx context.Context, call *invocation, reference string,
	queryCluster func(number uint64) (Result, error), queryFile func(*query.Index) (Result, error),
) (result Result, err error) {
	if number, isRemote := parseSnapshotNumber(reference); isRemote {
		return queryCluster(number)
	}
	index, err := call.loadIndex(ctx, reference)
	if err != nil {
		return result, err
	}
	return queryFile(index)
}
