package loading

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Package feedmoves has the rules for a feed's moved_from and moved_at. This file gives it a request, and plans what it decides.

// requestMoves is what a request's moves come to.
type requestMoves struct {
	*feedmoves.Load
	// givers is the Load's, and named has the ids that each line names in moved_from or text_from.
	givers, named map[string][]string
}

func isFeed(load *picketv1.Load) bool { return load != nil && !load.GetFiles() }

func declaresMove(doc *picketv1.Document) bool {
	return len(doc.GetMovedFrom()) > 0 || doc.GetMovedAt() != nil
}

// declaring returns the lines whose moves count.
func declaring(req *picketv1.PutDocumentsRequest) []*picketv1.Document {
	if !isFeed(req.GetLoad()) || req.GetLoad().GetOnlyExpiries() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(req.GetDocuments()), func(doc *picketv1.Document) bool { return !declaresMove(doc) })
}

// readMoves returns the ids that a request's moves name and all that follow those, as described, and the moves from them.
func (s Service) readMoves(ctx context.Context, req *picketv1.PutDocumentsRequest) (map[string]*picketv1.StoredDocument, []*picketv1.Move, error) {
	named := map[string]bool{}
	for _, doc := range declaring(req) {
		for _, id := range append([]string{doc.GetId()}, doc.GetMovedFrom()...) {
			named[id] = true
		}
	}
	return feedmoves.Describe(named, s.describer(ctx))
}

// newRequestMoves goes by the records that the command will depend on. It takes only skipped_by from those that are told.
func newRequestMoves(req *picketv1.PutDocumentsRequest, stored records, told map[string]*picketv1.StoredDocument, moves []*picketv1.Move) requestMoves {
	lines, described, named := map[string]feedmoves.Line{}, map[string]*picketv1.StoredDocument{}, map[string][]string{}
	for _, doc := range req.GetDocuments() {
		if lines[doc.GetId()] = (feedmoves.Line{}); isFeed(req.GetLoad()) {
			named[doc.GetId()] = giversOf(doc)
		}
	}
	for _, doc := range declaring(req) {
		line := feedmoves.Line{From: doc.GetMovedFrom(), At: feedmoves.TimeOf(doc.GetMovedAt())}
		if !req.GetLoad().GetOnlyMoves() {
			line.Digest = fingerprint.Digest(doc)
		}
		lines[doc.GetId()] = line
	}
	for id, v := range stored.of {
		s := feedmoves.StandingOf(v)
		described[id] = &picketv1.StoredDocument{
			LeftAt: s.LeftAt, LineAt: s.LineAt, Stays: s.Stays, Placeholder: v.Placeholder, Digest: v.Digest, SkippedBy: told[id].GetSkippedBy(),
		}
	}
	load := feedmoves.NewLoad(lines, described, moves)
	return requestMoves{load, load.Givers(), named}
}

// confirmMoves follows the reading of the records, and sends a request back if one of its due moves has been loaded since it
// read those. The new id would seem to have had a document of its own, and the copy, which no store checks, would close it.
func (s Service) confirmMoves(ctx context.Context, req *picketv1.PutDocumentsRequest, planned requestMoves, read []*picketv1.Move) error {
	isOld, isDue := map[string]bool{}, map[pair]bool{}
	for _, doc := range declaring(req) {
		for _, m := range planned.Due(doc.GetId()) {
			isOld[m.From], isDue[pair{m.From, m.To}] = true, true
		}
	}
	if len(isOld) == 0 {
		return nil
	}
	now, err := versions.ReadMoves(s.getter(ctx), slices.Sorted(maps.Keys(isOld)))
	isPendingOrOther := func(m *picketv1.Move) bool { return m.Pending || !isDue[pair{m.From, m.To}] }
	if err == nil && len(slices.DeleteFunc(now, isPendingOrOther)) != len(slices.DeleteFunc(slices.Clone(read), isPendingOrOther)) {
		return refusal.Unavailable(versions.Replan, "another request has loaded the same moves; send the request again")
	}
	return err
}

// endUnconverted is for a cluster whose upgrade isn't finalized, and whose records don't say yet that text has left them.
// It has every id with a move count as ended.
func (s Service) endUnconverted(ctx context.Context, stored records) error {
	var ids []string
	for id, v := range stored.of {
		if v.MovedOver != 0 || v.StayedAt != 0 || len(v.PresentIds) > 0 || v.Withdrawn && v.Origin != wire.Version_ORIGIN_FILE {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	moves, err := versions.ReadMoves(s.getter(ctx), ids)
	for _, m := range moves {
		stored.of[m.From].LeftAt = max(stored.of[m.From].LeftAt, m.EndsAt)
	}
	return err
}

// dueMoves returns the line's moves that no line has brought before.
func (l *load) dueMoves() (due []*wire.VersionCommand_FeedMove) {
	for _, m := range l.stored.moves.Due(l.doc.GetId()) {
		move := &wire.VersionCommand_FeedMove{From: m.From, To: m.To, At: m.At, Dates: l.stored.moves.OnlyDates(m)}
		move.Pending = l.GetOnlyMoves() && !l.GetMovesSettled()
		if l.verdict == feedmoves.Outdated {
			move.Expires, move.Source = Micros(l.doc.GetExpiresAt()), cmp.Or(l.GetSource(), keys.DefaultSource)
		}
		due = append(due, move)
	}
	return due
}

// judge applies rule 1 to the line.
func (l *load) judge() {
	var after feedmoves.Standing
	l.verdict, after = l.stored.moves.Judge(l.doc.GetId(), l.isNewer())
	if l.verdict == feedmoves.Loads && after.LineAt != 0 && l.stored.endsIDs {
		l.put.Proof = &wire.VersionCommand_Proof{LineAt: after.LineAt, Stays: after.Stays}
	}
}

// onlyMove is the step of a line without its text. If its source_version shows that the stored version came after it,
// that version is the rest of its split, and stays in service.
func (l *load) onlyMove() step {
	l.outcome.Kind = picketv1.LoadOutcome_KIND_UNCHANGED
	s := step{put: &wire.VersionCommand_Put{Id: l.doc.GetId()}, outcome: l.outcome}
	if l.isOutdated() && !l.latest.Retracted {
		l.judge()
		s.put.Proof, s.read = l.newProof(), []string{l.doc.GetId()}
	}
	return s
}

// turnAway makes no version of a line that rule 1 keeps out. One that is known to bring nothing new needs nobody's attention.
func (l *load) turnAway() step {
	s := l.confirm()
	s.notes, l.outcome.ExpiryKept, l.outcome.Stale = l.expiryNotes(), false, false
	isStored := bytes.Equal(l.next.Digest, l.latest.GetDigest()) && feedmoves.TimeOf(l.doc.GetMovedAt()) <= feedmoves.StandingOf(l.latest).LineAt
	triesToStay := l.doc.GetMovedAt() == nil && slices.Contains(l.doc.GetMovedFrom(), l.doc.GetId())
	l.outcome.Kind = picketv1.LoadOutcome_KIND_ID_ENDED
	if l.verdict == feedmoves.Outdated || (isStored || l.isOutdated()) && !triesToStay {
		l.outcome.Kind = picketv1.LoadOutcome_KIND_OUTDATED
	}
	return s
}

// servesAgain reports whether the line brings an ended id back into service. It may have the stored source_version.
func (l *load) servesAgain() bool {
	return l.stored.moves.StandingOf(l.doc.GetId()).HasEnded() && equal(l.latest.SourceVersion, l.next.SourceVersion)
}

// newProof returns the line's proof, for a step that makes no version, if the record lacks it.
func (l *load) newProof() *wire.VersionCommand_Proof {
	stored, proof := feedmoves.StandingOf(l.latest), l.put.Proof
	if proof.GetLineAt() > stored.LineAt || proof.GetStays() && !stored.Stays {
		return proof
	}
	return nil
}

// suspicions returns the questions that the line raises.
func (l *load) suspicions() (encoded [][]byte, _ error) {
	for _, suspicion := range l.asked {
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

func (s Service) tracer(ctx context.Context) *versions.Tracer {
	return versions.NewTracer(s.getter(ctx))
}

func (s Service) getter(ctx context.Context) versions.Getter {
	return func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		resp, err := s.Backend.Read(ctx, &wire.GetRequest{Keys: keys, Prefixes: prefixes})
		return resp.GetOps(), err
	}
}
