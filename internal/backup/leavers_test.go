package backup

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// note adds the changes after a revision to the edits, and returns the last.
func (f firm) note(e *edits, after uint64, isClients bool) uint64 {
	view := f.survivor()
	defer view.Close()
	batch, err := view.Changes(&wire.Point{History: view.history(), Revision: after}, math.MaxInt)
	require.NoError(f.t, err)
	for _, change := range batch.Changes {
		e.add(token.Permissions, change, isClients, 0)
	}
	return batch.Through
}

// The twin gets the old cluster's walls and levels first, and the feed's moves after them.
func TestCatchingUpAfterASyncHidesWhatCatchingUpBeforeItDoes(t *testing.T) {
	stillSeen, given := 0, 0
	for seed := range uint64(300) {
		r, ours, theirs, twin := rand.New(rand.NewPCG(seed, 3)), newFirm(t), newFirm(t), newFirm(t)
		var links []*picketv1.PermissionChange
		for range 50 {
			change := randomChange(r)
			if relation := change.GetAdd().GetRelation(); relation == "parent" || relation == "member" {
				links = append(links, change)
			} else if relation != "viewer" {
				continue
			}
			change.Source = "feed"
			_, _, _ = ours.write(change, true), theirs.write(change, true), twin.write(change, true) // a cycle is refused
		}
		restored := ours.note(newEdits(), 0, false)
		for later := 0; later < 3; {
			change := randomChange(r)
			if level := change.GetSetLevel(); change.GetAdd().GetRelation() == "blocked" || level.GetLevel() == 2 && level.Object[0] != 'u' {
				require.NoError(t, errors.Join(theirs.write(change, true), twin.write(change, true)))
				later++
			}
		}
		for range 3 {
			change := &picketv1.PermissionChange{Source: "feed", Missing: true}
			change.Change = &picketv1.PermissionChange_Remove{Remove: links[r.IntN(len(links))].GetAdd()}
			require.NoError(t, errors.Join(ours.write(change, true), twin.write(change, true)))
		}

		edited := newEdits()
		synced := ours.note(edited, restored, true)
		ours.restrictAfter(theirs, edited)
		ours.note(edited, synced, false)
		old := theirs.survivor()
		left := &leavers{
			edited: edited, ours: factReader{get: ours.survivor().Get}, theirs: factReader{get: old.Get},
			presentIDs: forwards{}.present, eachTheirs: old.eachFact,
		}
		left.out.send = ours.restrict
		require.NoError(t, left.run())

		after := ours.visible()
		require.Equal(t, twin.visible(), after, "seed %d", seed)
		stillSeen, given = stillSeen+len(after), given+len(left.given)
		require.NoError(t, errors.Join(ours.Close(), theirs.Close(), twin.Close()))
	}
	require.Greater(t, min(stillSeen, given), 100)
}

func TestAGrantKeepsTheSourcesThatItLastHad(t *testing.T) {
	for _, fact := range []struct{ key, value []byte }{
		{key: keys.FactKey("doc:0", keys.Viewer, "user:0")}, {keys.FactKey("doc:0", keys.Parent, ""), []byte("0")},
	} {
		for _, sources := range [][]string{{keys.ByHand, "feed"}, {"feed", "other"}} {
			ours, theirs := newFirm(t), newFirm(t)
			parsed, err := keys.ParseFact(fact.key, fact.value)
			require.NoError(t, err)
			change := parsed.Change(true)
			change.Source = sources[0]
			require.NoError(t, errors.Join(ours.write(change, true), theirs.write(change, true)))
			change.Source = sources[1]
			require.NoError(t, theirs.write(change, true))
			ours.restrictLike(theirs)
			facts := keys.Through(keys.Principals)
			require.Equal(t, theirs.recordsIn(facts)[string(fact.key)].Value, ours.recordsIn(facts)[string(fact.key)].Value)
		}
	}
}

func TestARepeatedLoweringOrPlacementHoldsTheFeedBack(t *testing.T) {
	for _, fact := range []struct{ key, closed, open []byte }{
		{keys.FactKey("user:0", keys.Level, ""), []byte{1}, []byte{3}}, {keys.FactKey("doc:0", keys.Parent, ""), []byte("closed"), []byte("open")},
	} {
		f := newFirm(t)
		write := func(source string, value []byte) string {
			parsed, err := keys.ParseFact(fact.key, value)
			require.NoError(t, err)
			change := parsed.Change(true)
			change.Source = source
			require.NoError(t, f.write(change, true))
			stored, _ := keys.ParseFact(fact.key, f.recordsIn(nil)[string(fact.key)].Value)
			return string(stored.Target)
		}
		write("feed", fact.closed)
		require.NoError(t, f.apply(&wire.PermissionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{(&origin{}).entry()}}}))
		write(keys.ByHand, fact.closed)
		require.EqualValues(t, fact.closed, write("feed", fact.open))
		require.EqualValues(t, fact.closed, write("feed", fact.open))
		write("feed", fact.closed)
		require.EqualValues(t, fact.open, write("feed", fact.open), "the feed has agreed, so it means this")
	}
}
