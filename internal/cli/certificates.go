package cli

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/platform/security"
)

func newCertificatesCommand() *cobra.Command {
	var coordinators, probers []string
	command := &cobra.Command{
		Use:   "certificates DIRECTORY",
		Short: "Create a cluster's certificates and tokens, or add nodes to it",
		Long: "Create a certificate authority, API tokens and one credentials directory for each node.\n\n" +
			"Run it again on the same DIRECTORY to add nodes. It never overwrites credentials.\n" +
			"HOST is needed only by browsers and other generic HTTPS clients; repeat a NAME to add hosts.",
		Example: "  gossipmap certificates credentials --coordinator c0=c0.example.org,c1,c2 --prober p0,p1\n" +
			"  gossipmap certificates credentials --prober=p{2..59}",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			nodes := append(parseNodes(coordinators, security.RoleCoordinator), parseNodes(probers, security.RoleProber)...)
			if len(nodes) == 0 {
				return errors.New("name at least one node with --coordinator or --prober")
			}
			if err := security.IssueCertificates(arguments[0], nodes); err != nil {
				return err
			}
			return formatCredentials(arguments[0], nodes).writeTo(command.OutOrStdout())
		},
	}
	command.Flags().StringSliceVar(&coordinators, "coordinator", nil, "coordinators, each `NAME[=HOST]`")
	command.Flags().StringSliceVar(&probers, "prober", nil, "probers, each `NAME[=HOST]`")
	return command
}

// parseNodes merges the hosts of entries with the same name.
func parseNodes(entries []string, role security.Role) []security.Node {
	var nodes []security.Node
	for _, entry := range entries {
		name, host, hasHost := strings.Cut(entry, "=")
		index := slices.IndexFunc(nodes, func(node security.Node) bool { return node.Name == name })
		if index < 0 {
			index, nodes = len(nodes), append(nodes, security.Node{Name: name, Role: role})
		}
		if hasHost {
			nodes[index].Hosts = append(nodes[index].Hosts, host)
		}
	}
	return nodes
}

func formatCredentials(directory string, nodes []security.Node) *table {
	t := &table{}
	t.addRow("DIRECTORY", "HOLDER")
	t.addRow(filepath.Join(directory, security.AuthorityDirectory), "no server: it signs new certificates")
	t.addRow(filepath.Join(directory, security.AdminDirectory), "operators")
	t.addRow(filepath.Join(directory, security.ReaderDirectory), "researchers")
	for _, node := range nodes {
		t.addRow(filepath.Join(directory, node.Name), string(node.Role)+" "+node.Name)
	}
	return t
}
