package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// A restriction that is repeated now doesn't reach what has left its place here. So this cluster's moves are made again on
// a shadow of the old one's permissions, and what they keep there is listed: walls, levels, limits, departures and leavers.
// They are made on a shadow of the backup too. What they keep in both was known here, and a person may have lifted it.

// A journey is what this cluster's clients have done to one parent or membership.
type journey struct {
	// stops are the places that it has had, and last is its present one, if it has any.
	stops []keys.Fact
	last  *keys.Fact
}

// An itinerary is all that has moved here.
type itinerary struct {
	journeys []journey
	// copies lead from each id that has given text to each that has it now.
	copies []*picketv1.CopyRestrictions
}

// repeatOurMoves also lists the departures and leavers that the old cluster has made itself.
func (l *lister) repeatOurMoves(ctx context.Context) error {
	if len(l.permissions) == 0 {
		return nil
	}
	moved, err := l.readItinerary(ctx)
	if err != nil {
		return err
	}
	for _, n := range l.permissions {
		made := n.under(func(key []byte) bool { return isOfDepartures(key) || isWaiting(key) })
		if len(made) == 0 && (len(n.written) == 0 || len(moved.journeys)+len(moved.copies) == 0) {
			continue
		}
		if l.lacksListed {
			l.add(restriction{Kind: kindCheck}, "the archive no longer has all that the old cluster did: repeat its restrictions for what either cluster has moved")
			return nil
		}
		if err := l.repeatOn(ctx, n, moved, made); err != nil {
			return err
		}
	}
	return nil
}

// isOfDepartures reports whether a key is that of a part of departures, or of its pin. Those mean nothing in another cluster.
func isOfDepartures(key []byte) bool {
	key = bytes.TrimPrefix(key, keys.Pinned.Key(""))
	if len(key) < 2 || !keys.BucketOf(key).HoldsFacts() {
		return false
	}
	fact, err := keys.ParseFact(key, nil)
	return err == nil && fact.Relation.IsOfDepartures()
}

func isWaiting(key []byte) bool { return bytes.HasPrefix(key, keys.WaitingKeys) }

func (l *lister) repeatOn(ctx context.Context, n *news, moved itinerary, made []difference) error {
	theirs, err := l.shadowOf(ctx, n.written, n.theirRecord)
	if err != nil {
		return err
	}
	defer theirs.state.Close()
	for _, d := range made {
		if d.theirs != nil {
			l.list = append(l.list, theirs.lineFor(pair{key: d.key, ours: d.base, theirs: d.theirs})...)
		}
	}
	if len(moved.journeys)+len(moved.copies) == 0 {
		return theirs.err
	}
	base, err := l.shadowOf(ctx, nil, func(key []byte, ours *wire.Op) *wire.Op { return n.edits.base(pair{key: key, ours: ours}) })
	if err != nil {
		return err
	}
	defer base.state.Close()
	base.repeat(moved)
	known := map[string]bool{}
	for _, r := range base.closings() {
		known[r.line()] = r.Kind != kindLeaver // a departure that comes now may name its group
	}
	for _, name := range theirs.repeat(moved) {
		l.add(restriction{Kind: kindCheck}, "%q has moved here in a way that it couldn't there: give it the restrictions that it would have got", name)
	}
	l.list = append(l.list, slices.DeleteFunc(theirs.closings(), func(r restriction) bool { return known[r.line()] })...)
	return cmp.Or(theirs.err, base.err)
}

// shadowOf makes each record of ours into the shadow's. more has the keys that we may never have had.
func (l *lister) shadowOf(ctx context.Context, more map[string]*wire.Op, convert func(key []byte, ours *wire.Op) *wire.Op) (*shadow, error) {
	s, err := newShadow()
	if err != nil {
		return nil, err
	}
	unseen := map[string]*wire.Op{}
	maps.Copy(unseen, more)
	maps.Copy(unseen, l.edits[token.Permissions].before)
	err = l.ScanAll(ctx, token.Permissions, func(ops []*wire.Op) error {
		records := map[string]*wire.Op{}
		for _, op := range ops {
			records[string(op.Key)] = convert(op.Key, op)
			delete(unseen, string(op.Key))
		}
		s.load(records)
		return s.err
	})
	for key := range unseen {
		unseen[key] = convert([]byte(key), nil)
	}
	if s.load(unseen); cmp.Or(err, s.err) != nil {
		return nil, cmp.Or(err, s.err, s.state.Close())
	}
	return s, nil
}

func (l *lister) readItinerary(ctx context.Context) (moved itinerary, _ error) {
	takers := l.edits[token.Versions].takers()
	heirs := map[string][]string{}
	maps.Copy(heirs, l.heirs)
	for from := range takers {
		heirs[from] = slices.Concat(heirs[from], reachable(from, takers)[1:])
	}
	for _, doc := range l.movedTwice {
		if doc.isReplacedThere && len(doc.lost) > 0 {
			delete(heirs, doc.id)
		}
	}
	placed := map[string]bool{}
	for _, from := range slices.Sorted(maps.Keys(heirs)) {
		records, err := readEach(ctx, l, token.Versions, heirs[from], keys.VersionKey)
		if err != nil {
			return moved, err
		}
		for i, to := range heirs[from] {
			if !feedmoves.StandingOf(recordOf(entry{key: keys.VersionKey(to), value: records[i].GetValue()})).HasEnded() {
				copied := &picketv1.CopyRestrictions{From: "doc:" + from, To: "doc:" + to, KeepsLinks: true, Placed: true, Guessed: true, Declared: true}
				moved.copies, placed[string(parentKey(copied.To))] = append(moved.copies, copied), true
			}
		}
	}
	edits := l.edits[token.Permissions]
	for key := range edits.formerLinks {
		placed[key] = placed[key] || edits.clients[key]
	}
	for key := range edits.clients {
		if fact, err := keys.ParseFact([]byte(key), nil); err == nil && fact.Relation == keys.Parent {
			placed[key] = true // a first parent is a move too
		}
	}
	maps.DeleteFunc(placed, func(_ string, isPlaced bool) bool { return !isPlaced })
	for some := range slices.Chunk(slices.Sorted(maps.Keys(placed)), batchRecords) {
		ours, err := readEach(ctx, l, token.Permissions, some, func(key string) []byte { return []byte(key) })
		if err != nil {
			return moved, err
		}
		for i, key := range some {
			j := journeyOf([]byte(key), edits.formerLinks[key], ours[i])
			if j.last == nil && len(j.stops) > 0 && len(heirs[strings.TrimPrefix(j.stops[0].Name(), "doc:")]) > 0 {
				j.last = &j.stops[len(j.stops)-1] // its row has gone with its text, which the copies follow
			}
			if len(j.stops) > 0 {
				moved.journeys = append(moved.journeys, j)
			}
		}
	}
	return moved, nil
}

func parentKey(object string) []byte { return keys.FactKey(object, keys.Parent, "") }

// journeyOf has no stops for a link that has only changed its sources, or for a membership that still stands.
func journeyOf(key []byte, former map[string][]byte, ours *wire.Op) (j journey) {
	for _, place := range slices.Sorted(maps.Keys(former)) {
		stop, _ := keys.ParseFact(key, former[place]) // the key has been parsed before
		j.stops = append(j.stops, stop)
	}
	if ours == nil {
		return j
	}
	last, _ := keys.ParseFact(key, ours.Value)
	if len(j.stops) == 1 && bytes.Equal(j.stops[0].Target, last.Target) {
		return journey{}
	}
	return journey{stops: append(j.stops, last), last: &last}
}

// repeat returns the names of what it couldn't move. New ids take their places before their text comes. Their old ids
// give it from their places in the old cluster, and again from each that they have had here.
func (s *shadow) repeat(moved itinerary) (failed []string) {
	isTaker := map[string]bool{}
	for _, c := range moved.copies {
		isTaker[c.To] = true
	}
	var takers, others []journey
	for _, j := range moved.journeys {
		if isTaker[j.stops[0].Name()] {
			takers = append(takers, j)
		} else {
			others = append(others, j)
		}
	}
	copyAll := func() {
		for _, change := range s.write(slices.Concat(feedmoves.Writes(moved.copies)...)) {
			failed = append(failed, change.GetCopyRestrictions().GetTo())
		}
	}
	stuck := s.travel(takers, func() {})
	copyAll()
	stuck = append(stuck, s.travel(others, copyAll)...)
	return append(failed, stuck...)
}

// travel takes all to their first stops, then to their second, and so on. It calls arrived after each round.
func (s *shadow) travel(journeys []journey, arrived func()) (failed []string) {
	for round := 0; ; round++ {
		var changes []*picketv1.PermissionChange
		for _, j := range journeys {
			if round < len(j.stops) {
				changes = append(changes, j.stops[round].Change(true))
			} else if round == len(j.stops) && j.last == nil {
				changes = append(changes, j.stops[round-1].Change(false))
			}
		}
		if len(changes) == 0 {
			return failed
		}
		// A folder that would lie inside itself leaves its place all the same.
		for _, change := range s.write(s.write(changes)) {
			row := cmp.Or(change.GetAdd(), change.GetRemove())
			key := parentKey(row.Object)
			link, _ := keys.ParseFact(key, s.get(key).GetValue()) // the key is well formed
			if len(link.Target) == 0 || len(s.write([]*picketv1.PermissionChange{link.Change(false)})) > 0 {
				failed = append(failed, row.Object)
			}
		}
		arrived()
	}
}

// closings returns a line for each restriction that the shadow's requests have made.
func (s *shadow) closings() (lines []restriction) {
	for _, key := range slices.Sorted(maps.Keys(s.before)) {
		if p := (pair{key: []byte(key), ours: s.before[key], theirs: s.get([]byte(key))}); p.theirs != nil {
			lines = append(lines, s.lineFor(p)...)
		}
	}
	return lines
}

// lineFor returns the lines, if any, that repeat a change to a fact, or to the departures that wait at a withheld id.
func (s *shadow) lineFor(p pair) []restriction {
	if isWaiting(p.key) && p.differs() {
		object, waiting, err := keys.WaitingDepartures(p.theirs, s.value)
		s.err = cmp.Or(s.err, err)
		return departureLines(object, waiting...)
	}
	if !keys.BucketOf(p.key).HoldsFacts() {
		return nil
	}
	fact, err := keys.ParseFact(p.key, p.theirs.Value)
	if s.err = cmp.Or(s.err, err); err != nil || permissions.IsTempWall(fact) {
		return nil
	}
	var l lister
	switch {
	case fact.Relation == keys.Leaver:
		l.add(restriction{Kind: kindLeaver, Key: p.key}, "keep out %q wherever a departure keeps out %q, which it has left", fact.Name(), fact.Target)
	case fact.Relation == keys.Departure && p.ours == nil:
		whole, err := keys.WholeDeparture(string(fact.Target), s.value)
		s.err = cmp.Or(s.err, err)
		return departureLines(fact.Name(), whole)
	case fact.Relation.IsOfDepartures():
	case fact.Restricts() && isStricter(p):
		l.addFact(kindRestrict, p.key, withoutSources(fact))
	case isKeptMembership(fact):
		l.addFact(kindWallsOnly, p.key, p.theirs.Value)
	}
	return l.list
}

func (s *shadow) value(key []byte) []byte { return s.get(key).GetValue() }

func departureLines(object string, departures ...*wire.WholeDeparture) []restriction {
	var l lister
	for _, whole := range departures {
		if value := whole.Canonical(); len(whole.Exclusions) > 0 {
			r := restriction{Kind: kindDeparture, Key: keys.FactKey(object, keys.Departure, keys.FrozenName(value)), Value: value}
			l.add(r, "keep from %q, which has moved, whoever was kept out by %s", object, describeExclusions(whole))
		}
	}
	return l.list
}

// withoutSources returns the value of a restriction as a person's.
func withoutSources(f keys.Fact) []byte {
	var target []byte
	if f.Relation == keys.Level {
		target = f.Target
	} else if f.Relation.IsEnd() {
		target = keys.EndValue(f.Until)
	}
	return keys.FactValue(target, []string{keys.ByHand})
}

func describeExclusions(whole *wire.WholeDeparture) string {
	var all []string
	for _, rules := range whole.Exclusions {
		for _, rule := range rules.Rules {
			what := "the end of "
			if rule.Until == 0 {
				what = "the revocation of "
			}
			all = append(all, what+strconv.Quote(rules.Holder+" viewer "+rule.Principal))
		}
	}
	return refusal.List(all)
}

// departuresCommand applies lines of kindDeparture or kindLeaver.
func departuresCommand(list []restriction) (*wire.PermissionCommand, error) {
	command := &wire.PermissionCommand{}
	for _, r := range list {
		fact, err := keys.ParseFact(r.Key, nil)
		whole := &wire.WholeDeparture{}
		if err = cmp.Or(err, whole.UnmarshalVT(r.Value)); err != nil {
			return nil, err
		}
		if r.Kind == kindLeaver {
			command.Leavers = append(command.Leavers, &wire.Leaver{Member: fact.Name(), Group: string(fact.Target)})
		} else {
			command.Departures = append(command.Departures, &wire.GivenDeparture{Object: fact.Name(), Whole: whole})
		}
	}
	return command, nil
}
