package cluster

import "slices"

// A Place is where a node runs, or ran.
type Place struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
}

// Host is the place's machine.
func (p Place) Host() string { return Node{Addr: p.Addr}.Host() }

// Place returns where the node runs.
func (n Node) Place() Place { return Place{Name: n.Name, Addr: n.Addr} }

// vacate records that nodes have left their places. Index nodes decide nothing, so theirs aren't kept.
func (c *Config) vacate(nodes ...Node) {
	c.leavePorts(nodes...)
	for _, node := range nodes {
		if node.Role != Index {
			c.Vacated = append(c.Vacated, node.Place())
		}
	}
}

// HasMoved reports whether a node has left a place that is still on record.
func (c *Config) HasMoved(name string) bool {
	return slices.ContainsFunc(c.Vacated, func(place Place) bool { return place.Name == name })
}

// AffirmOff takes places off the record, since the operator has affirmed that they are off.
func (c *Config) AffirmOff(places []Place) {
	c.Vacated = slices.DeleteFunc(c.Vacated, func(place Place) bool { return slices.Contains(places, place) })
}
