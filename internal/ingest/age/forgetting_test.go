package age

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFolderThatForgetsReplacedFilesSaysSo(t *testing.T) {
	var replaced []Digest
	for i := range mostReplaced {
		replaced = append(replaced, DigestOf(i))
	}
	now := time.Now()
	full, forgot := History{}.AfterChanges(nil, replaced, now)
	require.False(t, forgot)
	next, forgot := full.AfterChanges(nil, []Digest{"one more"}, now.Add(time.Hour))
	require.True(t, forgot)
	_, forgot = next.AfterChanges(nil, nil, now.Add(2*time.Hour))
	require.False(t, forgot)
}

func TestAFileIsAwaitedUntilAnImportLacksIt(t *testing.T) {
	now := time.Now()
	files := []File{{Name: "b", Digest: "b", Modified: now.Add(-time.Hour)}, {Name: "a", Digest: "a", Modified: now.Add(-time.Hour)}}
	h := History{Newest: now}.Awaiting([]Digest{"b", "a"})
	require.Empty(t, h.Judge(Load{Files: files}, now))
	stale := h.Awaiting(h.StillAwaited(files[:1])).Judge(Load{Files: files}, now)
	require.Len(t, stale, 1)
	require.Equal(t, "a", stale[0].File)
}
