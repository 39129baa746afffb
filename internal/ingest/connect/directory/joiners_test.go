package directory

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
)

// noteShare writes the note of the share "files", with an answer to the directory's question or without.
func (s *site) noteShare(keepsRunning, answers bool) {
	word := ""
	if answers {
		word = s.source.Question()
	}
	note := fmt.Appendf(nil, `{"kind": "smb", "keeps_running": %v, "writes": %d, "answers": {"staff": %q}}`, keepsRunning, s.writes, word)
	require.NoError(s.t, s.try(&picketv1.WritePermissionsRequest{Source: connect.NotePrefix + "files", SourceNote: note}))
}

// step makes one pass of a running connector.
func (s *site) step() (report *connect.Report) {
	ctx, stop := context.WithCancel(s.t.Context())
	defer stop()
	require.NoError(s.t, connect.Run(ctx, s.source.config, s.source, func(r *connect.Report, err error) {
		require.NoError(s.t, err)
		report = r
		stop()
	}))
	return report
}

// keepOutRows returns the walls of the keep-outs, and the count of their members.
func (s *site) keepOutRows() (walls []*picketv1.Relationship, members int) {
	page, err := s.store.ListPermissions(s.t.Context(), &picketv1.ListPermissionsRequest{})
	require.NoError(s.t, err)
	for _, change := range page.GetPermissions() {
		if r := change.GetAdd(); strings.HasPrefix(r.GetSubject(), connect.KeepOutPrefix("files")) {
			walls = append(walls, r)
		} else if strings.HasPrefix(r.GetObject(), connect.KeepOutPrefix("files")) {
			members++
		}
	}
	return walls, members
}

// Ben gains the share's file, or cleo loses its deny, while no connector reads the share.
func TestAChangeOfGroupsOpensNothingInAShareThatIsNotRead(t *testing.T) {
	for name, change := range map[string]func(*site){
		"ben joins":              func(s *site) { s.setMember("claims", "2", true) },
		"cleo leaves":            func(s *site) { s.setMember("temps", "3", false) },
		"ben's group is nested":  func(s *site) { s.setMember("claims", "new", true); s.setMember("new", "2", true) },
		"a stranger is employed": func(s *site) { s.addAccount("4", "stranger"); s.setMember("claims", "4", true) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t).addShare()
			s.noteShare(false, false)
			s.write("", rule("doc:files/b", "parent", "folder:files"), rule("doc:files/b", "parent", "folder:elsewhere"), rule("folder:elsewhere", "viewer", connect.Everyone))
			s.write("", rule("doc:own", "viewer", sid("other")))
			change(s)
			s.setMember("other", "1", true) // which no gate names
			s.beforeWrite = func() error {
				require.Equal(t, []string{"ana"}, s.readers())
				return nil
			}
			require.NotEmpty(t, s.pass().ClosedMore)
			s.restart()
			require.NotEmpty(t, s.pass().ClosedMore, "it stays listed")
			require.Equal(t, []string{"ana"}, s.readers())
			require.False(t, s.reads("ben", "files/b") || s.reads("cleo", "files/b") || s.reads("stranger", "files/b"))
			require.True(t, s.reads("ana", "own") && s.reads("ana", "files/b"))

			// A later change puts one keep-out in the place of the last.
			s.addAccount("5", "eve")
			s.pass()
			walls, _ := s.keepOutRows()
			require.Len(t, walls, 2)
			s.beforeWrite = nil
			for _, wall := range walls {
				removal := revocation(wall.Object, wall.Relation, wall.Subject)
				removal.Source = "hand"
				require.ErrorContains(t, s.try(from(""), removal), "only picket connect")
				require.NoError(t, s.try(from(connect.RuleSource), removal))
			}
			require.Len(t, s.readers(), 2)
			require.Empty(t, s.pass().ClosedMore)
			walls, members := s.keepOutRows()
			require.Zero(t, len(walls)+members)
		})
	}
}

func TestARenameAndAClosingWaitForNoShare(t *testing.T) {
	s := newSite(t).addShare()
	s.noteShare(true, false)
	slices.SortFunc(s.directory.accounts, func(a, b account) int { return strings.Compare(a.name, b.name) })
	s.directory.accounts[0].name, s.directory.accounts[1].isDisabled = "stranger", true
	require.False(t, s.step().Waits)
	require.Equal(t, []string{"stranger"}, s.readers())
}

// Ben joins, and cleo leaves the denied group while the share is being asked about ben. The share then dies.
func TestARunningShareIsWaitedForAndADeadOneOnlyOnce(t *testing.T) {
	s := newSite(t).addShare()
	s.write("", rule("doc:own", "viewer", sid("claims")))
	s.noteShare(true, false)
	s.setMember("claims", "2", true)
	require.NotEmpty(t, s.step().ClosedMore)
	s.setMember("temps", "3", false)
	s.setMember("claims", "1", false)
	require.True(t, s.step().Waits)
	require.Empty(t, s.readers(), "a closing doesn't wait")

	s.noteShare(true, true)
	require.True(t, s.step().Waits)
	require.Equal(t, []string{"ben"}, s.readers(), "the answer is older than cleo's leaving")
	walls, _ := s.keepOutRows()
	require.Empty(t, walls)

	s.store.Ahead = sharesPatience + time.Second
	require.False(t, s.step().Waits)
	s.setMember("claims", "1", true)
	require.False(t, s.step().Waits)
	require.Equal(t, []string{"ben"}, s.readers())
	require.True(t, s.reads("ana", "own"))
}
