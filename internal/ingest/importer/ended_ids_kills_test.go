package importer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// killAfter makes some writes, and fails all later ones. It reports whether one has failed.
func (s *site) killAfter(writes int, load func() error) (wasKilled bool) {
	s.around = func(write func() error) error {
		if writes--; writes < 0 {
			return errInterrupted
		}
		return write()
	}
	s.BeforeCommit = func() error { return s.around(func() error { return nil }) }
	err := load()
	if s.around, s.BeforeCommit = nil, nil; err != nil {
		require.ErrorContains(s.t, err, errInterrupted.Error())
	}
	return err != nil
}

// The part of a split is served, and the load that brings its rest is killed. Somebody then walls the id, which has ended.
// Once the load has been repeated, a wall on the rest stays there.
func TestAWallOnASplitIDReachesThePartUntilTheRestIsStored(t *testing.T) {
	part, rest := record{id: "b", text: list("part"), from: list("a"), day: 1}, record{id: "a", text: list("rest"), from: list("a"), day: 1}
	for way := range 8 {
		for writes, wasKilled := 0, true; wasKilled; writes++ {
			s, lines := newSite(t), []record{rest, part}
			s.Carry = s.WritePermissions
			s.importRecords("", record{id: "a", text: list("rest", "part")})
			if way&1 != 0 {
				s.importRecords("", part)
			}
			load := func() error { return s.tryRecords(lines...) }
			if way&2 != 0 {
				load = func() error { return (&naiveFeed{site: s}).putInBatches(lines, 2) }
			}
			wasKilled = s.killAfter(writes, load)
			hasEnded := s.live()["a"] == nil
			if way&4 == 0 {
				s.relate("doc:a", "blocked", "user:ben")
			} else {
				s.syncRows("doc:a,blocked,user:ben\n")
			}
			s.importRecords("", record{id: "b", text: part.text})
			if hasEnded {
				require.Equal(t, list("wall ben"), s.closings()["b"], "way %d, after %d writes", way, writes)
			}
			require.NoError(t, load())
			s.relate("doc:a", "blocked", "user:cy")
			require.NotContains(t, s.closings()["b"], "wall cy", "way %d, after %d writes", way, writes)
		}
	}
}

// One import splits a document, and files its rest elsewhere.
func TestThePartOfASplitDoesNotFollowItsRestToAnotherFolder(t *testing.T) {
	s := newSite(t)
	s.importRecords(folderViewers+"doc:a,parent,folder:intranet\nfolder:board,viewer,user:cy\n", record{id: "a", text: list("rest", "part")})
	s.importRecords("", record{id: "b", text: list("part"), from: list("a"), day: 1})
	s.importRecords(folderViewers+"doc:a,parent,folder:board\n", record{id: "a", text: list("rest"), from: list("a"), day: 1})
	require.Equal(t, list("b"), s.readBy("ana", "a", "b"))
}

// syncInDoubt lacks the last rows of the sync before.
func (s *site) syncInDoubt(rows string) {
	s.writeText("rows.csv", "object,relation,subject\n"+rows)
	_, err := importer.Sync(s.t.Context(), s, list(s.path("rows.csv")), importer.SyncOptions{MaxRemovals: new(100), AllowUnknown: true})
	require.NoError(s.t, err)
}

const lastRows = "folder:z,viewer,user:y\nfolder:z,viewer,user:z\n"

// A feed's files look cut short from the second night on. Each comes before the night's lines.
func TestARenameBackNeedsNoOperatorWhileSyncsAreInDoubt(t *testing.T) {
	for _, form := range list("doc:%[1]s,parent,folder:f\n", "doc:%[1]s,viewer,user:ana\n", "doc:%[1]s,parent,folder:f\ndoc:%[1]s,viewer,user:cy\n") {
		s := newSite(t)
		for night, line := range []record{{id: "a"}, {id: "b", from: list("a"), day: 1}, {id: "a", from: list("b"), day: 2}, {id: "b", from: list("a"), day: 3}} {
			rows := fmt.Sprintf(form+"folder:f,viewer,user:ana\nfolder:g,viewer,user:clerk%d\n", line.id, night)
			if night == 0 {
				rows += lastRows
			}
			s.syncInDoubt(rows)
			line.text = list("claim")
			s.importRecords("", line)
			require.Equal(t, list(line.id), s.readBy("ana", "a", "b"), "night %d of %q", night, form)
			require.Equal(t, len(form) > 40, s.reads("cy", line.id), "night %d of %q", night, form)
			require.Empty(t, s.heldByGiver())
		}
	}
}

// Ben is kept from a document. A sync drops its rows, and it is then merged into one that he reads.
func TestDroppingTheRowsOfAnOldIDLetsNobodyIntoItsMerge(t *testing.T) {
	const common = "doc:host,viewer,group:all\ngroup:all,member,user:ana\ngroup:all,member,user:ben\nfolder:f,viewer,user:ana\n"
	const wall, forAll = "doc:a,blocked,user:cy\n", "doc:a,viewer,group:all\n"
	for name, c := range map[string]struct {
		rows, folderRows string
		isCut            bool
		revoked          string
	}{
		"a wall":                   {rows: forAll + "doc:a,blocked,user:ben\n"},
		"a level":                  {rows: forAll + "doc:a,level,2\n"},
		"a requirement":            {rows: forAll + "doc:a,requires,group:staff\n", folderRows: "group:staff,member,user:ana\n"},
		"a folder's wall":          {rows: wall + "doc:a,parent,folder:f\n", folderRows: "folder:f,blocked,user:ben\n"},
		"a private folder":         {rows: wall + "doc:a,parent,folder:f\n", folderRows: "folder:f,inherit,false\n"},
		"being private":            {rows: "doc:a,viewer,user:ana\ndoc:a,inherit,false\n"},
		"a revocation":             {rows: wall + "doc:a,viewer,user:ana\ndoc:a,viewer,user:ben\n", revoked: "doc:a"},
		"a folder's revocation":    {rows: wall + "doc:a,parent,folder:f\n", folderRows: "folder:f,viewer,user:ben\n", revoked: "folder:f"},
		"a cut file's viewers":     {rows: "doc:a,viewer,user:ana\n", isCut: true},
		"those, beside a wall":     {rows: wall + "doc:a,viewer,user:ana\n", isCut: true},
		"a cut file's parent":      {rows: "doc:a,parent,folder:f\n", isCut: true},
		"that, beside other walls": {rows: wall + "doc:a,parent,folder:f\n", isCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.syncInDoubt(c.rows + common + c.folderRows + lastRows)
			s.importRecords("", record{id: "a", text: list("secret")}, record{id: "host", text: list("public")})
			if c.revoked != "" {
				s.unrelate(c.revoked, "viewer", "user:ben")
			}
			require.Equal(t, list("host"), s.readBy("ben", "a", "host"))
			if c.isCut {
				s.syncInDoubt(common + c.folderRows)
			} else {
				s.syncInDoubt(common + c.folderRows + lastRows)
			}
			s.importRecords("", record{id: "host", text: list("public", "secret"), from: list("a", "host"), day: 1})
			require.False(t, s.reads("ben", "host"))
		})
	}
}
