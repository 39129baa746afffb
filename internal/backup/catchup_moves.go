package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// Either cluster may have moved a file since the backup. What one has restricted or held at its place for the file
// must reach the other's, as if the two had been one cluster.

// A move is what has become, in each cluster, of a version whose text has gone to other documents in this one.
type move struct {
	// giver is our record of the document that the text came from, and last its version then, or 0 if it has had none here.
	from  string
	giver *wire.Version
	last  uint64
	// kind is that of a link which would join the two clusters' places.
	kind wire.MoveRecord_Kind
	// theirs and ours are the file's places. Any that both clusters have is merged by its id, and only in shared.
	theirs, ours, shared []versions.Place
	// theirsAlone are those of theirs whose ids this cluster doesn't use. What is closed there later must reach our text.
	theirsAlone []versions.Place
	// heirs have the file or some of its text, and so its holds.
	heirs []versions.Place
	// takers are the heirs that an import here has given less than it would have, had it known of the old cluster's restrictions.
	takers []taker
	// staysHere says that the old cluster has renamed the file, and this one has since loaded it under its first id.
	staysHere bool
}

// A taker is a place of a file, a copy of it, or a document with some of its text. All get the marks of its retracted text.
type taker struct {
	versions.Place
	// isMade says that it is the file or is made from it, and so gets a retraction of the whole.
	isMade bool
	// The expiry goes to what is made from the file, and with text that has left it. Walls and level go only with the latter.
	getsExpiry, getsWalls bool
	// since is the revision at which the text left its giver, or 0 if that is unknown.
	since uint64
}

func (m *move) addTakers(l versions.Link, ours *versions.Tracer, edited *edits) {
	m.takers = append(m.takers, takersOver(l, ours, edited.linked[[2]string{l.From, l.To}], anyLink)...)
}

// takersOver returns those that a link leads to, over the links that count.
func takersOver(l versions.Link, files *versions.Tracer, since uint64, counts func(versions.Link) bool) (takers []taker) {
	heirs := func(passes func(versions.Link) bool) []versions.Place {
		return files.HeirsOver(l, func(next versions.Link) bool { return next.From == "" || counts(next) && passes(next) })
	}
	made := heirs(func(l versions.Link) bool { return l.Kind != wire.MoveRecord_KIND_PART })
	left := heirs(files.HasLeft)
	expiring := heirs(func(l versions.Link) bool { return l.Kind != wire.MoveRecord_KIND_PART || files.HasLeft(l) })
	for _, p := range heirs(anyLink) {
		takers = append(takers, taker{p, isAmong(p.ID, made) && !p.IsHost, isAmong(p.ID, expiring), isAmong(p.ID, left), since})
	}
	return takers
}

func anyLink(versions.Link) bool { return true }

// arrivalAt returns a link from nowhere, which leads to a version and to all of its takers.
func arrivalAt(doc string, number uint64) versions.Link {
	return versions.Link{To: doc, MoveRecord: &wire.MoveRecord{First: number}}
}

// givers are the old cluster's places of the file.
func (m *move) givers() []versions.Place { return slices.Concat(m.theirs, m.shared) }

// getter reads one of our stores, no older than a point.
func (c *catchUp) getter(ctx context.Context, of token.Store, at *wire.Point) versions.Getter {
	return func(keys, prefixes [][]byte) (found []*wire.Op, _ error) {
		err := operator.Retry(ctx, func() error {
			resp, err := c.Stores[of].Get(ctx, &wire.GetRequest{Keys: keys, Prefixes: prefixes, AtLeast: at.Revision})
			found = resp.GetOps()
			return err
		})
		return found, err
	}
}

// ourTracer follows our files without the links that an earlier run has brought in, beside which a cut would pass for a copy.
func (c *catchUp) ourTracer(ctx context.Context, at *wire.Point, edited *edits) *versions.Tracer {
	get := c.getter(ctx, token.Versions, at)
	return versions.NewTracer(func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		found, err := get(keys, prefixes)
		return slices.DeleteFunc(found, func(op *wire.Op) bool { return edited.brought[string(op.Key)] && !edited.mayHaveChanged(op.Key) }), err
	})
}

// readMoves returns the moves, merges, splits and copies of the old cluster's versions that were made here.
func (c *catchUp) readMoves(ctx context.Context, old *survivor, edited *edits) (moves []move, _ error) {
	at, err := c.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	givers, leftThere := map[string]bool{}, map[string]bool{}
	err = compare(ctx, c.Session, old, keys.NewSet(keys.Retention), func(p pair) error {
		switch linksFiles := bytes.HasPrefix(p.key, keys.AllLinksPrefix); {
		case p.theirs == nil && bytes.HasPrefix(p.key, keys.AllMovesPrefix):
			from, _ := keys.ParseMoveKey(p.key)
			givers[from] = true
		case (linksFiles || bytes.HasPrefix(p.key, keys.AllExpectedPrefix)) && p.ours != nil && (p.theirs == nil || edited.mayHaveChanged(p.key)):
			from, _, _ := keys.ParseLinkKey(p.key)
			givers[from] = true
		case linksFiles && (p.ours == nil || edited.brought[string(p.key)]):
			from, _, _ := keys.ParseLinkKey(p.key)
			leftThere[from] = edited.before == nil || len(edited.replaced[from]) > 0
		}
		return nil
	})
	ours := c.ourTracer(ctx, at, edited)
	for _, from := range slices.Sorted(maps.Keys(givers)) {
		moves = append(moves, c.movesFrom(from, old, ours, edited)...)
	}
	for _, from := range slices.Sorted(maps.Keys(leftThere)) {
		if theirs := old.files.Record(from); leftThere[from] && theirs.MovedTo != "" {
			moves = append(moves, c.stay(from, theirs.Number, old.files.Places(from, theirs.Number), ours)...)
		}
	}
	return moves, cmp.Or(err, ours.Err(), old.files.Err())
}

// stay returns a move back to a file's first id, if this cluster has edited it there. The old cluster has moved one of
// its versions to some places.
func (c *catchUp) stay(from string, last uint64, there []versions.Place, ours *versions.Tracer) []move {
	giver, here := ours.Record(from), ours.Places(from, last)
	i := slices.IndexFunc(here, func(p versions.Place) bool { return p.ID == from })
	if there = c.unusedHere(there, from, ours); i < 0 || len(there) == 0 || !c.isInUse(giver) {
		return nil
	}
	return []move{{
		from: from, giver: giver, last: last, theirs: there, theirsAlone: there, heirs: here[i : i+1], staysHere: true,
		takers: []taker{{Place: here[i], isMade: true, getsExpiry: true, getsWalls: true}},
	}}
}

// isInUse reports whether one of our records is of a file that was put here, and is still at its id.
func (c *catchUp) isInUse(v *wire.Version) bool {
	return v.Number > c.origin.VersionsUsed && !v.Withdrawn && v.MovedTo == ""
}

// unusedHere returns those of the old cluster's later places of a file at whose ids this one has put and serves nothing.
func (c *catchUp) unusedHere(places []versions.Place, from string, ours *versions.Tracer) []versions.Place {
	return slices.DeleteFunc(slices.Clone(places), func(p versions.Place) bool {
		v := ours.Record(p.ID)
		isServed := v.Number > 0 && !v.Retracted && v.Number >= p.Record.Number
		return p.ID == from || p.IsPending() || v.Number > c.origin.VersionsUsed || isServed
	})
}

func (c *catchUp) movesFrom(from string, old *survivor, ours *versions.Tracer, edited *edits) (moves []move) {
	theirGiver, theirLinks := old.files.Record(from), old.files.Links(from)
	byVersion := map[uint64][]versions.Link{}
	for _, l := range slices.Concat(ours.Links(from), ours.Expected(from)) {
		isKnown := slices.ContainsFunc(theirLinks, func(their versions.Link) bool { return their.To == l.To && their.Last == l.Last })
		// Both clusters may have imported the same rename, and the old one a further one.
		if theirGiver.Number > 0 && (!isKnown || l.IsMove() && c.isLater(old, theirGiver)) {
			byVersion[l.Last] = append(byVersion[l.Last], l)
		}
	}
	for _, last := range slices.Sorted(maps.Keys(byVersion)) {
		m := move{from: from, giver: ours.Record(from), last: last, kind: wire.MoveRecord_KIND_NAMED}
		start := last
		if last == 0 { // a feed has named the id here, and only the old cluster has had it
			start = theirGiver.Number
		} else if last > c.origin.VersionsUsed { // it was put here, so it is the old cluster's file only if that never left its id
			start = theirGiver.Number
			if !slices.ContainsFunc(ours.Places(from, start), func(p versions.Place) bool { return p.ID == from }) {
				continue
			}
		}
		for _, l := range byVersion[last] {
			if m.heirs = append(m.heirs, ours.Heirs(l)...); l.IsMove() {
				m.ours = append(m.ours, ours.Beyond(l)...)
			}
			// A copy that the old cluster had too is a document in its own right, though an edit of its giver renews the link.
			isShared := func(their versions.Link) bool { return their.To == l.To && their.First == l.First }
			// So is a section that both clusters have cut out alike: it has there all that it should inherit.
			isCutOutAlike := func(their versions.Link) bool {
				return their.To == l.To && !l.IsMove() && old.files.HasLeft(their) && isSameLoad(ours.Record(l.To), old.files.Record(l.To))
			}
			if (ours.HasLeft(l) || !slices.ContainsFunc(theirLinks, isShared)) && !slices.ContainsFunc(theirLinks, isCutOutAlike) {
				m.addTakers(l, ours, edited)
			}
			if l.Kind != wire.MoveRecord_KIND_NAMED {
				m.kind = wire.MoveRecord_KIND_GUESSED
			}
		}
		m.sortPlaces(old.files.Places(from, start), theirGiver)
		m.theirsAlone = c.unusedHere(m.theirs, from, ours)
		moves = append(moves, m)
	}
	return moves
}

// sortPlaces tells the places that both clusters have from those of either.
func (m *move) sortPlaces(there []versions.Place, theirGiver *wire.Version) {
	for _, theirs := range there {
		if isAmong(theirs.ID, m.ours) {
			m.shared = append(m.shared, theirs)
		} else if !theirs.IsPending() {
			m.theirs = append(m.theirs, theirs)
		}
	}
	m.ours = slices.DeleteFunc(m.ours, func(p versions.Place) bool { return p.IsPending() || isAmong(p.ID, m.shared) })
	for i, p := range m.ours { // as the store doubts a belated link to other text
		m.ours[i].Sure = p.Sure && (m.last > 0 || isSameLoad(theirGiver, p.Record))
	}
	m.takers = slices.DeleteFunc(m.takers, func(t taker) bool { return t.IsPending() || isAmong(t.ID, m.shared) })
}

func isAmong(id string, places []versions.Place) bool {
	return slices.ContainsFunc(places, func(p versions.Place) bool { return p.ID == id })
}

// restrictOurPlaces gives text that has moved or been copied here what the old cluster has closed since. It comes before the
// records are merged, after which nothing would tell a repeated run that any of it is new.
func (m *merger) restrictOurPlaces(ctx context.Context, moves []move) error {
	for _, moved := range moves {
		for _, ours := range moved.ours {
			for _, theirs := range moved.theirs {
				if err := m.join(moved, moved.kind, theirs, ours); err != nil {
					return err
				}
			}
		}
		for _, to := range moved.takers {
			if err := m.joinTaker(moved, to); err != nil {
				return err
			}
			for _, theirs := range moved.givers() {
				if err := m.restrictPlace(ctx, moved, theirs, to); err != nil {
					return err
				}
			}
		}
	}
	return m.flush()
}

// joinTaker is join for text that has left its file here, or has stayed where the old cluster's file has left.
func (m *merger) joinTaker(moved move, to taker) (err error) {
	if !to.getsWalls || isAmong(to.ID, moved.ours) {
		return nil
	}
	kind := wire.MoveRecord_KIND_PART
	if to.isMade {
		kind = wire.MoveRecord_KIND_DERIVED
	}
	for _, theirs := range moved.theirsAlone {
		if theirs.ID != to.ID {
			err = cmp.Or(err, m.join(moved, kind, theirs, to.Place))
		}
	}
	return err
}

// shareTransfers tells the old cluster's places which sentences have left for which hosts, so that a later retraction finds them.
func (m *merger) shareTransfers(ctx context.Context, moves []move) error {
	for _, moved := range moves {
		for _, theirs := range moved.theirsAlone {
			stored, err := m.reread(ctx, theirs.ID)
			ours := &wire.Version{}
			if err = cmp.Or(err, ours.UnmarshalVT(stored.ours.GetValue())); err != nil {
				return err
			}
			merged := proto.CloneOf(ours)
			for _, transfer := range moved.giver.Transfers {
				if slices.ContainsFunc(moved.takers, func(t taker) bool { return t.ID == transfer.To && t.getsWalls }) {
					keys.AddTransfer(merged, transfer)
				}
			}
			if err := m.save(stored, ours, merged, false); err != nil {
				return err
			}
		}
	}
	return m.flush()
}

// join links the old cluster's place of a file to ours, for what will be closed later. Our own link may not do: it is
// from an earlier version, or its numbers fall among those of another file that the old cluster had at the new id.
func (m *merger) join(moved move, kind wire.MoveRecord_Kind, theirs, ours versions.Place) error {
	link := &wire.MoveRecord{Kind: kind, Last: theirs.Record.Number, First: ours.First}
	link.Belated, link.Doubted = moved.last == 0, moved.last == 0 && !ours.Sure
	if theirs.ID == moved.from && link.Last <= moved.last && m.old.files.Record(ours.ID).Number < ours.First {
		return nil
	}
	if ours.Record.Number > m.origin.VersionsUsed {
		link.First = max(link.First, m.origin.VersionsUsed+1)
	}
	return m.link(theirs.ID, ours.ID, link)
}

func (m *merger) link(from, to string, link *wire.MoveRecord) error {
	value, err := link.MarshalVT()
	both := keys.LinkKeys(from, to, link)
	return cmp.Or(err, m.out.add(&wire.RawWrite_Entry{Key: both[0], Value: value}, &wire.RawWrite_Entry{Key: both[1], Value: value}))
}

func (m *merger) restrictPlace(ctx context.Context, moved move, from versions.Place, to taker) error {
	doc := to.ID
	theirs := proto.CloneOf(from.Record)
	retracts := m.retractsAnew(theirs, m.knownTo(to, moved))
	expires := to.getsExpiry && theirs.Expires != nil &&
		(theirs.ExpiryWritten > m.origin.has(token.Versions, m.old.history()) || keys.Postpones(theirs.Expires, moved.giver.Expires))
	if !m.isLater(m.old, theirs) || !retracts && !expires {
		return nil
	}
	stored, err := m.reread(ctx, doc)
	ours := &wire.Version{}
	if err = cmp.Or(err, ours.UnmarshalVT(stored.ours.GetValue())); err != nil {
		return err
	}
	merged := proto.CloneOf(ours)
	if expires {
		addExpiry(merged, theirs)
	}
	if retracts {
		addRetractionsOf(from.ID, theirs, to, merged)
		if err := m.copyMarks(from.ID, doc); err != nil {
			return err
		}
	}
	if err := m.makePermanent(doc); err != nil { // or the answer to another question would end these too
		return err
	}
	// A file that is retracted under one id is meant to be so under all, and has not been lost.
	return m.save(stored, ours, merged, !ours.Retracted && merged.Withdrawn)
}

// knownTo returns our records whose retractions a taker has had: its own, and those of its giver that came before
// the text left, or followed it. One that was repeated at the giver afterwards has not reached it.
func (m *merger) knownTo(to taker, moved move) []*wire.Version {
	own := m.edited.replaced[to.ID]
	givers := slices.DeleteFunc(append(slices.Clone(m.edited.replaced[moved.from]), moved.giver), func(v *wire.Version) bool {
		hasFollowed := slices.ContainsFunc(own, func(o *wire.Version) bool { return keys.WhollyRetracted(o) && o.RetractedAt == v.RetractedAt })
		return v.RetractedAt > max(to.since, restoredAt) && !hasFollowed
	})
	return slices.Concat(own, givers)
}

// addRetractionsOf takes out of a record what may be retracted from another document, and gives it that one's marks.
func addRetractionsOf(fromID string, from *wire.Version, to taker, v *wire.Version) {
	isCopy := isSameLoad(from, v) && !v.Retracted
	switch {
	case keys.WhollyRetracted(from) && (to.isMade || isSameLoad(from, v)):
		keys.Retract(v, nil)
	case isCopy:
		v.RetractedChunks = append(v.RetractedChunks, from.RetractedChunks...)
		keys.SortRetracted(v)
	case !v.Retracted:
		v.Retracted, v.Withdrawn = true, true // until an import has compared its text with the marks
	}
	if v.RetractedSketch = v.Sketch; isCopy {
		from.Marked = keys.RetractedExtent(from) // we have the text to mark
	}
	keys.Inherit(to.ID, v, fromID, from)
}

func (m *merger) copyMarks(from, to string) error {
	pages, err := m.old.Get(nil, [][]byte{keys.MarksPrefix(from)})
	for _, page := range pages {
		_, marks, parseErr := keys.ParseMarksPage(page.Key, page.Value)
		key, value := keys.MarksPage(to, marks)
		if err = cmp.Or(err, parseErr); err == nil {
			err = m.out.add(&wire.RawWrite_Entry{Key: key, Value: value})
		}
	}
	return err
}

// laterPlaces returns the other documents that the file of one of our versions has become in the old cluster.
func (s *survivor) laterPlaces(doc string, number uint64) (ids []string) {
	for _, p := range s.files.Places(doc, min(number, s.files.Record(doc).Number)) {
		if p.ID != doc && !slices.Contains(ids, p.ID) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// followMoves gives each cluster's new holds to the other's places of their files.
func (h *legalHolds) followMoves(ctx context.Context) error {
	for _, doc := range slices.Sorted(maps.Keys(h.of)) {
		placedHere := h.of[doc].oursAlone()
		if h.of[doc].untouched || len(placedHere) == 0 || len(h.old.files.Links(doc))+len(h.old.files.Expected(doc)) == 0 {
			continue
		}
		ours, err := h.readVersion(ctx, doc)
		if err != nil {
			return err
		}
		for _, place := range h.old.laterPlaces(doc, ours.Number) {
			h.extend(place, placedHere)
		}
		for _, l := range h.old.files.Expected(doc) {
			for _, heir := range h.old.files.Heirs(l) {
				h.extend(heir.ID, placedHere)
			}
		}
	}
	news := map[string][]*wire.HoldRecord{}
	for doc, d := range h.of {
		news[doc] = d.placedThere(h.origin.Backup.Taken)
	}
	for _, m := range h.moves {
		for _, theirs := range m.givers() {
			for _, heir := range m.heirs {
				if !isAmong(heir.ID, m.shared) {
					h.extend(heir.ID, news[theirs.ID])
				}
			}
		}
	}
	return h.old.files.Err()
}

func (h *legalHolds) extend(doc string, holds []*wire.HoldRecord) {
	if len(holds) > 0 {
		to := cmp.Or(h.of[doc], &heldDocument{})
		to.ours, to.untouched, to.inherits = append(to.ours, without(holds, to.ours)...), false, true
		h.of[doc] = to
	}
}

// isStricter reports whether our record may have a retraction or an expiry that theirs lacks.
func isStricter(ours, theirs *wire.Version) bool {
	if keys.Postpones(ours.Expires, theirs.Expires) || keys.WhollyRetracted(ours) && !keys.WhollyRetracted(theirs) {
		return true
	}
	if isSameText(ours, theirs) {
		return !keys.RetractsAll(theirs, ours.RetractedChunks)
	}
	return keys.HasRetractions(ours)
}

// restrictTheirPlaces gives the later places of a file the retractions and the expiry of our record of it.
func (m *merger) restrictTheirPlaces(ctx context.Context, doc string, ours *wire.Version) error {
	var places []taker
	for _, id := range m.old.laterPlaces(doc, ours.Number) {
		places = append(places, taker{Place: versions.Place{ID: id}, isMade: true, getsExpiry: true})
	}
	return m.passOn(ctx, doc, ours, places)
}

// passOn gives some of the old cluster's documents their share of the restrictions in a record of ours.
func (m *merger) passOn(ctx context.Context, doc string, ours *wire.Version, takers []taker) error {
	command := &wire.VersionCommand{}
	for _, to := range takers {
		v, err := m.readVersion(ctx, to.ID)
		if err != nil {
			return err
		} else if v.Number == 0 {
			continue
		}
		note := &wire.VersionCommand_Note{Id: to.ID, Number: v.Number, Inherits: []string{doc}}
		if command.Notes = append(command.Notes, note); to.getsExpiry {
			note.Learned = &wire.Version{Expires: ours.Expires}
		}
		// To retract a version again would take it off the list of what isn't kept.
		if isListed := keys.WhollyRetracted(v) && !m.old.files.Record(to.ID).Retracted; to.isMade && keys.WhollyRetracted(ours) && !isListed {
			command.Retracts = append(command.Retracts, &wire.VersionCommand_Retract{Id: to.ID})
		}
	}
	err := m.old.files.Err()
	if err == nil && len(command.Notes) > 0 {
		_, err = send(ctx, m.Session, token.Versions, operator.Write{}, command)
	}
	return err
}
