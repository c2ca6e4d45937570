package status

import "errors"

// ErrOptOutListed means that an opt-out entry was not removed, because a coordinator's file has it.
var ErrOptOutListed = errors.New("the entry is still in an opt-out file")

// OptOutList is the cluster's opt-out list.
type OptOutList struct {
	// Entries are sorted by their text.
	Entries []OptOut `json:"entries"`
	// FileErrors says, by coordinator, why its file is invalid. Any error refuses sweeps.
	FileErrors map[string]string `json:"file_errors,omitempty"`
}

// OptOut is an id, an address, a host or a network that a coordinator has read from its opt-out file.
type OptOut struct {
	Entry string `json:"entry"`
	// ListedBy names the coordinators whose files still have the entry.
	ListedBy []string `json:"listed_by,omitempty"`
	// Unmatched is true if the entry matched no peer in the latest reading of the directory.
	Unmatched bool `json:"unmatched"`
}

// OptOutSummary is the part of an OptOutList in the cluster's status.
type OptOutSummary struct {
	EntryCount     int `json:"entry_count"`
	UnmatchedCount int `json:"unmatched_count"`
	// UnmatchedEntries needs the admin token, because entries can be addresses.
	UnmatchedEntries []string          `json:"unmatched_entries,omitempty"`
	FileErrors       map[string]string `json:"file_errors,omitempty"`
}

// GetSummary returns the summary with UnmatchedEntries.
func (l OptOutList) GetSummary() OptOutSummary {
	summary := OptOutSummary{EntryCount: len(l.Entries), FileErrors: l.FileErrors}
	for _, optOut := range l.Entries {
		if optOut.Unmatched {
			summary.UnmatchedCount, summary.UnmatchedEntries = summary.UnmatchedCount+1, append(summary.UnmatchedEntries, optOut.Entry)
		}
	}
	return summary
}
