package shard

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// putClaim stores a document whose fields are dense, sparse, unique, of mixed types and lists.
func (w world) putClaim(name string, chunks int) Update {
	doc := &picketv1.Document{Id: name, Metadata: map[string]string{
		"amount": fmt.Sprint(
			float64(w.rng.IntN(400)) / 4,
		),
		"claim": name,
		"filed": fmt.Sprintf("2026-03-%02d", 1+w.rng.IntN(28)),
	}}
	switch w.rng.IntN(12) {
	case 0:
		delete(doc.Metadata, "amount")
	case 1:
		doc.Metadata["amount"] = "unknown"
	case 2:
		doc.Metadata["reserve"] = fmt.Sprint(w.rng.IntN(100), ".0")
	}
	doc.MetadataLists = metadata.Lists{"codes": metadata.List(w.name("", 100), w.name("", 100), w.name("", 3))}
	for range chunks {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: "text", Vector: w.vector()})
	}
	u := Update{name, &wire.Version{Content: w.rng.Uint64(), Chunks: uint32(chunks)}}
	w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, doc))
	return u
}

func (w world) randomCondition(key string) *picketv1.Condition {
	value := func(n int) *structpb.Value {
		switch key {
		case "filed":
			return structpb.NewStringValue(fmt.Sprintf("2026-03-%02d", 1+n*28/100))
		case "claim":
			return structpb.NewStringValue(w.name("d", w.docs))
		}
		return structpb.NewNumberValue(float64(n))
	}
	c := &picketv1.Condition{}
	switch from := w.rng.IntN(100); {
	case w.oneIn(8):
		c.Exists = new(w.oneIn(2))
	case key == "claim" || w.oneIn(4):
		c.OneOf = &structpb.ListValue{}
		for range 1 + w.rng.IntN(1<<w.rng.IntN(6)) {
			c.OneOf.Values = append(c.OneOf.Values, value(w.rng.IntN(100)))
		}
	case w.oneIn(3):
		c.Gt = value(from)
	default:
		c.Gte, c.Lte = value(from), value(from+w.rng.IntN(100-from))
	}
	if w.oneIn(3) {
		return &picketv1.Condition{Not: c}
	}
	return c
}

// selectRandomly gives a query a random selection.
func (w world) selectRandomly(q *query) {
	where := map[string]*picketv1.Condition{}
	for range w.rng.IntN(3) {
		key := []string{"amount", "amount", "filed", "claim", "reserve", "codes", "absent"}[w.rng.IntN(7)]
		where[key] = w.randomCondition(key)
	}
	var err error
	q.where, err = metadata.Parse(nil, where)
	require.NoError(w.t, err)
	s := &wire.Selection{Where: q.where.Wire()}
	q.Selection = s
	for w.oneIn(3) {
		s.Folders = append(s.Folders, []byte(w.name("f", w.folders+1)))
	}
	if w.oneIn(5) {
		for range 1 + w.rng.IntN(20) {
			s.Documents = append(s.Documents, []byte(w.name("d", w.docs+1)))
		}
	}
	if w.oneIn(2) {
		s.MaxPerDocument = 1 + w.rng.Uint32N(3)
	}
	if w.oneIn(2) {
		for _, h := range w.visible(q) {
			if w.oneIn(3) {
				s.ShownContents, s.ShownChunks = append(s.ShownContents, h.Key.ID), append(s.ShownChunks, h.Chunk)
			}
		}
	}
}

// isWithin is the naive twin's test of a query's folders and documents.
func (w *twin) isWithin(q *query, doc string) bool {
	folders, documents := q.Selection.GetFolders(), q.Selection.GetDocuments()
	chain, granting := w.chain("doc:" + doc)
	return len(folders)+len(documents) == 0 ||
		slices.ContainsFunc(documents, func(name []byte) bool { return string(name) == doc }) ||
		slices.ContainsFunc(
			folders,
			func(name []byte) bool { return slices.Contains(chain[:granting], "folder:"+string(name)) },
		)
}

// withoutShown takes out of sorted hits those of earlier pages, and those past their document's cap if capped is set.
func withoutShown(q *query, hits []Hit, capped bool) []Hit {
	s, shown, counts := q.Selection, map[[2]uint64]bool{}, map[uint64]uint32{}
	for i, id := range s.GetShownContents() {
		shown[[2]uint64{id, uint64(s.ShownChunks[i])}] = true
		counts[id]++
	}
	return slices.DeleteFunc(slices.Clone(hits), func(h Hit) bool {
		if shown[[2]uint64{h.Key.ID, uint64(h.Chunk)}] {
			return true
		}
		counts[h.Key.ID]++
		return capped && s.GetMaxPerDocument() > 0 && counts[h.Key.ID] > s.GetMaxPerDocument()
	})
}

func TestSelectionsAgreeWithNaiveTwin(t *testing.T) {
	for seed, size := range []struct{ docs, changes, searches int }{{30, 200, 2}, {120, 200, 2}, {500, 60, 4}, {3000, 6, 20}} {
		t.Run(fmt.Sprint(size.docs), func(t *testing.T) {
			t.Parallel()
			tuning := small
			tuning.batchRows = 4 * size.docs
			w := world{newTwin(t, uint64(seed), tuning), size.docs, 12, 4, false}
			var updates []Update
			for i := range w.docs {
				w.set(fmt.Sprint("doc:d", i), keys.Parent, w.name("f", w.folders), true)
				updates = append(updates, w.putClaim(fmt.Sprint("d", i), 1+w.rng.IntN(4)))
			}
			for i := range w.folders {
				w.grant(fmt.Sprint("folder:f", i), "group:all")
			}
			w.update(updates...)
			found, best := 0, 0
			for round := range size.changes {
				w.change()
				w.update(w.putClaim(w.name("d", w.docs), 1+w.rng.IntN(40)))
				if round%4 == 0 {
					w.shard.Erase()
				}
				if w.oneIn(size.changes / 3) {
					w.restart(func() {})
					w.shard.Settle()
					w.awaitMerges()
				}
				for range size.searches {
					q := w.query(
						[]uint32{1, 5, 100}[w.rng.IntN(3)],
						w.name("group:g", w.people),
						[]string{"group:all", "user:x"}[w.rng.IntN(4)/3],
					)
					q.Level = 3
					w.selectRandomly(q)
					hits, n := w.check(q)
					w.checkWords(q)
					found, best = found+len(hits), best+n
				}
			}
			require.Greater(t, found, 500, "too few hits to show anything")
			require.Greater(t, float64(best), 0.97*float64(found))
		})
	}
}

func TestLongDocumentsLeaveRoomForOthers(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	w.fill("d", 30, in("f"))
	w.grant("folder:f", "user:ana")
	q := w.query(10, "user:ana")
	for i := range 3 {
		doc := &picketv1.Document{Id: fmt.Sprint("long", i)}
		for range 3000 {
			near := w.vector()
			for j := range near {
				near[j] = q.Vector[j] + near[j]*float32(i+1)/4
			}
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Vector: near})
		}
		u := Update{doc.Id, &wire.Version{Content: uint64(i + 1), Chunks: 3000}}
		w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, doc))
		w.grant("doc:"+doc.Id, "user:ana")
		w.update(u)
	}
	q.Selection = &wire.Selection{MaxPerDocument: 2}
	hits, _ := w.check(q)
	var docs []string
	for _, h := range hits[:6] {
		docs = append(docs, h.Key.Doc)
	}
	require.Equal(t, []string{"long0", "long0", "long1", "long1", "long2", "long2"}, docs)
}

func TestTheNumbersOfARetractedDocumentLeaveTheDisk(t *testing.T) {
	tuning := small
	tuning.batchRows = 1000
	w := newTwin(t, 1, tuning)
	var updates []Update
	for i := range 100 {
		w.set(fmt.Sprint("doc:d", i), keys.Parent, "f", true)
		updates = append(updates, w.put(fmt.Sprint("d", i), 2, map[string]string{"account": fmt.Sprint(7000 + i/2)}))
	}
	w.grant("folder:f", "user:ana")
	w.update(updates...)
	w.awaitMerges()
	onDisk := func(account string) bool {
		data, _ := os.ReadFile(w.files(catalogSuffix)[0])
		return bytes.Contains(data, segfile.Bytes([]metadata.Value{metadata.ValueOf([]byte(account))}))
	}
	// The second round patches a catalog that was loaded with erased values.
	for account, docs := range [][]string{{"d2", "d3", "d4"}, {"d0", "d1", "d5"}} {
		file, gone := w.files(catalogSuffix), fmt.Sprint(7001-account)
		require.True(t, onDisk(gone) && onDisk("7002"))
		for _, doc := range docs {
			w.update(Update{Doc: doc})
		}
		w.shard.Erase()
		require.Eventually(t, func() bool { return !onDisk(gone) }, time.Minute, time.Millisecond)
		w.restart(func() {})
		w.shard.Settle()
		require.Equal(t, file, w.files(catalogSuffix), "it was patched, and is sound")
		for i := range 5 {
			q := w.query(10, "user:ana")
			q.require("account", fmt.Sprint(7000+i))
			w.check(q)
		}
	}
	require.False(t, onDisk("7002"))
}
