package importer

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/validate"
)

// Batches are sent side by side, in the order of the input. That won't do for documents that name each other. A group of
// those goes in one request if it fits, and else in an order in which each finds at its old ids the text that it has taken.

// windowBytes is how much of the input is held in memory to be put in order. The input is read once for each window.
const windowBytes = 256 << 20

// A turn is a document's place in that order.
type turn struct{ group, rank int }

// orderOf orders the documents of the input that take from each other.
func (l *loader) orderOf(d *feedmoves.Declared) map[string]turn {
	// givers has the documents that must come before each. earlier adds those that leave an id before it is reused.
	neighbours, givers, earlier := map[string][]string{}, map[string][]string{}, map[string][]string{}
	for _, to := range slices.Sorted(maps.Keys(l.input.digests)) {
		for _, from := range slices.Concat(d.UnappliedFrom(to), d.Newcomers(to), l.input.textFrom[to]) {
			if from == to || !d.Has(from) {
				continue
			}
			neighbours[from], neighbours[to] = append(neighbours[from], to), append(neighbours[to], from)
			if d.Follows(from, to) {
				givers[to], earlier[to] = append(givers[to], from), append(earlier[to], from)
			} else {
				earlier[from] = append(earlier[from], to)
			}
		}
	}
	turns := map[string]turn{}
	for group, id := range slices.Sorted(maps.Keys(neighbours)) {
		if _, ok := turns[id]; !ok {
			// In a ring something must give way, and it is never a giver's coming first.
			for _, member := range postorder(postorder(postorder([]string{id}, neighbours), earlier), givers) {
				turns[member] = turn{group, len(turns)}
			}
		}
	}
	return turns
}

// postorder returns some ids and all that they lead to, each after those that it leads to, unless they lead back.
func postorder(ids []string, next map[string][]string) (order []string) {
	seen := map[string]bool{}
	var visit func(ids []string)
	visit = func(ids []string) {
		for _, id := range ids {
			if !seen[id] {
				seen[id] = true
				visit(next[id])
				order = append(order, id)
			}
		}
	}
	visit(ids)
	return order
}

// A queued item has a turn. isDue says that the pass would put it for its own sake.
type queued struct {
	turn
	ordinal, size int
	isDue         bool
}

// putInOrder puts the groups in which any document is due.
func (l *loader) putInOrder(ctx context.Context, queue []queued) error {
	due := map[int]bool{}
	for _, q := range queue {
		due[q.group] = due[q.group] || q.isDue
	}
	queue = slices.DeleteFunc(queue, func(q queued) bool { return !due[q.group] })
	slices.SortFunc(queue, func(a, b queued) int { return a.rank - b.rank })
	var entries []entry
	for len(queue)+len(entries) > 0 {
		n := l.fitInOrder(entries)
		if n == len(entries) && len(queue) > 0 {
			more, err := l.readWindow(ctx, queue)
			if err != nil {
				return err
			}
			entries, queue = slices.Concat(entries, more), queue[len(more):]
			continue
		}
		if err := l.putByKind(ctx, entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// fitInOrder says how many entries make the next request. Only to keep a group whole may that be larger than a batch.
func (l *loader) fitInOrder(entries []entry) int {
	whole, size := 0, 0
	for i, e := range entries {
		if i > 0 && l.turns[e.doc.GetId()].group != l.turns[entries[i-1].doc.GetId()].group {
			whole = i
		}
		switch size += proto.Size(e.doc); {
		case whole > 0 && (i == batchItems || size > batchBytes):
			return whole
		case i > 0 && (i == batchItems || size > validate.MaxRequestBytes/2):
			return i
		}
	}
	return len(entries)
}

// readWindow decodes the first documents of a queue.
func (l *loader) readWindow(ctx context.Context, queue []queued) ([]entry, error) {
	position := map[int]int{}
	for i, size := 0, 0; i < len(queue) && size < windowBytes; i++ {
		position[queue[i].ordinal], size = i, size+queue[i].size
	}
	entries := make([]entry, len(position))
	err := eachBatch(ctx, l.input.sources, parallelPuts, func(b batch) (err error) {
		for i := 0; i < len(b.items) && err == nil; i++ {
			if at, ok := position[b.first+i]; ok {
				entries[at], err = l.entryOf(ctx, b.first+i, b.items[i])
			}
		}
		return err
	})
	if err == nil && slices.ContainsFunc(entries, func(e entry) bool { return e.doc == nil }) {
		err = errFileChanged
	}
	return entries, err
}
