package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/wire"
)

// Ana becomes anna, and then annie. Somebody who knows her as ana then restricts her.
func TestARestrictionOfAFormerNameFollowsItsAccount(t *testing.T) {
	for name, restriction := range map[string]*picketv1.PermissionChange{
		"a wall": rule("doc:claim", "blocked", "user:ana"), "a suspension": suspend("user:ana"), "a revocation": revocation(sid("1"), "member", "user:ana"),
	} {
		for _, source := range []string{"", "hr"} {
			for _, isReused := range []bool{false, true} {
				s := newOffice(t)
				for _, name := range []string{"anna", "annie"} {
					s.directory.accounts[0].name = name
					s.pass()
				}
				if isReused {
					s.addAccount("2", "ana")
					s.pass()
				}
				require.True(t, s.reads("annie", "claim"))
				s.write(source, restriction)
				require.Equal(t, isReused, s.reads("annie", "claim"), "%s by %q, reused: %v", name, source, isReused)
			}
		}
	}
}

// Ana is renamed, and restricted by her old name before one of that pass's writes.
func TestARestrictionDuringARenameIsNotLost(t *testing.T) {
	for _, restriction := range [][]*picketv1.PermissionChange{
		{rule("doc:claim", "blocked", "user:ana")}, {suspend("user:ana")}, {rule("doc:claim", "blocked", "group:temps"), rule("group:temps", "member", "user:ana")},
	} {
		for at, isRestricted := 1, true; isRestricted; at++ {
			s := newOffice(t)
			s.directory.accounts[0].name, s.writes, isRestricted = "anna", 0, false
			s.beforeWrite = func() error {
				if s.writes == at {
					s.write("", restriction...)
					isRestricted = true
				}
				return nil
			}
			s.pass()
			require.Equal(t, !isRestricted, s.reads("anna", "claim"), "%v before write %d", restriction, at)
		}
	}
}

// Ana becomes anna. A second ana comes, becomes ben, and is suspended by her old name. A wall that was lifted stays so.
func TestAFormerNameStandsForItsLastHolder(t *testing.T) {
	s := newOffice(t)
	s.write("", rule("doc:claim", "blocked", "user:ana"))
	s.directory.accounts[0].name = "anna"
	s.pass()
	s.write("", revocation("doc:claim", "blocked", "user:anna"))
	s.restart()
	s.pass()
	s.addAccount("2", "ana")
	s.pass()
	s.directory.accounts[1].name = "ben"
	s.pass()
	require.True(t, s.reads("ben", "audit"))
	s.write("", suspend("user:ana"))
	require.True(t, s.reads("anna", "claim") && !s.reads("ben", "audit"))
}

// A wall against ana's group is lifted after her rename, and she then leaves the group that a file denies.
func TestARenameMakesNoWallOfHerGroupsHerOwn(t *testing.T) {
	s := newOffice(t)
	s.write("", rule("doc:claim", "blocked", sid("claims")))
	s.directory.accounts[0].name = "anna"
	s.pass()
	s.write("", revocation("doc:claim", "blocked", sid("claims")))
	require.True(t, s.reads("anna", "claim"))
	s.setMember("claims", "1", false)
	s.pass()
	require.True(t, s.reads("anna", "audit"))
}

func (s *site) partners() *site {
	other := newSite(s.t)
	other.store, other.config.Name, other.directory.domain = s.store, "partners", domainTwo
	other.directory.accounts = []account{{principal: connect.Principal(domainTwo + "-1"), name: "ana"}, {principal: connect.Principal(domainTwo + "-2"), name: "zed"}}
	other.restart()
	s.share("ours", connect.Principal(testDomain), "")
	s.share("theirs", connect.Principal(domainTwo), "")
	return other
}

// Two directories each have an ana. The second makes a whole pass before one of the first's writes.
func TestOfTwoDirectoriesThatRaceOneGetsTheName(t *testing.T) {
	for _, protocol := range []uint32{wire.MendsProtocol - 1, wire.MendsProtocol} {
		for at, hasRaced := 1, true; hasRaced; at++ {
			s := newSite(t)
			s.store.Protocol, hasRaced = protocol, false
			s.addAccount("1", "ana")
			s.addAccount("2", "ben")
			other, listed := s.partners(), 0
			s.beforeWrite = func() error {
				if s.writes == at && protocol == wire.MendsProtocol || s.writes == 1 && at == 1 {
					listed, hasRaced = len(other.pass().ClosedMore), true
				}
				return nil
			}
			if listed += len(s.pass().ClosedMore); hasRaced {
				require.NotEqual(t, s.reads("ana", "ours"), s.reads("ana", "theirs"), at)
				require.True(t, s.reads("ben", "ours") && s.reads("zed", "theirs"))
				require.Equal(t, 1, listed)
			}
		}
	}
}

// Release 0.4.0 could give a name to both.
func TestMergedNamesakesAreParted(t *testing.T) {
	s := newOffice(t)
	other := s.partners()
	other.pass()
	s.write(connect.RuleSource, rule(connect.Principal(domainTwo+"-1"), "member", "user:ana"))
	require.True(t, s.reads("ana", "ours") && s.reads("ana", "theirs"))
	for range 2 {
		require.Len(t, other.pass().ClosedMore, 1)
		s.pass()
		require.True(t, s.reads("ana", "ours") && !s.reads("ana", "theirs"))
	}
}

func TestOnlyAKeyWithTheScopeSpeaksForAConnector(t *testing.T) {
	s := newSite(t).addShare()
	s.store.NoConnect = true
	forever := rule(shareLease, "member", connect.Everyone)
	forever.GetAdd().NeverEnds = true
	require.ErrorContains(t, s.try(from(connect.RuleSource), rule(allowGate, "member", "user:ben")), "scope connect")
	require.ErrorContains(t, s.try(from(connect.NotePrefix+"files"), forever), "scope connect")
	require.ErrorContains(t, s.try(&picketv1.WritePermissionsRequest{Source: connect.NotePrefix + "files", SourceNote: []byte("{}")}), "scope connect")
	_, err := s.tryPass(true)
	require.ErrorIs(t, err, connect.ErrScopes)
	require.Equal(t, []string{"ana"}, s.readers())
}
