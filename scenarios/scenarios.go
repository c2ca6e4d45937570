// Package scenarios embeds the standard scenario files, so that an installed
// binary runs them outside the checkout.
package scenarios

import (
	"embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"gossipmap/internal/lab/scenario"
)

const extension = ".yaml"

//go:embed *.yaml
var files embed.FS

// ListNames returns the names of the built-in scenarios, in alphabetical order.
func ListNames() []string {
	entries, _ := files.ReadDir(".") // the root of an embedded file system always exists
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), extension))
	}
	return names
}

// ReadBuiltIn returns the document of a built-in scenario, such as "demo".
func ReadBuiltIn(name string) ([]byte, error) {
	document, err := files.ReadFile(strings.TrimSuffix(name, extension) + extension)
	if err != nil {
		return nil, fmt.Errorf("scenario %q is neither a file nor one of %s", name, strings.Join(ListNames(), ", "))
	}
	return document, nil
}

// Load reads the file nameOrPath. If that has no directory part and is not a
// file, it names a built-in scenario. See scenario.Parse for overrides.
func Load(nameOrPath string, overrides ...string) (*scenario.Scenario, error) {
	if info, err := os.Stat(nameOrPath); err == nil && !info.IsDir() || filepath.Base(nameOrPath) != nameOrPath {
		return scenario.Load(nameOrPath, overrides...)
	}
	return LoadBuiltIn(nameOrPath, overrides...)
}

// LoadBuiltIn is Load for a name that no file shadows.
func LoadBuiltIn(name string, overrides ...string) (*scenario.Scenario, error) {
	document, err := ReadBuiltIn(name)
	if err != nil {
		return nil, err
	}
	return scenario.Parse(document, ".", overrides...)
}
