package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func numbered(format string, n int) (rows []string) {
	for i := range n {
		rows = append(rows, fmt.Sprintf(format, i))
	}
	return rows
}

// newWideFolder has 100 documents in a folder with many viewers. A tenth of those are revoked, and are in 20 groups.
func newWideFolder(t *testing.T, viewers int) fixture {
	f := newFixture(t, "folder:closed,viewer,group:staff")
	f.feed(slices.Concat(numbered("doc:%d,parent,folder:claims", 100), numbered("folder:claims,viewer,user:u%d", viewers),
		numbered("group:staff,member,user:u%d", viewers), numbered("group:g%d,member,group:staff", 20))...)
	f.write(&request{}, numbered("-folder:claims,viewer,user:u%d", viewers/10)...)
	f.feed("doc:0,parent,folder:closed")
	return f
}

func frozenBytes(f fixture) (size int) {
	for _, record := range frozenRecords(f) {
		size += record.SizeVT()
	}
	return size
}

// Before each move a viewer joins, another is revoked, and one who was revoked joins a group.
func TestAMoveCostsTheSameHoweverWidelyItsFolderIsShared(t *testing.T) {
	cost := func(viewers int) (reads, bytes int) {
		f := newWideFolder(t, viewers)
		reads, bytes = f.Reads, frozenBytes(f)
		for i := 1; i <= 30; i++ {
			f.feed(fmt.Sprint("folder:claims,viewer,user:new", i), fmt.Sprintf("group:club,member,user:u%d", i))
			f.write(&request{}, fmt.Sprint("-folder:claims,viewer,user:u", viewers-i))
			f.feed(fmt.Sprintf("doc:%d,parent,folder:closed", i))
		}
		require.False(t, f.reads("u1", "doc:30"))
		require.False(t, f.reads(fmt.Sprint("u", viewers-30), "doc:30"))
		require.True(t, f.reads(fmt.Sprint("u", viewers-30), "doc:29"))
		return f.Reads - reads, frozenBytes(f) - bytes
	}
	reads, bytes := cost(1000)
	widerReads, widerBytes := cost(4000)
	require.Less(t, widerReads, reads*5/4)
	require.Less(t, widerBytes, bytes*5/4)
}

func TestALateLiftOpensNothingThatHasLeftAWideFolderSince(t *testing.T) {
	f := newWideFolder(t, 200)
	sent := f.Point()
	f.feed("doc:1,parent,folder:closed")
	f.Basis = sent
	_, err := f.try(&request{Lift: true, Changes: []*picketv1.PermissionChange{departureLines(f)[0].Change()}})
	require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), err)
}

// Sixteen folders each have a team. They move in and out of one another, while viewers join and, in one case, are revoked.
func TestFoldersThatMoveThroughOneAnotherKeepFewDepartures(t *testing.T) {
	for _, revokes := range []bool{false, true} {
		f, r, folders := newFixture(t), rand.New(rand.NewPCG(1, 2)), numbered("folder:f%d", 16)
		for i, folder := range folders {
			f.feed(folder+",parent,folder:root", fmt.Sprint(folder, ",viewer,group:team", i))
		}
		for i, folder := range folders[:4] {
			f.writeTimed("hr", fmt.Sprint(folder, ",viewer,user:temp", i, ",50"))
		}
		most := 0
		for i := range 250 {
			if r.IntN(3) == 0 {
				f.feed(fmt.Sprint(pick(r, folders...), ",viewer,user:new", i))
			}
			if revokes && r.IntN(3) == 0 {
				f.write(&request{AllowUnknown: true}, fmt.Sprint("-", pick(r, folders[:4]...), ",viewer,group:gone", i))
			}
			folder := pick(r, folders...)
			_, _ = f.try(&request{Source: "hr"}, folder+",parent,"+pick(r, append(folders, "folder:root", "folder:root")...)) // some make cycles
			most = max(most, len(f.Read(&wire.GetRequest{Prefixes: [][]byte{keys.FactKey(folder, keys.Departure, "")}}).Ops))
			require.LessOrEqual(t, most, 8*32, "after %d moves", i)
		}
		require.Greater(t, most, 4)
	}
}

// ben is one of the temps, and in both teams. The file leaves the temps' old folder once through each team's folder.
func TestAUserWhomEveryRouteAdmitsByAnotherGroupStillReads(t *testing.T) {
	f := newFixture(t)
	f.feed("folder:a,parent,folder:old", "folder:b,parent,folder:old", "folder:a,viewer,group:a", "folder:b,viewer,group:b",
		"folder:open,viewer,group:temps", "group:temps,member,user:ana", "group:temps,member,user:ben",
		"group:a,member,user:ana", "group:a,member,user:ben", "group:b,member,user:ben")
	f.write(&request{}, "-folder:old,viewer,group:temps")
	for _, folder := range []string{"a", "b", "open"} {
		f.feed("doc:d,parent,folder:" + folder)
	}
	require.Equal(t, []string{"ben"}, f.whoReads("doc:d"))
}

// The file's first departure gives way to a stricter one between an export's reading of its facts and of its records.
func TestAnExportHasTheDepartureThatHasReplacedOneOnItsPage(t *testing.T) {
	f := newFixture(t)
	f.feed("doc:d,parent,folder:old", "folder:old,viewer,user:ana", "folder:old,viewer,user:ben")
	f.write(&request{AllowUnknown: true}, "-folder:old,viewer,group:temps")
	f.feed("doc:d,parent,folder:open")
	page, before := f.Keys(keys.Through(keys.Principals)), len(frozenRecords(f))
	f.feed("doc:d,parent,folder:old", "-folder:old,viewer,user:ben")
	f.feed("doc:d,parent,folder:open")
	require.Len(t, frozenRecords(f), before, "the first departure and its viewers are freed")

	found, err := export.PresentDepartures(page, func(req *wire.GetRequest) ([]*wire.Op, error) { return f.Read(req).Ops, nil })
	require.NoError(t, err)
	require.Len(t, found.Taken, 1)
	require.Equal(t, f.Rules().Departures("doc:d")[0].Canonical(), found.Rules[found.Taken[0].Name])
}
