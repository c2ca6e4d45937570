package cli

import (
	"cmp"
	"context"
	"strings"

	"gossipmap/internal/storage/membership"

	"github.com/spf13/cobra"
)

func newMemberCommand() *cobra.Command {
	return newParentCommand("member", "List and replace coordinators",
		newClientCommand("list", "Show one coordinator's view of the members, even without a quorum", cobra.NoArgs, runMemberList),
		newClientCommand("replace NAME RAFT_ADDRESS", "Move a member to the coordinator at a new address", cobra.ExactArgs(2), runMemberReplace),
	)
}

func runMemberList(ctx context.Context, call *invocation) error {
	node, err := call.client.GetNode(ctx)
	if err != nil {
		return err
	}
	return printResult(call, node, formatNode)
}

func formatNode(t *table, node membership.Status) {
	t.addRow("reported by", node.Name)
	t.addRow("leader", cmp.Or(node.Leader, "none"))
	t.addRow("term", node.Term)
	t.addRow("caught up", node.CaughtUp)
	t.addRow("disk full", node.DiskFull)
	t.addRow("disk", describeDisk(node.Disk))
	if len(node.WaitingFor) > 0 {
		t.addRow("waiting for", strings.Join(node.WaitingFor, ", "))
		t.addRow("remedy", membership.WaitRemedy)
	}
	if node.Diverged {
		t.addRow("diverged", membership.DivergenceRemedy)
	}
	t.addRow()
	t.addRow("MEMBER", "ADDRESS", "CONNECTED", "DATA DIFFERS")
	for _, member := range node.Members {
		t.addRow(member.Name, member.Address, member.Connected, member.DataDiffers)
	}
}

func runMemberReplace(ctx context.Context, call *invocation) error {
	name, address := call.arguments[0], call.arguments[1]
	if err := call.client.SetMemberAddress(ctx, name, address); err != nil {
		return err
	}
	return call.printMessage("member %s is now at %s", name, address)
}
