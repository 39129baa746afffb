package importer

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
)

// deletedLines collects the deletions in an import's JSON Lines, on the first reading.
type deletedLines struct {
	byID    map[string]source.Deletion
	settled bool
	// unknown has the ids without a document.
	unknown []string
}

func (d *deletedLines) note(line source.Deletion) {
	if d.settled {
		return
	}
	if d.byID == nil {
		d.byID = map[string]source.Deletion{}
	}
	if earlier, ok := d.byID[line.ID]; !ok || earlier.SourceVersion != nil && !isOlder(line, earlier.SourceVersion) {
		d.byID[line.ID] = line
	}
}

func isOlder(line source.Deletion, than *uint64) bool {
	return line.SourceVersion != nil && than != nil && *line.SourceVersion < *than
}

// settle refuses an id that is also put, since an import's lines have no order.
func (d *deletedLines) settle(put map[string]place) error {
	d.settled = true
	for _, id := range slices.Sorted(maps.Keys(d.byID)) {
		if other, isPut := put[id]; isPut {
			return d.byID[id].At.Wrap(fmt.Errorf("document %q is deleted here, and given at %s; keep only the later line", id, other.at))
		}
	}
	return nil
}

// unknownError keeps a misspelt id from passing for a deletion.
func (d *deletedLines) unknownError() error {
	if len(d.unknown) == 0 {
		return nil
	}
	return fmt.Errorf("these deleted ids have no document: %s\nThe other lines are loaded. If the ids are spelt right, pass --allow-unknown",
		refusal.List(d.unknown))
}

// retractDeleted comes before an import's other writes. A retraction would follow a document from its old id to its new
// one. So deleted old ids are returned instead, to be withdrawn once the moves are made.
//
// A deletion is written even if the id is out of service already, since that may be only until a question is answered.
func (l *loader) retractDeleted(ctx context.Context) (*tree.Plan, error) {
	oldIDs, lines, moved := &tree.Plan{}, l.input.deleted.byID, map[string]bool{}
	takers := l.input.takers()
	var unknown, left, reached []string
	standsFor, err := l.deletedSinceMoves(ctx)
	if err != nil {
		return nil, err
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(lines)), batchItems) {
		stored, err := patiently(ctx, l.cluster.DescribeDocuments, &picketv1.DescribeDocumentsRequest{DocumentIds: ids, Moves: true})
		if err != nil {
			return nil, err
		}
		for _, move := range stored.GetMoves() {
			moved[move.GetFrom()] = moved[move.GetFrom()] || !stored.GetTakesMoves() && move.GetUntil() == 0
			if at := l.input.movedAt[move.GetTo()]; feedmoves.IsRepeat(at, move.GetAt()) {
				delete(takers[move.GetFrom()], move.GetTo()) // a repeat says nothing of the document that may have the id by now
			}
		}
		req, known := &picketv1.RetractDocumentsRequest{RequestId: keys.FeedRequestID(l.sourceName(), rand.Text())}, map[string]bool{}
		for _, doc := range stored.GetDocuments() {
			id, isServed := doc.GetId(), !doc.GetRetracted() && !doc.GetWithdrawn()
			isCurrent := len(standsFor[id]) > 0
			moved[id] = (moved[id] || feedmoves.StandingIn(doc).HasEnded()) && !isCurrent || len(takers[id]) > 0
			isServed = isServed || isCurrent
			switch known[id] = doc.GetVersion() > 0; {
			case !known[id]:
				continue
			case !isServed && !moved[id] && doc.GetMovedTo() != "": // a file has left it
			case isOlder(lines[id], doc.SourceVersion):
				l.report.Outdated++
				continue
			case moved[id]:
				oldIDs.Withdrawals = append(oldIDs.Withdrawals,
					&picketv1.WithdrawFilesRequest_File{DocumentId: id, Version: doc.GetVersion(), SourceVersion: lines[id].SourceVersion})
			default:
				req.Retractions = append(req.Retractions, &picketv1.Retraction{DocumentId: id})
				reached = append(reached, standsFor[id]...)
			}
			if !isServed {
				l.report.Unchanged++
			} else if l.report.Deleted++; moved[id] {
				left = append(left, id)
			}
		}
		unknown = append(unknown, slices.DeleteFunc(ids, func(id string) bool { return known[id] })...)
		if len(req.Retractions) == 0 {
			continue
		}
		_, err = patiently(ctx, l.cluster.RetractDocuments, req)
		if l.noteWrite(err); err != nil {
			return nil, err
		}
	}
	l.warn("these deleted ids have moved, and their documents are still served under the new ids", left)
	l.warn("these documents are retracted, since their old ids were deleted after they had moved; if that was only "+
		"the other half of a move, import their lines with --reinstate", slices.Compact(slices.Sorted(slices.Values(reached))))
	return oldIDs, l.deleteUnknown(ctx, unknown, takers)
}

// takers returns, by old id, the ids that the input moves it to.
func (in *input) takers() map[string]map[string]bool {
	takers := map[string]map[string]bool{}
	for to, givers := range in.movedFrom {
		for _, id := range givers {
			if takers[id] == nil {
				takers[id] = map[string]bool{}
			}
			takers[id][to] = true
		}
	}
	return takers
}

// deletedSinceMoves returns the ids in service of each ended id whose deletion is about its document, and is not just the other
// half of a move. Such a one has a higher source_version than each served id that has all of its text, and the input gives none of those.
func (l *loader) deletedSinceMoves(ctx context.Context) (map[string][]string, error) {
	numbered := map[string]bool{}
	for id, line := range l.input.deleted.byID {
		if line.SourceVersion != nil {
			numbered[id] = true
		}
	}
	records, moves, err := feedmoves.Describe(numbered, func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		return patiently(ctx, l.cluster.DescribeDocuments, req)
	})
	if err != nil || len(moves) == 0 {
		return nil, err
	}
	standsFor, isGiven, graph := map[string][]string{}, map[string]bool{}, feedmoves.Graph(feedmoves.NewLoad(nil, records, moves).MovesFrom)
	for _, id := range l.input.ids {
		isGiven[id] = true
	}
	for id := range numbered {
		served := slices.DeleteFunc(graph.StandsFor(id, feedmoves.StandingIn(records[id])), func(a feedmoves.Arrival) bool {
			return records[a.To] == nil || records[a.To].GetRetracted()
		})
		mayBeHalf := slices.ContainsFunc(served, func(a feedmoves.Arrival) bool {
			version := records[a.To].SourceVersion
			return !a.IsWhole || isGiven[a.To] || version == nil || *version >= *l.input.deleted.byID[id].SourceVersion
		})
		if mayBeHalf {
			continue
		}
		for _, a := range served {
			standsFor[id] = append(standsFor[id], a.To)
		}
	}
	return standsFor, nil
}

// deleteUnknown retracts ids that have no document, if those are allowed, in case their lines are still to come.
func (l *loader) deleteUnknown(ctx context.Context, ids []string, takers map[string]map[string]bool) error {
	if !l.allowUnknown {
		l.input.deleted.unknown = ids
		return nil
	}
	l.warn("these deleted ids have no document", ids)
	if !l.input.takesDates {
		return nil
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return len(takers[id]) > 0 }) // the other half of a move
	for some := range slices.Chunk(ids, batchItems) {
		var rows []*picketv1.WithdrawFilesRequest_Row
		for _, id := range some {
			rows = append(rows, &picketv1.WithdrawFilesRequest_Row{
				DocumentId: id, Kind: picketv1.WithdrawFilesRequest_Row_KIND_DELETED, SourceVersion: l.input.deleted.byID[id].SourceVersion,
			})
		}
		if err := l.sendRows(ctx, l.input.feeds[0].Name, rows, false, outcomes{}); err != nil {
			return err
		}
	}
	return nil
}
