package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"gossipmap/internal/directory"
	"gossipmap/internal/serve/query"
)

// attributeFlags select an optional file of further peer attributes.
type attributeFlags struct{ path, keyColumn string }

func (f *attributeFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "attributes-file", "", "CSV file with a column of peer IDs and further peer attributes")
	command.Flags().StringVar(&f.keyColumn, "key-column", "id", "column of --attributes-file that holds the peer IDs")
}

// applyFile returns index with the attributes of the file, if there is one.
func (f *attributeFlags) applyFile(call *invocation, index *query.Index) (*query.Index, error) {
	if f.path == "" {
		return index, nil
	}
	file, err := os.Open(f.path)
	if err != nil {
		return nil, fmt.Errorf("--attributes-file: %w", err)
	}
	defer file.Close()
	attributes, err := directory.ReadAttributeFile(file, f.keyColumn)
	if err != nil {
		return nil, fmt.Errorf("%s with --key-column %s: %w", f.path, f.keyColumn, err)
	}
	index, unlistedIDs, err := index.WithAttributes(attributes)
	if len(unlistedIDs) > 0 {
		fmt.Fprintf(call.stderr, "Warning: the snapshot does not list %d of the %d ids in %s, such as %q\n",
			len(unlistedIDs), len(attributes), f.path, unlistedIDs[0])
	}
	return index, err
}
