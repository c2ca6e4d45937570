package server

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gossipmap/gossip"
	"gossipmap/internal/directory"
	"gossipmap/internal/directory/optout"
	"gossipmap/protocol"
)

func addDirectoryFlags(flags *pflag.FlagSet, reader *directory.Reader, optOutFile *optout.File, capabilities protocol.Capabilities) {
	reader.Capabilities, optOutFile.Capabilities = capabilities, capabilities
	flags.StringVar(&reader.EntriesPath, "directory-entries", "", "`path` of the entries in a JSON object, or . for the object itself (default: peers)")
	flags.StringToStringVar(&reader.Fields, "directory-fields", nil, "`NAME=PATH` of the id, address, port, region and attributes in an entry")
	flags.BoolVar(&reader.IsComplete, "directory-complete", false, "state that a document that could be one page is the whole directory")
	flags.StringVar(&optOutFile.Path, "opt-out-file", "", "file with the ids, hosts and networks that are never dialed")
}

// NewDirectoryCommand returns the command that reads a directory as a coordinator would.
func NewDirectoryCommand(capabilities protocol.Capabilities) *cobra.Command {
	var reader directory.Reader
	var optOutFile optout.File
	command := &cobra.Command{Use: "directory PATH|URL", Short: "Check a peer directory, without a cluster and without dialing a peer", Args: cobra.ExactArgs(1)}
	addDirectoryFlags(command.Flags(), &reader, &optOutFile, capabilities)
	printsJSON := command.Flags().Bool("json", false, "print the entries as a directory in the default format")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		reader.Location = arguments[0]
		optOutEntries, err := optOutFile.ReadEntries()
		if err != nil {
			return err
		}
		listing, err := reader.ReadListing(command.Context(), optOutEntries)
		if err != nil {
			return err
		}
		if *printsJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(printedListing{splitDescriptions(listing.Peers), listing.Omissions, listing.UnmatchedOptOuts})
		} else {
			_, err = fmt.Fprint(command.OutOrStdout(), formatListing(listing))
		}
		if err == nil && len(listing.Peers) < 2 {
			err = fmt.Errorf("the directory lists %d peers, and a map needs at least 2", len(listing.Peers))
		}
		return err
	}
	return command
}

type printedListing struct {
	Peers            []gossip.DirectoryEntry   `json:"peers"`
	Omissions        gossip.DirectoryOmissions `json:"omissions"`
	UnmatchedOptOuts []string                  `json:"unmatched_opt_outs,omitempty"`
}

// splitDescriptions gives each address with its own description an entry, as a directory has it.
func splitDescriptions(entries []gossip.DirectoryEntry) (split []gossip.DirectoryEntry) {
	for _, entry := range entries {
		if entry.AlternateDescriptions == nil {
			split = append(split, entry)
			continue
		}
		for index := range 1 + len(entry.AlternateAddresses) {
			row, description := entry.SelectAddress(index), entry.GetDescription(index)
			row.Region, row.Attributes = description.Region, description.Attributes
			split = append(split, row)
		}
	}
	return split
}

func formatListing(listing *gossip.Directory) string {
	var text strings.Builder
	table, omissions := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0), listing.Omissions
	addRow := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) } // a strings.Builder cannot fail
	addRow("Peers\t%d", len(listing.Peers))
	if len(listing.Peers) > 0 {
		addRow("First peer\t%q at %q", listing.Peers[0].ID, listing.Peers[0].Address)
	}
	if addRow("Skipped entries\t%d", omissions.SkippedCount); omissions.SkippedCount > 0 {
		addRow("First skipped entry\t%s", omissions.SkipReason)
	}
	addRow("Merged entries\t%d\nOpted out\t%d", omissions.MergedCount, omissions.OptOutCount)
	for _, entry := range listing.UnmatchedOptOuts {
		addRow("Unmatched opt-out\t%q matches no peer", entry)
	}
	addRow("Oversized attributes\t%d", omissions.DroppedAttributeCount)
	for _, name := range omissions.AddressAttributes {
		addRow("Omitted attribute\t%q contains addresses; naming it in --directory-fields publishes it", name)
	}
	addRow("\nFIELD\tPEERS\tFIRST VALUE")
	peerCounts, firstValues := map[string]int{}, map[string]string{}
	for _, entry := range slices.Backward(listing.Peers) {
		if entry.Region != "" {
			peerCounts["region"], firstValues["region"] = peerCounts["region"]+1, entry.Region
		}
		for name, value := range entry.Attributes {
			peerCounts[name], firstValues[name] = peerCounts[name]+1, value
		}
	}
	for _, name := range slices.Sorted(maps.Keys(peerCounts)) {
		addRow("%q\t%d\t%.60q", name, peerCounts[name], firstValues[name])
	}
	_ = table.Flush()
	return text.String()
}
