package export

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// listDepartures reads the frozen rules at a later revision than the page's. Only a lift can have changed them.
func (s *Service) listDepartures(ctx context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	store := s.stores[token.Permissions]
	p, err := s.readDepartures(ctx, req)
	if err != nil {
		return nil, err
	}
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

// readDepartures begins the first page with those that wait at withheld ids. It reads them first, so that one which is
// given meanwhile is among the facts.
func (s *Service) readDepartures(ctx context.Context, req *picketv1.ListPermissionsRequest) (page, error) {
	var waiting *wire.GetResponse
	if req.GetPageToken() == "" {
		store := s.stores[token.Permissions]
		fence, err := store.Fence(ctx)
		if err == nil {
			waiting, err = store.Get(ctx, &wire.GetRequest{Prefixes: [][]byte{keys.WaitingKeys}, AtLeast: fence.GetRevision()})
		}
		if err != nil {
			return page{}, err
		}
	}
	p, err := s.readPage(ctx, token.Permissions, PermissionBuckets(req), req.GetPageToken())
	p.ops = slices.Concat(waiting.GetOps(), p.ops)
	return p, err
}

// DeparturesIn returns the departures and leavers among some facts and keys.WaitingKeys. get returns the value of a key, or nil.
func DeparturesIn(facts []*wire.Op, get func(key []byte) []byte) (*picketv1.Departures, error) {
	found, names := &picketv1.Departures{Rules: map[string][]byte{}}, map[string]string{}
	for _, op := range facts {
		if bytes.HasPrefix(op.GetKey(), keys.WaitingKeys) {
			object, waiting, err := keys.WaitingDepartures(op, get)
			if err != nil {
				return nil, err
			}
			for _, whole := range waiting {
				addTaken(found, object, addRules(found, whole))
			}
			continue
		}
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
			names[target] = addRules(found, whole)
		}
		addTaken(found, fact.Name(), names[target])
	}
	return found, nil
}

// addRules returns the name under which it has listed a departure, or "" if all of that has been lifted.
func addRules(found *picketv1.Departures, whole *wire.WholeDeparture) string {
	if len(whole.Exclusions) == 0 {
		return ""
	}
	rules := whole.Canonical()
	found.Rules[keys.FrozenName(rules)] = rules
	return keys.FrozenName(rules)
}

func addTaken(found *picketv1.Departures, object, name string) {
	if name != "" {
		found.Taken = append(found.Taken, &picketv1.Departures_Taken{Object: object, Name: name})
	}
}
