package permissionstest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// departures is what no listing of permissions has.
type departures struct {
	taken map[string][]departure
	// left has, by a member, the epoch in which it left each group.
	left map[string]map[string]int64
}

type departure struct {
	*wire.WholeDeparture
	epoch int64
}

func departuresIn(t testing.TB, ops []*wire.Op) departures {
	d, values := departures{map[string][]departure{}, map[string]map[string]int64{}}, map[string][]byte{}
	for _, op := range ops {
		values[string(op.Key)] = op.Value
	}
	for _, op := range ops {
		fact, err := keys.ParseFact(op.Key, op.Value)
		require.NoError(t, err)
		switch owner, target := fact.Name(), string(fact.Target); {
		case fact.Relation == keys.Departure:
			whole, err := keys.WholeDeparture(target, func(key []byte) []byte { return values[string(key)] })
			if err != nil { // a departure that lacks a record keeps out everyone
				whole = &wire.WholeDeparture{Exclusions: []*wire.FrozenRules{{Rules: []*wire.FrozenRule{{Principal: keys.Everyone}}}}}
			}
			var record wire.Frozen
			require.NoError(t, record.UnmarshalVT(values[string(keys.FrozenKey(target))]))
			d.taken[owner] = append(d.taken[owner], departure{whole, record.GetDeparture().GetEpoch()})
		case fact.Relation == keys.Leaver && d.left[owner] == nil:
			d.left[owner] = map[string]int64{target: fact.Until}
		case fact.Relation == keys.Leaver:
			d.left[owner][target] = fact.Until
		}
	}
	return d
}

// Departures returns those that a document or folder has itself.
func (r Rules) Departures(object string) (all []*wire.WholeDeparture) {
	for _, d := range r.taken[object] {
		all = append(all, d.WholeDeparture)
	}
	return all
}

// Give applies the departures and leavers of another cluster.
func (s *Store) Give(departures []*wire.GivenDeparture, leavers ...*wire.Leaver) error {
	_, err := s.commit(&wire.PermissionCommand{Departures: departures, Leavers: leavers})
	return err
}

// keepOut takes the principals whose walls hold for a user, and those whose grants do.
func (all departures) keepOut(object string, walled, granted map[string]bool, at int64) bool {
	for _, d := range all.taken[object] {
		for _, exclusions := range d.Exclusions {
			for _, rule := range exclusions.Rules {
				isNamed := rule.Principal == keys.Everyone
				for principal := range walled {
					epoch, hasLeft := all.left[principal][rule.Principal]
					isNamed = isNamed || principal == rule.Principal || hasLeft && epoch >= d.epoch
				}
				if isNamed && rule.Until <= at && !d.admits(rule, granted, at) {
					return true
				}
			}
		}
	}
	return false
}

func (d departure) admits(named *wire.FrozenRule, granted map[string]bool, at int64) bool {
	if len(named.Grantees) > 0 {
		granted = map[string]bool{}
		for _, then := range named.Grantees {
			granted[then.Principal] = at < then.Until
		}
	}
	for _, viewers := range d.Viewers {
		for _, viewer := range viewers.Rules {
			if granted[viewer.Principal] && at < viewer.Until {
				return true
			}
		}
	}
	return false
}
