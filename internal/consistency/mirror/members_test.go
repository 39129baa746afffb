package mirror

import (
	"context"
	"runtime"
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// nesting puts n users in the lowest of n nested groups, each of which may see the document "d".
func nesting(n int) []*wire.Op {
	return slices.Concat(
		opsOf(n, func(i int) *wire.Op { return edge(nth("group:", i), keys.MemberOf, nth("group:", i+1)) }),
		opsOf(n, func(i int) *wire.Op { return edge(nth("user:", i), keys.MemberOf, nth("group:", 0)) }),
		opsOf(n, func(i int) *wire.Op { return edge("doc:d", keys.Viewer, nth("group:", i)) }),
	)
}

func frozenWith(t *testing.T, permissions []*wire.Op) *Frozen {
	m := New()
	require.NoError(t, m.Load(token.Versions, []*wire.Op{put("d")}))
	require.NoError(t, m.Load(token.Permissions, permissions))
	frozen, err := started(m).Freeze(t.Context(), token.Token{})
	require.NoError(t, err)
	return frozen
}

func TestQuestionsAboutDeepGroupsNeedNoProductOfUsersAndDepth(t *testing.T) {
	const n = 3000
	ops := nesting(n)
	empty, nested := frozenWith(t, nil), frozenWith(t, ops)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	impact, err := empty.Impact(t.Context(), ops)
	require.NoError(t, err)
	users, err := nested.WhoCan(t.Context(), "d")
	require.NoError(t, err)
	runtime.ReadMemStats(&after)
	require.EqualValues(t, n, impact.PeopleGaining)
	require.Len(t, users, n)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*n*n))
}

func TestAQuestionEndsWithItsCallerOrItsBudget(t *testing.T) {
	frozen := frozenWith(t, nesting(100))
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := frozen.WhoCan(gone, "d")
	require.ErrorIs(t, err, context.Canceled)
	_, err = frozenWith(t, nil).Impact(gone, nesting(100))
	require.ErrorIs(t, err, context.Canceled)

	work := &effort{ctx: t.Context(), left: 50}
	a := newAudience(work, frozen.state, frozen.state.users(), 0)
	a.admitted(bitset.New(a.size), bitset.New(a.size), a.rulesOfDocument(frozen.state.document("d")))
	require.ErrorContains(t, work.err, "fewer changes")
}
