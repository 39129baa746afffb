package backup

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// A write here need not be later than the old cluster's: an operator loads whichever export has survived. So a fact that
// clients have changed here is *contested* if the old cluster has written it too, or has loaded a later file of its source.
// The old cluster's state of that fact then counts as news, even where it is the backup's again.
// Only a source's own files can show that this cluster's word is the later one.

// noteRewritten takes a change of the old store's. A row that came and went there has left no other trace.
func (n *news) noteRewritten(ops []*wire.Op) {
	for _, op := range ops {
		if _, isOnlyHere := n.onlyHere[string(op.Key)]; isOnlyHere {
			n.rewritten[string(op.Key)] = true
		}
	}
}

// readRewritten follows addAllOf, and goes through the survivor's history.
func (n *news) readRewritten(old *survivor) error {
	for at := n.since; at < old.Position.Point.Revision && len(n.onlyHere) > 0; {
		batch, err := old.Changes(&wire.Point{History: old.history(), Revision: at}, bufferSize)
		if errors.Is(err, state.ErrHistoryMissing) || batch.GetGone() {
			n.lacksHistory = true
			return nil
		} else if err != nil {
			return err
		}
		for _, change := range batch.Changes {
			n.noteRewritten(change.Ops)
		}
		at = batch.Through
	}
	return nil
}

// orderLoads compares the notes of the sources that have been loaded here.
func (n *news) orderLoads() {
	for _, d := range n.under(hasPrefix(keys.NotePrefix)) {
		if n.edits.clients[string(d.key)] {
			n.loads[strings.TrimPrefix(string(d.key), string(keys.NotePrefix))] = rules.OrderNotes(d.ours.GetValue(), d.theirs.GetValue())
		}
	}
}

// isOutdated reports whether any source of either side's fact has had a later file there than here.
func (n *news) isOutdated(p pair) bool {
	return slices.ContainsFunc(sourcesOfBoth(p), func(source string) bool { return n.loads[source] == rules.Earlier })
}

// isSuperseded reports whether every source of either side's fact has had a later whole file here than there.
func (n *news) isSuperseded(p pair) bool {
	return !slices.ContainsFunc(sourcesOfBoth(p), func(source string) bool { return n.loads[source] != rules.Later })
}

func sourcesOfBoth(p pair) (sources []string) {
	for _, record := range []*wire.Op{p.ours, p.theirs} {
		if fact, err := keys.ParseFact(p.key, record.GetValue()); record != nil && err == nil {
			sources = append(sources, sourcesOf(fact)...)
		}
	}
	return sources
}

// compareUnwritten adds the facts that clients have changed and the old cluster hasn't, of which an archive says nothing.
func (l *lister) compareUnwritten(ctx context.Context, n *news) error {
	var unwritten [][]byte
	for key := range n.edits.clients {
		_, isWritten := n.written[key]
		if _, isCompared := n.onlyHere[key]; !isWritten && !isCompared && keys.BucketOf([]byte(key)).HoldsFacts() {
			unwritten = append(unwritten, []byte(key))
		}
	}
	for batch := range slices.Chunk(unwritten, batchRecords) {
		ours, err := readEach(ctx, l, n.of, batch, slices.Clone)
		if err != nil {
			return err
		}
		for i, key := range batch {
			n.add(pair{key: key, ours: ours[i], theirs: n.edits.before[string(key)]})
		}
	}
	return nil
}

// contest makes news of the contested facts.
func (l *lister) contest(ctx context.Context, n *news) error {
	n.orderLoads()
	if slices.Contains(slices.Collect(maps.Values(n.loads)), rules.Earlier) {
		if err := l.compareUnwritten(ctx, n); err != nil {
			return err
		}
	}
	isInDoubt := false
	for key, p := range n.onlyHere {
		switch {
		case !n.edits.clients[key] || isOfDepartures(p.key) || hasSameEffect(p) || n.isSuperseded(p):
		case n.rewritten[key] || n.isOutdated(p):
			n.changed[key] = difference{pair: p, base: p.theirs}
			delete(n.onlyHere, key)
		default:
			isInDoubt = n.lacksHistory
		}
	}
	if isInDoubt {
		l.add(restriction{Kind: kindCheck}, "the old cluster's history no longer says what it granted and took back since the backup: "+
			"revoke any of that which has been granted here")
	}
	return nil
}

// hasSameEffect reports whether two records of a fact differ only in their sources.
func hasSameEffect(p pair) bool {
	ours, _ := keys.ParseFact(p.key, p.ours.GetValue()) // listFacts reports a malformed one
	theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue())
	return p.ours != nil && p.theirs != nil && bytes.Equal(ours.Target, theirs.Target) && ours.WallsOnly == theirs.WallsOnly && ours.Until == theirs.Until
}
