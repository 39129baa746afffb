package shard

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// checkPassages requires that what the shard keeps of some hits passes its seals, and is what their content has.
// It returns how many it keeps. If it must keep them, those are all but the ones that have something withheld.
func (w *twin) checkPassages(hits []Hit, mustKeep bool) (kept int) {
	w.t.Helper()
	var r PassageReader
	for _, h := range hits {
		sealed := r.Append(nil, w.shard, h.Key, h.Chunk, true, math.MaxInt)
		withholds := Update{h.Key.Doc, w.versions[h.Key.Doc]}.omission().withholds()
		if withholds || len(sealed) == 0 {
			require.True(w.t, len(sealed) == 0 && (withholds || !mustKeep), "%v", h)
			continue
		}
		blob, _ := w.source.blobs.Load(h.Key)
		want, err := sealer.OpenPassage(h.Key, h.Chunk, blob.(content.Blob).AppendPassage(nil, int(h.Chunk)))
		require.NoError(w.t, err)
		got, err := sealer.OpenPassage(h.Key, h.Chunk, sealed)
		require.NoError(w.t, err)
		require.Equal(w.t, want, got)
		kept++
	}
	return kept
}

// served lists every chunk that is not retracted.
func (w *twin) served() (hits []Hit) {
	for name, v := range w.versions {
		for chunk := range v.Chunks {
			if !slices.Contains(v.RetractedChunks, chunk) {
				hits = append(hits, Hit{Key: content.Key{Doc: name, ID: v.Content}, Chunk: chunk})
			}
		}
	}
	return hits
}

// isInMemory looks at the postings as searches see them, be they in the heap, mapped or copied.
func (w *twin) isInMemory(text string) (found bool) {
	for _, x := range w.shard.acquireWords() {
		found = found || slices.ContainsFunc(x.Arrays(), func(array []byte) bool { return bytes.Contains(array, []byte(text)) })
		x.Release()
	}
	return found
}

// A claim is deleted, and a letter loses its second chunk. Each had words, a title and values of its own.
func TestAPurgeLeavesNoTextInMemoryOrOnTheDisk(t *testing.T) {
	for _, where := range []string{"heap", "mapped", "copied"} {
		t.Run(where, func(t *testing.T) {
			tuning := small
			if where == "heap" {
				tuning.saveRows, tuning.largePostings, tuning.heapPostings = 1<<20, 1<<30, 1<<30
			}
			w := newTwin(t, 1, tuning)
			claim, letter := withTexts("claim", "Quillfeather larkspur", "subsidenceunderpinning"), withTexts("letter", "larkspur", "wyvernholt larkspur", "marigold")
			claim.Title, claim.Metadata = "Okonjo's Roof", map[string]string{"broker": "Thistledown Ltd"}
			letter.Title, letter.Chunks[1].Metadata = "A Letter", map[string]string{"page": "Gorsebrook 7"}
			w.putWritten(claim, letter)
			w.putForms(200)
			w.awaitMerges()
			if where == "copied" {
				w.shard.keep(w.shard.eachWordsFile, func() int { return 2 * pages.Margin }, func() bool { return true })
			}
			secrets := []string{"quillfeather", "subsidenceunderpinning", "Okonjo's Roof", "Thistledown Ltd", "wyvernholt", "Gorsebrook 7"}
			for _, secret := range secrets {
				require.True(t, w.isInMemory(secret), secret)
				require.Equal(t, where != "heap", w.isInPostings(secret), secret)
			}

			cut := proto.CloneOf(w.versions["letter"])
			cut.RetractedChunks = []uint32{1}
			cleared(cut)
			w.update(Update{"claim", nil}, Update{"letter", cut})
			w.purge()
			for _, secret := range secrets {
				require.False(t, w.isInMemory(secret) || w.isInPostings(secret), secret)
			}
			w.checkPassages(w.served(), true)
			w.restart(func() {})
			w.checkPassages(w.served(), true)
		})
	}
}

// A merge would do too, but takes the vectors with it, and is the answer to a failure.
func TestPostingsInTheHeapArePurgedWithoutAMerge(t *testing.T) {
	tuning := small
	tuning.saveRows, tuning.largePostings, tuning.heapPostings = 1<<20, 1<<30, 1<<30
	w := newTwin(t, 1, tuning)
	docs := []*picketv1.Document{withTexts("claim", "quillfeather")}
	for i := range 20 {
		docs = append(docs, withTexts(fmt.Sprint("d", i), "larkspur"))
	}
	w.putWritten(docs...)
	w.awaitMerges()
	require.True(t, w.isInMemory("quillfeather"))
	w.update(Update{"claim", nil})
	w.purge()
	require.False(t, w.isInMemory("quillfeather"))
	require.Equal(t, 1, w.shard.Stats().DeadRows)
}

func TestANodeThatIsSearchedOnlyByVectorKeepsItsTextsInMemory(t *testing.T) {
	w := newTwin(t, 1, small)
	w.grant("folder:f", "user:ana")
	w.fill("d", 100, in("f"))
	w.awaitMerges()
	w.shard.keepTexts(func() int { return 0 }, w.shard.isRunning)
	copied := func() (bytes int) {
		w.shard.eachWordsFile(func(f *segfile.File) { bytes += f.Copied() })
		return bytes
	}
	require.Zero(t, copied(), "there is no room")
	require.Eventually(t, func() bool { return w.shard.WithVectors(func() {}) && copied() > 0 }, time.Minute, 50*time.Millisecond)
	require.NoFileExists(t, w.dir+wordsMarker)
	w.checkPassages(w.served(), true)
}

func TestAWithheldTitleIsNotKeptWithTheText(t *testing.T) {
	w := newTwin(t, 1, small)
	doc := withTexts("d", "larkspur", "marigold")
	doc.Title = "Okonjo's Roof"
	w.putWritten(doc)
	require.True(t, w.isInMemory(doc.Title))
	withheld := proto.CloneOf(w.versions["d"])
	withheld.TitleCheck = &wire.TitleCheck{Retracted: true}
	w.update(Update{"d", withheld})
	w.purge()
	require.False(t, w.isInMemory(doc.Title))
	require.Zero(t, w.checkPassages(w.served(), true))
}

func TestLongTextsAndListsPassTheSealsOfTheirCompressedForms(t *testing.T) {
	w := newTwin(t, 1, small)
	for i := range 20 {
		doc := withTexts(fmt.Sprint("d", i), prose(w.rng, 100<<(i%8)), strings.Repeat("Again. ", 500), "", prose(w.rng, 200))
		doc.Chunks[3].Metadata = map[string]string{"page": "4"}
		doc.MetadataLists = metadata.Lists{"tags": metadata.List("a", "b")}
		w.putWritten(doc)
	}
	w.awaitMerges()
	require.Equal(t, 80, w.checkPassages(w.served(), true))
}

func TestDamagedTextIsNeverGivenOutAndIsMadeAgain(t *testing.T) {
	for seed := range uint64(8) {
		w := newTwin(t, seed, small)
		w.putForms(200)
		w.awaitMerges()
		w.awaitSound()
		for _, path := range w.files(wordsSuffix) {
			w.garbleSectors(path)
		}
		w.checkPassages(w.served(), false)
		w.scrub()
		w.awaitSound()
		w.checkPassages(w.served(), true)
	}
}

func TestTextIsKeptOnlyOnceTheUpgradeIsFinal(t *testing.T) {
	var isFinal atomic.Bool
	tuning := small
	tuning.inForce = func(protocol uint32) bool { return protocol < wire.RulesProtocol || isFinal.Load() }
	w := newTwin(t, 1, tuning)
	w.putForms(300)
	w.awaitMerges()
	require.True(t, w.isInPostings(inverted.Textless.String()))
	require.False(t, w.isInPostings(inverted.Current.String()), "an older node may yet get this disk")
	require.Zero(t, w.checkPassages(w.served(), false))

	for _, name := range slices.Sorted(maps.Keys(w.versions))[:5] { // their rows are dead, and not yet erased
		w.update(Update{name, nil})
	}
	before := w.countMatches("w1 -w2")
	isFinal.Store(true)
	for deadline := time.Now().Add(time.Minute); w.checkPassages(w.served(), false) < len(w.served()); {
		require.True(t, w.shard.WithWords(func() { require.Equal(t, before, w.countMatches("w1 -w2")) }))
		require.Zero(t, w.shard.Stats().OutdatedRows, "searches with prefixes would be partial")
		require.True(t, time.Now().Before(deadline))
	}
	w.await(func(s Stats) bool { return s.TextlessRows == 0 })
	w.awaitMerges()
	w.restart(func() {})
	require.True(t, w.shard.hasWords(), "they are being made a second time")
	w.shard.Settle()
	w.purge()
	require.False(t, w.isInPostings(inverted.Textless.String()))
}

// A node's disk has room for its segments twice, as a merge needs, and not for three times their postings.
func TestAnUpgradeNeedsNoMoreOfTheDiskThanAMerge(t *testing.T) {
	var isFinal atomic.Bool
	var capacity atomic.Int64
	capacity.Store(1 << 30)
	tuning := small
	tuning.batchRows, tuning.batchBytes, tuning.largePostings = 1000, 1<<20, 100_000
	tuning.inForce = func(protocol uint32) bool { return protocol < wire.RulesProtocol || isFinal.Load() }
	used := func(dir string) (bytes int64) {
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return bytes
	}
	tuning.freeBytes = func(dir string) int { return int(capacity.Load() - used(dir)) }
	w := newTwin(t, 1, tuning)
	var docs []*picketv1.Document
	for i := range 3000 {
		var text strings.Builder
		for range 150 {
			fmt.Fprintf(&text, "w%d ", w.rng.IntN(1+w.rng.IntN(1500)))
		}
		docs = append(docs, withTexts(fmt.Sprint("d", i), text.String()))
	}
	w.putWritten(docs...)
	w.awaitMerges()
	w.purge()
	before, room := w.countMatches("w1 -w2"), int64(w.shard.Stats().PostingsBytes)*3/2
	capacity.Store(used(w.dir) + room)

	isFinal.Store(true)
	for deadline := time.Now().Add(time.Minute); w.checkPassages(w.served()[:1], false) == 0 || w.shard.Stats().TextlessRows > 0; {
		require.Empty(t, w.shard.Stats().UpgradeFailure)
		require.True(t, time.Now().Before(deadline))
		require.LessOrEqual(t, used(w.dir), capacity.Load())
	}
	w.checkPassages(w.served(), true)
	require.Equal(t, before, w.countMatches("w1 -w2"))
}

func TestAnUpgradeTakesNoListsFromDamagedPostings(t *testing.T) {
	var isFinal atomic.Bool
	tuning := small
	tuning.inForce = func(protocol uint32) bool { return protocol < wire.RulesProtocol || isFinal.Load() }
	w := newTwin(t, 1, tuning)
	w.putForms(300)
	w.awaitMerges()
	w.awaitSound()
	before := w.countMatches("w1 -w2")
	for _, path := range w.files(wordsSuffix) {
		w.garbleSectors(path)
	}
	isFinal.Store(true)
	require.Eventually(t, func() bool { return w.checkPassages(w.served(), false) == len(w.served()) }, time.Minute, 10*time.Millisecond)
	w.scrub()
	require.True(t, w.shard.WithWords(func() { require.Equal(t, before, w.countMatches("w1 -w2")) }))
}

func TestASearchThatMustReadItsRowsReadsNoContent(t *testing.T) {
	w := newTwin(t, 1, small)
	w.putWritten(withTexts("a", "wet rot is covered"), withTexts("b", "rot is wet"))
	q, _ := w.withOperators(`rot -"wet rot"`, 10)
	q.Vector = nil
	hits := w.shard.Search(q.ShardSearchRequest)
	require.Len(t, hits, 1)
	require.Equal(t, "b", hits[0].Key.Doc)
	require.Zero(t, w.source.texts.Load())
}
