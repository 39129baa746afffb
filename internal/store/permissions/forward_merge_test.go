package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// Each folder has a reader of its own. The twin knows whose text is where: after a link, and after a
// person's move of an old id, a document lies in a folder that all of its text was in, or in none.
func TestNoLinkShowsTextToAnotherFoldersReaders(t *testing.T) {
	served, withheld := 0, 0
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 10))
		f := newFixture(t, "folder:legal,viewer,user:lee", "folder:open,viewer,user:ana")
		var log, folders []string
		file := func(id string) {
			placer, folder := pick(r, hand, "hr", "dms"), pick(r, "legal", "open")
			f.place(placer, id, folder)
			log, folders = append(log, fmt.Sprint(id, " ", placer, " ", folder)), append(folders, folder)
		}
		file("doc:a")
		from, isWhole := "doc:a", true
		if r.IntN(2) == 0 {
			f.move(&copying{From: from, To: "doc:renamed", Vacated: true})
			from = "doc:renamed"
		}
		to, act := "doc:new", pick(r, "join", "guessed join", "into a host", "takes in", "placed ahead")
		switch act {
		case "join", "guessed join":
			file("doc:b")
			guessed := act != "join"
			f.move(&copying{From: from, To: to, Vacated: true, Guessed: guessed}, &copying{From: "doc:b", To: to, Vacated: true, Guessed: guessed})
			isWhole = false
		case "into a host":
			file(to)
			f.move(&copying{From: from, To: to, Vacated: true, Guessed: true, Placed: true})
			isWhole = false
		case "takes in":
			file("doc:b")
			to, isWhole = from, from == "doc:a"
			f.move(&copying{From: "doc:b", To: to, Vacated: true, Guessed: true, Placed: true})
		case "placed ahead":
			file(to)
			f.move(&copying{From: from, To: to, Vacated: true})
			folders = folders[1:] // it has only that file's text, and a folder of its own
		}
		if !isWhole && r.IntN(2) == 0 {
			moved := pick(r, "legal", "open")
			f.place(hand, "doc:a", moved)
			log = append(log, "then doc:a to "+moved)
			if folders[0] != moved {
				folders = append(folders, moved)
			}
		}
		got := f.parentOf(to)
		if got == "" {
			withheld++
			require.NotEmpty(t, f.held(), "seed %d: nothing is listed", seed)
			continue
		}
		served++
		require.Equal(t, []string{got}, slices.Compact(folders), "seed %d: %s: %q", seed, act, log)
	}
	require.Greater(t, min(served, withheld), 200)
}

func TestAFeedPlacesAMergedDocumentOnlyIfItPlacedEveryPart(t *testing.T) {
	for placer, want := range map[string]string{hand: "", "dms": "", "hr": "open"} {
		f := newFixture(t)
		f.place(placer, "doc:a", "legal")
		f.place("hr", "doc:b", "open")
		f.move(&copying{From: "doc:a", To: "doc:new", Vacated: true}, &copying{From: "doc:b", To: "doc:new", Vacated: true})
		f.write(&request{Source: "hr", KeepPins: true}, "doc:new,parent,folder:open")
		require.Equal(t, want, f.parentOf("doc:new"), placer)
	}
}

func TestAFeedPlacesAMergesHostOnlyIfItHadPlacedThatToo(t *testing.T) {
	for placer, want := range map[string]string{hand: "", "dms": "", "hr": "open"} {
		for _, isRenamed := range []bool{false, true} {
			for _, isNamed := range []bool{false, true} {
				f, id := newFixture(t, "folder:legal,viewer,user:lee", "folder:open,viewer,user:ana"), "doc:a"
				f.place(placer, id, "legal")
				f.place("hr", "doc:b", "open")
				f.move(&copying{From: "doc:b", To: id, Vacated: true, Guessed: true, Placed: true, Named: isNamed})
				if isRenamed {
					id = "doc:c"
					f.move(&copying{From: "doc:a", To: id, Vacated: true, Named: isNamed})
				}
				f.place("hr", id, "open")
				require.Equal(t, want, f.parentOf(id), "%s, renamed %t, named %t", placer, isRenamed, isNamed)
			}
		}
	}
}

func TestAParentThatRelease012CarriedGivesWayToNoDefault(t *testing.T) {
	f := newFixture(t)
	f.Protocol = 3
	f.place("hr", "doc:old", "legal")
	f.importAs("doc:old", "doc:new", false)
	f.Protocol = 4
	f.lack("doc:new,parent,folder:legal")
	f.place(keys.FolderSource, "doc:new", "share")
	require.Empty(t, f.parentOf("doc:new"))
	require.Contains(t, f.held(), "doc:new,parent,folder:legal")
	f.place("hr", "doc:new", "legal")
	require.Equal(t, "legal", f.parentOf("doc:new"))
}

// The twin is a store in which the file keeps its id.
func TestLiftingAKeptLevelUncoversNoLessAfterARename(t *testing.T) {
	levelAfterLift := func(f fixture, id string) (level int) {
		page, err := f.ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{OnlyHeld: true})
		require.NoError(t, err)
		for _, held := range page.Held {
			f.write(&request{Lift: true, AllowUnknown: true, Changes: []*picketv1.PermissionChange{held.Change}})
		}
		for level = 4; level > 0 && !slices.Contains(f.rows(), fmt.Sprint(id, ",level,", level)); {
			level--
		}
		return level
	}
	for seed := range uint64(200) {
		r, id := rand.New(rand.NewPCG(seed, 11)), "doc:0"
		rows := []string{"folder:board,level,3", "folder:vault,level,4"}
		f, same := newFixture(t, rows...), newFixture(t, rows...)
		f.Protocol = pick[uint32](r, 3, 4)
		same.Protocol = f.Protocol
		level, source, folder := 1+r.IntN(2), pick(r, hand, "hr"), pick(r, "board", "vault")
		for _, store := range []fixture{f, same} {
			store.place(keys.FolderSource, id, folder)
			store.write(&request{Source: source, AllowUnknown: true}, fmt.Sprint(id, ",level,", level))
			store.place(keys.FolderSource, id, "share")
			store.Protocol = 4
		}
		for step := range 1 + r.IntN(3) {
			next := fmt.Sprint("doc:", step+1)
			f.importAs(id, next, r.IntN(2) == 0)
			id = next
		}
		require.Equal(t, levelAfterLift(same, "doc:0"), levelAfterLift(f, id), "seed %d", seed)
	}
}
