package verify_test

import (
	"testing"

	"gossipmap/internal/measurement"
)

func TestSettingsCannotDenyADefenseOfTheEvents(t *testing.T) {
	addReceiptLayer := func(f *linkFixture) { f.middle.Batch.Receipts = &measurement.ReceiptPlan{} }
	makeExclusive := func(f *linkFixture) {
		f.middle.Batch.Members, f.middle.Batch.Channel = &measurement.Membership{PeerCount: fixturePeerCount}, &measurement.ChannelHistory{}
	}
	runRuleTests(t, ruleTests{
		"receipts":           {[]modification{addReceiptLayer}, "but receipts is false"},
		"exclusive channels": {[]modification{makeExclusive}, "but exclusive_channels is false"},
	})
}
