package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestNoFlippedBitChangesAManifestUnnoticed(t *testing.T) {
	dir, scratch := t.TempDir(), t.TempDir()
	for _, name := range fileNames {
		require.NoError(t, os.WriteFile(filepath.Join(scratch, name), nil, 0o600))
	}
	m := &Manifest{Format: format, Taken: time.Unix(1e9, 0).UTC(), Versions: Part{History: 7, Revision: 31}, KeepSuperseded: new(time.Hour)}
	require.NoError(t, publish(m, scratch, dir))
	path := filepath.Join(dir, manifestFile)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = readManifest(dir)
	require.NoError(t, err)
	for bit := range 8 * len(sound) {
		flipped := bytes.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		if read, err := readManifest(dir); err == nil {
			require.Equal(t, m, read, "%s", flipped)
		}
	}
}

func TestABatchIsBoundedByItsBytes(t *testing.T) {
	out, most := &batcher[*wire.RawWrite_Entry]{size: (*wire.RawWrite_Entry).SizeVT}, 0
	out.send = func(entries []*wire.RawWrite_Entry) error {
		most = max(most, len(entries))
		return nil
	}
	for range 100 {
		require.NoError(t, out.add(&wire.RawWrite_Entry{Value: make([]byte, batchBytes/8)}))
	}
	require.Equal(t, 8, most)
}

// replicaOf returns a survivor whose roster has an incarnation for the second replica.
func replicaOf(t *testing.T, owner uint64, second incarnation) *survivor {
	f := newFirm(t)
	s := &survivor{View: f.survivor().View, state: f.State, voters: 3, owners: []uint64{owner}}
	s.readRoster(&wire.Roster{Numbers: []uint64{1, second.number}, Incarnations: []uint64{9, second.nonce}})
	return s
}

func TestAReplacedDiskMakesNoMajority(t *testing.T) {
	for known, isMajority := range map[incarnation]bool{{0, 0}: true, {1, 5}: true, {1, 6}: false, {2, 4}: false} {
		best := replicaOf(t, 1, known)
		best.absorb(replicaOf(t, 2, incarnation{1, 5}))
		require.Equal(t, isMajority, best.isMajority(), known)
	}
}

func TestAStoreThatLostWritesIsNotKnownToItsEnd(t *testing.T) {
	lost, short := replicaOf(t, 1, incarnation{}), replicaOf(t, 1, incarnation{})
	lost.loss, lost.end.Index, short.end.Index = "found today", 20, 5
	for why, old := range map[string]*survivor{"had lost acknowledged writes": lost, "older than the backup": short} {
		c := &catchUp{Session: &operator.Session{}, origin: &origin{Backup: &Manifest{Permissions: Part{Revision: 10}}}}
		old.voters, c.best[token.Permissions] = 1, []*survivor{old}
		require.ErrorContains(t, c.reach(token.Permissions), why)
	}
}

func TestTheLaterOfTwoHistoriesPlacesADocument(t *testing.T) {
	key := keys.FactKey("doc:0", keys.Parent, "")
	ours, theirs := newFirm(t), newFirm(t)
	for f, folder := range map[firm]string{ours: "later", theirs: "earlier"} {
		fact, _ := keys.ParseFact(key, []byte(folder))
		require.NoError(t, f.write(fact.Change(true), true))
	}
	require.True(t, ours.restrictSince(nil, theirs, false))
	placed, _ := keys.ParseFact(key, ours.recordsIn(nil)[string(key)].GetValue())
	require.EqualValues(t, "later", placed.Target)
}

func TestLostAndFoundIsNotRead(t *testing.T) {
	entries, err := withoutLostAndFound{fstest.MapFS{"lost+found/a": {}, "replica/a": {}}}.ReadDir(".")
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestASecondRestoreNumbersPastTheFirst(t *testing.T) {
	m := &Manifest{Taken: time.Unix(1e9, 0)}
	highest := keys.JumpPast(0, m.Taken) + 1e9 // its own cluster had been restored
	first, second := m.versionsUsedBy(m.Taken.Add(time.Hour), highest), m.versionsUsedBy(m.Taken.Add(2*time.Hour), highest)
	require.Greater(t, second, first+1_000_000)
}

func TestProgressIsLostWithItsHistory(t *testing.T) {
	o := &origin{Backup: &Manifest{}, CaughtUp: map[uint64]progress{1: {Committed: 9, Into: 5}}}
	o.keepProgressIn(5)
	require.EqualValues(t, 9, o.has(token.Permissions, 1))
	o.keepProgressIn(7)
	require.Zero(t, o.has(token.Permissions, 1))
}

func TestTwoReplicasOfAnUnknownNumberAreNoMajority(t *testing.T) {
	old := replicaOf(t, 0, incarnation{})
	old.voters, old.owners = 0, []uint64{0, 0}
	require.False(t, old.isMajority())
	c := &catchUp{Session: &operator.Session{}, origin: &origin{Backup: &Manifest{}}}
	c.best[token.Permissions] = []*survivor{old}
	require.ErrorContains(t, c.reach(token.Permissions), "nothing says how many replicas")
	require.Equal(t, map[uint64]extent{old.history(): {Of: token.Permissions}}, c.origin.Extents)
	old.owners = append(old.owners, 0)
	require.True(t, old.isMajority())
}

func TestAnEarlierVersionFromAnotherHistoryWithdrawsNothing(t *testing.T) {
	ours := &wire.Version{Number: 2, Content: 2}
	require.False(t, documentChange{base: ours, ours: ours, theirs: &wire.Version{Number: 1, Content: 1, Written: 3}}.mustWithdraw(false))
}

func TestAWholeRetractionIsCarriedWhateverItsDate(t *testing.T) {
	l, ours := &lister{origin: &origin{}}, &wire.Version{Number: 1}
	l.listDocument(documentChange{id: "memo", since: 10, base: ours, ours: ours, theirs: &wire.Version{Number: 1, Retracted: true, Written: 3}})
	require.Contains(t, l.list, restriction{Says: `retract "memo"`, Kind: kindRetract, Document: "memo"})
}
