package directory

import (
	"cmp"
	"slices"

	"gossipmap/gossip"
	"gossipmap/internal/directory/attribute"
)

// spellingCounter maps the name of an attribute, or nameRegion, to the count of each of its values.
type spellingCounter map[string]map[string]int

// chosenSpellings maps a name and a value to the value's replacement, if it has one.
type chosenSpellings map[[2]string]string

func (c spellingCounter) addDescription(description gossip.PeerDescription) {
	c.addValue(nameRegion, description.Region)
	for name, value := range description.Attributes {
		c.addValue(name, value)
	}
}

func (c spellingCounter) addValue(name, value string) {
	if c[name] == nil {
		c[name] = map[string]int{}
	}
	c[name][value]++
}

// chooseSpellings takes the commonest spelling of each value, so that the order of the rows has no effect.
func (c spellingCounter) chooseSpellings() chosenSpellings {
	chosen := chosenSpellings{}
	for name, counts := range c {
		groups := make(map[string][]string, len(counts))
		for value := range counts {
			key := attribute.Fold(value)
			groups[key] = append(groups[key], value)
		}
		for _, values := range groups {
			commonest := attribute.Clean(slices.MinFunc(values, func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }))
			for _, value := range values {
				if value != commonest {
					chosen[[2]string{name, value}] = commonest
				}
			}
		}
	}
	return chosen
}

func (s chosenSpellings) applyTo(description *gossip.PeerDescription) {
	if len(s) == 0 {
		return
	}
	description.Region = cmp.Or(s[[2]string{nameRegion, description.Region}], description.Region)
	for name, value := range description.Attributes {
		description.Attributes[name] = cmp.Or(s[[2]string{name, value}], value)
	}
}
