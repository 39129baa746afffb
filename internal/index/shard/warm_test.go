package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func plentySpare() int { return math.MaxInt / 2 }

// warmingSmall warms any postings, and has gateways that know what a cold replica is.
func warmingSmall() tuning {
	t := small
	t.warmBytes, t.inForce = 1, func(protocol uint32) bool { return protocol <= wire.Protocol }
	return t
}

// takeOverWarming leaves it to the test when the shard is warmed, and what memory is spare.
func (w *twin) takeOverWarming() {
	w.stopWorkers()
	w.shard.warming.poured.Store(0)
}

// chill makes the shard as a merge leaves it.
func (w *twin) chill() {
	w.shard.giveBackCopies(math.MaxInt)
	w.shard.dropBounds(math.MaxInt)
	for _, x := range w.shard.acquireWords() {
		x.Warmth.Store(0)
		x.Release()
	}
}

func TestAShardWarmsItselfAfterALoadAMergeAndAStart(t *testing.T) {
	w := newTwin(t, 1, warmingSmall())
	awaitWarm := func() {
		w.awaitMerges()
		require.Eventually(t, func() bool { return w.shard.hasWords() && !w.shard.IsCold() && w.boundsSize() > 0 }, time.Minute, time.Millisecond)
	}
	for i := range 2 {
		w.fill(fmt.Sprint("d", i, "-"), 50, in("f"))
		awaitWarm()
	}
	w.restart(func() {})
	w.shard.Settle()
	awaitWarm()
	require.Zero(t, w.shard.LastSearched().UnixNano())
}

func TestAColdShardSaysSoAndStillAnswers(t *testing.T) {
	w := newTwin(t, 1, warmingSmall())
	w.fill("d", 50, in("f"))
	w.awaitMerges()
	w.takeOverWarming()
	w.chill()
	s := w.shard
	require.True(t, s.IsWarming())
	require.True(t, s.WithWords(func() {}))

	t.Log("a load goes first, unless somebody searches")
	s.warming.poured.Store(time.Now().Add(time.Hour).UnixNano())
	s.warmFor(false, false, plentySpare)
	require.True(t, s.IsCold())
	require.False(t, s.IsWarming())

	s.warming.poured.Store(0)
	s.warming.adding.Store(pouringRate)
	require.False(t, s.IsWarming(), "nor between the ends of two long batches")
	s.warming.adding.Store(0)

	t.Log("and a shard without the memory is as warm as it can get")
	s.warmFor(false, false, func() int { return 0 })
	require.False(t, s.IsCold())
	require.Zero(t, s.copiedBytes())
}

func TestAShardThatIsSearchedOnlyByVectorFreesWhatWordsWouldNeed(t *testing.T) {
	w := newTwin(t, 1, warmingSmall())
	w.fill("d", 50, in("f"))
	w.awaitMerges()
	w.takeOverWarming()
	s, history := w.shard, &useHistory{}
	interval := func(byWords bool) {
		s.noteUse(history, byWords, true)
		s.warmFor(byWords, true, plentySpare)
	}
	interval(false)
	require.Positive(t, w.boundsSize())
	for range onlyVectorsAfter {
		interval(false)
	}
	require.Zero(t, w.boundsSize())
	require.False(t, s.IsCold())
	require.FileExists(t, s.dir+vectorsMarker)

	s.noteUse(history, true, false)
	require.True(t, s.IsCold())
	interval(true)
	require.Positive(t, w.boundsSize())
	require.NoFileExists(t, s.dir+vectorsMarker)
}

// withLongTexts has two segments whose postings are mostly text, and nothing in memory. Ana sees all of it.
func withLongTexts(t *testing.T) *twin {
	tuning := warmingSmall()
	tuning.batchRows, tuning.batchBytes = math.MaxInt, math.MaxInt
	tuning.quietRatio, tuning.loadRatio = 0.01, 0.01 // so that they stay apart
	w := newTwin(t, 1, tuning)
	w.grant("folder:f", "user:ana")
	for segment, documents := range []int{80, 60} {
		var updates []Update
		for i := range documents {
			name, label := fmt.Sprint("d", segment, "-", i), make([]byte, 512<<10)
			for at := range label {
				label[at] = "!#$%&*+<>?"[rand.N(10)] // which is kept with the text, and has no word
			}
			w.set("doc:"+name, keys.Parent, "f", true)
			updates = append(updates, w.put(name, 2, map[string]string{"filler": string(label)}))
		}
		w.flush()
		w.update(updates...)
		w.awaitMerges()
	}
	w.takeOverWarming()
	w.chill()
	require.Equal(t, 2, w.shard.Stats().Segments)
	return w
}

func TestWhenMemoryIsShortOnlyTextsAreLeftOut(t *testing.T) {
	s := withLongTexts(t).shard
	s.warmFor(true, false, plentySpare)
	all, main := s.copiedBytes(), s.copiedMainBytes()
	if all == 0 {
		t.Skip("this system copies no files")
	}
	require.Less(t, main, all)
	require.Zero(t, s.UncopiedBytes())
	within := func(memory int) func() int {
		return func() int { return memory + pages.Margin - s.copiedBytes() }
	}
	requireOnlyTextsOut := func() {
		require.Equal(t, main, s.copiedMainBytes())
		require.Less(t, s.copiedBytes(), all)
		require.Equal(t, all-s.copiedBytes(), s.UncopiedBytes())
	}

	s.derived.Relieve(func() int { return main - all })
	requireOnlyTextsOut()

	s.giveBackCopies(math.MaxInt)
	s.warmFor(true, false, within(main+(all-main)/4))
	requireOnlyTextsOut()

	t.Log("a new segment's lists take the place of an old one's text")
	s.warmFor(true, false, plentySpare)
	giveBack(s.eachWordsFile, segfile.Main, math.MaxInt)
	s.warmFor(true, false, within(s.copiedBytes()+main/2))
	requireOnlyTextsOut()
}
