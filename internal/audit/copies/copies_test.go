package copies

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

const gateway = "gateway-0"

// A world is a gateway that writes a chain, and keepers in this process.
type world struct {
	Nodes
	t       *testing.T
	keepers map[string]*Keeper
	down    sync.Map
	isEarly atomic.Bool
	writer  *trail.Writer
	stream  *Stream
}

// newWorld puts gateway-0, gateway-1 and index-0-0 on one machine, and two other nodes on a second.
func newWorld(t *testing.T) *world {
	config := &cluster.Config{Nodes: []cluster.Node{
		{Name: "versions-0", Role: cluster.Versions, Addr: "b:1"},
		{Name: "index-0-0", Role: cluster.Index, Addr: "a:1"},
		{Name: "index-0-1", Role: cluster.Index, Addr: "b:2"},
		{Name: gateway, Role: cluster.Gateway, Addr: "a:2"},
		{Name: "gateway-1", Role: cluster.Gateway, Addr: "a:3"},
	}}
	w := &world{t: t, keepers: map[string]*Keeper{}}
	for _, node := range config.Nodes {
		w.keepers[node.Name] = &Keeper{Name: node.Name, Data: trail.OnDisk(t.TempDir())}
	}
	w.Config = func() *cluster.Config { return config }
	w.To = func(name string) Node {
		if _, down := w.down.Load(name); down {
			return dead{}
		}
		return w.keepers[name]
	}
	var err error
	w.writer, err = trail.Create(
		trail.Options{Dir: w.dir(gateway), SegmentBytes: 2000, Revision: func() uint64 { return 1 }, OffersEarly: w.isEarly.Load},
	)
	require.NoError(t, err)
	w.stream = NewStream(w.Nodes, w.send, gateway, w.dir(gateway), w.writer)
	return w
}

// send is a Sender.
func (w *world) send(keeper string, req *wire.WriteTrailRequest, timeout time.Duration, done func(*wire.WriteTrailResponse, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(w.t.Context(), timeout)
		defer cancel()
		done(w.stream.nodes.To(keeper).Write(ctx, req))
	}()
}

type dead struct{ Node }

var errDead = errors.New("it is down")

func (dead) List(context.Context, *wire.ListTrailRequest) (*wire.ListTrailResponse, error) {
	return nil, errDead
}

func (dead) Write(context.Context, *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error) {
	return nil, errDead
}

func (dead) Prune(context.Context, *wire.PruneTrailRequest) (*wire.Empty, error) { return nil, errDead }

func (w *world) dir(node string) trail.Dir { return w.keepers[node].Dir(gateway) }

func (w *world) append(entries int) {
	for range entries {
		_, err := w.writer.Append(w.t.Context(), 1, fmt.Appendf(nil, "entry %0100d", w.writer.Head().Number+1))
		require.NoError(w.t, err)
	}
}

func (w *world) read(node string, s trail.Segment) []byte {
	data, _, err := w.dir(node).ReadAt(s, 0, maxSegment)
	require.NoError(w.t, err)
	return data
}

// finishOnOneKeeper leaves the first segment on index-0-1 alone, as a finished one is.
func (w *world) finishOnOneKeeper() {
	require.NoError(w.t, w.stream.Finish(w.t.Context()))
	require.NoError(w.t, w.dir("versions-0").Remove(w.writer.Offer(0).Segment))
}

// reach returns the last entry that a node has of the newest segment.
func (w *world) reach(node string) uint64 {
	extent := w.writer.Offer(w.stream.confirmed.Load().segment)
	return trail.ShapeOf(w.read(node, extent.Segment)).Last
}

// The clock is a fake one, so that the lag is the stream's own and not this disk's.
func TestTheCopyLeavesTheMachineWhileItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		defer w.writer.Close()
		require.Error(t, w.stream.Ready())
		for _, keeper := range []string{"index-0-1", "versions-0", "gateway-1", "index-0-0"} {
			w.append(7)
			require.NoError(t, w.stream.Finish(t.Context()))
			require.NoError(t, w.stream.Ready())
			require.Equal(t, w.writer.Head().Number, w.reach(keeper), keeper)
			w.down.Store(keeper, true)
		}
		require.Error(t, w.stream.Finish(t.Context()))

		w.down.Delete("index-0-1")
		require.NoError(t, w.stream.Finish(t.Context()))
		require.Equal(t, w.writer.Head().Number, w.reach("index-0-1"))
	})
}

func TestAnIdleStreamRefillsAnEmptiedKeeper(t *testing.T) {
	w := newWorld(t)
	defer w.writer.Close()
	w.append(3)
	require.NoError(t, w.stream.Finish(t.Context()))
	w.keepers["index-0-1"].Data = trail.OnDisk(t.TempDir())
	require.NoError(t, w.stream.Finish(t.Context()))
	require.EqualValues(t, 3, w.reach("index-0-1"))
}

func TestALeavingKeeperHandsOnWhatTheGatewayAlsoHas(t *testing.T) {
	w := newWorld(t)
	defer w.writer.Close()
	w.keepers[gateway].Open = func(context.Context, bool) (uint64, uint64) { return w.writer.Chain, 3 }
	w.append(3)
	w.finishOnOneKeeper()
	require.NoError(t, w.Survey(t.Context(), gateway).Spare(t.Context(), []string{"index-0-1"}))
	require.EqualValues(t, 3, w.reach("gateway-1"))
}

func TestACopyOnTheSameMachineIsNotEnough(t *testing.T) {
	w := newWorld(t)
	w.down.Store("index-0-1", true)
	w.down.Store("versions-0", true)
	w.append(1)
	require.NoError(t, w.writer.Close())
	require.NoError(t, w.stream.Finish(t.Context()))
	extent := w.writer.Offer(0)
	require.Empty(t, w.Survey(t.Context(), gateway).Lacking(extent.Segment))
	w.down.Clear()
	require.Equal(t, []string{"index-0-1"}, w.Survey(t.Context(), gateway).Lacking(extent.Segment))
}

// Each round damages one copy's first half and the other's last entries, or takes one copy away.
func TestTwoDamagedCopiesMakeAWholeOne(t *testing.T) {
	w := newWorld(t)
	w.append(10)
	require.NoError(t, w.writer.Close())
	w.finishOnOneKeeper()
	extent := w.writer.Offer(0)
	s, random := extent.Segment, rand.New(rand.NewPCG(5, 6))
	whole := w.read(gateway, s)
	nodes := []string{gateway, "index-0-1"}
	for round := range 100 {
		slices.Reverse(nodes)
		flipped := bytes.Clone(whole)
		flipped[random.IntN(len(whole)/2)] ^= 1
		versions := [][]byte{flipped, whole[:len(whole)-random.IntN(len(whole)/4)]}
		if round%5 == 0 {
			versions = [][]byte{nil, whole}
		}
		for i, node := range nodes {
			require.NoError(t, w.dir(node).Remove(s))
			require.NoError(t, w.dir(node).WriteAt(s, 0, versions[i]))
		}
		survey := w.Survey(t.Context(), gateway)
		merged, err := survey.Read(t.Context(), s)
		require.NoError(t, err)
		require.Equal(t, whole, merged, "round %d", round)
		require.NoError(t, survey.Mend(t.Context(), s, survey.Lacking(s)))
		for _, node := range nodes {
			require.Equal(t, whole, w.read(node, s), "round %d, on %s", round, node)
		}
	}
}

func TestALaterFormatIsLeftAlone(t *testing.T) {
	w := newWorld(t)
	require.NoError(t, w.writer.Close())
	s, later := trail.Segment{Chain: 1}, []byte("PKTRAIL2 and what follows")
	require.NoError(t, w.dir(gateway).WriteAt(s, 0, later))
	survey := w.Survey(t.Context(), gateway)
	_, err := survey.Read(t.Context(), s)
	require.ErrorContains(t, err, "format 2")
	require.ErrorContains(t, survey.Mend(t.Context(), s, survey.Lacking(s)), "format 2")
	require.Equal(t, later, w.read(gateway, s))
}

func TestAKeeperTakesOnlyTheNamesOfTrails(t *testing.T) {
	keeper, file := &Keeper{Name: "index-0-0", Data: trail.OnDisk(t.TempDir())}, trail.Segment{Chain: 1}.Name()
	for _, req := range []*wire.WriteTrailRequest{
		{Gateway: "gateway-0/../..", File: file}, {Gateway: "", File: file}, {Gateway: gateway, File: "../" + file},
	} {
		_, err := keeper.Write(t.Context(), req)
		require.ErrorContains(t, err, "is not the name")
	}
}

func TestAChainWithAHoleIsNotTakenForWhole(t *testing.T) {
	w := newWorld(t)
	w.append(60)
	require.NoError(t, w.writer.Close())
	has := func(spoil func(*Survey, *trail.Chain)) bool {
		survey := w.Survey(t.Context(), gateway)
		chain := survey.Chains(&trail.Anchors{})[0]
		chain.Latest = w.writer.Head().Anchor(1, wire.Anchor_END_CLOSED)
		require.Greater(t, len(chain.Segments), 3)
		spoil(survey, chain)
		return survey.has(t.Context(), chain, 0)
	}
	require.True(t, has(func(*Survey, *trail.Chain) {}))
	require.False(t, has(func(_ *Survey, c *trail.Chain) { c.Segments = c.Segments[1:] }), "its start")
	require.False(t, has(func(_ *Survey, c *trail.Chain) { c.Segments = slices.Delete(c.Segments, 1, 2) }), "its middle")
	require.False(t, has(func(_ *Survey, c *trail.Chain) { c.Segments = c.Segments[:2] }), "its end")
	require.False(t, has(func(s *Survey, c *trail.Chain) {
		start := w.read(gateway, c.Segments[1])[:500]
		require.NoError(t, w.dir("versions-0").WriteAt(c.Segments[1], 0, start))
		s.copies[c.Segments[1]] = []Copy{{"versions-0", 500}}
	}), "the end of a segment")
}

type full struct{ *Keeper }

func (full) Write(context.Context, *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error) {
	return nil, errors.New("its disk is nearly full")
}

func TestAFullNodeHoldsUpNoSecondCopy(t *testing.T) {
	w := newWorld(t)
	w.append(3)
	require.NoError(t, w.writer.Close())
	w.To = func(name string) Node {
		if name == "index-0-1" || name == "gateway-1" {
			return full{w.keepers[name]}
		}
		return w.keepers[name]
	}
	extent := w.writer.Offer(0)
	survey := w.Survey(t.Context(), gateway)
	require.NoError(t, survey.MendOnAny(t.Context(), extent.Segment, func() []string { return survey.Lacking(extent.Segment) }))
	require.EqualValues(t, 3, w.reach("versions-0"))
	require.NoError(t, w.Survey(t.Context(), gateway).Spare(t.Context(), []string{"versions-0"}))
	require.EqualValues(t, 3, w.reach("index-0-0"))
	require.ErrorContains(t, w.Survey(t.Context(), gateway).Spare(t.Context(), []string{"versions-0", "index-0-0"}), "full")
}

// The keepers have different parts, and the gateway has lost its last entries.
func TestAStoreGivesUpAFinishedSegmentOnlyToANodeAsFarAway(t *testing.T) {
	w := newWorld(t)
	w.append(10)
	require.NoError(t, w.writer.Close())
	s := w.writer.Offer(0).Segment
	whole := w.read(gateway, s)
	lay := func(sizes map[string]int) *Survey {
		for node := range w.keepers {
			require.NoError(t, w.dir(node).Remove(s))
			require.NoError(t, w.dir(node).WriteAt(s, 0, whole[:sizes[node]]))
		}
		return w.Survey(t.Context(), gateway)
	}
	for _, others := range [][]string{{gateway}, {gateway, "gateway-1"}, {"index-0-1"}} {
		sizes := map[string]int{"versions-0": len(whole)}
		for _, node := range others {
			sizes[node] = len(whole)
		}
		require.NoError(t, lay(sizes).DropSurplus(t.Context(), s))
		require.Equal(t, whole, w.read("versions-0", s), "beside %s", others)
	}

	survey := lay(map[string]int{gateway: len(whole) / 2, "index-0-1": len(whole) / 3, "versions-0": len(whole)})
	keepers := w.To
	survey.nodes.To = func(name string) Node {
		if name == "index-0-1" {
			return full{w.keepers[name]}
		}
		return keepers(name)
	}
	require.Error(t, survey.DropSurplus(t.Context(), s))
	require.Equal(t, whole, w.read("versions-0", s))
	require.NoError(t, w.Survey(t.Context(), gateway).DropSurplus(t.Context(), s))
	require.Empty(t, w.read("versions-0", s))
	require.Equal(t, whole, w.read("index-0-1", s))
	require.Equal(t, whole, w.read(gateway, s))
}

// An index node hands a segment on. The gateway tidies before that node has left, and so takes any store's copy for surplus.
func TestALeavingKeeperLeavesACopyThatIsNotSurplus(t *testing.T) {
	for _, storeHasIt := range []bool{false, true} {
		w := newWorld(t)
		w.append(3)
		require.NoError(t, w.writer.Close())
		s := w.writer.Offer(0).Segment
		whole := w.read(gateway, s)
		require.NoError(t, w.dir("index-0-1").WriteAt(s, 0, whole))
		if storeHasIt {
			require.NoError(t, w.dir("versions-0").WriteAt(s, 0, whole))
		} else { // the store is then the farthest from the leaving node
			nodes := w.Config().Nodes
			nodes[0].Addr, nodes[1].Addr, nodes[4].Addr = "c:1", "b:3", "b:4"
		}
		require.NoError(t, w.Survey(t.Context(), gateway).Spare(t.Context(), []string{"index-0-1"}))
		require.NoError(t, w.Survey(t.Context(), gateway).DropSurplus(t.Context(), s))
		w.down.Store("index-0-1", true)
		size := int64(len(whole))
		assert.Equal(t, []Copy{{gateway, size}, {"gateway-1", size}}, w.Survey(t.Context(), gateway).Copies(s), storeHasIt)
	}
}
