package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// savedChunks returns the chunks of a document whose vectors are in some file. It has none while a file is changing.
func (w *twin) savedChunks(doc string) (chunks []uint32, whole bool) {
	for _, path := range w.files(vectorsSuffix) {
		seg, err := w.shard.loadSegment(w.shard.running, strings.TrimSuffix(path, vectorsSuffix))
		if err != nil {
			return nil, false
		}
		for row := range uint32(seg.Rows()) {
			if key, chunk := seg.ChunkAt(row); key.Doc == doc && !seg.vectors.IsErased(row) {
				chunks = append(chunks, chunk)
			}
		}
	}
	return chunks, true
}

func (w *twin) awaitSaved(doc string, want ...uint32) {
	w.t.Helper()
	require.Eventually(w.t, func() bool {
		chunks, whole := w.savedChunks(doc)
		return whole && slices.Equal(want, chunks)
	}, time.Minute, time.Millisecond)
}

// cleared says that a version's retracted chunks have marks, and that its title and metadata repeat none of them.
func cleared(v *wire.Version) *wire.Version {
	v.Marked, v.TitleCheck = keys.RetractedExtent(v), &wire.TitleCheck{RetractedChunks: uint32(len(v.RetractedChunks))}
	return v
}

func TestRetractedVectorsLeaveTheDisk(t *testing.T) {
	retractVectors(t, saved(t))
	retractVectors(t, savedIn(t, longSpace))
}

func retractVectors(t *testing.T, w *twin) {
	file := w.files(vectorsSuffix)
	w.awaitSaved("d1", 0, 1, 2, 3)
	left := w.versions["d0"]
	struck := cleared(&wire.Version{Content: w.versions["d1"].Content, Chunks: 4, RetractedChunks: []uint32{1, 2}})
	w.update(Update{"d0", nil}, Update{"d1", struck})
	w.shard.Erase()
	w.awaitSaved("d0")
	w.awaitSaved("d1", 0, 3)
	require.Equal(t, file, w.files(vectorsSuffix), "the file is changed in place")
	require.Equal(t, 34, w.count("user:ana"))

	// One document was retracted while the node was away, and another's partition has come back.
	w.restart(func() {
		delete(w.versions, "d2")
		w.versions["d0"] = left
	})
	w.shard.Settle()
	w.awaitSaved("d2")
	require.Equal(t, 34, w.count("user:ana"))
	require.EqualValues(t, 1, w.source.reads.Load(), "only the erased rows are made again")
}

// A document gets new rows when its title is withheld, and again when a value is. Both times its content
// may still have the retracted chunk.
func TestARetractedChunkLeavesTheDiskAfterItsRowsAreMadeAgain(t *testing.T) {
	w := newTwin(t, 1, small)
	u := w.put("memo", 4, nil)
	chunks := []*picketv1.Chunk{{Text: "kept"}, {Text: "struck"}, {Text: "kept"}, {Text: "kept"}}
	w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, &picketv1.Document{Id: u.Doc, Chunks: chunks}))
	save := func(v *wire.Version, others string) {
		updates := []Update{{u.Doc, v}}
		for i := range 10 { // a segment of one document is not saved
			updates = append(updates, w.put(fmt.Sprint(others, i), 4, nil))
		}
		w.update(updates...)
		w.awaitMerges()
	}
	save(u.Version, "a")
	w.awaitSaved(u.Doc, 0, 1, 2, 3)
	require.True(t, w.onDisk("struck"))

	struck := func() *wire.Version {
		return &wire.Version{Content: u.Version.Content, Chunks: 4, RetractedChunks: []uint32{1}}
	}
	checked := struck()
	checked.TitleCheck = &wire.TitleCheck{RetractedChunks: 1, Retracted: true}
	marked := proto.CloneOf(checked)
	marked.Marked, marked.WithheldValues = 1, fingerprint.AllValues(&picketv1.Document{Metadata: map[string]string{"day": "struck"}})
	for i, v := range []*wire.Version{struck(), checked, marked} {
		save(v, fmt.Sprint("b", i, "-"))
		w.shard.Erase()
		w.awaitSaved(u.Doc, 0, 2, 3)
		require.Eventually(t, func() bool { return !w.onDisk("struck") }, time.Minute, time.Millisecond)
		require.True(t, w.onDisk("kept"))
	}
}

// A document can come back to the slot that it left: its title is cleared again, or its partition returns.
func TestASlotThatComesBackHasItsWordsHoweverFarItsErasureGot(t *testing.T) {
	eraseWordings := func(w *twin, seg *segment) error {
		return seg.words().Erase(w.shard.unwantedRows(seg), w.shard.wordsFile(seg))
	}
	purgePostings := func(w *twin, seg *segment) error {
		return seg.words().purge(w.t.Context(), w.shard.wordsFile(seg), func() {})
	}
	eraseVectors := func(w *twin, seg *segment) error {
		return seg.vectors.Erase(w.shard.unwantedRows(seg), w.files(vectorsSuffix)[0])
	}
	eraseMetadata := func(w *twin, seg *segment) error { return seg.eraseMetadata(w.files(catalogSuffix)[0]) }
	remakePostings := func(w *twin, seg *segment) error { return (&disk{shard: w.shard}).upgradeWords(w.t.Context(), seg) }
	for name, steps := range map[string][]func(*twin, *segment) error{
		"nothing":               {},
		"wordings":              {eraseWordings},
		"wordings and postings": {eraseWordings, purgePostings},
		"vectors":               {eraseWordings, eraseVectors},
		"metadata":              {eraseWordings, eraseVectors, eraseMetadata},
		"all":                   {eraseWordings, eraseVectors, eraseMetadata, purgePostings},
		"postings made again":   {remakePostings},
	} {
		t.Run(name, func(t *testing.T) {
			w := saved(t)
			seg, left := w.shard.view.Load().parts[0].segment, w.versions["d0"]
			w.shard.stop()
			w.shard.workers.Wait()
			w.update(Update{"d0", nil})
			for _, step := range steps {
				require.NoError(t, step(w, seg))
			}
			for range 2 {
				w.restart(func() { w.versions["d0"] = left })
				w.shard.Settle()
				w.awaitWords()
				for range 50 {
					w.checkWords(w.query(100, "user:ana"))
				}
			}
		})
	}
}
