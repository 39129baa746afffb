package upgrade

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// recordsAtOnce is how many documents' records one read asks for.
const recordsAtOnce = 1000

// Preview says what Finalize would do to the ids that feeds have moved text from, and changes nothing.
func Preview(ctx context.Context, s *operator.Session) error {
	r := &reading{s: s, records: map[string][]*wire.Op{}}
	if err := r.scan(ctx); err != nil {
		return err
	}
	tracer := versions.NewTracer(func(wanted, prefixes [][]byte) ([]*wire.Op, error) { return r.get(ctx, wanted, prefixes) })
	ids := tracer.EarlierOldIDs()
	for some := range slices.Chunk(ids, recordsAtOnce) {
		if err := r.fetch(ctx, some); err != nil {
			return err
		}
	}
	p := tracer.PreviewEnding(ids)
	if err := tracer.Err(); err != nil {
		return err
	}
	for _, part := range []struct {
		ids  []string
		what string
	}{
		{p.Withdrawn, "Old ids that are withdrawn, since their text is served under its new id"},
		{p.Listed, "Old ids that may have text of their own, and are hidden and listed by picket review"},
		{p.Rests, "Ids that stay in service after a split, and whose later lines need its moved_at or a source_version"},
		{p.Reused, "Ids that a feed has reused. They keep their documents, but that feed must send fresh ids from now on"},
	} {
		s.Say("%s: %d", part.what, len(part.ids))
		if len(part.ids) > 0 {
			s.Say("  %s", quoteAll(part.ids))
		}
	}
	s.Say("Nothing was changed.")
	return nil
}

func quoteAll(ids []string) string {
	quoted := make([]string, len(ids))
	for i, id := range ids {
		quoted[i] = strconv.Quote(id)
	}
	return refusal.List(quoted)
}

// A reading has what a preview needs of the version store, which would otherwise take several calls for each id.
type reading struct {
	s *operator.Session
	// scanned has the keys of scannedBuckets, in order. records has the documents' that have been fetched, by key.
	scanned []*wire.Op
	records map[string][]*wire.Op
}

var scannedBuckets = []keys.Bucket{keys.Retention, keys.Questions, keys.Provisional}

func compareKey(op *wire.Op, key []byte) int { return bytes.Compare(op.Key, key) }

func (r *reading) scan(ctx context.Context) error {
	store := r.s.Stores[token.Versions]
	fence, err := store.Fence(ctx)
	if err != nil {
		return err
	}
	_, err = store.Scan(ctx, &wire.ScanRequest{Buckets: keys.NewSet(scannedBuckets...), AtLeast: fence.Revision}, func(_ *wire.Position, ops []*wire.Op) error {
		r.scanned = append(r.scanned, ops...)
		return nil
	})
	slices.SortFunc(r.scanned, func(a, b *wire.Op) int { return compareKey(a, b.Key) })
	return err
}

func (r *reading) fetch(ctx context.Context, ids []string) error {
	var wanted [][]byte
	for _, id := range ids {
		wanted = append(wanted, keys.VersionKey(id))
	}
	return r.fetchKeys(ctx, wanted)
}

func (r *reading) fetchKeys(ctx context.Context, wanted [][]byte) error {
	found, err := r.s.Read(ctx, token.Versions, &wire.GetRequest{Keys: wanted})
	if err != nil {
		return err
	}
	for _, key := range wanted {
		r.records[string(key)] = nil
		if value, ok := found.Values[string(key)]; ok {
			r.records[string(key)] = []*wire.Op{{Key: key, Value: value}}
		}
	}
	return nil
}

// get is a versions.Getter. Every prefix that a conversion reads is in the scanned buckets.
func (r *reading) get(ctx context.Context, wanted, prefixes [][]byte) (ops []*wire.Op, _ error) {
	for _, key := range wanted {
		if slices.Contains(scannedBuckets, keys.BucketOf(key)) {
			if i, ok := slices.BinarySearchFunc(r.scanned, key, compareKey); ok {
				ops = append(ops, r.scanned[i])
			}
			continue
		}
		if _, isKnown := r.records[string(key)]; !isKnown {
			if err := r.fetchKeys(ctx, [][]byte{key}); err != nil {
				return nil, err
			}
		}
		ops = append(ops, r.records[string(key)]...)
	}
	for _, prefix := range prefixes {
		i, _ := slices.BinarySearchFunc(r.scanned, prefix, compareKey)
		for ; i < len(r.scanned) && bytes.HasPrefix(r.scanned[i].Key, prefix); i++ {
			ops = append(ops, r.scanned[i])
		}
	}
	return ops, nil
}
