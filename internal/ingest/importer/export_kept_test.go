package importer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
)

var leaverSeeds = flag.Uint64("leaver-seeds", 40, "how many stories the twins of leavers tell")

// withLeaver returns a cluster in which the feed hr has taken u0 out of a group with a wall at d0, and some more.
func withLeaver(t *testing.T, moreWalls int) *world {
	w := newWorld(t)
	w.byHand(append(numbered(moreWalls, "doc:w%d,blocked,group:g"), "doc:d0,blocked,group:g", "doc:d0,viewer,user:u0", "doc:d1,viewer,group:g")...)
	w.sync("hr", "group:g,member,user:u0", "group:g,member,user:u1")
	w.sync("hr", "group:g,member,user:u1")
	return w
}

// liftChosen leaves out the rows that feeds have asked for in vain, since an export doesn't have those.
func (w *world) liftChosen(source string, words ...string) {
	held, err := importer.ListHeld(w.t.Context(), w, importer.HeldFilter{Sources: strings.Fields(source), Words: words})
	require.NoError(w.t, err)
	w.lift(slices.DeleteFunc(held, func(wish rules.Wish) bool { return !wish.Kept() }))
}

func TestALeaverOutlastsTheGroupsWallInTheClusterOfAnExport(t *testing.T) {
	for _, command := range list("import", "sync") {
		for _, earlier := range list("doc:d0,viewer,user:u0", "group:g,member,user:u0", "group:g,member_walls,user:u0") {
			old, w := withLeaver(t, 20), newWorld(t)
			w.load("hr", "doc:d0,viewer,user:u0", "doc:d1,viewer,group:g", earlier)
			for range 2 {
				w.accepts(command, w.rawFile(old.export())...)
			}
			require.Equal(t, old.export(), w.export())
			w.byHand("-doc:d0,blocked,group:g")
			w.liftChosen("hand")
			assert.Equal(t, list("user:u1 doc:d1"), w.readings(), "%s over %s", command, earlier)
			w.liftChosen("", "user:u0")
			assert.Contains(t, w.readings(), "user:u0 doc:d0")
		}
	}
}

func TestALiftChoosesALeaverByTheirOwnNameOrTheSourceThatTookThemOut(t *testing.T) {
	for _, walls := range []int{0, 20} {
		for _, losesWall := range []bool{false, true} {
			w := withLeaver(t, walls)
			if losesWall {
				w.byHand("-doc:d0,blocked,group:g")
			}
			w.liftChosen("", "group:g")
			assert.NotContains(t, w.readings(), "user:u0 doc:d0", "by the group's name, with %d more walls", walls)
			w.liftChosen("hand")
			assert.NotContains(t, w.readings(), "user:u0 doc:d0", "as a person's, with %d more walls", walls)
			assert.Contains(t, w.held().String(), "picket lift --all --source hr\n")
			w.liftChosen("hr")
			assert.Contains(t, w.readings(), "user:u0 doc:d0")
		}
	}
}

// A person's revocation has ended for the feed. A cluster that has loaded an export from before that still holds it back.
func TestARejoinerIsBehindTheGroupsWallsInTheClusterOfAnExport(t *testing.T) {
	const membership = "group:g,member,user:u0"
	old, w, twice := newWorld(t), newWorld(t), newWorld(t)
	old.byHand("doc:d0,viewer,user:u0", "doc:d1,viewer,group:g")
	old.sync("directory", membership)
	old.byHand("-"+membership, "doc:d0,blocked,group:g")
	twice.accepts("sync", twice.rawFile(old.export())...)
	old.agrees("directory", "-"+membership)
	twice.accepts("sync", twice.rawFile(old.export())...)
	w.accepts("sync", w.rawFile(old.export())...)
	require.Equal(t, old.export(), w.export())
	for _, cluster := range []*world{old, w, twice} {
		cluster.sync("directory", membership, "group:g,member,user:u1")
	}
	require.Equal(t, list("user:u0 doc:d1", "user:u1 doc:d1"), old.readings())
	require.Equal(t, old.readings(), w.readings())
	require.Equal(t, list("user:u1 doc:d1"), twice.readings())
}

// Two feeds had a row that a person revoked. One has agreed and granted it anew, and the other is still held back.
func TestAFeedThatHasNotAgreedStaysHeldBackInTheClusterOfAnExport(t *testing.T) {
	for _, row := range list("doc:d0,viewer,user:u0", "group:g,member,user:u0") {
		for _, endsFirst := range []bool{false, true} {
			old, w := newWorld(t), newWorld(t)
			old.byHand("doc:d0,viewer,group:g")
			write := func(w *world, source, row string) {
				_, err := w.try(&picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true}, row)
				require.NoError(t, err)
			}
			write(old, "hr", row)
			write(old, "wiki", row)
			old.byHand("-" + row)
			old.agrees("hr", "-"+row)
			write(old, "hr", row)
			require.NotEmpty(t, old.readings())
			if endsFirst {
				old.sync("hr", "group:other,member,user:u1")
			}
			w.accepts("sync", w.rawFile(old.export())...)
			require.Equal(t, old.export(), w.export())
			for _, cluster := range []*world{old, w} {
				write(cluster, "wiki", row)
				cluster.sync("hr", "group:other,member,user:u2", "doc:d0,viewer,group:g")
				assert.Empty(t, cluster.readings(), "%s, %t", row, endsFirst)
			}
		}
	}
}

func TestAClearanceStaysHeldBackFromTheFeedThatHasNotAgreedInTheClusterOfAnExport(t *testing.T) {
	old, w := newWorld(t), newWorld(t)
	give := func(w *world, source string, level int) {
		_, err := w.try(&picketv1.WritePermissionsRequest{Source: source}, fmt.Sprint("user:u0,level,", level))
		require.NoError(t, err)
	}
	old.byHand("doc:d0,viewer,user:u0", "doc:d0,level,3", "doc:d1,viewer,user:u0", "doc:d1,level,2")
	give(old, "hr", 3)
	give(old, "wiki", 3)
	give(old, "", 1)
	old.agrees("hr", "user:u0,level,1")
	give(old, "hr", 2)
	w.accepts("sync", w.rawFile(old.export())...)
	require.Equal(t, old.export(), w.export())
	for _, cluster := range []*world{old, w} {
		give(cluster, "wiki", 3)
		assert.Equal(t, list("user:u0 doc:d1"), cluster.readings())
	}
}

// Three clusters get the same writes and lifts. The first's leavers get copies of walls, and the second's keep memberships.
// The third begins halfway, from the second's export. None may serve what the one before it doesn't.
func TestNeitherManyWallsNorAnExportFreeALeaver(t *testing.T) {
	for seed := range *leaverSeeds {
		r, few, many := rand.New(rand.NewPCG(seed, 3)), newWorld(t), newWorld(t)
		clusters, story := []*world{few, many}, []string{}
		for i := range 3 {
			many.byHand(numbered(17, fmt.Sprintf("doc:w%%d,blocked,group:g%d", i))...)
			for _, w := range clusters {
				w.byHand(append(numbered(3, fmt.Sprintf("doc:d%%d,viewer,user:u%d", i)), fmt.Sprintf("doc:d%d,blocked,group:g%d", i, i))...)
			}
		}
		for step := range 40 {
			if step == 20 {
				w := newWorld(t)
				w.accepts("sync", w.rawFile(many.export())...)
				clusters, story = append(clusters, w), append(story, "export")
			}
			group, user, source := fmt.Sprint("group:g", r.IntN(3)), fmt.Sprint("user:u", r.IntN(2)), list("", "hr", "wiki")[r.IntN(3)]
			row, words := group+",member,"+user, [][]string{nil, {group}, {user}}[r.IntN(3)]
			switch kind := r.IntN(10); {
			case kind < 2 || step >= 20 && kind < 4:
				row, source = fmt.Sprintf("%sdoc:d%s,blocked,%s", list("", "-")[r.IntN(2)], group[len("group:g"):], group), ""
			case kind < 7:
				row = "-" + row
			}
			isLift := r.IntN(5) == 0
			story = append(story, fmt.Sprintf("lift %t %q, source %q: %s", isLift, words, source, row))
			for _, w := range clusters {
				if isLift {
					w.liftChosen(strings.Replace(source, "wiki", "hand", 1), words...)
					continue
				}
				_, err := w.try(&picketv1.WritePermissionsRequest{Source: source, KeepWalls: true, AllowUnknown: true}, row)
				require.NoError(t, err)
			}
			for i, w := range clusters[1:] {
				allowed := clusters[i].readings()
				more := slices.DeleteFunc(w.readings(), func(reading string) bool { return slices.Contains(allowed, reading) })
				require.Empty(t, more, "seed %d, cluster %d:\n%s", seed, i+2, strings.Join(story, "\n"))
			}
		}
	}
}
