//go:build samba

package connect

import (
	"sync"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/lab/rig"
)

// A file is closed to a group, and ana then joins it: first while the share's connector is away, and then while it runs.
func aJoinerGetsNothingThatHerGroupHasLost(s *site, c company) {
	t := s.t
	for _, name := range []string{"ana.txt", "dee.txt", "stays.txt"} {
		s.write(name, about(name), c.only("legal"))
	}
	s.write("open.txt", letter, everyoneReads)
	s.pass()
	s.admin.SetRules("ana.txt", c.only("ben"))
	s.domain.SetMember("legal", "ana", true)
	defer s.domain.SetMember("legal", "ana", false)
	out, err := s.tryDirectory()
	require.NoError(t, err)
	require.Empty(t, s.served("ana", "ana.txt"))
	require.Contains(t, string(out), "user:ana")
	require.Equal(t, letter, s.served("dee", "open.txt"))
	s.pass()
	require.Equal(t, about("stays.txt"), s.served("ana", "ana.txt")+s.served("ana", "stays.txt"))

	before := s.lease()
	s.follow("--every", "300ms")
	rig.Eventually(t, "the connector runs", func() bool { return s.lease() != before })
	s.admin.SetRules("dee.txt", c.only("ben"))
	s.domain.SetMember("legal", "dee", true)
	defer s.domain.SetMember("legal", "dee", false)
	s.readDirectory()
	require.Empty(t, s.served("dee", "dee.txt"))
	rig.Eventually(t, "dee is let in", func() bool { return s.served("dee", "stays.txt") != "" })

	// She may have got in after a keep-out, so another directory asks, and never gives up.
	note := []byte(`{"kind": "ldaps", "domain": "S-1-5-21-7-8-9", "question": "word"}`)
	_, err = s.client.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Source: connect.NotePrefix + "partners", SourceNote: note})
	require.NoError(t, err)
	rig.Eventually(t, "the share answers", func() bool { return s.note(t.Context(), "claims").Answers["partners"] == "word" })
}

// A connector stalls after it has read a file, or just before its put. A second one loads an edit and a closing, and the first goes on.
func anOvertakenConnectorOpensNothing(s *site, c company) {
	t, second := s.t, *s
	second.state = t.TempDir()
	for _, isInPut := range []bool{false, true} {
		s.write("a.txt", letter, everyoneReads)
		overtake := sync.OnceFunc(func() {
			second.write("a.txt", secret, c.only("ben"))
			second.pass()
		})
		m := &meddler{afterRead: overtake}
		if isInPut {
			m = &meddler{inPut: overtake}
		}
		_, err := s.meddled(m)()
		require.Empty(t, s.served("ana", "a.txt"))
		require.Equal(t, secret, s.served("ben", "a.txt"))
		require.Error(t, err)
		if !isInPut {
			require.ErrorIs(t, err, connect.ErrOvertaken)
		}
	}
}
