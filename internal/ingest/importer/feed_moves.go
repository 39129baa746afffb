package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// Package feedmoves has the rules for a feed's moved_from and moved_at. An import writes what its moves close before all that
// opens: the copies to ids in service, the moves without their text, and the copies that those then owe. The lines may then
// come in any order. If the key may not copy restrictions, the gateway does that.

var errMovesRefused = errors.New("no document was loaded and nothing was opened, but the load's other restrictions apply")

// readMoves finds what the input's moves come to. It sets l.movesRefused if the cluster doesn't take them yet.
func (l *loader) readMoves(ctx context.Context) error {
	named, lines := map[string]bool{}, map[string]feedmoves.Line{}
	for _, id := range slices.Concat(slices.Collect(maps.Keys(l.input.movedFrom)), slices.Collect(maps.Keys(l.input.movedAt))) {
		if l.foreign[id] {
			continue
		}
		named[id], lines[id] = true, feedmoves.Line{From: l.input.movedFrom[id], At: l.input.movedAt[id], Digest: l.input.digests[id]}
		for _, from := range l.input.movedFrom[id] {
			named[from] = true
		}
	}
	asked := maps.Clone(named)
	if i := slices.IndexFunc(l.input.ids, func(id string) bool { return id != "" && !l.foreign[id] }); i >= 0 {
		asked[l.input.ids[i]] = true // the answer says whether the cluster takes moves
	}
	records, stored, err := feedmoves.Describe(asked, func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		resp, err := patiently(ctx, l.cluster.DescribeDocuments, req)
		l.takesMoves, l.movesOweCopies = resp.GetTakesMoves(), resp.GetMovesOweCopies()
		return resp, err
	})
	if err != nil {
		return err
	}
	if !l.takesMoves && len(lines) > 0 {
		l.movesRefused = fmt.Errorf("%s; %w", refusal.Message(feedmoves.UnfinalizedError()), errMovesRefused)
		return nil
	}
	for _, id := range l.input.ids {
		if _, hasMove := lines[id]; !hasMove && (named[id] || records[id] != nil) {
			lines[id] = feedmoves.Line{}
		}
	}
	l.feed = feedmoves.NewLoad(lines, records, stored)
	l.renumbered = l.feed.Renumberings(l.setting(named))
	return nil
}

func (l *loader) setting(named map[string]bool) feedmoves.Setting {
	s := feedmoves.Setting{HasOtherText: map[string]bool{}, HasRows: l.input.rules.Len() > 0, Placed: map[string]bool{}}
	for id := range l.input.textFrom {
		s.HasOtherText[id] = true
	}
	if len(named) == 0 {
		return s
	}
	for row := range l.input.rules.All() {
		if id, ok := strings.CutPrefix(row.Object, "doc:"); ok && named[id] && (row.Relation == rules.Parent || row.Relation == rules.Viewer) {
			s.Placed[id] = true
		}
	}
	return s
}

// feedCopies returns the copies that come before the moves are recorded, or those that follow the import's rows.
func (l *loader) feedCopies(placed bool) (copies []*picketv1.CopyRestrictions) {
	if !placed && l.movesOweCopies {
		return feedmoves.CopiesAhead(l.renumbered)
	}
	for _, r := range l.renumbered {
		copies = append(copies, r.Copy(placed))
	}
	return copies
}

// endOldIDs records the input's moves without their text, and makes the copies that they then owe.
func (l *loader) endOldIDs(ctx context.Context) error {
	lines := l.dueMoves()
	err := l.keepNewerRests(ctx, lines)
	if err == nil {
		err = l.sendMoves(ctx, lines)
	}
	if connect.CodeOf(err) == connect.CodePermissionDenied { // they name ids beyond the key
		moved := map[string]bool{}
		for _, r := range l.renumbered {
			moved[r.To] = true
		}
		l.strand(moved)
		l.renumbered = nil
		return nil
	}
	if err == nil && l.movesOweCopies && !l.isDenied {
		err = l.carry(ctx, feedmoves.CopiesOwed(l.renumbered))
	}
	if l.isDenied {
		l.renumbered = nil
	}
	return err
}

// keepNewerRests comes before the moves. If a split comes late, its rest may be stored already, and its move must not end that.
func (l *loader) keepNewerRests(ctx context.Context, moves []*picketv1.Document) error {
	isLeft := map[string]bool{}
	for _, line := range moves {
		for _, from := range line.GetMovedFrom() {
			isLeft[from] = true
		}
	}
	rests := slices.DeleteFunc(slices.Clone(l.input.rests), func(line *picketv1.Document) bool { return !isLeft[line.Id] || l.foreign[line.Id] })
	return l.sendMoves(ctx, rests)
}

// dueMoves returns the lines with moves to record, with nothing else.
func (l *loader) dueMoves() (lines []*picketv1.Document) {
	for _, id := range slices.Sorted(maps.Keys(l.input.movedFrom)) {
		doc := &picketv1.Document{Id: id}
		for _, m := range l.feed.Due(id) {
			if !l.feed.OnlyDates(m) { // only its line shows that
				doc.MovedFrom = append(doc.MovedFrom, m.GetFrom())
			}
		}
		if at := l.input.movedAt[id]; at != feedmoves.Undated {
			doc.MovedAt = timestamppb.New(time.UnixMicro(at))
		}
		if len(doc.MovedFrom) > 0 {
			lines = append(lines, doc)
		}
	}
	return lines
}

func (l *loader) sendMoves(ctx context.Context, lines []*picketv1.Document) error {
	send := func(some []*picketv1.Document) error {
		_, err := patiently(ctx, l.cluster.PutDocuments, &picketv1.PutDocumentsRequest{
			Documents: some, RequestId: rand.Text(),
			Load: &picketv1.Load{Source: l.sourceName(), OnlyMoves: true, RestrictionsCopied: !l.isDenied, Rerunnable: true},
		})
		l.noteWrite(err)
		return err
	}
	for some := range slices.Chunk(lines, batchItems) {
		if err := refusal.InHalves(some, send); err != nil {
			return err
		}
	}
	return nil
}

// noteStays follows the documents. A key that may not write it has had no new move loaded, and may repeat the lines of old ones.
func (l *loader) noteStays(ctx context.Context) error {
	copies, err := l.feed.Stays(func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		return patiently(ctx, l.cluster.DescribeDocuments, req)
	})
	if err != nil {
		return err
	}
	if _, err := l.copyRestrictions(ctx, copies); connect.CodeOf(err) != connect.CodePermissionDenied {
		return err
	}
	return nil
}

// textGiversOf returns a feed's document's text_from. Its givers may be put after it, so it names theirs too.
func (l *loader) textGiversOf(doc *picketv1.Document) []string {
	all := slices.Concat(feedmoves.TextGivers(doc.GetTextFrom(), l.input.giversOf), l.feed.Unnamed(doc.GetId()))
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(all))), func(id string) bool { return id == doc.GetId() })
}

// endedError is nil unless a line was refused for its id.
func (l *loader) endedError() error {
	if len(l.report.Ended) == 0 {
		return nil
	}
	var quoted []string
	for _, id := range l.report.Ended {
		quoted = append(quoted, strconv.Quote(id))
	}
	return errors.New(feedmoves.EndedMessage(quoted) + ". All else is loaded")
}

// closeHostsOfRefiled follows the rows that restrict, among which are all changes of folders, and comes before any text.
func (l *loader) closeHostsOfRefiled(ctx context.Context) error {
	var copies []*picketv1.CopyRestrictions
	for i := range l.renumbered {
		if r := &l.renumbered[i]; r.AwaitsRefiling && !l.stranded[r.To] {
			r.AwaitsRefiling = false
			copies = append(copies, r.Copy(false))
		}
	}
	return l.closeHosts(ctx, copies)
}

// placeNewOldIDs writes the rows that moves await, which show nothing since those ids have no documents yet. So their
// hosts are closed before they get the text. It returns the other steps.
func (l *loader) placeNewOldIDs(ctx context.Context, steps []rules.Step) (rest []rules.Step, err error) {
	awaited := map[string]bool{}
	for _, r := range l.renumbered {
		if r.AwaitsRows {
			awaited["doc:"+r.From] = true
		}
	}
	if len(awaited) == 0 {
		return steps, nil
	}
	var early []rules.Step
	for _, step := range steps {
		if awaited[step.Object] && !step.IsHold() {
			early = append(early, step)
		} else {
			rest = append(rest, step)
		}
	}
	if err := l.applyPlanned(ctx, "grants", early); err != nil {
		return nil, err
	}
	return rest, l.closeWaitingHosts(ctx)
}

// closeWaitingHosts names the moves that have awaited rows.
func (l *loader) closeWaitingHosts(ctx context.Context) error {
	var copies []*picketv1.CopyRestrictions
	for i := range l.renumbered {
		if r := &l.renumbered[i]; r.AwaitsRows && !l.stranded[r.To] {
			r.AwaitsRows, r.BringsText = false, true
			copies = append(copies, r.Copy(true))
		}
	}
	return l.closeHosts(ctx, copies)
}

func (l *loader) closeHosts(ctx context.Context, copies []*picketv1.CopyRestrictions) error {
	changed, err := l.copyRestrictions(ctx, copies)
	var closed []string
	for i, c := range copies[:len(changed)] {
		if changed[i] {
			closed = append(closed, strings.TrimPrefix(c.GetTo(), "doc:"))
		}
	}
	l.warnOfClosedHosts(closed)
	return err
}

// warnOfRenumbered names the documents in service that a feed's moves have closed to anybody, and the moves that are guessed.
func (l *loader) warnOfRenumbered() {
	var closed, guessed []string
	for _, r := range l.renumbered {
		if r.IsUnnamed {
			guessed = append(guessed, r.To+" (from "+r.From+")")
		}
		if r.IsHost && l.closed[tree.Move{From: "doc:" + r.From, To: "doc:" + r.To}] {
			closed = append(closed, r.To)
		}
	}
	l.warn("these documents name an id that has since moved to another, and get that one's walls, level, holds, expiry and "+
		"retracted text too; picket revoke takes a wall down, and picket expire changes a date", guessed)
	l.warnOfClosedHosts(closed)
}

func (l *loader) warnOfClosedHosts(closed []string) {
	l.warn("these documents were in service, and are now closed as far as the ids in their moved_from; "+
		"picket lift lists the grants that they have lost", slices.Compact(slices.Sorted(slices.Values(closed))))
}
