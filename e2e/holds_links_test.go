package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAHoldFollowsEveryGiverThatALoadNames(t *testing.T) {
	_, s := start(t, smallest)
	load := func(files bool, id, text string, movedFrom, textFrom []string) {
		req := docs(doc(id, text))
		req.Load, req.Documents[0].MovedFrom, req.Documents[0].TextFrom = &pb.Load{Files: files}, movedFrom, textFrom
		require.NoError(t, errorOf(s.PutDocuments(s.ctx(), req)))
	}
	held := []string{"held"}
	for _, id := range []string{"held", "unchanged", "edited", "renumbered"} {
		load(false, id, "first of "+id, nil, nil)
	}
	load(false, "renumbered again", "first of renumbered again", []string{"renumbered"}, nil)
	s.hold("held", "matter")

	load(false, "new", "first of new", held, nil)
	load(true, "file", "first of file", held, nil)
	load(true, "part", "first of part", nil, held)
	load(false, "unchanged", "first of unchanged", held, nil)
	load(false, "edited", "second of edited", held, nil)
	late := docs(doc("renumbered", "first of renumbered"))
	late.Load, late.Documents[0].MovedFrom = &pb.Load{ReportsEnded: true}, held
	require.NoError(t, errorOf(s.PutDocuments(s.ctx(), late)))
	for _, id := range []string{"new", "file", "part", "unchanged", "edited", "renumbered again"} {
		s.put(doc(id, "rewritten"))
		require.Equal(t, "first of "+id, s.kept(id, 1))
	}
	require.Equal(t, "second of edited", s.kept("edited", 2))
}

// Release 0.1.1 gave a moved file's holds to a stored version without copying it, and the next edit erased that.
func TestStatusNamesAHeldVersionThatAnEarlierReleaseLost(t *testing.T) {
	c, s := start(t, smallest)
	c.Stop("gateway-0")
	holds, err := (&wire.HoldRecords{Holds: []*wire.HoldRecord{{Reason: "matter", Time: 1}}}).MarshalVT()
	require.NoError(t, err)
	o := operate(t, c)
	writeAsEarlierRelease(t, o,
		versionEntry(t, "lost", &wire.Version{Number: 2, Held: true}),
		versionEntry(t, "erased before", &wire.Version{Number: 1, Held: true, Retracted: true}),
		versionEntry(t, "lost", &wire.Version{Number: 3, Held: true, Retracted: true}),
		versionEntry(t, "erased before", &wire.Version{Number: 2, Held: true, Retracted: true}),
		&wire.RawWrite_Entry{Key: keys.Under(keys.HoldsPrefix, "lost"), Value: holds},
		&wire.RawWrite_Entry{Key: keys.Under(keys.HoldsPrefix, "erased before"), Value: holds},
	)
	c.Start("gateway-0")
	rig.Eventually(t, "status names the one lost version", func() bool {
		out, err := rig.Run(t, "status", "--dir", c.Dir)
		return err != nil && strings.Contains(out+err.Error(), `may have it: version 2 of "lost";`)
	})
	s.release("lost", "matter")
	c.WaitReady()
}
