package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

// parentOf returns the folder whose grants an object has.
func (f fixture) parentOf(object string) string {
	for _, row := range f.rows() {
		if folder, ok := strings.CutPrefix(row, object+",parent,folder:"); ok {
			return folder
		}
	}
	return ""
}

func (f fixture) place(source, object, folder string) {
	f.write(&request{Source: source, AllowUnknown: true}, object+",parent,folder:"+folder)
}

// importAs moves a file within the mirrored folder "share", as import --folders does.
func (f fixture) importAs(from, to string, guessed bool) {
	for _, placed := range []bool{false, true} {
		_, err := f.tryLinks("default", &copying{From: from, To: to, Vacated: true, Guessed: guessed, Placed: placed})
		require.NoError(f.t, err)
		f.place(keys.FolderSource, to, "share")
	}
}

// lackOtherID has the feed lack the row of the first of some ids that isn't the one which it names.
func (f fixture) lackOtherID(named, folder string, ids ...string) {
	for _, id := range ids {
		if id != named {
			f.lack(id + ",parent,folder:" + folder)
			return
		}
	}
}

// The twin is a store in which the file keeps its id. The feed may learn a new id before the import does, or never.
// For half of the seeds it loads as import does, with keep_pins.
func TestARenamedFileLiesWhereItWouldHaveOrNowhere(t *testing.T) {
	kept, withheld := 0, 0
	for seed := range uint64(800) {
		f, same, r := newFixture(t), newFixture(t), rand.New(rand.NewPCG(seed, 9))
		id, feedsID, feedsFolder, isHonest := "doc:0", "doc:0", "", true
		f.place(keys.FolderSource, id, "share")
		same.place(keys.FolderSource, "doc:0", "share")
		byPerson, hasLagged := "", false
		imports, hadPerson := seed >= 400, false
		load := func(into fixture, at string) {
			into.write(&request{Source: "hr", AllowUnknown: true, KeepPins: imports}, at+",parent,folder:"+feedsFolder)
		}
		sync := func(at string) {
			if feedsFolder == "" {
				return
			}
			load(f, at)
			if at == id && !hadPerson {
				require.Equal(t, feedsFolder, f.parentOf(id), "seed %d: the feed can't place its own document", seed)
			}
			if !imports {
				f.lackOtherID(at, feedsFolder, feedsID, id)
			}
			load(same, "doc:0")
			feedsID, hasLagged = at, hasLagged || at != id && at == feedsID
		}
		var log []string
		for step := range 10 {
			folder, next := pick(r, "legal", "open"), fmt.Sprintf("doc:%d", step+1)
			act := pick(r, "rename", "rename", "edit", "sync first", "person", "person, old id", "feed moves", "feed learns", "sync")
			log = append(log, act+" "+folder)
			switch {
			case act == "rename", act == "edit", act == "sync first":
				if act == "sync first" {
					sync(next)
				}
				f.importAs(id, next, act == "edit")
				id, isHonest = next, isHonest && act != "edit"
			case strings.HasPrefix(act, "person"):
				f.place(hand, map[bool]string{true: id, false: "doc:0"}[act == "person"], folder)
				same.place(hand, "doc:0", folder)
				byPerson, hadPerson = folder, true
			case act == "feed moves":
				feedsFolder, isHonest = folder, isHonest && feedsID == id
				sync(feedsID)
			case act == "feed learns":
				sync(id)
			default:
				sync(feedsID)
			}
			f.place(keys.FolderSource, id, "share")
			got, want := f.parentOf(id), same.parentOf("doc:0")
			if hasLagged && got != "" && got == byPerson { // a feed takes over from a person only by naming the present id
				continue
			}
			require.True(t, got == want || got == "" && !isHonest, "seed %d: it is in %q, not %q: %q", seed, got, want, log)
			if got == "" {
				withheld++
			} else if id != "doc:0" && got != "share" {
				kept++
			}
		}
	}
	require.Greater(t, min(kept, withheld), 300)
}

func TestAGuessedLinkGivesAFoldersWallsAndNoneOfItsGrants(t *testing.T) {
	for _, source := range []string{hand, "hr"} {
		for _, order := range []string{"before", "after"} {
			for _, isHost := range []bool{false, true} {
				f := newFixture(t, "folder:open,blocked,user:ben", "folder:open,level,2", "folder:open,viewer,user:ana")
				if order == "before" {
					f.place(source, "doc:old", "open")
				}
				if isHost {
					f.place(keys.FolderSource, "doc:new", "share")
					f.move(&copying{From: "doc:old", To: "doc:new", Vacated: true, Guessed: true, Placed: true})
				} else {
					f.importAs("doc:old", "doc:new", true)
				}
				if order == "after" {
					f.place(source, "doc:old", "open")
				}
				require.Subset(t, f.rows(), []string{"doc:new,blocked,user:ben", "doc:new,level,2"})
				if isHost {
					require.Equal(t, "share", f.parentOf("doc:new"))
					continue
				}
				require.Empty(t, f.parentOf("doc:new"))
				f.liftGuess("doc:new,parent,folder:open")
				require.Equal(t, "open", f.parentOf("doc:new"))
			}
		}
	}
}

func TestALinkOfRelease012GrantsNothing(t *testing.T) {
	f := newFixture(t)
	f.Protocol = 3
	f.importAs("doc:old", "doc:new", false)
	f.Protocol = 4
	f.place(hand, "doc:old", "open")
	require.Empty(t, f.parentOf("doc:new"))
}

func TestAFeedThatDropsAnOldIDsRowEndsItsGrantsAndOpensNoOthers(t *testing.T) {
	f := newFixture(t)
	f.place("hr", "doc:old", "legal")
	f.importAs("doc:old", "doc:new", false)
	f.lack("doc:old,parent,folder:legal")
	f.place(keys.FolderSource, "doc:new", "share")
	require.Empty(t, f.parentOf("doc:new"))
	f.place("hr", "doc:new", "claims")
	require.Equal(t, "claims", f.parentOf("doc:new"))
}

func TestAFeedsMoveOfAnOldIDBringsTheFoldersWalls(t *testing.T) {
	f := newFixture(t, "folder:legal,blocked,user:ana")
	f.importAs("doc:old", "doc:new", false)
	f.place("hr", "doc:old", "legal")
	require.Contains(t, f.rows(), "doc:new,blocked,user:ana")
}

func TestAHostIsWithheldOnlyIfItWouldShowWhatWasFiledAway(t *testing.T) {
	for folder, want := range map[string]string{"legal": "", "quarantine": "", "intranet": "share"} {
		f := newFixture(t, "folder:share,viewer,user:ana", "folder:legal,viewer,user:lee",
			"folder:intranet,viewer,group:staff", "group:staff,member,user:ana")
		f.place(keys.FolderSource, "doc:share/host", "share")
		f.place(hand, "doc:share/old", folder)
		f.move(&copying{From: "doc:share/old", To: "doc:share/host", Vacated: true, Guessed: true, Placed: true})
		require.Equal(t, want, f.parentOf("doc:share/host"), folder)
	}
}
