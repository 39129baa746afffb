package versions

import (
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// ReadLeads returns, for each of some ids that a feed's document has left, the served ids of feeds that its retraction would reach.
func ReadLeads(get Getter, ids []string) (map[string][]string, error) {
	prefixes := make([][]byte, len(ids))
	for i, id := range ids {
		prefixes[i] = keys.LinksFromPrefix(id)
	}
	links, err := get(nil, prefixes)
	if err != nil {
		return nil, err
	}
	t, leads := NewTracer(get), map[string][]string{}
	for _, op := range links {
		from, _, _ := keys.ParseLinkKey(op.Key)
		if _, isDone := leads[from]; isDone || t.w.parseMove(op.Value).GetKind() != named {
			continue
		}
		leads[from] = nil
		for _, p := range presentAmong(t.w.newWalk().later(from)) {
			if p.isLive() && p.id != from && p.latest.Origin != wire.Version_ORIGIN_FILE {
				leads[from] = append(leads[from], p.id)
			}
		}
	}
	return leads, t.Err()
}
