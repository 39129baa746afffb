package importer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/validate"
)

func (w *world) fileWithUntil(rows ...string) []string {
	return w.rawFile("object,relation,subject,until\n" + strings.Join(rows, "\n") + "\n")
}

func TestARowThatRevokesAMemberKeepsTheGroupsWalls(t *testing.T) {
	w := newWorld(t)
	w.byHand("group:traders,member,user:ben", "doc:deal,viewer,user:ben", "doc:deal,blocked,group:traders")
	w.accepts("import", w.file("group:traders,member_revoked,user:ben")...)
	require.True(t, w.has("doc:deal,blocked,user:ben"))
}

func TestARowThatRevokesDoesNotEndItsOwnPin(t *testing.T) {
	const grant = "doc:d,viewer,user:dee"
	for _, wasRevoked := range []bool{true, false} {
		w := newWorld(t)
		w.accepts("sync", w.file(append(list(grant), unsortedExport()...)...)...)
		if wasRevoked {
			w.byHand("-" + grant)
		}
		w.accepts("sync", w.file(append(list("doc:d,viewer_revoked,user:dee"), unsortedExport()...)...)...)
		w.accepts("sync", w.file(append(list(grant, "doc:d,viewer,user:joiner"), unsortedExport()...)...)...)
		require.False(t, w.has(grant), wasRevoked)
	}
}

func TestAnExportOfOnlyRevocationsLoads(t *testing.T) {
	w := newWorld(t)
	w.byHand("doc:d,viewer,user:dee")
	w.byHand("-doc:d,viewer,user:dee")
	w.loadsAnywhere()

	// They come first in an export, so they are also what a cut may leave of one.
	fed := newWorld(t)
	fed.accepts("sync", fed.file("doc:d,viewer,user:ana")...)
	require.ErrorContains(t, fed.run("sync", noDate, fed.rawFile(w.export())...), "--max-removals")
	require.True(t, fed.has("doc:d,viewer,user:ana"))
}

func TestImportedRevocationsWallNobodyOff(t *testing.T) {
	for _, others := range []int{0, validate.MaxItems} {
		for _, command := range list("import", "sync") {
			w := newWorld(t)
			w.accepts(command, w.fileWithUntil(append(numbered(others, "group:staff,member,user:u%d,"),
				"doc:b,viewer_revoked,user:ben,", "doc:b,viewer_until,user:ben,2020-01-01", "folder:sub,viewer_revoked,group:project,",
				"folder:top,viewer,group:staff,", "group:staff,member,user:ben,", "group:project,member,user:ana,",
				"folder:sub,parent,folder:top,", "doc:b,parent,folder:top,")...)...)
			require.NotContains(t, w.export(), ",blocked,")

			// Now the readers are there before the parents.
			w.accepts("import", w.file(append(numbered(others, "group:staff,member,user:v%d"),
				"doc:c,viewer_revoked,user:ben", "doc:c,parent,folder:top")...)...)
			require.False(t, w.has("doc:c,blocked,user:ben"), others)
		}
	}
}

func TestAnImportedEndWithoutAGrantHoldsUnderALaterFirstParent(t *testing.T) {
	w, rows := newWorld(t), list("doc:d,parent,folder:job,", "folder:open,viewer,user:carl,")
	w.accepts("import", w.fileWithUntil(append(list("folder:job,viewer_until,user:carl,2020-01-01"), rows...)...)...)
	w.accepts("sync", w.fileWithUntil(append(list("folder:job,parent,folder:open,"), rows...)...)...)
	require.False(t, w.store.Rules().Reads("user:carl", "doc:d", time.Now().UnixMicro()))
}

func TestAFeedPostponesNoExportedEndThatAPersonSet(t *testing.T) {
	t.Run("on a feed's grant", func(t *testing.T) { checkExportedEnd(t, true) })
	t.Run("on their own", func(t *testing.T) { checkExportedEnd(t, false) })
}

func checkExportedEnd(t *testing.T, isFed bool) {
	const fed, ended = "doc:d,viewer,user:carl,2099-01-01", "doc:d,viewer,user:carl,2020-01-01"
	old := newWorld(t)
	if isFed {
		old.accepts("sync", old.fileWithUntil(fed)...)
	}
	_, err := old.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{{
		Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{
			Object: "doc:d", Relation: "viewer", Subject: "user:carl", Until: timestamppb.New(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)),
		}},
	}}})
	require.NoError(t, err)
	exported := old.export()
	old.accepts("sync", old.fileWithUntil(fed)...) // so that the feed's end lies beneath the person's in both clusters
	for _, command := range list("import", "sync") {
		w := newWorld(t)
		w.accepts(command, w.rawFile(exported)...)
		w.accepts("sync", w.fileWithUntil(fed)...)
		require.Contains(t, w.export(), ended)
		require.Equal(t, withoutSources(old.export()), withoutSources(w.export()), "the feed may have taken the grant over")
		w.lift(w.held())
		require.Contains(t, w.export(), fed)
	}
}

func TestACutBesideHonestLeaversEndsNoPin(t *testing.T) {
	most, cut := numbered(4000, "doc:d,viewer,user:u%d"), numbered(3, "doc:d,viewer,user:z%d")
	for _, c := range []struct {
		leavers int
		back    []string
	}{{7, cut}, {150, cut}, {100, cut[1:2]}} {
		w, stayers := newWorld(t), most[c.leavers:]
		w.accepts("sync", w.file(slices.Concat(cut, most)...)...)
		w.byHand("-" + cut[1])
		w.accepts("sync", w.file(stayers...)...)
		w.accepts("sync", w.file(slices.Concat(list("doc:d,viewer,user:joiner"), stayers, c.back)...)...)
		require.False(t, w.has(cut[1]), c.leavers)
	}
}
