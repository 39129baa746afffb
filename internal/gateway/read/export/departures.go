package export

import (
	"cmp"
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// listDepartures reads the frozen rules at a later revision than the page's. Only a lift can have changed them.
func (s *Service) listDepartures(ctx context.Context, p page) (*picketv1.ListPermissionsResponse, error) {
	store := s.stores[token.Permissions]
	fence, err := store.Fence(ctx)
	if err != nil {
		return nil, err
	}
	known := map[string][]byte{}
	departures, damage := DeparturesIn(p.ops, func(key []byte) []byte {
		if known[string(key)] == nil && err == nil {
			var found *wire.GetResponse
			found, err = store.Get(ctx, &wire.GetRequest{Keys: [][]byte{key}, AtLeast: fence.GetRevision()})
			for _, op := range found.GetOps() {
				known[string(key)] = op.Value
			}
		}
		return known[string(key)]
	})
	return &picketv1.ListPermissionsResponse{NextPageToken: p.next, Token: p.token, Departures: departures}, cmp.Or(err, damage)
}

// DeparturesIn returns the departures and leavers among some facts. get returns the value of a key, or nil.
func DeparturesIn(facts []*wire.Op, get func(key []byte) []byte) (*picketv1.Departures, error) {
	found, names := &picketv1.Departures{Rules: map[string][]byte{}}, map[string]string{}
	for _, op := range facts {
		fact, err := keys.ParseFact(op.GetKey(), op.GetValue())
		if err != nil {
			return nil, err
		}
		target := string(fact.Target)
		if fact.Relation == keys.Leaver {
			found.Leavers = append(found.Leavers, &picketv1.Departures_Leaver{Member: fact.Name(), Group: target})
		}
		if fact.Relation != keys.Departure {
			continue
		}
		if _, isRead := names[target]; !isRead {
			whole, err := keys.WholeDeparture(target, get)
			if err != nil {
				return nil, err
			}
			if names[target] = ""; len(whole.Exclusions) > 0 { // otherwise all of it has been lifted
				rules := whole.Canonical()
				names[target], found.Rules[keys.FrozenName(rules)] = keys.FrozenName(rules), rules
			}
		}
		if names[target] != "" {
			found.Taken = append(found.Taken, &picketv1.Departures_Taken{Object: fact.Name(), Name: names[target]})
		}
	}
	return found, nil
}
