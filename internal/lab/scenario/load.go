package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Load reads the scenario file at path. See Parse for overrides.
func Load(path string, overrides ...string) (*Scenario, error) {
	document, err := readFile(path, maxDocumentBytes)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(document, filepath.Dir(path), overrides...)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes document over the defaults, applies overrides of the form
// "network.peers=600", reads the edge list relative to baseDirectory, and
// validates the result.
func Parse(document []byte, baseDirectory string, overrides ...string) (*Scenario, error) {
	scenario := NewDefault()
	root, err := parseDocument(document)
	if err != nil {
		return nil, err
	}
	if err := scenario.applyNode(root); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		if err := scenario.applyOverride(override); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	if err := scenario.Network.loadEdgeList(baseDirectory); err != nil {
		return nil, fmt.Errorf("network.topology.path: %w", err)
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// Encode returns a YAML document with every key, which Parse accepts.
func (s *Scenario) Encode() ([]byte, error) { return yaml.Marshal(s) }

func parseDocument(document []byte) (*yaml.Node, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(document))
	var root, next yaml.Node
	if err := decoder.Decode(&root); errors.Is(err, io.EOF) {
		return nil, errors.New("the YAML text is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(&next); !errors.Is(err, io.EOF) {
		return nil, errors.New("text follows the first YAML document; expected one document")
	}
	return root.Content[0], nil
}

func (s *Scenario) applyOverride(override string) error {
	key, value, found := strings.Cut(override, "=")
	if !found {
		return errors.New("expected KEY=VALUE, such as network.peers=600")
	}
	node, err := parseDocument([]byte(value))
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(strings.Split(key, ".")) {
		node = &yaml.Node{Kind: yaml.MappingNode, Line: 1, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Line: 1, Value: name}, node}}
	}
	return s.applyNode(node)
}

// applyNode overwrites the keys that node contains. Region shares that sum to 1
// replace all earlier shares; any other set of shares is merged into them.
func (s *Scenario) applyNode(node *yaml.Node) error {
	v := &validator{}
	checkSchema(v, "", node, reflect.TypeFor[Scenario]())
	if err := errors.Join(v.errors...); err != nil {
		return err
	}
	merged := s.Network.Regions
	s.Network.Regions = nil
	if err := node.Decode(s); err != nil {
		return err
	}
	if len(s.Network.PeerClasses) == 0 {
		s.Network.PeerClasses = nil // an empty list equals the default
	}
	if !isDistribution(s.Network.Regions) {
		maps.Copy(merged, s.Network.Regions)
		s.Network.Regions = merged
	}
	return nil
}

func (n *Network) loadEdgeList(baseDirectory string) error {
	path := n.Topology.Path
	if n.Topology.Model != ModelFile || path == "" {
		return nil
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(baseDirectory, path)
	}
	content, err := readFile(path, maxEdgeListBytes)
	if err != nil {
		return err
	}
	if n.Topology.Edges, n.Peers, err = parseEdgeList(content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	n.Links = len(n.Topology.Edges)
	n.Topology.Path, err = filepath.Abs(path)
	return err
}

func readFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%s exceeds the size limit of %d bytes", path, maxBytes)
	}
	return content, err
}
