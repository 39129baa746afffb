package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const wentBack = "went back"

func holdEntry(t *testing.T, id, reason string) *wire.RawWrite_Entry {
	holds, err := (&wire.HoldRecords{Holds: []*wire.HoldRecord{{Reason: reason}}}).MarshalVT()
	require.NoError(t, err)
	return &wire.RawWrite_Entry{Key: keys.Under(keys.HoldsPrefix, id), Value: holds}
}

// recoverCopy writes what a release does for a copy whose document was lost.
func (s *site) recoverCopy(number uint64, copyID string, content uint64) {
	put := keepingPut(&wire.VersionCommand_CopyOf{Id: keys.RecoveredID, Number: number}, content)
	put.Id = copyID
	hold := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{holdEntry(s.t, keys.RecoveredID, wentBack)}}
	_, _, err := s.versions.Commit(&wire.VersionCommand{Raw: hold, Puts: []*wire.VersionCommand_Put{put}})
	require.NoError(s.t, err)
}

func (s *site) catchUpWhole(old *site) {
	l, n := s.listFrom(old)
	require.Empty(s.t, s.apply(l.list, false))
	require.Empty(s.t, s.copyHeld(l, n))
}

func TestACatchUpKeepsWhatWasRecoveredWhenTheOldStoreWentBack(t *testing.T) {
	old := newSite(t)
	here := old.restored()
	old.recoverCopy(1, keys.CopyID("a", 2), 11)
	here.catchUpWhole(old)
	require.Equal(t, []string{wentBack}, here.reasons(keys.RecoveredID))
	require.Equal(t, map[uint64]bool{11: true}, here.keptTexts(keys.RecoveredID))

	t.Log("both go back, and give their next copies one number")
	here.edit(true, func() { here.recoverCopy(2, keys.CopyID("b", 1002), 22) })
	old.recoverCopy(2, keys.CopyID("c", 2), 33)
	old.recoverCopy(3, keys.CopyID("d", 2), 44)
	for range 2 {
		here.catchUpWhole(old)
		require.Equal(t, []string{wentBack}, here.reasons(keys.RecoveredID))
		require.Equal(t, map[uint64]bool{11: true, 22: true, 33: true, 44: true}, here.keptTexts(keys.RecoveredID))
		require.NotContains(t, here.records(token.Versions), string(keys.KeptKey(keys.RecoveredID, 5)))
	}
}

// The backup was taken during the writes that were lost. With two listings, the end of either hold would drop the copy.
func TestARecoveredCopyThatTheBackupHasIsHeldWithItsDocument(t *testing.T) {
	lost, old := newSite(t), newSite(t)
	_, _, err := lost.versions.Commit(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Id: "memo", Version: &wire.Version{Content: 11, Chunks: 1}}}})
	require.NoError(t, err)
	put := keepingPut(&wire.VersionCommand_CopyOf{Id: "memo", Number: 1, Since: 1}, 11)
	put.Version.Digest = []byte("which a recovered record lacks")
	_, _, err = lost.versions.Commit(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}})
	require.NoError(t, err)
	here := lost.restored()

	old.recoverCopy(1, put.Id, 11)
	here.catchUpWhole(old)
	require.Equal(t, []string{wentBack}, here.reasons("memo"))
	require.Equal(t, map[uint64]bool{11: true}, here.keptTexts("memo"))
	require.Empty(t, here.keptTexts(keys.RecoveredID))

	t.Log("a purge here comes first")
	here = lost.restored()
	here.edit(true, func() {
		_, err = here.Purge(t.Context(), &picketv1.PurgeRequest{DocumentId: "memo"})
		require.NoError(t, err)
	})
	require.Equal(t, []string{`version 1 of "picket-recovered", which has been purged here`}, here.copyHeld(here.listFrom(old)))
	require.Empty(t, here.keptTexts(keys.RecoveredID))
}

// A file's new place is held from its move, before it has a version.
func TestAHoldOfAnIDWithoutAVersionCoversItsFirst(t *testing.T) {
	old := newSite(t)
	here := old.restored()
	_, err := old.Write(t.Context(), token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{holdEntry(t, "memo", "matter")}})
	require.NoError(t, err)
	here.catchUpWhole(old)

	cmd := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Id: "memo", Version: &wire.Version{Content: 11, Chunks: 1}}}}
	_, _, err = here.versions.Commit(cmd)
	require.ErrorContains(t, err, "send the request again", "a put without a copy")
	cmd.Puts[0].Kept = true
	cmd.Puts = append(cmd.Puts, keepingPut(&wire.VersionCommand_CopyOf{Id: "memo", Put: new(uint32(0))}, 11))
	_, _, err = here.versions.Commit(cmd)
	require.NoError(t, err)
	_, err = here.Purge(t.Context(), &picketv1.PurgeRequest{DocumentId: "memo"})
	require.ErrorContains(t, err, "legal hold")
}

// The old cluster can't tell that its recovered copy is of the memo, and nor can this one, which purges the memo.
func TestARecoveredCopyIsNotBroughtInAfterAPurgeThatMayCoverIt(t *testing.T) {
	old := newSite(t)
	for _, id := range []string{"memo", "other"} {
		_, _, err := old.versions.Commit(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Id: id, Version: &wire.Version{Content: 11, Chunks: 1}}}})
		require.NoError(t, err)
	}
	first, overtaken, repeating := old.restored(), old.restored(), old.restored()
	old.recoverCopy(1, keys.CopyPrefix+"of a lost put", 22)
	purge := func(s *site, id string) {
		s.edit(true, func() {
			_, err := s.Purge(t.Context(), &picketv1.PurgeRequest{DocumentId: id})
			require.NoError(t, err)
		})
	}

	purge(first, "memo")
	missing := first.copyHeld(first.listFrom(old))
	require.Empty(t, first.keptTexts(keys.RecoveredID))
	require.Equal(t, []string{`version 1 of "picket-recovered", which may be of a document that has been purged here`}, missing)

	t.Log("the purge comes while the copy is on its way")
	l, n := overtaken.listFrom(old)
	copies, _, err := l.planCopies(t.Context(), n, nil)
	require.NoError(t, err)
	require.Len(t, copies, 1)
	purge(overtaken, "memo")
	require.Error(t, l.commitCopy(t.Context(), copies[0], &document{key: copies[0].record.key, version: recordOf(copies[0].record)}, nil))
	require.Empty(t, overtaken.keptTexts(keys.RecoveredID))

	t.Log("a purge of the old cluster's own keeps nothing out")
	purge(old, "other")
	repeating.catchUpWhole(old)
	require.Equal(t, map[uint64]bool{22: true}, repeating.keptTexts(keys.RecoveredID))
}
