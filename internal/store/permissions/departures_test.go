package permissions_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// syncRows loads a feed's whole file as picket sync does: in one write, or with one write for each step of its plan.
func (f fixture) syncRows(isLarge bool, rows ...string) {
	wanted := &rules.Set{}
	for _, row := range rows {
		require.NoError(f.t, wanted.ReadCSV("row", strings.NewReader(row), nil))
	}
	diff, err := rules.Compare(f.state(), wanted, "hr", rules.Drop)
	require.NoError(f.t, err)
	steps, size := diff.AtOnce(), 10_000
	if isLarge {
		steps, size = diff.Plan([]string{"doc:d", "doc:e"}).Steps(), 1
	}
	for some := range slices.Chunk(steps, size) {
		req := &request{Source: "hr", AllowUnknown: true}
		for _, step := range some {
			req.Changes = append(req.Changes, step.Change())
		}
		f.write(req)
	}
}

func inLoadsOfBothSizes(t *testing.T, always []string, test func(f fixture, sync func(rows ...string))) {
	for _, isLarge := range []bool{false, true} {
		t.Run(fmt.Sprint("large: ", isLarge), func(t *testing.T) {
			f := newFixture(t)
			test(f, func(rows ...string) { f.syncRows(isLarge, slices.Concat(rows, always)...) })
		})
	}
}

func TestJoiningAGroupOfTheOldPlaceFreesNoUserWhoWasRevokedByName(t *testing.T) {
	always := []string{"doc:d,viewer,user:ben", "folder:team,viewer,group:team", "folder:open,viewer,user:ben"}
	inLoadsOfBothSizes(t, always, func(f fixture, sync func(...string)) {
		sync("doc:d,parent,folder:team")
		f.write(&request{}, "-doc:d,viewer,user:ben")
		sync("doc:d,parent,folder:open", "group:team,member,user:ben")
		require.False(f.t, f.reads("ben", "doc:d"))
	})
}

// Another file with a revocation has left the folder while ben viewed it.
func TestAGrantAtTheOldPlaceThatComesWithTheMoveFreesNobody(t *testing.T) {
	always := []string{"doc:d,viewer,user:ben", "doc:e,viewer,user:cy", "folder:open,viewer,user:ben", "folder:open,viewer,user:cy"}
	inLoadsOfBothSizes(t, always, func(f fixture, sync func(...string)) {
		const ben, gone = "folder:team,viewer,user:ben", "doc:e,parent,folder:open"
		sync("doc:e,parent,folder:team", ben)
		f.write(&request{}, "-doc:e,viewer,user:cy")
		sync(gone, ben)
		sync(gone)
		sync(gone, "doc:d,parent,folder:team")
		f.write(&request{}, "-doc:d,viewer,user:ben")
		sync(gone, "doc:d,parent,folder:open", ben)
		require.False(f.t, f.reads("ben", "doc:d"))
	})
}

func TestAReturnThatComesWithAGrantFreesNobody(t *testing.T) {
	always := []string{
		"doc:d,viewer,group:temps", "group:temps,member,user:ben", "group:staff,member,user:ben",
		"folder:open,viewer,group:staff", "folder:home,viewer,user:ana",
	}
	inLoadsOfBothSizes(t, always, func(f fixture, sync func(...string)) {
		sync("doc:d,parent,folder:home")
		f.write(&request{}, "-doc:d,viewer,group:temps")
		sync("doc:d,parent,folder:open")
		sync("doc:d,parent,folder:home", "folder:home,viewer,user:ben")
		require.Equal(f.t, []string{"ana"}, f.whoReads("doc:d"))
	})
}

// The feed also gives the old folder's row to the new one, so the old folder has no viewer once the load is over.
func TestARevokedBroadGroupHidesAMovedFileFromNoneOfItsReaders(t *testing.T) {
	always := []string{
		"folder:new,parent,folder:claims", "folder:settled,parent,folder:claims", "folder:settled,viewer,group:seniors",
		"group:claims,member,user:ana", "group:seniors,member,user:ben", "group:everyone,member,user:ana", "group:everyone,member,user:ben",
	}
	inLoadsOfBothSizes(t, always, func(f fixture, sync func(...string)) {
		sync("doc:d,parent,folder:new", "folder:new,viewer,group:claims")
		f.write(&request{}, "folder:claims,viewer,group:everyone")
		f.write(&request{}, "-folder:claims,viewer,group:everyone")
		sync("doc:d,parent,folder:settled", "folder:settled,viewer,group:claims")
		require.Equal(f.t, []string{"ana"}, f.whoReads("doc:d"))
	})
}

func TestAReaderOfBothPlacesReadsWhatIsPutBackUnderAMovedFolder(t *testing.T) {
	always := []string{
		"doc:d,viewer,group:temps", "group:temps,member,user:ana", "group:temps,member,user:ben",
		"folder:home,viewer,group:seniors", "group:seniors,member,user:ana", "folder:away,viewer,group:temps",
	}
	inLoadsOfBothSizes(t, always, func(f fixture, sync func(...string)) {
		sync("doc:d,parent,folder:home", "folder:home,parent,folder:current")
		f.write(&request{}, "-doc:d,viewer,group:temps")
		sync("doc:d,parent,folder:away", "folder:home,parent,folder:current")
		sync("doc:d,parent,folder:away", "folder:home,parent,folder:archive")
		sync("doc:d,parent,folder:home", "folder:home,parent,folder:archive")
		require.Equal(f.t, []string{"ana"}, f.whoReads("doc:d"))
	})
}

func TestWhoeverARevocationKeptOutOnTheWayStaysOutUntilOneLift(t *testing.T) {
	f := newRevokedGroup(t)
	f.feed("doc:d,parent,folder:open")
	f.feed("doc:d,parent,folder:home")
	require.False(t, f.reads("ana", "doc:d"))
	require.Equal(t, []string{"doc:d,departure,group:temps"}, f.lines())
	f.liftListed("hr")
	require.True(t, f.reads("ana", "doc:d"))
}

// newDeparted has a document that a feed has taken from a folder which the temps have lost. ben is one, and ana is not.
func newDeparted(t *testing.T) fixture {
	f := newFixture(t)
	f.feed("doc:d,parent,folder:board", "doc:e,parent,folder:board", "folder:board,viewer,group:temps", "group:temps,member,user:ben",
		"folder:open,viewer,user:ana", "folder:open,viewer,user:ben")
	f.write(&request{}, "-folder:board,viewer,group:temps")
	f.feed("doc:d,parent,folder:open")
	require.Equal(t, []string{"ana"}, f.whoReads("doc:d"))
	return f
}

func lineOf(holder, principal string) *request {
	r := &picketv1.Relationship{Object: holder, Relation: keys.DepartureRelation, Subject: principal}
	return &request{Lift: true, Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_Remove{Remove: r}}}}
}

func TestALeaverStaysOutOfWhatMovedWhileHeWasAMember(t *testing.T) {
	f := newDeparted(t)
	f.lack("group:temps,member,user:ben")
	f.feed("doc:e,parent,folder:open")
	require.False(t, f.reads("ben", "doc:d"))
	require.True(t, f.reads("ben", "doc:e"))
}

func TestANewNameFreesNobody(t *testing.T) {
	for _, renamed := range []*copying{{From: "user:ben", To: "user:cy", Vacated: true}, {From: "group:temps", To: "group:agency", Vacated: true}} {
		f := newDeparted(t)
		f.move(renamed)
		f.feed("folder:open,viewer,user:cy", "group:agency,member,user:cy")
		require.Equal(t, []string{"ana"}, f.whoReads("doc:d"), renamed)
	}
}

func TestOnlyAPersonWithTheScopeLiftsALineAndOnlyForWhatHasMovedSoFar(t *testing.T) {
	f := newDeparted(t)
	fromFeed := lineOf("folder:board", "group:temps")
	fromFeed.Lift, fromFeed.Source = false, "hr"
	f.refuses(connect.CodePermissionDenied, fromFeed)
	f.NoLift = true
	f.refuses(connect.CodePermissionDenied, lineOf("folder:board", "group:temps"))
	f.NoLift = false
	require.False(t, f.reads("ben", "doc:d"))

	require.Equal(t, []bool{true}, f.write(lineOf("folder:board", "group:temps")).Changed)
	sent := f.Point()
	f.feed("doc:e,parent,folder:open")
	require.True(t, f.reads("ben", "doc:d"))
	require.False(t, f.reads("ben", "doc:e"))

	f.Basis = sent
	_, err := f.try(lineOf("folder:board", "group:temps"))
	require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), "a late copy of the lift")
}

func TestAConfinedKeyShedsNoDepartureOfItsOwnFolder(t *testing.T) {
	f := newFixture(t)
	f.feed("doc:own/d,parent,folder:own/sub", "folder:own/sub,parent,folder:board", "folder:board,viewer,user:ben", "folder:own/open,viewer,user:ben")
	f.write(&request{}, "-folder:board,viewer,user:ben")
	f.feed("folder:own/sub,parent,folder:own/open")
	f.OwnPrefixes = []string{"own/"}
	f.write(&request{}, "doc:own/d,parent,folder:own/open")
	require.False(t, f.reads("ben", "doc:own/d"))
	for _, op := range f.Keys(keys.NewSet(keys.Folders)) {
		if fact, _ := keys.ParseFact(op.Key, op.Value); fact.Relation == keys.Departure {
			f.refuses(connect.CodePermissionDenied, lineOf(fact.Name(), string(fact.Target)))
		}
	}
}

func TestAFoldersRulesAreStoredOnceHoweverManyThingsLeaveIt(t *testing.T) {
	f := newDeparted(t)
	records := func() int { return len(f.Read(&wire.GetRequest{Prefixes: [][]byte{keys.AllFrozenPrefix}}).Ops) }
	before := records()
	for i := range 20 {
		for _, folder := range []string{"board", "open"} {
			f.feed(fmt.Sprint("doc:", i, ",parent,folder:", folder))
		}
	}
	require.Equal(t, before, records())
	require.Len(t, f.lines(), 1)
}

func TestAnAuthoritativeSourcesOwnEndMakesNoDeparture(t *testing.T) {
	f := newJob(t, wire.Protocol)
	f.write(&request{Source: "hr", Authoritative: true}, "doc:b,parent,folder:job")
	f.write(&request{Source: "hr", Authoritative: true}, "doc:b,parent,folder:open")
	require.True(t, f.reads("carl", "doc:b"))
	require.Empty(t, f.lines())
}

func TestADepartureOfAnotherClusterHoldsAlsoForLeavers(t *testing.T) {
	given := []*wire.GivenDeparture{{Object: "doc:d", Whole: newDeparted(t).Rules().Departures("doc:d")[0]}}
	f := newFixture(t, "doc:d,parent,folder:open", "folder:open,viewer,user:ana", "folder:open,viewer,user:ben")
	require.NoError(t, f.Give(given, &wire.Leaver{Member: "user:ben", Group: "group:temps"}))
	require.Equal(t, []string{"ana"}, f.whoReads("doc:d"))
	require.Equal(t, []string{"folder:board,departure,group:temps"}, f.lines())

	given[0].Whole.Exclusions[0].Holder = "nowhere"
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(f.Give(given)))
}

func TestASuspectedMovesDepartureGoesOrStaysWithItsQuestion(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		f := newJob(t, wire.Protocol)
		f.moveInto("open", &copying{From: "doc:a", To: "doc:b", Provisional: true})
		f.write(&request{}, "doc:b,viewer,user:carl")
		require.False(t, f.reads("carl", "doc:b"))
		require.NotContains(t, f.lines(), "folder:job,departure,user:carl")
		hops := []*wire.Hop{{Giver: "doc:a", Taker: "doc:b"}}
		require.NoError(t, f.Answer(&wire.Answer{Release: isReleased, Hops: hops, Objects: []string{"doc:b"}}))
		require.Equal(t, isReleased, f.reads("carl", "doc:b"))
		require.Equal(t, !isReleased, slices.Contains(f.lines(), "folder:job,departure,user:carl"))
	}
}

// The moves of release 0.3.1 leave origins. Nobody gains or loses by their conversion, and they hold at the next move.
func TestOriginsBecomeDeparturesThatAdmitThePresentViewers(t *testing.T) {
	atStake := 0
	for seed := range uint64(210) {
		if int(seed)%len(closingKinds) > 2 { // the other restrictions leave no origins
			continue
		}
		h, _ := newWandering(t, seed, keys.ReadersProtocol)
		f, twin := h.stores[0], h.stores[1]
		keptOut := slices.DeleteFunc(slices.Clone(readerNames), func(user string) bool { return f.reads(user, h.doc) || !twin.reads(user, h.doc) })
		for range 3 {
			h.move()
		}
		before := f.whoReads(h.doc)
		if f.Protocol = wire.Protocol; seed%2 == 0 { // otherwise the first move converts them
			for f.UpgradeStep() {
			}
			require.Equal(t, before, f.whoReads(h.doc), h.story)
			require.Empty(t, f.Read(&wire.GetRequest{Prefixes: [][]byte{keys.Derived.Key("Origin")}}).Ops)
		}
		for range 4 {
			h.move()
			for _, user := range keptOut {
				if twin.reads(user, h.doc) {
					atStake++
					require.False(t, f.reads(user, h.doc), "%s reads after %q", user, h.story)
				}
			}
		}
	}
	require.Greater(t, atStake, 30)
}

func TestNothingMovesUntilManyOriginsAreConverted(t *testing.T) {
	f := newJob(t, keys.ReadersProtocol)
	f.Protocol = keys.ReadersProtocol
	for _, folder := range []string{"job", "staging"} {
		var rows []string
		for i := range 2001 {
			rows = append(rows, fmt.Sprint("doc:", i, ",parent,folder:", folder))
		}
		f.feed(rows...)
	}
	f.Protocol = wire.Protocol
	f.refuses(connect.CodeUnavailable, &request{Source: "hr"}, "doc:7,parent,folder:open")
	require.True(t, f.UpgradeStep())
	f.feed("doc:7,parent,folder:open")
	require.Equal(t, []bool{false, true}, []bool{f.reads("carl", "doc:7"), f.reads("ana", "doc:7")})
}

func TestAWithheldFileLetsTheRevokedInOnlyByARelease(t *testing.T) {
	for _, mayLift := range []bool{false, true} {
		f := newPayrollWithoutAna(t)
		f.moveInto("general", &copying{From: "doc:0", To: "doc:1", Vacated: true, Strict: true})
		f.moveInto("general", &copying{From: "doc:1", To: "doc:2", Vacated: true, Strict: true})
		require.Empty(t, f.whoReads("doc:2"))
		f.NoLift = !mayLift
		f.write(&request{}, "doc:2,parent,folder:general")
		require.True(t, f.reads("ben", "doc:2"))
		require.Equal(t, mayLift, f.reads("ana", "doc:2"))
	}
}

func TestACopyThatIsNeverSaidToBePlacedKeepsItsOwnRevocation(t *testing.T) {
	f := newFixture(t, "doc:a,viewer,user:ben", "folder:open,viewer,user:ben", "folder:open,viewer,user:ana")
	f.write(&request{}, "-doc:a,viewer,user:ben")
	_, err := f.tryLinks("hr", &copying{From: "doc:a", To: "doc:b", Vacated: true})
	require.NoError(t, err)
	f.feed("doc:b,parent,folder:open")
	require.Equal(t, []string{"ana"}, f.whoReads("doc:b"))
}

func TestOnlyALaterMoveBetweenTheSameIDsTakesALaterRevocation(t *testing.T) {
	f := newFixture(t, "doc:a,parent,folder:board", "doc:b,parent,folder:open", "folder:board,viewer,user:ben", "folder:open,viewer,user:ben")
	split := func(at int64) {
		f.move(&copying{From: "doc:a", To: "doc:b", Placed: true, Vacated: true, Guessed: true, Declared: true, KeepsLinks: true, MovedAt: at, EndsAt: at, Stays: true})
	}
	split(1)
	f.write(&request{}, "-folder:board,viewer,user:ben")
	split(1)
	require.True(t, f.reads("ben", "doc:b"))
	split(2)
	require.False(t, f.reads("ben", "doc:b"))
}

// ana has lost a folder, from which an import has taken a subfolder. That is withheld, and a feed takes a file out of it.
func TestWhatLeavesAWithheldFolderTakesTheDepartureThatWaitsThere(t *testing.T) {
	for _, protocol := range []uint32{keys.ReadersProtocol, wire.Protocol} {
		f := newFixture(t)
		f.Protocol = protocol
		f.write(&request{}, "folder:hr,viewer,user:ana", "folder:general,viewer,user:ana", "folder:general,viewer,user:ben")
		f.write(&request{}, "-folder:hr,viewer,user:ana")
		f.place(keys.FolderSource, "folder:pay", "hr")
		f.place(keys.FolderSource, "doc:0", "pay")
		f.moveInto("general", &copying{From: "folder:pay", To: "folder:moved", Vacated: true, Strict: true})
		f.moveInto("moved", &copying{From: "doc:0", To: "doc:1", Vacated: true, Strict: true})
		require.Empty(t, f.whoReads("doc:1"))
		f.Protocol = wire.Protocol
		f.feed("doc:1,parent,folder:general")
		require.Equal(t, []string{"ben"}, f.whoReads("doc:1"), protocol)
	}
}

func TestAFeedsGrantOnAWithheldFileLetsInNobodyWhoWasRevoked(t *testing.T) {
	f := newPayrollWithoutAna(t)
	f.moveInto("general", &copying{From: "doc:0", To: "doc:1", Vacated: true, Strict: true})
	f.feed("doc:1,viewer,group:staff", "group:staff,member,user:ana", "group:staff,member,user:ben")
	require.Equal(t, []string{"ben"}, f.whoReads("doc:1"))
	f.liftListed("hr")
	require.True(t, f.reads("ana", "doc:1"))
}

// A load announces that it will move a folder and a file in it, and is cut off. A person then moves that folder,
// or the one above, to a place that ben reads and loses. The load's repeat takes the file out.
func TestAnInterruptedLoadShedsNoRevocationOfAPlaceThatOthersHaveChosen(t *testing.T) {
	for _, moved := range []string{"folder:sub", "folder:top"} {
		f := newFixture(t)
		f.feed("doc:d,parent,folder:sub", "folder:sub,parent,folder:top", "folder:board,viewer,user:ben",
			"folder:open,viewer,user:ana", "folder:open,viewer,user:ben")
		wall := ",blocked," + keys.HoldPrefix + "1" + keys.LeavingSuffix
		f.feed("doc:d"+wall, "folder:sub"+wall)
		f.write(&request{}, moved+",parent,folder:board")
		f.write(&request{}, "-folder:board,viewer,user:ben")
		f.feed("doc:d"+wall, "folder:sub"+wall)
		f.feed("doc:d,parent,folder:open")
		require.Equal(t, []string{"ana"}, f.whoReads("doc:d"), moved)
	}
}

func TestAPostponementRewritesOnlySoManyDepartures(t *testing.T) {
	for files, reads := range map[int]bool{10_000: true, 10_001: false} {
		f := newFixture(t)
		f.writeTimed("hr", "folder:job,viewer,user:carl,5")
		f.writeTimed("hr", "folder:next,viewer,user:carl,5")
		for _, folder := range []string{"job", "next"} {
			var rows []string
			for i := range files {
				rows = append(rows, fmt.Sprint("doc:", i, ",parent,folder:", folder))
			}
			for some := range slices.Chunk(rows, 5_000) {
				f.feed(some...)
			}
		}
		f.writeTimed("hr", "folder:next,viewer,user:carl,9")
		require.Equal(t, reads, f.Rules().Reads("user:carl", "doc:7", 6), files)
		f.liftListed("hr")
		require.True(t, f.Rules().Reads("user:carl", "doc:7", 6), files)
	}
}

func TestAnExportHasTheDepartureThatWaitsAtAWithheldFile(t *testing.T) {
	old := newPayrollWithoutAna(t)
	old.moveInto("general", &copying{From: "doc:0", To: "doc:1", Vacated: true, Strict: true})
	page, err := old.ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{OnlyDepartures: true})
	require.NoError(t, err)
	f := newFixture(t, "doc:1,viewer,user:ana", "doc:1,viewer,user:ben")
	f.write(&request{Departures: page.Departures})
	require.Equal(t, []string{"ben"}, f.whoReads("doc:1"))
}

// A look into a folder's index passes all of its deleted keys, so one for each move would take time by the square of the moves.
func TestFilesWithEndsOfTheirOwnAreMovedPostponedAndLiftedWithoutReadingAllOthers(t *testing.T) {
	costs := func(files int) (mostLooks, readsToOpen int) {
		f := newFixture(t)
		moveAll := func(folder string) {
			var rows []string
			for i := range files {
				rows = append(rows, fmt.Sprint("doc:", i, ",parent,folder:", folder))
			}
			f.feed(rows...)
		}
		moveAll("job")
		f.endMany("doc:%d,viewer,user:carl", files)
		f.Looks = map[string]int{}
		moveAll("open")
		mostLooks, f.Reads = slices.Max(slices.Collect(maps.Values(f.Looks))), 0
		f.writeTimed("hr", "doc:7,viewer,user:carl,9")
		f.write(lineOf("doc:8", "user:carl"))
		readsToOpen = f.Reads
		require.True(t, f.Rules().Reads("user:carl", "doc:7", 8))
		require.Len(t, f.lines(), files-1)
		return mostLooks, readsToOpen
	}
	looks, reads := costs(10)
	moreLooks, moreReads := costs(50)
	require.Equal(t, []int{looks, reads}, []int{moreLooks, moreReads})
}
