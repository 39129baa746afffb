package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// syncExport loads one under the name of a source.
func (w *world) syncExport(source, export string) {
	_, err := importer.Sync(w.t.Context(), w, w.rawFile(export), importer.SyncOptions{Source: source, MaxRemovals: new(1000), Complete: true})
	require.NoError(w.t, err, export)
}

// withClaimsTeam returns a cluster in which hr has u0 and u1 in a group, wiki has u1 there too, and a person has added u2.
func withClaimsTeam(t *testing.T) *world {
	w := newWorld(t)
	w.byHand("doc:d0,viewer,group:g", "group:g,member,user:u2")
	w.sync("hr", "group:g,member,user:u0", "group:g,member,user:u1")
	w.sync("wiki", "group:g,member,user:u1")
	return w
}

func TestAMemberWhomTheirFeedDropsLeavesTheGroupInTheClusterOfAnExport(t *testing.T) {
	for _, afterFormat1 := range []bool{false, true} {
		old, w := withClaimsTeam(t), newWorld(t)
		if afterFormat1 {
			w.syncExport("moved", withoutSources(old.export()))
			require.Equal(t, old.rows(), w.rows())
		}
		w.syncExport("moved", old.export())
		require.Equal(t, old.export(), w.export())
		for _, cluster := range []*world{old, w} {
			cluster.sync("hr", "group:g,member,user:u2")
			assert.Equal(t, list("user:u1 doc:d0", "user:u2 doc:d0"), cluster.readings())
			cluster.sync("hr", "group:other,member,user:u0")
			cluster.sync("wiki", "group:other,member,user:u1")
			assert.Empty(t, cluster.readings())
		}
	}
}

func TestALaterExportEndsWhatAnEarlierOneBroughtUnlessItsFeedHasItHere(t *testing.T) {
	old, w := withClaimsTeam(t), newWorld(t)
	w.syncExport("moved", old.export())
	w.sync("wiki", "group:g,member,user:u1")
	old.byHand("-group:g,member,user:u2")
	old.sync("hr", "group:other,member,user:u0")
	old.sync("wiki", "group:other,member,user:u1")
	w.syncExport("moved", old.export())
	assert.Equal(t, list("user:u1 doc:d0"), w.readings())
}

func TestAFeedLiftsNoWallOfAnothersForHavingLoadedTheExport(t *testing.T) {
	old, w := withClaimsTeam(t), newWorld(t)
	old.byHand("doc:d0,blocked,user:u0", "user:u1,suspended,true")
	w.syncExport("hr", old.export())
	for _, cluster := range []*world{old, w} {
		_, err := cluster.try(&picketv1.WritePermissionsRequest{Source: "hr", Authoritative: true}, "-doc:d0,blocked,user:u0", "user:u1,suspended,false")
		require.NoError(t, err)
		assert.Equal(t, list("user:u2 doc:d0"), cluster.readings())
	}
}

// A person has taken a document out of its folder. In the second case hr has agreed, and has filed it again and dropped it.
func TestAFeedFilesNothingThatAPersonTookOutInTheClusterOfAnExport(t *testing.T) {
	const open, closed = "doc:d0,parent,folder:open", "doc:d0,parent,folder:closed"
	for _, story := range [][][2]string{
		{{"", open}, {"", "-" + open}},
		{{"hr", open}, {"wiki", open}, {"", "-" + open}, {"hr", "-" + open}, {"hr", closed}, {"hr", "-" + closed}},
	} {
		old, w := newWorld(t), newWorld(t)
		old.byHand("folder:open,viewer,user:u0")
		for _, write := range story {
			_, err := old.try(&picketv1.WritePermissionsRequest{Source: write[0], AllowUnknown: true}, write[1])
			require.NoError(t, err)
		}
		w.syncExport("moved", old.export())
		require.Equal(t, old.export(), w.export())
		for _, cluster := range []*world{old, w} {
			cluster.sync("wiki", open)
			assert.Empty(t, cluster.readings(), "%q", story)
		}
	}
}

// The revocation stands at the export, and ends for hr only afterwards.
func TestAFeedThatHadARevokedRowStaysHeldBackOnceAnotherRegrantsItInTheClusterOfAnExport(t *testing.T) {
	for _, row := range list("doc:d0,viewer,user:u0", "group:g,member,user:u0", "doc:d0,parent,folder:open") {
		old, w := newWorld(t), newWorld(t)
		write := func(w *world, source, row string, isMissing bool) {
			change := w.steps(row)[0].Change()
			change.Missing = isMissing
			_, err := w.try(&picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true, Changes: []*picketv1.PermissionChange{change}})
			require.NoError(t, err)
		}
		old.byHand("doc:d0,viewer,group:g", "folder:open,viewer,user:u0")
		write(old, "wiki", row, false)
		old.byHand("-" + row)
		w.syncExport("moved", old.export())
		for _, cluster := range []*world{old, w} {
			cluster.agrees("hr", "-"+row)
			write(cluster, "hr", row, false)
			require.NotEmpty(t, cluster.readings())
			write(cluster, "wiki", row, false)
			write(cluster, "hr", "-"+row, true)
			assert.Empty(t, cluster.readings(), row)
		}
	}
}

func TestAGrantWhoseSourcesMayBeCutOffIsLeftOut(t *testing.T) {
	w := newWorld(t)
	w.accepts("import", w.rawFile("object,relation,subject,exported_from\ndoc:d0,viewer,user:u0,hr\ndoc:d0,viewer,user:u1,h")...)
	assert.Equal(t, list("user:u0 doc:d0"), w.readings())
}

// Feeds and people write grants, places, levels and walls, and feeds drop them. Halfway a second cluster loads the first's
// export, and then gets the same writes.
// A narrow story has one kind of row for one thing, so that pins are ended and made again.
func TestTheClusterOfAnExportOpensNoMoreAfterTheSameWrites(t *testing.T) {
	for seed := range *leaverSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tellExportStory(t, seed, false) })
		t.Run(fmt.Sprint(seed, "-narrow"), func(t *testing.T) { tellExportStory(t, seed, true) })
	}
}

func tellExportStory(t *testing.T, seed uint64, isNarrow bool) {
	r, old := rand.New(rand.NewPCG(seed, 5)), newWorld(t)
	clusters, story := []*world{old}, []string{}
	old.byHand("folder:f0,viewer,user:u0", "folder:f1,viewer,group:g0", "doc:d0,viewer,group:g1")
	for step := range 30 {
		if step == 15 {
			w := newWorld(t)
			w.syncExport("moved", old.export())
			clusters, story = append(clusters, w), append(story, old.export())
		}
		user, group, doc := fmt.Sprint("user:u", r.IntN(2)), fmt.Sprint("group:g", r.IntN(2)), fmt.Sprint("doc:d", r.IntN(2))
		if isNarrow {
			user, group, doc = "user:u1", "group:g1", "doc:d1"
		}
		rows := list(group+",member,"+user, doc+",viewer,"+user, fmt.Sprint(doc, ",parent,folder:f", r.IntN(2)), doc+",blocked,"+group,
			fmt.Sprint(user, ",level,", 1+r.IntN(2)), fmt.Sprint(doc, ",level,", 1+r.IntN(2)))
		row := rows[r.IntN(6)]
		if isNarrow {
			row = rows[seed%3]
		}
		source, sign := list("", "hr", "wiki")[r.IntN(3)], list("", "", "", "-", "?")[r.IntN(5)]
		if source == "" && sign == "?" {
			sign = "-"
		}
		story = append(story, fmt.Sprintf("source %q: %s%s", source, sign, row))
		for _, w := range clusters {
			change := w.steps(strings.Replace(sign, "?", "-", 1) + row)[0].Change()
			change.Missing = sign == "?"
			_, err := w.try(&picketv1.WritePermissionsRequest{Source: source, KeepWalls: true, AllowUnknown: true, Changes: []*picketv1.PermissionChange{change}})
			require.NoError(t, err)
		}
		allowed := old.readings()
		more := slices.DeleteFunc(clusters[len(clusters)-1].readings(), func(reading string) bool { return slices.Contains(allowed, reading) })
		require.Empty(t, more, "seed %d:\n%s", seed, strings.Join(story, "\n"))
	}
}
