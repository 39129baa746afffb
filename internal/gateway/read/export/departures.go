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

// mostRereadings bounds how often one page goes back for departures that have been replaced while it was read.
const mostRereadings = 10

// listDepartures reads the frozen rules at a later revision than the page's. A lift may have changed them, and the
// records of a departure that has been replaced may be gone. The page then has its object's present departures.
func (s *Service) listDepartures(ctx context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	p, err := s.readDepartures(ctx, req)
	if err != nil {
		return nil, err
	}
	store := s.stores[token.Permissions]
	fence, err := store.Fence(ctx)
	if err != nil {
		return nil, err
	}
	revision := fence.GetRevision()
	departures, err := PresentDepartures(p.ops, func(wanted *wire.GetRequest) ([]*wire.Op, error) {
		wanted.AtLeast = revision
		found, err := store.Get(ctx, wanted)
		revision = max(revision, found.GetPosition().GetPoint().GetRevision())
		return found.GetOps(), err
	})
	return &picketv1.ListPermissionsResponse{NextPageToken: p.next, Token: p.token, Departures: departures}, err
}

// PresentDepartures is DeparturesIn for facts that may be older than the store which read answers from.
func PresentDepartures(facts []*wire.Op, read func(*wire.GetRequest) ([]*wire.Op, error)) (*picketv1.Departures, error) {
	var err error
	known := map[string][]byte{}
	get := func(key []byte) []byte {
		if known[string(key)] == nil && err == nil {
			var found []*wire.Op
			found, err = read(&wire.GetRequest{Keys: [][]byte{key}})
			for _, op := range found {
				known[string(key)] = op.Value
			}
		}
		return known[string(key)]
	}
	for rereadings := 0; ; rereadings++ {
		departures, damage := DeparturesIn(facts, get)
		if damage == nil || err != nil || rereadings == mostRereadings {
			return departures, cmp.Or(err, damage)
		}
		again := &wire.GetRequest{}
		facts = slices.DeleteFunc(slices.Clone(facts), func(op *wire.Op) bool {
			object := lackingRecords(op, get)
			if object != "" {
				again.Prefixes = append(again.Prefixes, keys.FactKey(object, keys.Departure, ""), keys.WaitingKey(object))
			}
			return object != ""
		})
		if err == nil {
			var present []*wire.Op
			present, err = read(again)
			facts = append(facts, present...)
		}
	}
}

// lackingRecords returns the object of a departure, or of waiting ones, if a record is missing. Otherwise it returns "".
func lackingRecords(op *wire.Op, get func(key []byte) []byte) (object string) {
	var err error
	if bytes.HasPrefix(op.GetKey(), keys.WaitingKeys) {
		object, _, err = keys.WaitingDepartures(op, get)
	} else if fact, _ := keys.ParseFact(op.GetKey(), op.GetValue()); fact.Relation == keys.Departure {
		object = fact.Name()
		_, err = keys.WholeDeparture(string(fact.Target), get)
	}
	if err == nil {
		return ""
	}
	return object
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
