//go:build samba

package connect

import (
	"os"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect/filetree"
	"larkmoor.example/picket/internal/lab/sambatest"
)

// A folder is made on the disk of a share that is read with --windows. On a share with Unix lists, private files get odd rules.
func sambasDiskHasItsSay(s *site, c company) {
	t := s.t
	s.domain.SetMember("legal", "ana", true)
	defer s.domain.SetMember("legal", "ana", false)
	require.NoError(t, os.Mkdir(s.domain.Path(s.share, "hr"), 0o700))
	require.NoError(t, os.WriteFile(s.domain.Path(s.share, "hr", "pay.txt"), []byte(secret), 0o644))
	s.write("open.txt", letter, "")
	require.True(t, isListed(s.pass("--windows"), "hr/pay.txt"))
	assert.Equal(t, letter, s.served("ana", "hr/pay.txt")+s.served("ana", "open.txt"))

	unix, names := s.another(), strings.NewReplacer("ana", c.sids["ana"], "ben", c.sids["ben"], "legal", c.sids["legal"], "temps", c.sids["temps"])
	files := []struct {
		name, rules string
		isServed    bool
	}{
		{"group's.txt", "O:legalD:P(A;;FR;;;S-1-3-4)", false},
		{"user's.txt", "O:anaD:P(A;;FR;;;S-1-3-4)", true},
		{"named.txt", "D:P(D;;FR;;;temps)(A;;FR;;;ana)(A;;FR;;;legal)", false},
		{"by group.txt", "D:P(D;;FR;;;temps)(A;;FR;;;legal)(A;;FR;;;" + sambatest.SID + "-9999)", true},
		{"user denied.txt", "D:P(D;;FR;;;ben)(A;;FR;;;ana)", true},
	}
	for _, f := range files {
		unix.write(f.name, about(f.name), c.only("ben"))
		unix.admin.SetRules(f.name, names.Replace(f.rules))
	}
	remarks := new(unix.pass()).Remarks()
	ana, err := s.domain.Mount("ana", unix.share)
	require.NoError(t, err)
	defer ana.Close()
	for _, f := range files {
		_, refusal := ana.ReadFile(f.name)
		assert.Equal(t, f.isServed, unix.served("ana", f.name) != "", f.name)
		assert.True(t, f.isServed && refusal == nil || !f.isServed && strings.Contains(remarks, f.name), f.name)
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) {
	f(b)
	return len(b), nil
}

// A person renames a folder while the connector lists it, and renames and deletes a file while that is fetched.
func whatIsBeingReadCanBeRenamedAndDeleted(s *site, _ company) {
	t, m := s.t, &meddler{}
	s.write("claims/a.txt", letter, "")
	s.meddled(m)
	var file filetree.Entry
	require.NoError(t, m.Server.Walk(t.Context(), func(string) bool { return true }, func(entries []*filetree.Entry) {
		if !entries[0].IsDir {
			file = *entries[0]
			assert.NoError(t, s.domain.AsAPerson(s.share, "rename", "claims", "closed"))
		}
	}))
	reader, err := m.Server.Open(t.Context())
	require.NoError(t, err)
	defer reader.Close()
	file.Path = "closed/a.txt"
	_ = reader.Read(t.Context(), &file, writerFunc(func([]byte) { // either outcome is right
		assert.NoError(t, s.domain.AsAPerson(s.share, "rename", `closed\a.txt`, "b.txt"))
		assert.NoError(t, s.domain.AsAPerson(s.share, "unlink", "b.txt"))
	}))
	require.NoFileExists(t, s.domain.Path(s.share, "closed/a.txt"))
}
