package keys

import (
	"maps"
	"slices"
	"strings"
)

// relayMark joins a source and the load that has brought its row from another cluster, as in "hr@moved".
const relayMark = "@"

// Relays has, for each source of a fact that only an export speaks for, the source that loaded the export.
// It is replaced, never changed in place.
type Relays map[string]string

// SplitRelays takes the loads out of some sources that are joined by commas.
func SplitRelays(stated string) (sources string, _ Relays) {
	if !strings.Contains(stated, relayMark) {
		return stated, nil
	}
	names, relays := strings.Split(stated, ","), Relays{}
	for i, name := range names {
		if source, load, ok := strings.Cut(name, relayMark); ok {
			names[i], relays[source] = source, load
		}
	}
	return strings.Join(names, ","), relays
}

// Name returns sources as a fact states them.
func (r Relays) Name(sources []string) []string {
	if len(r) == 0 {
		return sources
	}
	stated := slices.Clone(sources)
	for i, source := range sources {
		if load := r[source]; load != "" {
			stated[i] += relayMark + load
		}
	}
	return stated
}

// With sets the load that speaks for a source. An empty one says that the source speaks for itself.
func (r Relays) With(source, load string) Relays {
	if r[source] == load {
		return r
	}
	next := Relays{}
	maps.Copy(next, r)
	next[source] = load
	return next
}

// ReclaimedBy returns sorted sources in which a load stands in for all that it speaks for.
func (r Relays) ReclaimedBy(load string, sources []string) []string {
	reclaimed := slices.Clone(sources)
	for i, source := range sources {
		if r[source] == load {
			reclaimed[i] = load
		}
	}
	slices.Sort(reclaimed)
	return slices.Compact(reclaimed)
}
