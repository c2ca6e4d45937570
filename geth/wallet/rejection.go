package wallet

import (
	"errors"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/rpc"
)

// go-ethereum gives every rejection of a transaction the code -32000, so only these texts distinguish them.
const (
	duplicateText   = "already known"
	replacementText = "replacement transaction underpriced"
)

const methodNotFoundCode = -32601

func isMissingMethod(err error) bool {
	response, isRejected := errors.AsType[rpc.Error](err)
	return isRejected && response.ErrorCode() == methodNotFoundCode
}

func isRejection(err error) bool {
	_, isRejected := errors.AsType[rpc.Error](err)
	return isRejected
}

// hasRejectionText reports whether err is a JSON-RPC error whose message contains one of texts, in any case.
func hasRejectionText(err error, texts ...string) bool {
	response, isRejected := errors.AsType[rpc.Error](err)
	return isRejected && slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(strings.ToLower(response.Error()), text) })
}

// isPriceRejection reports whether the node has rejected the prices of a transaction. Any other
// error, such as a rate limit, says nothing about its pool.
func isPriceRejection(err error) bool {
	return hasRejectionText(err, "underpriced", "gas price below minimum", "txpool is full", "insufficient funds", "exceeds the configured cap", "higher than max fee")
}

// ignoreDuplicate returns nil if err says that the node already holds the transaction, and otherwise err.
func ignoreDuplicate(err error) error {
	if hasRejectionText(err, duplicateText) {
		return nil
	}
	return err
}
