package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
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
	load(false, "renumbered", "first of renumbered", held, nil)
	for _, id := range []string{"new", "file", "part", "unchanged", "edited", "renumbered", "renumbered again"} {
		s.put(doc(id, "rewritten"))
		require.Equal(t, "first of "+id, s.kept(id, 1))
	}
	require.Equal(t, "second of edited", s.kept("edited", 2))
}
