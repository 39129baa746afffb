package loading

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// An import compares each new text with the marks of all files (marksOf), and puts it with those that it has found (takeQuotations).

type knownMarks struct {
	marks fingerprint.Marks
	// isUnread says that they were too many for the response, or that some text is neither marked nor at hand.
	isUnread bool
}

// marksOf returns the marks of the documents that have any. It makes those that are still owed, and stores nothing.
func (s Service) marksOf(ctx context.Context, found records) (map[string]knownMarks, error) {
	known, size, deadline := map[string]knownMarks{}, 0, time.Now().Add(sketchTimeout)
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(found.of)), func(id string) bool { return !found.hasRetractions(id) })
	for some := range slices.Chunk(ids, markedDocuments) {
		if size > pageBytes || time.Now().After(deadline) {
			for _, id := range some {
				known[id] = knownMarks{isUnread: true}
			}
			continue
		}
		if err := s.readMarks(ctx, found, func(id string, _ *wire.Version) bool { return slices.Contains(some, id) }); err != nil {
			return nil, err
		}
		for i, each := range s.withOwedMarks(ctx, found, some, deadline) {
			known[some[i]], size = each, size+len(each.marks)
		}
	}
	return known, ctx.Err()
}

func (s Service) withOwedMarks(ctx context.Context, found records, ids []string, deadline time.Time) []knownMarks {
	brief, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	known := make([]knownMarks, len(ids))
	var group errgroup.Group
	group.SetLimit(parallelDocuments)
	for i, id := range ids {
		known[i] = knownMarks{found.of[id].Marks, owesOwnMarks(id, found.of[id])}
		if !known[i].isUnread {
			continue
		}
		group.Go(func() error {
			return admission.Compute(brief, len(known[i].marks), func(ctx context.Context) error {
				d := s.newDebtor(id, proto.CloneOf(found.of[id]))
				d.payEarlier(ctx)
				d.payLatest(ctx)
				known[i] = knownMarks{d.v.Marks, owesOwnMarks(id, d.v)}
				return nil
			})
		})
	}
	_ = group.Wait() // what there was no time for stays unread
	return known
}

// owesOwnMarks passes over the debts that a record shares with another document, which speaks for itself.
func owesOwnMarks(id string, v *wire.Version) bool {
	return keys.Unmarked(v) || slices.ContainsFunc(v.Debts, func(debt *wire.Debt) bool { return debt.Id == id })
}

// readQuoted returns the records of the documents that quotations come from.
func (s Service) readQuoted(ctx context.Context, docs []*picketv1.Document, stored records) (map[string]*wire.Version, error) {
	ids := map[string]bool{}
	for _, doc := range docs {
		for _, q := range doc.GetQuotations() {
			ids[q.GetFrom()] = true
		}
	}
	if len(ids) == 0 {
		return nil, nil
	} else if !stored.takesQuotations {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("a put may have quotations only after picket upgrade finalize"))
	}
	found, err := s.readDocuments(ctx, slices.Collect(maps.Keys(ids)))
	return found.of, err
}

// takeQuotations adds their marks to the document's past, and lifts those of earlier ones that have become stock.
func (l *load) takeQuotations() {
	if l.next.Retracted {
		return
	}
	if len(l.doc.GetStockMarks()) > 0 {
		l.past.keepOnly(l.past.marks.Without(fingerprint.Marks(l.doc.GetStockMarks()).AsQuoted()))
	}
	for _, q := range l.doc.GetQuotations() {
		from, marks := l.stored.quoted[q.GetFrom()], fingerprint.Marks(q.GetMarks()).AsQuoted()
		if keys.HasRetractions(from) {
			l.put.Quotations = append(l.put.Quotations, &wire.VersionCommand_Quotation{From: q.GetFrom(), Marks: marks})
			l.past.marks, l.past.lifted = fingerprint.Union(l.past.marks, marks), l.past.lifted.Without(marks)
			l.next.RetractedAt = max(l.next.RetractedAt, from.RetractedAt)
		}
	}
}
