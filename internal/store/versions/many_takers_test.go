package versions

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// bytesPerTaker returns what the store allocates for each taker of one giver, to load them all and to release them all.
func bytesPerTaker(t *testing.T, takers int) (load, release uint64) {
	a := newArchive(t)
	text := a.text(2)
	a.file("master", text)
	ask, put, answer := &wire.VersionCommand{}, &wire.VersionCommand{}, &wire.Answer{Release: true}
	var ids []string
	for i := range takers {
		id := fmt.Sprint("letters/", i)
		suspicion, _ := (&picketv1.Suspicion{Giver: "doc:master", Taker: "doc:" + id, Reason: picketv1.Suspicion_REASON_MISSING_FILE}).MarshalVT()
		ids, ask.Suspicions = append(ids, id), append(ask.Suspicions, suspicion)
		put.Puts = append(put.Puts, &wire.VersionCommand_Put{
			Id: id, MadeFrom: []string{"master"}, WholeRecord: true, Version: fileVersion(slices.Concat(text[:1], a.text(1)), ""),
		})
		answer.Hops = append(answer.Hops, &wire.Hop{Giver: "doc:master", Taker: "doc:" + id})
	}
	a.apply(ask)
	a.withdraw(a.leaving("master", true, ids...))
	measure := func(cmd *wire.VersionCommand) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		a.apply(cmd)
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(takers)
	}
	load, release = measure(put), measure(&wire.VersionCommand{Answer: answer})
	require.Empty(t, a.record("master").MovedTo)
	return load, release
}

func TestTheWorkForATakerDoesNotGrowWithTheOthers(t *testing.T) {
	fewLoad, fewRelease := bytesPerTaker(t, 300)
	load, release := bytesPerTaker(t, 4000)
	require.Less(t, load, 3*fewLoad)
	require.Less(t, release, 3*fewRelease)
}
