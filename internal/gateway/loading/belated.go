package loading

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/succession"
	"larkmoor.example/picket/internal/wire"
)

// findEarlierTakers is for an id that gets its text after other documents have named it in moved_from. They get the
// retractions that it inherits. The store passes on holds and expiry: see versions/belated.go.
func (l *load) findEarlierTakers(ctx context.Context, s *step) (err error) {
	id, tracer := l.doc.GetId(), l.tracer(ctx)
	isNew := func(from string) bool { return !l.stored.isRepeat(from, id) }
	if l.latest != nil && !l.GetFiles() && slices.ContainsFunc(l.doc.GetMovedFrom(), isNew) {
		if l.put.EarlierTakers, err = l.takersOfGains(ctx, tracer); err != nil {
			return err
		}
	}
	if (l.latest == nil || len(l.put.EarlierTakers) > 0) && slices.ContainsFunc(l.ids, l.stored.hasRetractions) {
		s.takers = tracer.Expecting(l.put)
	}
	return tracer.Err()
}

// namedVersions is how many of the versions that documents have moved from have their takers read. An id may be reused nightly.
const namedVersions = 16

// takersOfGains returns the documents that have moved from the id, and have text that only its next version brings.
// One that has moved from an earlier version, which may be another document, needs most of that text.
func (l *load) takersOfGains(ctx context.Context, tracer *versions.Tracer) (takers []string, _ error) {
	id, isPresent := l.doc.GetId(), map[string]bool{}
	links := tracer.Links(id)
	slices.SortStableFunc(links, func(a, b versions.Link) int { return cmp.Compare(b.Last, a.Last) })
	named := map[uint64]bool{}
	for _, link := range links {
		if link.Kind == wire.MoveRecord_KIND_NAMED && !slices.Contains(l.ids, link.To) && (named[link.Last] || len(named) < namedVersions) {
			named[link.Last], isPresent[link.To] = true, isPresent[link.To] || link.Last == l.latest.Number
		}
	}
	takers = slices.Sorted(maps.Keys(isPresent))
	if len(takers) == 0 {
		return nil, nil
	}
	docs, stored := map[string]*picketv1.Document{}, records{of: map[string]*wire.Version{}}
	for _, other := range slices.Concat(l.ids, takers) {
		docs[other] = nil
		if v := tracer.Record(other); v.Number > 0 {
			stored.of[other] = v
		}
	}
	docs[id] = l.doc
	read, err := l.readTexts(ctx, docs, stored)
	for _, to := range takers { // as if it were put again as it is
		change := read.changes[to]
		change.After = change.Before
		read.changes[to] = change
	}
	gains := read.changes[id].Gains()
	brought := gains // a giver that is retracted can't be read
	for _, from := range l.ids[1:] {
		brought = brought.Union(read.changes[from].Before.Passages)
	}
	move := succession.NewLateMove(succession.Change{Before: succession.Text{Passages: brought}}, read.changes[id], false)
	if err != nil {
		return nil, err
	}
	hasWhole, err := l.takersOfWholes(ctx, takers, stored, read)
	return slices.DeleteFunc(takers, func(to string) bool {
		if hasWhole[to] {
			return false
		}
		text := read.changes[to].Before.Passages
		has := gains.Count(text)
		if read.changes[to].SharesOnlyLeftover(id, brought) {
			return true
		}
		return !read.TakesNext(id, to) || has == 0 || !isPresent[to] && (2*has <= len(gains) || !move.Reaches(text))
	}), err
}

// takersOfWholes is for text that the id got before it names the giver, so that nothing tells that from a footer which
// all have. A taker needs a retracted clause, or all that the id has of the giver, which must be nearly all.
func (l *load) takersOfWholes(ctx context.Context, takers []string, stored records, read texts) (map[string]bool, error) {
	id, found := l.doc.GetId(), map[string]bool{}
	isNearlyAll := func(lacked, all int) bool { return 4*lacked < all }
	own := read.changes[id]
	for _, from := range l.doc.GetMovedFrom() {
		giver := l.stored.of[from]
		if giver == nil || from == id || l.stored.isRepeat(from, id) {
			continue
		}
		given, marks := read.changes[from].Before.Passages, l.recall(ctx, l.stored, []string{from}).marks
		early := given.Among(own.Before.Passages).Among(own.After.Passages)
		marked, absent := marks.Find(l.doc.GetChunks())
		held, _ := partition(&wire.Version{RetractedChunks: marked}, l.doc.GetChunks())
		_, sentences := fingerprint.Outline(held)
		hadMarked := 2*own.Before.Passages.Count(sentences) > len(sentences)
		for _, to := range takers {
			lacked := given.Among(own.After.Passages).Without(read.changes[to].Before.Passages)
			found[to] = found[to] || len(lacked) == 0 && isNearlyAll(len(given)-len(early), len(given)) && len(giver.RetractedChunks) == 0
			if v := stored.of[to]; found[to] || !hadMarked || v == nil || v.Retracted {
				continue
			}
			doc, err := l.Backend.Content(ctx, to, stored.of[to])
			if err != nil && !errors.Is(err, ErrErased) {
				return nil, err
			}
			if has, lacks := marks.Find(doc.GetChunks()); keys.WhollyRetracted(giver) {
				found[to] = len(lacks.Without(absent)) == 0 && isNearlyAll(len(lacks), len(marks))
			} else {
				found[to] = len(has) > 0
			}
		}
	}
	return found, nil
}

// retractFromTakers adds what findEarlierTakers has found to a command. The request may be putting those documents too.
func retractFromTakers(ctx context.Context, steps []step, cmd *wire.VersionCommand) error {
	if !slices.ContainsFunc(steps, func(s step) bool { return len(s.takers) > 0 }) {
		return nil
	}
	written, heirs := map[string]*load{}, map[string][]versions.Place{}
	for _, s := range steps {
		if s.load.writes {
			written[s.put.Id] = s.load
		}
		for _, from := range s.load.put.Inherits {
			heirs[from] = append(heirs[from], versions.Place{ID: s.put.Id, Record: s.load.latest})
		}
	}
	for _, s := range steps {
		seen := map[string]bool{s.put.Id: true}
		for rest := slices.Clone(s.takers); len(rest) > 0; rest = rest[1:] {
			p, own := rest[0], written[rest[0].ID]
			if seen[p.ID] {
				continue
			}
			seen[p.ID], rest = true, append(rest, heirs[p.ID]...)
			if own != nil {
				tracer := own.tracer(ctx)
				for _, further := range tracer.Expecting(own.put) {
					rest, cmd.Seen = append(rest, further), append(cmd.Seen, keys.AsSeen(further.ID, further.Record))
				}
				if err := tracer.Err(); err != nil {
					return err
				}
			}
			if own != nil && own.first[s.put.Id] != nil {
				continue
			}
			r, err := s.load.retractionFromTaker(ctx, p, own)
			if err != nil {
				return err
			} else if r != nil {
				cmd.Retracts = append(cmd.Retracts, r)
			}
			if !s.load.reinstates {
				cmd.Notes = append(cmd.Notes, &wire.VersionCommand_Note{Id: p.ID, Inherits: s.put.Inherits})
			}
		}
	}
	return nil
}

// retractionFromTaker returns nil if a place serves none of the load's retracted text. own is set if the request replaces it.
func (l *load) retractionFromTaker(ctx context.Context, p versions.Place, own *load) (*wire.VersionCommand_Retract, error) {
	if own == nil {
		own = &load{next: p.Record}
	}
	switch {
	case own.next.Retracted, l.reinstates:
		return nil, nil
	case l.next.Retracted:
		return &wire.VersionCommand_Retract{Id: p.ID}, nil
	case own.doc == nil:
		var err error
		if own.doc, err = l.Backend.Content(ctx, p.ID, p.Record); errors.Is(err, ErrErased) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	marked, _ := l.past.marks.Find(own.doc.GetChunks())
	suspects, err := l.past.suspects(ctx, own.doc, nil)
	chunks := slices.DeleteFunc(union(marked, suspects), func(i uint32) bool { return slices.Contains(own.next.RetractedChunks, i) })
	if len(chunks) == 0 {
		return nil, err
	}
	return &wire.VersionCommand_Retract{Id: p.ID, Chunks: chunks}, err
}

// awaitedMoves returns the moves that have been named from those of some ids that have no document yet.
func (s Service) awaitedMoves(ctx context.Context, ids []string, found records) (moves []*picketv1.Transfer, _ error) {
	flags, links, idOf := &wire.GetRequest{}, &wire.GetRequest{}, map[string]string{}
	for _, id := range ids {
		if key := keys.IsExpectedKey(id); found.of[id] == nil {
			flags.Keys, idOf[string(key)] = append(flags.Keys, key), id
		}
	}
	if len(flags.Keys) == 0 {
		return nil, nil
	}
	resp, err := s.Backend.Read(ctx, flags)
	for _, op := range resp.GetOps() {
		links.Prefixes = append(links.Prefixes, keys.ExpectedPrefix(idOf[string(op.GetKey())]))
	}
	if len(links.Prefixes) == 0 {
		return nil, err
	}
	resp, err = s.Backend.Read(ctx, links)
	for _, op := range resp.GetOps() {
		from, to, _ := keys.ParseLinkKey(op.GetKey())
		moves = append(moves, &picketv1.Transfer{From: from, To: to})
	}
	return moves, err
}

func (s Service) tracer(ctx context.Context) *versions.Tracer {
	return versions.NewTracer(func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		resp, err := s.Backend.Read(ctx, &wire.GetRequest{Keys: keys, Prefixes: prefixes})
		return resp.GetOps(), err
	})
}
