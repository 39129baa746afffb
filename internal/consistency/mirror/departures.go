package mirror

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// departureShards keeps short the copying that the first change after a checkpoint needs.
const departureShards = 256

// departures holds the facts of departures, by the keys.FactPrefix of their owners. A copy of it shares its maps.
type departures [departureShards]departureShard

// A departureShard's exported fields are saved. The values in its maps are replaced, and never changed.
type departureShard struct {
	// Taken has the names of the departures of a document or folder.
	Taken map[string][]string
	// Left has the groups that a user or group has left.
	Left   map[string][]leftGroup
	Frozen map[string]*wire.Frozen
	// shared says that another copy has the same maps, so they must be copied before they change.
	shared bool
	// changes counts those to Frozen.
	changes uint64
}

type leftGroup struct {
	Name  string
	Epoch int64
}

func (d *departures) shard(owner []byte) *departureShard {
	return &d[keys.HashBytes(owner)%departureShards]
}

// share returns a copy that later changes leave alone.
func (d *departures) share() departures {
	for i := range d {
		d[i].shared = true
	}
	return *d
}

// applyAll tells each edit of a departure whether its owner has gained or lost one. Pages are loaded side by side, so it takes a lock.
func (d *departures) applyAll(edits selection, lock *sync.Mutex) error {
	if edits.len() == 0 {
		return nil
	}
	lock.Lock()
	defer lock.Unlock()
	for i := range edits.len() {
		if err := d.shard(edits.at(i).prefix()).apply(edits.at(i)); err != nil {
			return err
		}
	}
	return nil
}

func (s *departureShard) apply(e *edit) error {
	if s.shared {
		*s = departureShard{Taken: maps.Clone(s.Taken), Left: maps.Clone(s.Left), Frozen: maps.Clone(s.Frozen), changes: s.changes}
	}
	owner, target := e.prefix(), string(e.Target)
	switch e.Relation {
	case keys.Departure:
		before := s.Taken[string(owner)]
		after := slices.DeleteFunc(slices.Clone(before), func(name string) bool { return name == target })
		if e.present {
			after = append(after, target)
		}
		e.gained = int32(len(after) - len(before))
		setOrDelete(&s.Taken, owner, after, len(after) > 0)
	case keys.Leaver:
		left := slices.DeleteFunc(slices.Clone(s.Left[string(owner)]), func(group leftGroup) bool { return group.Name == target })
		if e.present {
			left = append(left, leftGroup{target, e.Until})
		}
		setOrDelete(&s.Left, owner, left, len(left) > 0)
	default:
		record := &wire.Frozen{}
		if err := record.UnmarshalVT(e.Record); err != nil {
			return fmt.Errorf("the record %s: %w", e.Owner, err)
		}
		s.changes++
		setOrDelete(&s.Frozen, owner, record, e.present)
	}
	return nil
}

func (d *departures) frozen(name string) *wire.Frozen {
	owner := keys.AppendFactPrefix(make([]byte, 0, usualKeySize), keys.Principals, name)
	return d.shard(owner).Frozen[string(owner)]
}

// resolve reports false if a record is missing.
func (d *departures) resolve(name string) (_ access.Departure, epoch int64, isWhole bool) {
	stored := d.frozen(name).GetDeparture()
	rules := func(names []string) (all []wire.Layers) {
		for _, name := range names {
			all = append(all, wire.LayersOf(name, d.frozen))
		}
		return all
	}
	departure := access.Departure{Exclusions: rules(stored.GetExclusions()), Viewers: rules(stored.GetViewers())}
	return departure, stored.GetEpoch(), stored != nil && !slices.ContainsFunc(departure.Exclusions, func(l wire.Layers) bool { return l == nil })
}

// departuresOf returns the names of those that a document or folder has taken.
func (s *state) departuresOf(o owner) []string {
	prefix := s.appendPrefix(make([]byte, 0, usualKeySize), o)
	return s.departures.shard(prefix).Taken[string(prefix)]
}

// A departureJudge says which departures keep one user out, at one time.
type departureJudge struct {
	departures *departures
	time       int64
	// grantees and principals are the names of access.User's Principals and ForWalls.
	grantees, principals []string
	left                 []leftGroup
	verdicts             map[string]bool
	namings              map[naming]bool
}

// A naming is one record of exclusions, in a departure of some epoch.
type naming struct {
	exclusions string
	epoch      int64
}

func (s *state) newDepartureJudge(user *access.User, time int64) *departureJudge {
	j := &departureJudge{departures: &s.departures, time: time, verdicts: map[string]bool{}, namings: map[naming]bool{}}
	for _, p := range slices.Concat(user.Principals.Members, user.WallsOnly()) {
		name := string(s.principals.name(id(p)))
		owner := keys.FactPrefix(name)
		j.principals, j.left = append(j.principals, name), append(j.left, s.departures.shard(owner).Left[string(owner)]...)
	}
	j.grantees = j.principals[:len(user.Principals.Members)]
	return j
}

func (j *departureJudge) keepsOut(name string) bool {
	if stored := j.departures.frozen(name).GetDeparture(); stored != nil && !j.isNamedIn(stored) {
		return false
	}
	verdict, isKnown := j.verdicts[name]
	if !isKnown {
		departure, epoch, isWhole := j.departures.resolve(name)
		verdict = !isWhole || departure.KeepsOut(j.namedSince(epoch), j.grantees, j.time)
		j.verdicts[name] = verdict
	}
	return verdict
}

// isNamedIn reports whether a departure would keep the user out if it had no viewers. Departures that differ in their viewers
// share that answer, so most users' rechecks read no viewers.
func (j *departureJudge) isNamedIn(d *wire.Departure) bool {
	return slices.ContainsFunc(d.Exclusions, func(name string) bool {
		isNamed, isKnown := j.namings[naming{name, d.Epoch}]
		if !isKnown {
			layers := wire.LayersOf(name, j.departures.frozen)
			isNamed = layers == nil || access.Departure{Exclusions: []wire.Layers{layers}}.KeepsOut(j.namedSince(d.Epoch), j.grantees, j.time)
			j.namings[naming{name, d.Epoch}] = isNamed
		}
		return isNamed
	})
}

// namedSince returns the user's principals, and those that they have left in an epoch or after it.
func (j *departureJudge) namedSince(epoch int64) []string {
	named := slices.Clip(j.principals)
	for _, group := range j.left {
		if group.Epoch >= epoch {
			named = append(named, group.Name)
		}
	}
	return named
}

// isKeptOut reports whether one of a document's or folder's own departures keeps the user out.
func (s *Snapshot) isKeptOut(o owner) bool {
	taken := s.state.departuresOf(o)
	if len(taken) > 0 && s.judge == nil {
		s.judge = s.state.newDepartureJudge(&s.user, s.Token.Time)
	}
	return slices.ContainsFunc(taken, s.judge.keepsOut)
}
