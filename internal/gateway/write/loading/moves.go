package loading

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Package feedmoves has the rule for a feed's moved_from and moved_at. This file gives it a request, and plans what it decides.

func isFeed(load *picketv1.Load) bool { return load != nil && !load.GetFiles() }

func declaresMove(doc *picketv1.Document) bool {
	return len(doc.GetMovedFrom()) > 0 || doc.GetMovedAt() != nil
}

// readMoves returns a request's moves, beside those that have been applied. It reads nothing if there are none.
func (s Service) readMoves(ctx context.Context, req *picketv1.PutDocumentsRequest, stored records) (*feedmoves.Load, error) {
	ids, lines := map[string]feedmoves.ID{}, map[string]feedmoves.Line{}
	var wanted []string
	for _, doc := range req.GetDocuments() {
		if isFeed(req.GetLoad()) && declaresMove(doc) {
			wanted = append(append(wanted, doc.GetId()), doc.GetMovedFrom()...)
		} else if stored.of[doc.GetId()] == nil && slices.ContainsFunc(giversOf(doc), stored.hasRetractions) {
			wanted = append(wanted, doc.GetId()) // a feed may have named it before it had a document
		}
	}
	if len(wanted) == 0 {
		return feedmoves.New(nil, nil, nil), nil
	}
	wanted = slices.Compact(slices.Sorted(slices.Values(wanted)))
	for _, id := range wanted {
		v := stored.of[id]
		ids[id] = feedmoves.ID{Version: v.GetNumber(), MovedAt: v.GetMovedAt(), FirstUsedThen: v.GetMovedOver() == 0, StayedAt: v.GetStayedAt()}
	}
	for _, doc := range req.GetDocuments() {
		if _, isWanted := ids[doc.GetId()]; isWanted && isFeed(req.GetLoad()) {
			v := stored.of[doc.GetId()]
			lines[doc.GetId()] = feedmoves.Line{
				From: doc.GetMovedFrom(), At: feedmoves.TimeOf(doc.GetMovedAt()),
				Changes: !keys.WhollyRetracted(v) && !bytes.Equal(v.GetDigest(), fingerprint.Digest(doc)),
			}
		}
	}
	// Only a line whose document has moved on needs the moves from further ids.
	var applied []*picketv1.Move
	for asked := map[string]bool{}; ; {
		found, err := versions.ReadMoves(s.getter(ctx), wanted, func([]string) (map[string]*wire.Version, error) { return stored.of, nil })
		if err != nil {
			return nil, err
		}
		for _, id := range wanted {
			asked[id] = true
		}
		applied, wanted = append(applied, found...), nil
		moves := feedmoves.New(lines, ids, applied)
		for _, doc := range req.GetDocuments() {
			wanted = append(wanted, slices.DeleteFunc(laterIDs(moves, doc), func(id string) bool { return asked[id] })...)
		}
		if wanted = slices.Compact(slices.Sorted(slices.Values(wanted))); len(wanted) == 0 {
			return moves, nil
		}
	}
}

// laterIDs returns the ids that a document has moved on to, if it brings something that they may lack.
func laterIDs(moves *feedmoves.Load, doc *picketv1.Document) []string {
	id := doc.GetId()
	next, _ := moves.MovedOn(id)
	isAwaited := slices.ContainsFunc(next, func(m *picketv1.Move) bool { return m.GetLast() == 0 && m.GetUntil() == 0 })
	if len(next) > 0 && len(moves.UnappliedFrom(id)) > 0 || isAwaited && len(giversOf(doc)) > 0 {
		return moves.Onward(id)
	}
	return nil
}

// withoutMoves returns the request that stands in for one whose moves are refused. It only brings expiries forward.
func withoutMoves(req *picketv1.PutDocumentsRequest) *picketv1.PutDocumentsRequest {
	restricting := &picketv1.PutDocumentsRequest{
		Load: &picketv1.Load{Source: req.GetLoad().GetSource(), OnlyExpiries: true, Rerunnable: true},
	}
	for _, doc := range req.GetDocuments() {
		restricting.Documents = append(restricting.Documents, &picketv1.Document{
			Id: doc.GetId(), ExpiresAt: doc.GetExpiresAt(), SourceVersion: doc.SourceVersion,
		})
	}
	return restricting
}

// planMoves says which of a feed's moves the put applies. It returns their old ids that have a document to take from.
func (l *load) planMoves() (givers []string) {
	id, at, moves := l.doc.GetId(), feedmoves.TimeOf(l.doc.GetMovedAt()), l.stored.moves
	if !declaresMove(l.doc) {
		return nil
	}
	if moves.Reuses(id) {
		l.put.ReusesAt = at
	} else if slices.Contains(l.doc.GetMovedFrom(), id) {
		l.put.StaysAt = at
	}
	if moves.PrecedesStay(id) {
		if l.isSuperseded = !l.isNewer(); !l.isSuperseded {
			l.put.ReusesAt = 0 // by its source_version it is an edit of the document that has stayed
		}
	}
	var next []*picketv1.Move
	next, l.hasMovedOn = moves.MovedOn(id)
	if at != feedmoves.Undated && at < l.latest.GetMovedAt() { // it may yet turn out to have left when the id was reused
		l.arrivedIn = new(l.latest.MovedOver)
		l.hasMovedOn = l.hasMovedOn || moves.TellsOfMove(id) && !l.isNewer()
	}
	for _, m := range next {
		if l.latest != nil && (l.arrivedIn == nil || m.GetLast() < *l.arrivedIn) {
			l.arrivedIn = new(m.GetLast())
		}
	}
	for _, from := range moves.OldIDs(id) {
		status := moves.StatusOf(from, id)
		if status == feedmoves.Applied {
			continue
		}
		move := &wire.VersionCommand_Move{From: from, At: at, Until: moves.ReusedAt(from, at), Dates: status == feedmoves.AppliedUndated}
		l.put.Moves = append(l.put.Moves, move)
		switch {
		case move.Dates:
		case l.giver(from) != nil:
			givers = append(givers, from)
		case move.Until == 0:
			l.put.AbsentGivers = append(l.put.AbsentGivers, from)
		}
	}
	return givers
}

// revivesDeletedID reports whether the id was deleted, or its document retracted, after that moved on, and nothing shows
// this line to be later. Such an id is only withdrawn, since a retraction would follow the move.
func (l *load) revivesDeletedID(ctx context.Context) (bool, error) {
	isLater := l.reinstates || l.isNewer() || l.put.ReusesAt != 0 || len(l.put.Moves) > 0 || isReleased(l.latest)
	if isLater || l.GetFiles() || !l.latest.GetWithdrawn() || l.latest.GetOrigin() == wire.Version_ORIGIN_FILE {
		return false, nil
	}
	moves, err := l.describeMoves(ctx, []string{l.doc.GetId()})
	if !slices.ContainsFunc(moves, func(m *picketv1.Move) bool { return m.GetUntil() == 0 && m.GetTo() != m.GetFrom() }) || err != nil {
		return false, err
	}
	isAwaited, err := l.isAwaitedEdit(ctx)
	return !isAwaited, err
}

// isAwaitedEdit reports whether a catch-up has withdrawn the id only for want of a later version, which the line may be.
func (l *load) isAwaitedEdit(ctx context.Context) (bool, error) {
	if mayBeReplay(l.doc, l.latest) {
		return false, nil
	}
	lacked, err := l.readLacking(ctx, l.doc.GetId())
	return lacked.Written != 0 && lacked.Written == l.latest.Written && lacked.Number == l.latest.Number, err
}

// isReleased reports whether a person has said, since an old id was withdrawn, that it has a document of its own.
func isReleased(v *wire.Version) bool { return v.GetPartedAt() > v.GetWritten() }

// retractedSince returns the old ids of repeated moves that still stand for the document, and have had chunks retracted
// since it last took their marks. That reaches only a later id that has the same chunks, and an edit may bring the text.
func (l *load) retractedSince() (givers []string) {
	id := l.doc.GetId()
	for _, from := range l.stored.moves.OldIDs(id) {
		isLinked := slices.ContainsFunc(l.stored.links[pair{from, id}], func(link *wire.MoveRecord) bool {
			return link.Kind == wire.MoveRecord_KIND_NAMED
		})
		if isLinked && l.stored.moves.StandsFor(from, id) && l.isRetractedSinceTaken(from) {
			givers = append(givers, from)
		}
	}
	return givers
}

// isRetractedSinceTaken reports whether an old id has lost text since the document last took its marks.
func (l *load) isRetractedSinceTaken(from string) bool {
	var inherited uint64
	for _, link := range l.stored.links[pair{from, l.doc.GetId()}] {
		inherited = max(inherited, link.Inherited)
	}
	return l.stored.of[from].GetRetractedAt() > inherited
}

// suspicions makes a question of whatever later reaches the document from an old id, which may be another's by then.
func (l *load) suspicions() (encoded [][]byte, _ error) {
	all := slices.Clone(l.asked)
	for _, m := range l.put.Moves {
		if m.Until != 0 {
			continue
		}
		suspicion := &picketv1.Suspicion{Giver: "doc:" + m.From, Taker: "doc:" + l.doc.GetId(), Reason: picketv1.Suspicion_REASON_OLD_ID}
		if l.stored.moves.HasMovedBefore(m.From, l.doc.GetId()) { // an answer about an earlier move doesn't cover this one
			suspicion.Traces = []*picketv1.SharedTrace{{Hash: uint64(m.At)}}
		}
		all = append(all, suspicion)
	}
	for _, suspicion := range all {
		value, err := suspicion.MarshalVT()
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, value)
	}
	return encoded, nil
}

// addNamedMoves gives each record that a feed has named in a moved_from, and not put since, a new id as its moved_to.
// It returns the new ids that have skipped each.
func (s Service) addNamedMoves(ctx context.Context, found records) (skippedBy map[string][]string, _ error) {
	req := &wire.GetRequest{}
	for id, v := range found.of {
		if v.Origin != wire.Version_ORIGIN_FILE && v.MovedTo == "" {
			req.Prefixes = append(req.Prefixes, keys.LinksFromPrefix(id))
		}
	}
	if len(req.Prefixes) == 0 {
		return nil, nil
	}
	skippedBy = map[string][]string{}
	links, err := s.Backend.Read(ctx, req)
	for _, op := range links.GetOps() {
		var link wire.MoveRecord
		if err := link.UnmarshalVT(op.GetValue()); err != nil {
			return nil, fmt.Errorf("the link %q: %w", keys.Name(op.GetKey()), err)
		}
		from, to, _ := keys.ParseLinkKey(op.GetKey())
		switch v := found.of[from]; {
		case link.Last != v.Number:
		case link.Kind == wire.MoveRecord_KIND_NAMED && !link.Belated:
			if v.MovedTo != "" {
				v.AlsoMovedTo = append(v.AlsoMovedTo, v.MovedTo)
			}
			v.MovedTo = to
		case link.Skipped:
			skippedBy[from] = append(skippedBy[from], to)
		}
	}
	return skippedBy, err
}

// describeMoves returns the moves that feeds have declared from some ids.
func (s Service) describeMoves(ctx context.Context, ids []string) ([]*picketv1.Move, error) {
	return versions.ReadMoves(s.getter(ctx), ids, func(named []string) (map[string]*wire.Version, error) {
		found, err := s.readDocuments(ctx, named)
		return found.of, err
	})
}
