package cluster

import (
	"slices"
	"strings"
)

// A Place is where a node runs, or ran.
type Place struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
}

// Host is the place's machine.
func (p Place) Host() string { return Node{Addr: p.Addr}.Host() }

// Place returns where the node runs.
func (n Node) Place() Place { return Place{Name: n.Name, Addr: n.Addr} }

// vacate records that nodes have left their places. An index node's matters only as a witness's, so a retired one's isn't kept.
func (c *Config) vacate(nodes ...Node) {
	c.leavePorts(nodes...)
	for _, node := range nodes {
		if _, moved := c.Node(node.Name); moved || node.Role != Index && node.Role != Spare {
			c.Vacated = append(c.Vacated, node.Place())
		}
	}
}

// HasMoved reports whether a node has left a place that is still on record.
func (c *Config) HasMoved(name string) bool {
	return slices.ContainsFunc(c.Vacated, func(place Place) bool { return place.Name == name })
}

// IsIndex reports whether the place is an index node's.
func (p Place) IsIndex() bool { return strings.HasPrefix(p.Name, string(Index)+"-") }

// AffirmOff takes places off the record, since the operator has affirmed that they are off.
func (c *Config) AffirmOff(places []Place) {
	c.Vacated = slices.DeleteFunc(c.Vacated, func(place Place) bool { return slices.Contains(places, place) })
}
