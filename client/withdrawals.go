package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"

	"gossipmap/internal/serve/status"
)

// WithdrawSnapshot marks a snapshot as withdrawn, or replaces the reason. number must not be Latest.
func (c *Client) WithdrawSnapshot(ctx context.Context, number uint64, reason string) error {
	body := map[string]string{"reason": reason}
	return c.send(ctx, request{method: http.MethodPut, path: getSnapshotPath(number) + "/withdrawal", body: body}, io.Discard)
}

var errUnconfirmed = errors.New("no quorum has confirmed whether the snapshot is withdrawn")

// reportWithdrawals returns errUnconfirmed if the coordinator may lack a withdrawal, unless r accepts that.
func (c *Client) reportWithdrawals(header http.Header, r request) error {
	if numbers := strings.Join(header.Values(status.UnconfirmedHeader), ", "); numbers != "" {
		if !r.acceptsUnconfirmed {
			return errUnconfirmed
		}
		c.handleWarning("snapshot " + numbers + " may have been withdrawn: its status is unconfirmed, because no coordinator that answered has a quorum")
	}
	for _, value := range header.Values(status.WithdrawalHeader) {
		for element := range strings.SplitSeq(value, ",") { // a proxy can join the values
			number, withdrawal, err := status.ParseWithdrawal(strings.TrimSpace(element))
			switch {
			case err != nil:
				return fmt.Errorf("header %s is %q: %w", status.WithdrawalHeader, value, err)
			case c.handleWithdrawal != nil:
				c.handleWithdrawal(number, withdrawal)
			default:
				slog.Warn("the snapshot is withdrawn", "snapshot", number, "reason", withdrawal.Reason)
			}
		}
	}
	return nil
}
