package budgettest

import (
	"testing"
)

// In this schedule one prober injects early, another dates its echoes early, and the clock test measures less than their sum.
func TestBudgetHoldsIfTheClockTestUnderstatesAnAsymmetry(t *testing.T) {
	t.Parallel()
	runSchedule(t, 180, true, 0, 1)
}
