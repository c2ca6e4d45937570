package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"

	"gossipmap/internal/status"
	"gossipmap/snapshot"
)

// WithdrawSnapshot marks a snapshot as withdrawn, or replaces the reason. number must not be Latest.
func (c *Client) WithdrawSnapshot(ctx context.Context, number uint64, reason string) error {
	body := map[string]string{"reason": reason}
	return c.send(ctx, request{method: http.MethodPut, path: getSnapshotPath(number) + "/withdrawal", body: body}, io.Discard)
}

var errUnconfirmed = errors.New("no quorum has confirmed whether the snapshot is withdrawn")

// listElements returns the values of a header, which a proxy can join.
func listElements(header http.Header, name string) []string {
	return strings.Fields(strings.ReplaceAll(strings.Join(header.Values(name), " "), ",", " "))
}

// reportWithdrawals returns errUnconfirmed if the coordinator may lack a withdrawal, unless r accepts that.
// It accepts no unconfirmed response that lacks a withdrawal of an earlier response.
func (c *Client) reportWithdrawals(header http.Header, r request) error {
	withdrawals, isWithdrawn := map[uint64]snapshot.Withdrawal{}, map[string]bool{}
	for _, element := range listElements(header, status.WithdrawalHeader) {
		number, withdrawal, err := status.ParseWithdrawal(element)
		if err != nil {
			return fmt.Errorf("header %s is %q: %w", status.WithdrawalHeader, element, err)
		}
		withdrawals[number], isWithdrawn[formatNumber(number)] = withdrawal, true
		c.withdrawalReasons.Store(formatNumber(number), withdrawal.Reason)
	}
	unconfirmed := listElements(header, status.UnconfirmedHeader)
	for _, number := range unconfirmed {
		if reason, wasWithdrawn := c.withdrawalReasons.Load(number); wasWithdrawn && !isWithdrawn[number] {
			return fmt.Errorf("snapshot %s is withdrawn with the reason %q, and this coordinator lacks that withdrawal", number, reason)
		}
	}
	if len(unconfirmed) > 0 {
		if !r.acceptsUnconfirmed {
			return errUnconfirmed
		}
		c.handleWarning("snapshot " + strings.Join(unconfirmed, ", ") + " may have been withdrawn: its status is unconfirmed, because no coordinator that answered has a quorum")
	}
	for _, number := range slices.Sorted(maps.Keys(withdrawals)) {
		if c.handleWithdrawal != nil {
			c.handleWithdrawal(number, withdrawals[number])
		} else {
			slog.Warn("the snapshot is withdrawn", "snapshot", number, "reason", withdrawals[number].Reason)
		}
	}
	return nil
}
