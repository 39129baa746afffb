package permissions_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAChangeOfAFormerFolderLiftsNoEnd(t *testing.T) {
	for _, row := range []string{"folder:sub,parent,folder:trash", "folder:sub,viewer,group:staff", "folder:sub,inherit,false", "-folder:job,viewer,user:carl"} {
		f := newJob(t, wire.Protocol)
		f.feed("group:staff,member,user:carl", "folder:sub,parent,folder:job", "doc:a,parent,folder:sub")
		f.feed("doc:a,parent,folder:staging")
		f.write(&request{AllowUnknown: true}, row)
		f.feed("doc:a,parent,folder:open")
		assert.False(t, f.reads("carl", "doc:a"), row)
		assert.True(t, f.reads("ana", "doc:a"), row)
	}
}

func TestANewcomersExclusionAtAFormerFolderHoldsOnlyForWhatLayThereSince(t *testing.T) {
	for name, exclude := range map[string]func(fixture){
		"end": func(f fixture) { f.writeTimed(keys.ByHand, "folder:job,viewer,user:ana,5") },
		"revocation": func(f fixture) {
			f.write(&request{}, "folder:job,viewer,user:ana")
			f.write(&request{}, "-folder:job,viewer,user:ana")
		},
	} {
		f := newJob(t, wire.Protocol)
		f.feed("doc:stays,parent,folder:job", "doc:returns,parent,folder:job")
		f.feed("doc:a,parent,folder:staging", "doc:returns,parent,folder:staging")
		exclude(f)
		f.feed("doc:returns,parent,folder:job")
		f.feed("doc:stays,parent,folder:staging", "doc:returns,parent,folder:staging")
		for _, doc := range []string{"doc:a", "doc:stays", "doc:returns"} {
			f.feed(doc + ",parent,folder:open")
			assert.Equal(t, doc == "doc:a", f.reads("ana", doc), "%s, %s", name, doc)
			assert.False(t, f.reads("carl", doc), "%s, %s", name, doc)
		}
	}
}

func TestARevocationHoldsForWhatAnAuthoritativeSourceTakesOutOfItsPrivateFolder(t *testing.T) {
	for _, route := range [][]string{{"other"}, {"staging", "other"}} {
		f := newFixture(t)
		own := func(rows ...string) {
			f.write(&request{Source: "share", Authoritative: true, AllowUnknown: true}, rows...)
		}
		own("folder:claims,viewer,group:temps", "folder:claims,viewer,user:ben", "folder:fire,parent,folder:claims", "doc:a,parent,folder:fire",
			"group:temps,member,user:ana", "group:temps,member,user:ben", "folder:other,viewer,user:ana", "folder:other,viewer,user:ben")
		f.write(&request{}, "-folder:claims,viewer,group:temps")
		own("folder:fire,inherit,false")
		for _, folder := range route {
			own("doc:a,parent,folder:" + folder)
		}
		assert.False(t, f.reads("ana", "doc:a"), route)
		assert.True(t, f.reads("ben", "doc:a"), "the revocation never kept him out: %v", route)
	}
}

func TestARenameAboveAFileLiftsNoWallThatItKept(t *testing.T) {
	for _, withFolder := range []bool{true, false} {
		f := newShare(t, "folder:general,viewer,user:ana", "doc:0,viewer,user:ana")
		f.write(&request{}, "-doc:0,viewer,user:ana")
		rename := func(from, to, in string) { f.moveInto(in, &copying{From: from, To: to, Vacated: true, Strict: true}) }
		first, second := "general", "renamed"
		if withFolder {
			rename("folder:pay", "folder:pay1", first)
			first = "pay1"
		}
		rename("doc:0", "doc:1", first)
		rename("folder:general", "folder:renamed", "share")
		if withFolder {
			rename("folder:pay1", "folder:pay2", second)
			second = "pay2"
		}
		rename("doc:1", "doc:2", second)
		f.feed("folder:renamed,viewer,user:ana", "folder:renamed,viewer,user:ben")
		assert.Equal(t, []string{"ben"}, f.whoReads("doc:2"), withFolder)

		if withFolder {
			rename("folder:pay2", "folder:pay", "hr")
		}
		rename("doc:2", "doc:0", "pay")
		assert.NotContains(t, f.whoReads("doc:0"), "ana", withFolder)
	}
}

func TestTheViewersAboveAWithheldFolderAreNoReadersOfWhatMovesInsideIt(t *testing.T) {
	f := newPayrollWithoutAna(t)
	f.moveInto("general", &copying{From: "folder:pay", To: "folder:moved", Vacated: true, Strict: true})
	f.moveInto("moved", &copying{From: "doc:0", To: "doc:1", Vacated: true, Strict: true})
	f.feed("folder:shared,parent,folder:moved", "folder:shared,viewer,user:ana", "folder:shared,viewer,user:cy")
	assert.Empty(t, f.whoReads("doc:1"))
	f.moveInto("shared", &copying{From: "doc:1", To: "doc:2", Vacated: true, Strict: true})
	assert.Equal(t, []string{"cy"}, f.whoReads("doc:2"))
}

func TestAFileWithoutTextKeepsItsRevocationWhenItMovesWithItsFolder(t *testing.T) {
	f := newShare(t, "folder:general,viewer,user:ana", "folder:general,viewer,user:ben", "doc:locked,viewer,user:ana")
	mirror := func(row string) { f.write(&request{Source: keys.FolderSource, AllowUnknown: true}, row) }
	mirror("doc:locked,parent_walls,folder:pay")
	f.write(&request{}, "-doc:locked,viewer,user:ana")
	f.moveInto("general", &copying{From: "folder:pay", To: "folder:moved", Vacated: true, Strict: true})
	mirror("doc:1,parent_walls,folder:moved")
	f.move(&copying{From: "doc:locked", To: "doc:1", Vacated: true, Strict: true})
	mirror("doc:1,parent,folder:moved")
	assert.Equal(t, []string{"ben"}, f.whoReads("doc:1"))
}

func TestTheWallForAThingsOwnRevocationOutlastsAReturnThatPutsItUnderOtherFolders(t *testing.T) {
	for name, nights := range map[string][][]string{
		"its folder has joined one that is put back": {
			{"folder:job,parent,folder:team"}, {"folder:team,parent,folder:open"}, {"folder:team,parent,folder:top"},
		},
		"its folder has moved meanwhile": {
			{"doc:d,parent,folder:open", "folder:job,parent,folder:open"}, {"doc:d,parent,folder:job"},
			{"doc:d,parent,folder:open"}, {"doc:d,parent,folder:job"},
		},
	} {
		for _, viewer := range []string{"user:carl", "group:temps"} {
			f := newFixture(t)
			f.feed("doc:d,parent,folder:job", "folder:job,parent,folder:top", "folder:team,parent,folder:top", "doc:d,viewer,"+viewer,
				"group:temps,member,user:carl", "group:staff,member,user:carl", "folder:team,viewer,group:staff", "folder:open,viewer,group:staff",
				"group:seniors,member,user:ana", "folder:top,viewer,group:seniors")
			f.write(&request{}, "-doc:d,viewer,"+viewer)
			for _, rows := range nights {
				f.feed(append(rows, "folder:open,viewer,user:ben")...)
				assert.False(t, f.reads("carl", "doc:d"), "%s, for %s, after %v", name, viewer, rows)
			}
			f.feed("folder:job,parent,folder:top")
			assert.False(t, f.reads("carl", "doc:d"), "%s, for %s", name, viewer)
			assert.True(t, f.reads("ana", "doc:d"), "%s, for %s", name, viewer)
		}
	}
}

func TestAMemberOfARevokedGroupWhoReadsEveryPlaceGoesOnReading(t *testing.T) {
	for object, home := range map[string]string{"doc:d": "folder:job", "folder:job": "folder:top"} {
		f := newFixture(t)
		f.feed("doc:d,parent,folder:job", "folder:job,parent,folder:top", "doc:d,viewer,group:temps", "group:temps,member,user:ana",
			"group:seniors,member,user:ana", "folder:top,viewer,group:seniors", "folder:open,viewer,group:seniors", "folder:open,viewer,group:staff",
			"group:temps,member,user:ben", "group:staff,member,user:ben")
		f.write(&request{}, "-doc:d,viewer,group:temps")
		f.feed(object + ",parent,folder:open")
		assert.True(t, f.reads("ana", "doc:d"), object)
		assert.False(t, f.reads("ben", "doc:d"), object)
		f.feed(object + ",parent," + home)
		assert.True(t, f.reads("ana", "doc:d"), object)
	}
}

func TestAMoveIsJudgedByThePlaceThatItLeftAsThatWasThen(t *testing.T) {
	for _, object := range []string{"doc:d", "folder:job"} {
		for name, moves := range map[string][]string{
			"the old place moves afterwards": {object + ",parent,folder:new", "folder:old,parent,folder:archive"},
			"it has moved just before":       {"folder:old,parent,folder:later", object + ",parent,folder:new"},
		} {
			grants, hold := []string{"folder:new,viewer,user:ben", "folder:later,viewer,user:ben"}, object+",blocked,"+keys.HoldPrefix+"x"
			for _, writes := range [][][]string{{slices.Concat(moves, grants)}, {{hold}, moves, grants, {"-" + hold}}} {
				f := newFixture(t)
				f.feed("doc:d,parent,folder:job", "folder:job,parent,folder:old", "doc:d,viewer,user:ben", "folder:archive,viewer,user:ben")
				f.write(&request{}, "-doc:d,viewer,user:ben")
				for _, rows := range writes {
					f.feed(rows...)
				}
				assert.False(t, f.reads("ben", "doc:d"), "%s: %s, in %d writes", object, name, len(writes))
			}
		}
	}
}

func TestAViewerWhomAFolderGetsInTheWriteThatLeavesItNeverReadThere(t *testing.T) {
	for _, c := range []struct{ revoked, moved, opened string }{
		{"doc:d", "doc:d", "folder:job"}, {"doc:d", "doc:d", "folder:old"}, {"doc:d", "folder:job", "folder:old"},
		{"folder:job", "doc:d", "folder:old"}, {"folder:job", "folder:job", "folder:old"},
	} {
		for _, way := range [][]string{{"open"}, {"staging", "open"}} {
			for _, isCounted := range []bool{false, true} {
				f := newFixture(t)
				f.feed("doc:d,parent,folder:job", "doc:e,parent,folder:job", "folder:job,parent,folder:old", c.revoked+",viewer,user:ben",
					"doc:e,viewer,user:cy", "folder:open,viewer,user:ben", "folder:open,viewer,user:ana", "folder:open,viewer,user:cy")
				f.write(&request{}, "-"+c.revoked+",viewer,user:ben", "-doc:e,viewer,user:cy")
				if isCounted {
					f.feed("doc:e,parent,folder:open")
				}
				for _, folder := range way {
					f.feed(c.opened+",viewer,user:ben", c.opened+",viewer,user:ana", c.moved+",parent,folder:"+folder)
					assert.False(t, f.reads("ben", "doc:d"), "%v in %s, %v", c, folder, isCounted)
				}
				assert.True(t, f.reads("ana", "doc:d"), c)
			}
		}
	}
}

func TestAGrantThatComesWithAMoveLetsInOnlyAfterALift(t *testing.T) {
	for _, revoked := range []string{"doc:d", "folder:top"} {
		f := newFixture(t)
		f.feed("doc:d,parent,folder:old", "folder:old,parent,folder:top", "folder:new,parent,folder:top", revoked+",viewer,group:temps",
			"group:temps,member,user:ana", "group:audit,member,user:ana")
		f.write(&request{}, "-"+revoked+",viewer,group:temps")
		f.feed("folder:top,viewer,group:audit", "doc:d,parent,folder:new")
		assert.False(t, f.reads("ana", "doc:d"), revoked)
		assert.Equal(t, []string{revoked + ",departure,group:temps"}, f.lines())
		f.liftListed("hr")
		assert.True(t, f.reads("ana", "doc:d"), revoked)
	}
}

func TestALargeLoadsGrantAboveBothPlacesLetsInOnlyAfterALift(t *testing.T) {
	for _, revoked := range []string{"doc:d", "folder:top"} {
		for _, hasCome := range []bool{false, true} {
			f := newFixture(t)
			f.feed("doc:d,parent,folder:old", "folder:new,parent,folder:top", revoked+",viewer,group:temps",
				"group:temps,member,user:ana", "group:audit,member,user:ana")
			hold := ",blocked," + keys.HoldPrefix + "x"
			holds, lifts := []string{"doc:d" + hold}, []string{"-doc:d" + hold}
			if hasCome {
				holds, lifts = append(holds, "folder:old"+hold), append(lifts, "-folder:old"+hold)
			} else {
				f.feed("folder:old,parent,folder:top")
			}
			f.write(&request{}, "-"+revoked+",viewer,group:temps")
			for _, rows := range [][]string{holds, {"folder:old,parent,folder:top", "doc:d,parent,folder:new"}, {"folder:top,viewer,group:audit"}, lifts} {
				f.feed(rows...)
			}
			if !hasCome || revoked == "doc:d" {
				assert.False(t, f.reads("ana", "doc:d"), "%s, %v", revoked, hasCome)
			}
			f.liftListed("hr")
			assert.True(t, f.reads("ana", "doc:d"), "%s, %v", revoked, hasCome)
		}
	}
}

func TestAnEndThatAFolderGetsInTheWriteThatLeavesItHolds(t *testing.T) {
	f := newFixture(t)
	f.feed("doc:d,parent,folder:job", "folder:open,viewer,user:carl")
	req := &request{Source: "feed"}
	req.Changes = append(req.Changes, timed("folder:job,viewer,user:ana,0"), timed("folder:job,viewer,user:carl,5"))
	f.write(req, "doc:d,parent,folder:open")
	assert.False(t, f.reads("carl", "doc:d"))
}

func TestASecondReturnEndsNoWallThatTheFirstHasNeeded(t *testing.T) {
	f := newFixture(t)
	f.feed("doc:d,parent,folder:home", "doc:d,viewer,user:ana", "folder:away,viewer,user:ana")
	f.write(&request{}, "-doc:d,viewer,user:ana")
	for range 3 {
		f.feed("doc:d,parent,folder:away")
		f.feed("folder:home,viewer,user:ana", "doc:d,parent,folder:home")
		assert.False(t, f.reads("ana", "doc:d"))
	}
}

// newRevokedGroup has a document from which the temps were revoked. Of those, ana still reads it as a senior, and carl doesn't.
func newRevokedGroup(t *testing.T) fixture {
	f := newFixture(t)
	f.feed("doc:d,parent,folder:home", "folder:home,parent,folder:current", "doc:d,viewer,group:temps", "folder:home,viewer,group:seniors",
		"group:temps,member,user:ana", "group:temps,member,user:carl", "group:seniors,member,user:ana", "group:staff,member,user:carl",
		"folder:open,viewer,group:staff", "folder:other,viewer,group:others", "folder:current,viewer,user:boss", "folder:archive,viewer,user:boss")
	f.write(&request{}, "-doc:d,viewer,group:temps")
	return f
}

func TestARevokedGroupStaysOutWhoeverViewsThePlacesOfARoundTrip(t *testing.T) {
	for _, way := range [][]string{{"open"}, {"empty"}, {"open", "other"}, {"other", "open", "other"}} {
		f := newRevokedGroup(t)
		for range 2 {
			for _, folder := range way {
				f.feed("doc:d,parent,folder:" + folder)
				assert.False(t, f.reads("carl", "doc:d"), "in %s of %v", folder, way)
			}
			f.feed("doc:d,parent,folder:home")
			assert.False(t, f.reads("carl", "doc:d"), way)
		}
	}
}

func TestARevocationThatIsMadeWhileAThingIsAwayOutlastsItsReturn(t *testing.T) {
	for _, viewer := range []string{"user:ana", "group:auditors", "group:temps"} {
		f := newRevokedGroup(t)
		f.feed("doc:d,parent,folder:empty")
		f.feed("group:auditors,member,user:ana")
		f.write(&request{}, "doc:d,viewer,"+viewer)
		f.write(&request{}, "-doc:d,viewer,"+viewer)
		f.feed("doc:d,parent,folder:home")
		assert.False(t, f.reads("ana", "doc:d"), viewer)
	}
}

func TestAWallThatAFoldersNewViewerHasPutBackOutlastsFurtherTrips(t *testing.T) {
	f := newRevokedGroup(t)
	f.feed("doc:d,parent,folder:open")
	f.feed("folder:home,viewer,group:staff")
	for _, folder := range []string{"home", "open", "home", "other", "home"} {
		f.feed("doc:d,parent,folder:" + folder)
		assert.False(t, f.reads("carl", "doc:d"), folder)
	}
}

func TestAFolderThatADocumentOnlyPassedThroughInOneWriteEndsNoWall(t *testing.T) {
	f := newRevokedGroup(t)
	f.feed("doc:d,parent,folder:new", "folder:new,viewer,group:staff", "doc:d,parent,folder:empty")
	f.feed("doc:d,parent,folder:new")
	assert.False(t, f.reads("carl", "doc:d"))
}

func TestAReturnEndsNoWallAgainstAViewerWhomTheFolderGotAsTheDocumentLeft(t *testing.T) {
	for _, viewer := range []string{"user:carl", "group:staff"} {
		for _, folder := range []string{"folder:home", "folder:current"} {
			f := newRevokedGroup(t)
			f.feed(folder+",viewer,"+viewer, "doc:d,parent,folder:empty")
			f.feed("doc:d,parent,folder:home")
			assert.False(t, f.reads("carl", "doc:d"), "%s at %s", viewer, folder)
		}
	}
}

func TestAReturnEndsNoWallForTextThatWasMergedInMeanwhile(t *testing.T) {
	f := newRevokedGroup(t)
	f.feed("doc:e,parent,folder:archive", "doc:e,viewer,group:temps")
	f.write(&request{}, "-doc:e,viewer,group:temps")
	f.feed("doc:d,parent,folder:empty")
	f.moveInto("empty", &copying{From: "doc:e", To: "doc:d", Vacated: true})
	f.feed("doc:d,parent,folder:home")
	assert.False(t, f.reads("ana", "doc:d"))
}

func TestAReturnToAFolderThatHasMovedUnderAnotherViewerEndsNoWall(t *testing.T) {
	for name, rows := range map[string][]string{
		"another viewer":               {"folder:archive,viewer,group:staff"},
		"one whom the first got later": {"folder:archive,viewer,group:staff", "folder:current,viewer,group:staff"},
	} {
		f := newRevokedGroup(t)
		f.feed("doc:d,parent,folder:open")
		f.feed(append(rows, "folder:home,parent,folder:archive")...)
		for range 3 {
			f.feed("doc:d,parent,folder:home")
			assert.False(t, f.reads("ana", "doc:d"), name)
			assert.False(t, f.reads("carl", "doc:d"), name)
			f.feed("doc:d,parent,folder:open")
		}
	}
}

func TestARevokedGroupGetsOneLineAndNoWalls(t *testing.T) {
	f := newFixture(t)
	rows := []string{"doc:d,parent,folder:new", "folder:new,viewer,group:everyone", "folder:settled,viewer,group:seniors"}
	for i := range 40 {
		rows = append(rows, fmt.Sprint("group:everyone,member,user:u", i), fmt.Sprint("group:seniors,member,user:u", i))
	}
	f.feed(append(rows, "group:everyone,member,user:late", "group:seniors,member,user:cy")...)
	f.write(&request{}, "-folder:new,viewer,group:everyone")
	f.feed("doc:d,parent,folder:settled")
	walls := slices.DeleteFunc(f.rows(), func(row string) bool { return !strings.HasPrefix(row, "doc:d,blocked,") })
	assert.Empty(t, walls)
	assert.Equal(t, []string{"folder:new,departure,group:everyone"}, f.lines())
	f.feed("group:seniors,member,user:late")
	for user, reads := range map[string]bool{"u0": false, "late": false, "cy": true} {
		assert.Equal(t, reads, f.reads(user, "doc:d"), user)
	}
}
