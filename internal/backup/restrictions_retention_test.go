package backup

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A ledger is the naive record of one document in one cluster. A text is named by its content's id.
type ledger struct {
	live   uint64
	holds  map[string]bool
	texts  []uint64
	held   map[uint64]bool
	purged map[uint64]bool
	// ownPurges counts those of this cluster's clients, and isTouched says that they have done anything.
	ownPurges int
	isTouched bool
}

func (l *ledger) clone() *ledger {
	return &ledger{live: l.live, holds: maps.Clone(l.holds), texts: slices.Clone(l.texts), held: maps.Clone(l.held), purged: maps.Clone(l.purged)}
}

// retain makes one random put, hold, release or purge.
func (s *site) retain(r *rand.Rand, id string, l *ledger) {
	ctx, reason := s.t.Context(), fmt.Sprint("matter ", r.IntN(2))
	l.isTouched = true
	switch n := r.IntN(10); {
	case n < 3 || len(l.texts) == 0:
		put := &wire.VersionCommand_Put{Id: id, Version: &wire.Version{Content: r.Uint64(), Chunks: 1}, Reinstate: true, Kept: s.version(id).Held}
		cmd := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}}
		if put.Kept {
			cmd.Puts = append(cmd.Puts, keepingPut(&wire.VersionCommand_CopyOf{Id: id, Put: new(uint32(0))}, put.Version.Content))
		}
		_, _, err := s.versions.Commit(cmd)
		require.NoError(s.t, err)
		l.live, l.texts = put.Version.Content, append(l.texts, put.Version.Content)
	case n < 5:
		_, err := s.Hold(ctx, &picketv1.HoldRequest{DocumentId: id, Reason: reason})
		require.NoError(s.t, err)
		l.holds[reason] = true
	default:
		for _, reason := range s.reasons(id) {
			_, err := s.ReleaseHold(ctx, &picketv1.ReleaseHoldRequest{DocumentId: id, Reason: reason})
			require.NoError(s.t, err)
		}
		l.holds, l.held = map[string]bool{}, map[uint64]bool{}
		if n < 7 {
			break
		}
		_, err := s.Purge(ctx, &picketv1.PurgeRequest{DocumentId: id})
		if slices.ContainsFunc(s.unapplied, func(r restriction) bool { return r.Kind == kindHold }) {
			require.ErrorContains(s.t, err, "legal hold that waits")
			break
		}
		require.NoError(s.t, err)
		l.live, l.ownPurges = 0, l.ownPurges+1
		for _, text := range l.texts {
			l.purged[text] = true
		}
	}
	if len(l.holds) > 0 && l.live != 0 {
		l.held[l.live] = true
	}
}

func (s *site) reasons(id string) (reasons []string) {
	var records wire.HoldRecords
	require.NoError(s.t, records.UnmarshalVT(s.records(token.Versions)[string(keys.Under(keys.HoldsPrefix, id))].GetValue()))
	for _, hold := range records.Holds {
		reasons = append(reasons, hold.Reason)
	}
	return reasons
}

func (s *site) keptTexts(id string) map[uint64]bool {
	texts := map[uint64]bool{}
	for _, op := range s.records(token.Versions) {
		if bytes.HasPrefix(op.Key, keys.KeptPrefix(id)) {
			var kept wire.KeptVersion
			require.NoError(s.t, kept.UnmarshalVT(op.Value))
			texts[s.version(kept.Copy).Content] = true
		}
	}
	return texts
}

func (s *site) copyHeld(l *lister, n *news) (missing []string) {
	copies, missing, err := l.planCopies(s.t.Context(), n, s.unapplied)
	require.NoError(s.t, err)
	s.edit(false, func() {
		for _, c := range copies {
			require.NoError(s.t, l.commitCopy(s.t.Context(), c, &document{key: c.record.key, version: recordOf(c.record)}, nil))
		}
	})
	return missing
}

// Both clusters put, hold, release and purge one document, and catch-ups come in between. Some lines wait for the operator.
func TestACatchUpKeepsHeldTextAndBringsNoPurgedTextBack(t *testing.T) {
	t.Parallel()
	const id = "memo"
	seen := map[string]int{}
	for seed := range uint64(250) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, old := rand.New(rand.NewPCG(seed, 3)), newSite(t)
			theirs := &ledger{holds: map[string]bool{}, held: map[uint64]bool{}, purged: map[uint64]bool{}}
			for range 1 + r.IntN(3) {
				old.retain(r, id, theirs)
			}
			here, ours := old.restored(), theirs.clone()
			var keptAtPurge []uint64
			for range 4 {
				for range r.IntN(5) {
					old.retain(r, id, theirs)
				}
				for range r.IntN(3) * r.IntN(2) {
					purges := ours.ownPurges
					here.edit(true, func() { here.retain(r, id, ours) })
					if ours.ownPurges > purges {
						keptAtPurge = slices.Clone(theirs.texts)
					}
				}
				l, n := here.listFrom(old)
				left := here.apply(l.list, r.IntN(2) == 0)
				missing := here.copyHeld(l, n)
				kept, reasons := here.keptTexts(id), here.reasons(id)
				for _, text := range keptAtPurge {
					require.False(t, kept[text], "a purge's receipt here has become false")
				}
				if len(left) > 0 {
					seen["left"]++
					isOwnHold := ours.isTouched && len(reasons) > 0
					require.True(t, isOwnHold || !strings.Contains(fmt.Sprint(left), "legal hold"), left)
					continue
				}
				for text := range theirs.purged {
					require.False(t, kept[text] || serves(here.version(id), &wire.Version{Content: text}), "text that was purged there")
				}
				if ours.isTouched && ours.ownPurges > 0 {
					seen["purged here"] += len(missing)
					continue
				}
				require.Empty(t, missing)
				if !ours.isTouched {
					require.Subset(t, reasons, slices.Collect(maps.Keys(theirs.holds)))
					require.Subset(t, kept, theirs.held)
					seen["held"] += len(theirs.held)
				}
			}
		})
	}
	for _, kind := range []string{"left", "purged here", "held"} {
		require.Greater(t, seen[kind], 20, kind)
	}
}

// putPurgedAndHeld returns a site whose list has a purge, which would erase a version that was put there, and a later hold.
func putPurgedAndHeld(t *testing.T) (here, old *site) {
	old = newSite(t)
	put := func(s *site, content uint64) {
		_, _, err := s.versions.Commit(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Id: "memo", Version: &wire.Version{Content: content}, Reinstate: true}}})
		require.NoError(t, err)
	}
	put(old, 1)
	here = old.restored()
	here.edit(true, func() { put(here, 2) })
	_, err := old.Purge(t.Context(), &picketv1.PurgeRequest{DocumentId: "memo"})
	require.NoError(t, err)
	put(old, 3)
	_, err = old.Hold(t.Context(), &picketv1.HoldRequest{DocumentId: "memo", Reason: "matter"})
	require.NoError(t, err)
	l, n := here.listFrom(old)
	require.NotEmpty(t, here.apply(l.list, false))
	require.Len(t, here.copyHeld(l, n), 1)
	return here, old
}

func TestALaterHoldWaitsWithAPurge(t *testing.T) {
	here, old := putPurgedAndHeld(t)
	require.Empty(t, here.apply(nil, true))
	require.Empty(t, here.copyHeld(here.listFrom(old)))
	require.Equal(t, map[uint64]bool{3: true}, here.keptTexts("memo"))
	require.Equal(t, []string{"matter"}, here.reasons("memo"))
}

func TestAHoldThatWaitsRefusesPurgesUntilItsLineIsDeleted(t *testing.T) {
	here, _ := putPurgedAndHeld(t)
	_, err := here.Purge(t.Context(), &picketv1.PurgeRequest{DocumentId: "memo"})
	require.ErrorContains(t, err, "legal hold that waits")

	here.unapplied = nil
	require.Empty(t, here.apply(nil, true))
	_, err = here.Purge(t.Context(), &picketv1.PurgeRequest{DocumentId: "memo"})
	require.NoError(t, err)
}

func TestTheStoreRefusesACopyThatAPurgeHereHasOvertaken(t *testing.T) {
	here, old := putPurgedAndHeld(t)
	require.Empty(t, here.apply(nil, true))
	l, n := here.listFrom(old)
	copies, _, err := l.planCopies(t.Context(), n, nil)
	require.NoError(t, err)
	require.Len(t, copies, 1)

	// No history shows these, and the purge covers no more than the list's did.
	_, err = here.ReleaseHold(t.Context(), &picketv1.ReleaseHoldRequest{DocumentId: "memo"})
	require.NoError(t, err)
	_, err = here.Purge(t.Context(), &picketv1.PurgeRequest{DocumentId: "memo"})
	require.NoError(t, err)
	_, err = here.Hold(t.Context(), &picketv1.HoldRequest{DocumentId: "memo", Reason: "another"})
	require.NoError(t, err)

	require.Error(t, l.commitCopy(t.Context(), copies[0], &document{key: copies[0].record.key, version: recordOf(copies[0].record)}, nil))
	require.Contains(t, here.copyHeld(l, n)[0], "purged here")
	require.Empty(t, here.keptTexts("memo"))
}

func TestAPurgeComesBeforeThoseOfTheIDsThatItCovered(t *testing.T) {
	batches := batchesInOrder([]restriction{{Kind: kindPurge, Document: "former"}, {Kind: kindPurge, Document: "named", Revision: 9}})
	require.Equal(t, "named", batches[0][0].Document)
}
