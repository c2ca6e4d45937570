package status

import (
	"errors"
	"net/url"
	"strconv"

	"gossipmap/snapshot"
)

// WithdrawalHeader is the response header that lists the withdrawn snapshots that a request names.
const WithdrawalHeader = "Gossipmap-Withdrawn"

// UnconfirmedHeader is the response header that lists the numbers of the snapshots that a request
// names, and for which no quorum has confirmed whether they are withdrawn.
const UnconfirmedHeader = "Gossipmap-Withdrawal-Unconfirmed"

// FormatWithdrawal returns one element of WithdrawalHeader. It contains no comma.
func FormatWithdrawal(number uint64, withdrawal snapshot.Withdrawal) string {
	return url.Values{"snapshot": {strconv.FormatUint(number, 10)}, "reason": {withdrawal.Reason}, "at": {withdrawal.At.String()}}.Encode()
}

// ParseWithdrawal is the inverse of FormatWithdrawal.
func ParseWithdrawal(element string) (uint64, snapshot.Withdrawal, error) {
	fields, queryErr := url.ParseQuery(element)
	number, numberErr := strconv.ParseUint(fields.Get("snapshot"), 10, 64)
	withdrawal := snapshot.Withdrawal{Reason: fields.Get("reason")}
	timeErr := withdrawal.At.UnmarshalText([]byte(fields.Get("at")))
	return number, withdrawal, errors.Join(queryErr, numberErr, timeErr)
}
