package importer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
)

func (w *world) syncWithUntil(source string, rows ...string) {
	options := importer.SyncOptions{Source: source, AsOf: time.Now(), MaxRemovals: new(len(w.rows()))}
	_, err := importer.Sync(w.t.Context(), w, w.fileWithUntil(rows...), options)
	require.NoError(w.t, err)
}

// A person has closed a document a little, and a feed more. The feed then drops its row in the cluster of an export.
func TestAnExportHasWhatLiesBeneathAFeedsLevelOrEnd(t *testing.T) {
	const grant = "doc:d0,viewer,user:u0"
	for name, c := range map[string]struct {
		persons string
		feeds   []string
	}{
		"a level": {"doc:d0,level,1,", list(grant+",", "doc:d0,level,3,")},
		"an end":  {grant + ",2021-01-01", list(grant + ",2020-01-01")},
	} {
		t.Run(name, func(t *testing.T) {
			old, w := newWorld(t), newWorld(t)
			old.syncWithUntil("claims", grant+",")
			set := &rules.Set{}
			require.NoError(t, set.ReadCSV("rows", strings.NewReader("object,relation,subject,until\n"+c.persons), nil))
			for _, rule := range set.Sorted() {
				_, err := old.try(&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{rules.Step{Rule: rule}.Change()}})
				require.NoError(t, err)
			}
			old.syncWithUntil("claims", c.feeds...)
			w.syncExport("moved", old.export())
			require.Equal(t, old.export(), w.export())
			for _, cluster := range []*world{old, w} {
				cluster.syncWithUntil("claims", grant+",", "doc:d1,viewer,user:u9,")
				require.Equal(t, 1, cluster.lift(cluster.held()))
				require.Empty(t, cluster.readings())
			}
		})
	}
}

// The agency's contractor has ended, and its row has gone. He is then taken on as staff.
func TestAGrantThatBeginsUnderAPassedEndIsListed(t *testing.T) {
	const member, others = "group:g,member,user:u0", "group:temps,member,user:u9,"
	w := newWorld(t)
	w.byHand("doc:d0,viewer,group:g")
	w.says("directory", member)
	w.syncWithUntil("agency", member+",2020-01-01", others)
	w.syncWithUntil("payroll", member+",2020-01-01", others)
	require.Zero(t, w.lift(w.held()), "a row that has the end asks for nothing")
	w.syncWithUntil("payroll", others)
	w.syncWithUntil("agency", others)
	w.says("directory", member)
	require.Zero(t, w.lift(w.held()), "a source that had the row before asks for nothing")

	w.says("directory", "-"+member)
	w.says("directory", member)
	w.says("directory", "-"+member)
	require.Zero(t, w.lift(w.held()), "nor does one that has dropped it")

	for range 2 {
		w.syncWithUntil("staff", member+",", others)
		require.Empty(t, w.readings())
	}
	require.Equal(t, 1, w.lift(w.held()))
	require.NotEmpty(t, w.readings())
}

func TestAnImportThatBringsBackARowUnderItsOwnPassedEndListsThat(t *testing.T) {
	const member, others = "group:g,member,user:u0", "group:temps,member,user:u9,"
	w := newWorld(t)
	w.syncWithUntil("agency", member+",2020-01-01", others)
	require.Empty(t, w.load("agency", member), "a row that it has had all along asks for nothing")
	w.syncWithUntil("agency", others)
	w.syncWithUntil("agency", member+",2020-01-01", others)
	require.Zero(t, w.lift(w.held()), "nor does one that comes back with its end")
	w.syncWithUntil("agency", others)
	require.Zero(t, w.lift(w.held()))
	w.load("agency", member, "group:g,member,user:u1")
	require.Equal(t, 1, w.lift(w.held()))
}

func TestAWallThatItsFeedHasDroppedIsListedUnderAUsersNewName(t *testing.T) {
	const grant = "doc:d0,viewer,user:u0"
	w := newWorld(t)
	w.sync("hr", "doc:d0,blocked,user:u1", "doc:d0,viewer,user:u1", grant, "doc:d1,viewer,user:u9", "doc:d2,viewer,user:u9")
	w.sync("hr", grant, "doc:d1,viewer,user:u9", "doc:d2,viewer,user:u9")
	renamed := &picketv1.CopyRestrictions{From: "user:u1", To: "user:u0", Vacated: true}
	_, err := w.store.WriteUnchecked(&picketv1.WritePermissionsRequest{
		Source: "scim", Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: renamed}}},
	})
	require.NoError(t, err)
	w.sync("hr", grant, "doc:d1,viewer,user:u9", "doc:d2,viewer,user:u9")
	require.Empty(t, w.readings())
	w.lift(w.held())
	require.NotEmpty(t, w.readings())
}
