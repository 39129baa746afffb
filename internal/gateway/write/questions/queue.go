package questions

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/provisional"
)

// A queue is all provisional restrictions of both stores.
type queue struct {
	entries []entry
	// moved has the documents whose files have gone on to other ids. Those are listed instead.
	moved map[string]bool
	// renamedFrom has, by document, the old ids whose files have gone to it alone.
	renamedFrom map[string][]string
	// byHop has the entries that have come over each hop, and hopsInto those hops by their takers.
	byHop    map[provisional.Hop][]entry
	hopsInto map[string][]provisional.Hop
	// pathsByHop has the paths with each hop, and reaching what hopsFrom has found, by holder and question.
	pathsByHop map[provisional.Hop][]entryPath
	reaching   map[string]map[string][]provisional.Hop
	// contents has those of the held folders that have been looked into.
	contents map[string]*picketv1.FolderContents
	// grewAt says when each hop last gained evidence, for those whose suspicions have been read.
	grewAt map[provisional.Hop]int64
}

// An entry is one restriction of one document or folder.
type entry struct {
	*wire.Restriction
	object string
	// relation is that of the fact, and principal is whom a wall, a limit or a revocation names.
	relation  keys.Relation
	principal string
	// inEffect is false while the object is closed that far anyway.
	inEffect bool
	// guess is the key of the fact, if the restriction is a guess in a pin, and so has no real hop.
	guess []byte
}

// guessedPins has the guesses in each pin that has any. Every revocation leaves a pin, and each gateway reads them all every minute.
type guessedPins map[string][]entry

// note replaces what was known of a fact's pin.
func (g guessedPins) note(key, pin []byte) error {
	guesses, err := guessIn(key, pin)
	if len(guesses) == 0 {
		delete(g, string(key))
	} else {
		g[string(key)] = guesses
	}
	return err
}

func (s Service) readQueue(ctx context.Context) (*queue, error) {
	q := &queue{moved: map[string]bool{}, renamedFrom: map[string][]string{}, grewAt: map[provisional.Hop]int64{}}
	pins := guessedPins{}
	err := s.Backend.Scan(ctx, token.Permissions, keys.NewSet(keys.Pinned, keys.Provisional), func(op *wire.Op) error {
		if key, ok := keys.CutProvisionalKey(op.Key); ok {
			ownPin, err := q.addFact(key, op.Value)
			return cmp.Or(err, pins.note(key, ownPin)) // it comes after the pin that readers get, and replaces that
		}
		return pins.note(keys.Name(op.Key), op.Value)
	})
	if err != nil {
		return nil, err
	}
	var guesses []entry
	for _, key := range slices.Sorted(maps.Keys(pins)) {
		guesses = append(guesses, pins[key]...)
	}
	if err := s.readLevels(ctx, guesses); err != nil {
		return nil, err
	}
	q.entries = append(q.entries, guesses...)
	if err := s.Backend.Scan(ctx, token.Versions, keys.NewSet(keys.Provisional), q.addVersion); err != nil {
		return nil, err
	}
	err = s.findMoved(ctx, q)
	q.indexHops()
	return q, err
}

// addFact returns the pin that the fact would have without its provisional restrictions.
func (q *queue) addFact(key, value []byte) (pin []byte, _ error) {
	var record wire.ProvisionalFact
	fact, err := keys.ParseFact(key, nil)
	if err = cmp.Or(err, record.UnmarshalVT(value)); err != nil {
		return nil, fmt.Errorf("the provisional restrictions under %q: %w", key, err)
	}
	inEffect, err := permissions.InEffect(key, &record)
	for _, r := range record.Restrictions {
		q.entries = append(q.entries, entry{
			Restriction: r, object: fact.Name(), relation: fact.Relation, principal: string(fact.Target), inEffect: inEffect.Find(r) != nil,
		})
	}
	return record.Pin, err
}

func (q *queue) addVersion(op *wire.Op) error {
	id, _ := keys.CutProvisionalKey(op.Key)
	var record wire.ProvisionalVersion
	if err := record.UnmarshalVT(op.Value); err != nil {
		return fmt.Errorf("the provisional restrictions of %q: %w", id, err)
	}
	for _, r := range provisional.Restrictions(record.Restrictions).Without(provisional.IsPermanent) {
		expiresSooner := slices.ContainsFunc(record.Restrictions, func(own *wire.Restriction) bool {
			return own.Kind == r.Kind && r.Kind == wire.Restriction_KIND_EXPIRY && provisional.IsPermanent(own) && own.Number <= r.Number
		})
		q.entries = append(q.entries, entry{Restriction: r, object: "doc:" + string(id), inEffect: !expiresSooner})
	}
	return nil
}

// guessIn returns what a pin lists as closed by a guess. That doesn't say where it came from, so its holder stands for its giver.
func guessIn(key, value []byte) ([]entry, error) {
	var pin wire.PermissionPin
	fact, err := keys.ParseFact(key, nil)
	if err = cmp.Or(err, pin.UnmarshalVT(value)); err != nil || !slices.ContainsFunc(pin.Wishes, func(wish *wire.PermissionPin_Wish) bool {
		return wish.Reason == uint32(picketv1.HeldChange_REASON_GUESSED)
	}) {
		return nil, err
	}
	kinds := map[keys.Relation]wire.Restriction_Kind{
		keys.Blocked: wire.Restriction_KIND_WALL, keys.Level: wire.Restriction_KIND_LEVEL,
		keys.Viewer: wire.Restriction_KIND_REVOCATION, keys.Parent: wire.Restriction_KIND_WITHHELD,
		keys.Requires: wire.Restriction_KIND_LIMIT, keys.NoInherit: wire.Restriction_KIND_LIMIT, keys.ViewerEnd: wire.Restriction_KIND_LIMIT,
		keys.Departure: wire.Restriction_KIND_LIMIT,
	}
	r := provisional.Passed(&wire.Restriction{Kind: kinds[fact.Relation]}, guessHop(fact.Name()))
	return []entry{{
		Restriction: r, object: fact.Name(), relation: fact.Relation, principal: string(fact.Target), inEffect: true, guess: slices.Clone(key),
	}}, nil
}

// readLevels fills in the levels and ends of guesses, whose pins have only what a release would leave.
func (s Service) readLevels(ctx context.Context, guesses []entry) error {
	req, byKey := &wire.GetRequest{}, map[string]entry{}
	for _, e := range guesses {
		if e.Kind == wire.Restriction_KIND_LEVEL || e.relation.IsEnd() {
			req.Keys, byKey[string(e.guess)] = append(req.Keys, e.guess), e
		}
	}
	if len(req.Keys) == 0 {
		return nil
	}
	found, err := s.Backend.Get(ctx, token.Permissions, req)
	for _, op := range found {
		fact, _ := keys.ParseFact(op.Key, op.Value) // guessIn has parsed the key
		byKey[string(op.Key)].Number = fact.Until
		if fact.Relation == keys.Level {
			byKey[string(op.Key)].Number = int64(fact.Level())
		}
	}
	return err
}

func guessHop(object string) provisional.Hop {
	return provisional.Hop{Giver: object, Taker: object, Kind: wire.Hop_KIND_EARLIER_GUESS}
}

func (s Service) findMoved(ctx context.Context, q *queue) error {
	var ids []string
	awaited := map[string]bool{} // another file has each of these ids, though no record says so until it is loaded
	for _, e := range q.entries {
		if id, ok := strings.CutPrefix(e.object, "doc:"); ok {
			ids = append(ids, id)
		}
		if e.Kind == wire.Restriction_KIND_WAITING {
			awaited[e.object] = true
		}
	}
	records, err := s.readVersions(ctx, ids)
	for _, id := range slices.Sorted(maps.Keys(records)) {
		v, old := records[id], "doc:"+id
		hasLeft := v.MovedTo != "" || feedmoves.StandingOf(v).HasEnded()
		if q.moved[old] = v.Retracted && hasLeft && !awaited[old]; q.moved[old] && v.MovedTo != "" && len(v.AlsoMovedTo) == 0 {
			q.renamedFrom["doc:"+v.MovedTo] = append(q.renamedFrom["doc:"+v.MovedTo], old)
		}
	}
	return err
}

func (e entry) hops() (all []provisional.Hop) {
	seen := map[provisional.Hop]bool{}
	for _, path := range e.Paths {
		for _, hop := range path.Hops {
			if h := provisional.HopOf(hop); !seen[h] {
				all, seen[h] = append(all, h), true
			}
		}
	}
	return all
}

// nameOfHop keeps a document's doubts about itself apart from what it has given to others, since one answer shouldn't cover both.
func nameOfHop(hop provisional.Hop) string {
	if hop.Giver == hop.Taker {
		return NameOf("itself " + hop.Giver)
	}
	return NameOf(hop.Giver)
}

// listedUnder returns whether an entry appears under a hop when a name is asked for. An empty name asks for all.
func (q *queue) listedUnder(name string) func(entry, provisional.Hop) bool {
	var reached map[row]bool
	if name != "" && !isQuestionName(name) {
		reached = q.rowsOver(q.hopsTo(name))
	}
	return func(e entry, hop provisional.Hop) bool {
		switch {
		case !e.inEffect || hop.Kind == wire.Hop_KIND_SURE:
			return false
		case name == "" || isQuestionName(name):
			return !q.moved[e.object] && (name == "" || name == nameOfHop(hop))
		}
		return name == e.object || !q.moved[e.object] && reached[row{hop.Giver, hop.Taker, e.object}]
	}
}

// questions returns those that are listed under a name, oldest first. Their suspicions have only what a hop tells.
func (q *queue) questions(name string) []*picketv1.Question {
	type item struct {
		hop    provisional.Hop
		object string
	}
	byName, items := map[string]*picketv1.Question{}, map[item]*picketv1.HeldItem{}
	isListed := q.listedUnder(name)
	for _, e := range q.entries {
		for _, hop := range e.hops() {
			if !isListed(e, hop) {
				continue
			}
			id := nameOfHop(hop)
			if byName[id] == nil {
				byName[id] = &picketv1.Question{Name: id, Giver: hop.Giver}
			}
			question, held := byName[id], items[item{hop, e.object}]
			if held == nil {
				held = &picketv1.HeldItem{Object: e.object, Suspicion: &picketv1.Suspicion{Giver: hop.Giver, Taker: hop.Taker, Reason: reasons[hop.Kind]}}
				items[item{hop, e.object}], question.Held = held, append(question.Held, held)
			}
			e.addTo(held)
			if since := time.UnixMicro(e.Since); e.Since > 0 && (question.Opened == nil || since.Before(question.Opened.AsTime())) {
				question.Opened = timestamppb.New(since)
			}
		}
	}
	for _, question := range byName {
		slices.SortStableFunc(question.Held, func(a, b *picketv1.HeldItem) int {
			return cmp.Or(cmp.Compare(a.Object, b.Object), cmp.Compare(a.Suspicion.Taker, b.Suspicion.Taker))
		})
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *picketv1.Question) int {
		return cmp.Or(a.Opened.AsTime().Compare(b.Opened.AsTime()), cmp.Compare(a.Giver, b.Giver), cmp.Compare(a.Name, b.Name))
	})
}

var reasons = map[wire.Hop_Kind]picketv1.Suspicion_Reason{
	wire.Hop_KIND_REVOKED_FOLDER: picketv1.Suspicion_REASON_REVOKED_FOLDER,
	wire.Hop_KIND_OLD_ID:         picketv1.Suspicion_REASON_OLD_ID,
	wire.Hop_KIND_NEW_ID:         picketv1.Suspicion_REASON_NEW_ID,
	wire.Hop_KIND_EARLIER_GUESS:  picketv1.Suspicion_REASON_EARLIER_GUESS,
}

func (e entry) addTo(held *picketv1.HeldItem) {
	switch e.Kind {
	case wire.Restriction_KIND_WALL, wire.Restriction_KIND_REVOCATION:
		held.KeptOut = distinct(append(held.KeptOut, e.principal))
	case wire.Restriction_KIND_LEVEL:
		held.Level = max(held.Level, uint32(e.Number))
	case wire.Restriction_KIND_LIMIT:
		limit := keys.Fact{Relation: e.relation, Target: []byte(e.principal), Until: e.Number}
		held.Limits = distinct(append(held.Limits, limit.DescribeLimit()))
	case wire.Restriction_KIND_WITHHELD:
		held.Withheld = true
	case wire.Restriction_KIND_EXPIRY:
		if at := time.UnixMicro(e.Number); held.ExpiresAt == nil || at.Before(held.ExpiresAt.AsTime()) {
			held.ExpiresAt = timestamppb.New(at)
		}
	case wire.Restriction_KIND_RETRACTED:
		held.Retracted = true
	case wire.Restriction_KIND_WAITING:
		held.Waits = true
	default:
		held.TextHeldBack = true
	}
}

// addSuspicions replaces those that were asked with what the version store has of them.
func (s Service) addSuspicions(ctx context.Context, q *queue, questions []*picketv1.Question) error {
	asked := map[string][]*picketv1.HeldItem{}
	for _, question := range questions {
		for _, held := range question.Held {
			if held.Suspicion.Reason == picketv1.Suspicion_REASON_UNSPECIFIED {
				key := string(keys.PairKey(held.Suspicion.Giver, held.Suspicion.Taker))
				asked[key] = append(asked[key], held)
			}
		}
	}
	const pairsARead = 200 // each may have 10,000 traces
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(asked)), pairsARead) {
		req := &wire.GetRequest{}
		for _, key := range batch {
			req.Keys = append(req.Keys, []byte(key))
		}
		found, err := s.Backend.Get(ctx, token.Versions, req)
		for _, op := range found {
			record, suspicion := &wire.PairRecord{}, &picketv1.Suspicion{}
			err = cmp.Or(err, record.UnmarshalVT(op.Value), suspicion.UnmarshalVT(record.Suspicion))
			slices.SortStableFunc(suspicion.Traces, func(a, b *picketv1.SharedTrace) int { return cmp.Compare(a.Files, b.Files) })
			q.grewAt[provisional.HopFor(suspicion)] = record.GrewAt
			for _, held := range asked[string(op.Key)] {
				held.Suspicion = suspicion
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
