package client

import (
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func runGoList(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...).Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(output))
}

func TestDependenciesExcludeServerCode(t *testing.T) {
	dependencies := runGoList(t, "-deps", ".")
	require.Contains(t, dependencies, "gossipmap/snapshot")
	for dependency := range strings.Lines(dependencies) {
		assert.NotRegexp(t, "cockroachdb/pebble|etcd.io/raft|parquet|gonum|internal/(verify|sweep|serve/analysis)", dependency)
	}
}

// collectNamedTypes adds the types that a user of root reaches through exported fields and signatures.
func collectNamedTypes(root types.Type, reached map[string]bool) {
	switch typed := types.Unalias(root).(type) {
	case *types.Named:
		if !reached[typed.String()] {
			reached[typed.String()] = true
			collectNamedTypes(typed.Underlying(), reached)
		}
	case *types.Struct:
		for field := range typed.Fields() {
			if field.Exported() {
				collectNamedTypes(field.Type(), reached)
			}
		}
	case *types.Signature:
		for _, tuple := range []*types.Tuple{typed.Params(), typed.Results()} {
			for variable := range tuple.Variables() {
				collectNamedTypes(variable.Type(), reached)
			}
		}
	case interface{ Elem() types.Type }:
		collectNamedTypes(typed.Elem(), reached)
	}
}

func TestEveryTypeIsNameableFromAnotherModule(t *testing.T) {
	packages := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(runGoList(t, "-export", "-f={{.Export}}", path))
	})
	reached, nameable := map[string]bool{}, map[string]bool{}
	for _, path := range []string{"gossipmap/client", "gossipmap/snapshot", "gossipmap/gossip"} {
		public, err := packages.Import(path)
		require.NoError(t, err)
		for _, name := range public.Scope().Names() {
			if object, isType := public.Scope().Lookup(name).(*types.TypeName); isType && object.Exported() {
				nameable[types.Unalias(object.Type()).String()] = true
				collectNamedTypes(object.Type(), reached)
			}
		}
	}
	client, err := packages.Import("gossipmap/client")
	require.NoError(t, err)
	for method := range types.NewMethodSet(types.NewPointer(client.Scope().Lookup("Client").Type())).Methods() {
		if method.Obj().Exported() {
			collectNamedTypes(method.Type(), reached)
		}
	}
	require.Contains(t, reached, "io.Writer", "only a method has this type")
	for name := range reached {
		assert.False(t, strings.HasPrefix(name, "gossipmap/internal/") && !nameable[name], "client/types.go needs an alias of %s", name)
	}
}
