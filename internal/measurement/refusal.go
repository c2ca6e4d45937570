package measurement

import "fmt"

// RefusalCode classifies the reason of a refusal. A package that refuses sweeps may define more.
type RefusalCode string

// The codes of the leader's refusals.
const (
	RefusalTooFewProbers  RefusalCode = "too_few_probers"
	RefusalDirectory      RefusalCode = "unusable_directory"
	RefusalUnreachable    RefusalCode = "peers_unreachable"
	RefusalWindow         RefusalCode = "window_exceeded"
	RefusalMissedSchedule RefusalCode = "missed_schedule"
	RefusalSettings       RefusalCode = "invalid_settings"
	RefusalCost           RefusalCode = "cost_limit"
	RefusalSize           RefusalCode = "record_too_large"
	RefusalPreparation    RefusalCode = "preparation_failed"
	RefusalEvidence       RefusalCode = "insufficient_evidence"
)

// RefusalError ends a sweep without a map.
type RefusalError struct {
	Code   RefusalCode
	Reason string
}

// NewRefusal formats the reason of a refusal.
func NewRefusal(code RefusalCode, format string, arguments ...any) *RefusalError {
	return &RefusalError{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

func (e *RefusalError) Error() string { return e.Reason }
