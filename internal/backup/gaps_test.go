package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
)

func TestARestoreHasAGapUnlessEveryHistoryWasReadToItsEnd(t *testing.T) {
	const permissions, versions, earlierRestore = 1 << 40, 2 << 40, 3 << 40
	taken := time.Date(2026, 3, 2, 1, 0, 0, 0, time.UTC)
	later, now := taken.Add(time.Hour), taken.Add(26*time.Hour)
	backup := &Manifest{Format: format, Taken: taken}
	backup.Permissions.History, backup.Versions.History = permissions, versions
	whole := func(of token.Store) extent { return extent{Of: of, Whole: true} }
	p, v := token.Permissions, token.Versions
	for name, test := range map[string]struct {
		origin origin
		want   []gap
	}{
		"no catch-up": {origin{}, []gap{{of: p, from: taken, to: now}, {of: v, from: taken, to: now}}},
		"both stores": {origin{Extents: map[uint64]extent{permissions: whole(p), versions: whole(v)}}, nil},
		"one store":   {origin{Extents: map[uint64]extent{permissions: whole(p)}}, []gap{{of: v, from: taken, to: now}}},
		"a minority": {
			origin{Extents: map[uint64]extent{permissions: {Of: p, Until: later}, versions: whole(v)}},
			[]gap{{of: p, from: later, to: now}},
		},
		"only an earlier restore": {
			origin{Extents: map[uint64]extent{earlierRestore: whole(p), versions: whole(v)}},
			[]gap{{of: p, from: taken, to: now}},
		},
		"a minority of an earlier restore": {
			origin{Extents: map[uint64]extent{permissions: whole(p), earlierRestore: {Of: p, Until: later}, versions: whole(v)}},
			[]gap{{of: p, from: later, to: now}},
		},
		"an unreadable disk": {
			origin{Extents: map[uint64]extent{permissions: whole(p), versions: whole(v)}, Unread: true},
			[]gap{{of: p, from: taken, to: now}, {of: v, from: taken, to: now}},
		},
	} {
		test.origin.Backup = backup
		require.Equal(t, test.want, test.origin.gaps(now), name)
	}
	require.Contains(t, gap{of: p, from: later, to: now}.String(), "in the 25h0m0s from 2026-03-02T02:00:00Z to 2026-03-03T03:00:00Z")
}
