package trail

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A written chain has entries a minute apart, in several segments.
type written struct {
	*Chain
	t   testing.TB
	dir Dir
	// heads is by number.
	heads []Head
}

func startOf(number int) int64 { return int64(number) * time.Minute.Microseconds() }

func payloadOf(number uint64) []byte { return fmt.Appendf(nil, "entry %03d %0100d", number, 0) }

func write(t testing.TB, entries int) *written {
	c := &written{t: t, dir: OnDisk(t.TempDir())}
	w, err := Create(Options{Dir: c.dir, SegmentBytes: 2000, Revision: func() uint64 { return uint64(len(c.heads)) }})
	require.NoError(t, err)
	c.heads = append(c.heads, w.Head())
	for i := 1; i <= entries; i++ {
		number, err := w.Append(t.Context(), startOf(i), payloadOf(uint64(i)))
		require.NoError(t, err)
		require.EqualValues(t, i, number)
		c.heads = append(c.heads, w.Head())
	}
	require.NoError(t, w.Close())
	c.Chain = &Chain{ID: w.Chain, Latest: w.Head().Anchor(uint64(entries), wire.Anchor_END_CLOSED)}
	c.list()
	return c
}

func (c *written) list() {
	files, err := c.dir.List()
	require.NoError(c.t, err)
	anchors := Anchors{latest: map[string]map[uint64]*wire.Anchor{"": {c.ID: c.Latest}}}
	c.Chain = anchors.Chains("", maps.Keys(files), 0, 0)[0]
}

func (c *written) edit(segment int, edit func([]byte) []byte) {
	path := c.dir.path(c.Segments[segment])
	data, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(path, edit(data), 0o600))
}

func (c *written) recover() {
	head, err := c.Reach(c.t.Context(), ownDisk{c.dir})
	require.NoError(c.t, err)
	c.Latest = head.Anchor(50, wire.Anchor_END_RECOVERED)
}

// ownDisk is a Source with no second copy.
type ownDisk struct{ Dir }

func (d ownDisk) Read(_ context.Context, s Segment) ([]byte, error) {
	data, _, err := d.ReadAt(s, 0, math.MaxInt64)
	return data, err
}

func (d ownDisk) ReadOwn(ctx context.Context, s Segment) ([]byte, error) { return d.Read(ctx, s) }

func (ownDisk) Unreachable() error { return nil }

// fixed is a Source whose every segment is the same.
type fixed []byte

func (f fixed) Read(context.Context, Segment) ([]byte, error)    { return f, nil }
func (f fixed) ReadOwn(context.Context, Segment) ([]byte, error) { return f, nil }
func (fixed) Unreachable() error                                 { return nil }

type outcome struct {
	numbers    []uint64
	flaws      []Flaw
	unanchored int
}

func (c *written) walk(w Walk) (o outcome) {
	if w.FreshAnchor == nil {
		w.FreshAnchor = func(c *Chain) (*wire.Anchor, error) { return c.Latest, nil }
	}
	if w.To == 0 {
		w.To = math.MaxInt64
	}
	w.Source, w.Now, w.Flaw = ownDisk{c.dir}, startOf(1000), func(f Flaw) { o.flaws = append(o.flaws, f) }
	w.Entry = func(f Frame) error { o.numbers = append(o.numbers, f.Number); return nil }
	var err error
	o.unanchored, err = w.Run(c.t.Context(), c.Chain)
	require.NoError(c.t, err)
	return o
}

func (o outcome) has(t *testing.T, kind FlawKind, message string) {
	t.Helper()
	require.Len(t, o.flaws, 1)
	require.Equal(t, kind, o.flaws[0].Kind)
	require.Contains(t, o.flaws[0].Message, message)
}

func TestConcurrentEntriesAreOnDiskWhenAppendReturns(t *testing.T) {
	c := &written{t: t, dir: OnDisk(t.TempDir())}
	w, err := Create(Options{Dir: c.dir, SegmentBytes: 5000, Revision: func() uint64 { return 1 }})
	require.NoError(t, err)
	var writers sync.WaitGroup
	for range 20 {
		writers.Go(func() {
			for range 20 {
				if number, err := w.Append(t.Context(), 1, payloadOf(0)); err != nil || w.Head().Number < number {
					t.Errorf("entry %d: %v, with %d on disk", number, err, w.Head().Number)
				}
			}
		})
	}
	writers.Wait()
	require.NoError(t, w.Close())
	_, err = w.Append(t.Context(), 1, nil)
	require.Error(t, err)
	c.Chain = &Chain{ID: w.Chain, Latest: w.Head().Anchor(1, wire.Anchor_END_CLOSED)}
	c.list()
	o := c.walk(Walk{})
	require.Len(t, o.numbers, 400)
	require.Empty(t, o.flaws)
	require.Zero(t, o.unanchored)
}

func TestAFailedWriterTakesNothingMore(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(Options{Dir: OnDisk(dir), Revision: func() uint64 { return 1 }})
	require.NoError(t, err)
	_, err = w.Append(t.Context(), 1, nil)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(dir))
	_, err = w.Append(t.Context(), 2, nil)
	require.Error(t, err)
	<-w.Failed()
	require.NoError(t, os.Mkdir(dir, 0o700))
	_, err = w.Append(t.Context(), 3, nil)
	require.Error(t, err)
	require.Error(t, w.Close())
	require.EqualValues(t, 1, w.Head().Number)
}

func TestEveryChangedByteIsFound(t *testing.T) {
	c := write(t, 15)
	require.Len(t, c.Segments, 2)
	for segment, s := range c.Segments {
		data, err := ownDisk{c.dir}.Read(t.Context(), s)
		require.NoError(t, err)
		for at := range data {
			flip := func(data []byte) []byte { data[at] ^= 4; return data }
			c.edit(segment, flip)
			o := c.walk(Walk{})
			require.True(
				t,
				slices.ContainsFunc(o.flaws, func(f Flaw) bool { return f.Kind == Edit }),
				"segment %d, byte %d",
				segment,
				at,
			)
			require.GreaterOrEqual(t, len(o.numbers), 13, "damage costs two entries at most")
			c.edit(segment, flip)
		}
	}
}

func TestEveryLostFileAndEndIsFound(t *testing.T) {
	for _, segment := range []int{0, 2, 4} {
		c := write(t, 50)
		require.Len(t, c.Segments, 5)
		first := c.Segments[segment].Before + 1
		require.NoError(t, os.Remove(c.dir.path(c.Segments[segment])))
		c.list()
		c.walk(Walk{}).has(t, Gap, fmt.Sprintf("entries %d to ", first))
	}
	c := write(t, 5)
	c.edit(0, func(data []byte) []byte { return data[:slices.Collect(frames(data))[4].end()] })
	c.walk(Walk{}).has(t, Gap, "entry 5 is missing")
	c.Segments = nil
	c.walk(Walk{}).has(t, Gap, "entries 1 to 5 are missing")
}

// rewrite changes an entry, and every hash after it.
func rewrite(data []byte, number uint64) []byte {
	forged := bytes.Clone(data[:firstFrame])
	for f := range frames(data) {
		if f.Number == number {
			f.Payload = []byte("forged")
		}
		forged = appendFrame(forged, &f)
	}
	return forged
}

func TestARewrittenChainDiffersFromItsAnchors(t *testing.T) {
	c := write(t, 8)
	c.edit(0, func(data []byte) []byte { return rewrite(data, 3) })
	c.walk(Walk{}).has(t, Edit, "entry 8 differs from its anchor")

	// Even with the latest anchor forged too.
	data, err := ownDisk{c.dir}.Read(t.Context(), c.Segments[0])
	require.NoError(t, err)
	c.Latest.Hash = data[len(data)-len(Hash{}):]
	c.walk(Walk{Anchor: func(f Frame) (*wire.Anchor, error) {
		if f.Number == 5 {
			return c.heads[5].Anchor(0, wire.Anchor_END_OPEN), nil
		}
		return nil, nil
	}}).has(t, Edit, "entry 5 differs from its anchor")

	c.Latest = nil
	c.walk(Walk{FreshAnchor: func(*Chain) (*wire.Anchor, error) { return nil, nil }}).has(t, Edit, "has no anchor")
}

// A gateway may start, serve and crash between the reading of the anchors and the listing of its files.
func TestAChainYoungerThanTheAnchorsIsNoFlaw(t *testing.T) {
	c := write(t, 5)
	c.Latest = nil
	o := c.walk(Walk{FreshAnchor: func(*Chain) (*wire.Anchor, error) { return &wire.Anchor{}, nil }})
	require.Empty(t, o.flaws)
	require.Len(t, o.numbers, 5)
	require.Equal(t, 5, o.unanchored)
}

func TestAChainThatIsFetchedBackDuringAWalkStillHasItsGap(t *testing.T) {
	c := write(t, 5)
	c.Latest = c.heads[3].Anchor(3, wire.Anchor_END_OPEN)
	require.Empty(t, c.walk(Walk{}).flaws)
	lost := &wire.Anchor{End: wire.Anchor_END_LOST, LostAt: 1}
	c.walk(Walk{FreshAnchor: func(*Chain) (*wire.Anchor, error) { return lost, nil }}).has(t, Gap, "may be missing")
}

// A power loss keeps any parts of the last write. Here entries 49 and 50 were that write, and 30 the last anchored.
func TestATornTailIsNoFlaw(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := write(t, 50)
	last := len(c.Segments) - 1
	whole, err := ownDisk{c.dir}.Read(t.Context(), c.Segments[last])
	require.NoError(t, err)
	all := slices.Collect(frames(whole))
	synced := all[len(all)-3].end()
	for range 300 {
		c.edit(last, func([]byte) []byte {
			torn := append(bytes.Clone(whole), make([]byte, 100)...)
			from := synced + random.IntN(len(whole)-synced)
			clear(torn[from : from+random.IntN(len(torn)-from)])
			return torn[:synced+random.IntN(len(torn)-synced+1)]
		})
		c.Latest = c.heads[30].Anchor(30, wire.Anchor_END_OPEN)
		o := c.walk(Walk{})
		require.Empty(t, o.flaws)
		require.Equal(t, len(o.numbers)-30, o.unanchored)

		c.recover()
		require.GreaterOrEqual(t, c.Latest.Number, uint64(48))
		require.Equal(t, c.heads[c.Latest.Number].Anchor(50, wire.Anchor_END_RECOVERED), c.Latest)
		require.Empty(t, c.walk(Walk{}).flaws)
	}
}

func TestRecoveryNeverHidesALoss(t *testing.T) {
	c := write(t, 50)
	c.Latest.End, c.Segments = wire.Anchor_END_OPEN, c.Segments[:2]
	c.recover()
	c.walk(Walk{}).has(t, Gap, "to 50 are missing")
}

func TestARangeReadsOnlyWhatItNeeds(t *testing.T) {
	c := write(t, 50)
	for _, segment := range []int{0, 4} {
		c.edit(segment, func([]byte) []byte { return nil })
	}
	o := c.walk(Walk{From: startOf(20), To: startOf(25), Anchor: func(f Frame) (*wire.Anchor, error) {
		return c.heads[f.Number].Anchor(0, wire.Anchor_END_OPEN), nil
	}})
	require.Equal(t, outcome{numbers: []uint64{20, 21, 22, 23, 24, 25}}, o)
	require.Equal(t, outcome{}, c.walk(Walk{From: startOf(51)}))
}

func TestPruningFollowsTheStoresHistory(t *testing.T) {
	for keptAfter := uint64(0); keptAfter <= 52; keptAfter += 4 {
		c := write(t, 50)
		aged, _ := c.SplitAged(keptAfter)
		for _, s := range aged {
			require.NoError(t, c.dir.Remove(s))
		}
		c.list()
		o := c.walk(Walk{KeptAfter: keptAfter})
		require.Empty(t, o.flaws)
		if keptAfter > 50 {
			require.Empty(t, c.Segments)
		} else { // entry n was written at revision n
			require.LessOrEqual(t, o.numbers[0], max(1, keptAfter))
			require.Less(t, int(keptAfter)-int(o.numbers[0]), 13)
		}
	}
}

func TestAChainSaysFromWhenItHasEveryEntry(t *testing.T) {
	for keptAfter := range uint64(53) {
		c := write(t, 50)
		aged, _ := c.SplitAged(keptAfter)
		before := c.KeptSince(keptAfter)
		for _, s := range aged {
			require.NoError(t, c.dir.Remove(s))
		}
		c.list()
		require.Equal(t, before, c.KeptSince(keptAfter), "whether or not the files have been deleted yet")
		lastAged := 50 - len(c.walk(Walk{KeptAfter: keptAfter}).numbers)
		if lastAged == 0 {
			require.Zero(t, before)
		} else {
			require.Equal(t, startOf(lastAged)+1000, before)
		}
	}
}

func FuzzSegment(f *testing.F) {
	c := write(f, 4)
	good, err := ownDisk{c.dir}.Read(f.Context(), c.Segments[0])
	require.NoError(f, err)
	f.Add(good, c.Segments[0].Name())
	f.Add(rewrite(good, 2), "../x")
	f.Fuzz(func(t *testing.T, data []byte, name string) {
		if s, ok := ParseName(name); ok {
			require.Equal(t, name, s.Name())
		}
		var entries [][]byte
		flawed := false
		w := Walk{
			From: math.MinInt64, To: math.MaxInt64, Flaw: func(Flaw) { flawed = true },
			Source: fixed(data),
			Entry:  func(f Frame) error { entries = append(entries, f.Payload); return nil },
		}
		_, err := w.Run(t.Context(), c.Chain)
		require.NoError(t, err)
		if !flawed {
			require.Equal(t, [][]byte{payloadOf(1), payloadOf(2), payloadOf(3), payloadOf(4)}, entries)
		}
	})
}

func TestARewrittenCopySpoilsNoHonestOne(t *testing.T) {
	c := write(t, 8)
	honest, err := ownDisk{c.dir}.Read(t.Context(), c.Segments[0])
	require.NoError(t, err)
	require.Equal(t, honest, Merge(honest, rewrite(honest, 3)))
}

func TestALostEndFailsOnlyItsOwnWindow(t *testing.T) {
	c := write(t, 20)
	c.Latest.End, c.Latest.LostAt = wire.Anchor_END_LOST, startOf(30)
	c.walk(Walk{From: startOf(25)}).has(t, Gap, "responses sent "+Window(startOf(20), startOf(30)))
	require.Empty(t, c.walk(Walk{From: startOf(31)}).flaws)
	require.Empty(t, c.walk(Walk{To: startOf(10)}).flaws)

	c.Latest = c.heads[18].Anchor(20, wire.Anchor_END_RECOVERED)
	c.walk(Walk{From: startOf(19)}).has(t, Gap, "it goes on after its end")
}

func TestALateAnchorVouchesForNothing(t *testing.T) {
	c := write(t, 20)
	c.Latest = nil
	c.recover()
	require.EqualValues(t, 20, c.Latest.Number)
	c.Latest.End = wire.Anchor_END_UNANCHORED
	c.walk(Walk{}).has(t, Edit, "has no anchor")
	require.Empty(t, c.walk(Walk{From: startOf(21)}).flaws)
}
