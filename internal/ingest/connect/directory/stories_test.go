package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/lab/permissionstest"
)

// newOffice has ana in the group "claims", which may read the file "claim" and is denied the file "audit".
func newOffice(t *testing.T) *site {
	s := newSite(t)
	s.addAccount("1", "ana")
	s.setMember("claims", "1", true)
	s.share("claim", sid("claims"), "")
	s.share("audit", connect.Everyone, sid("claims"))
	s.pass()
	require.True(t, s.reads("ana", "claim"))
	require.False(t, s.reads("ana", "audit"))
	return s
}

func TestALeaverLosesTheSharesDeniesAndKeepsPeoplesWalls(t *testing.T) {
	s := newOffice(t)
	s.share("walled", connect.Everyone, "")
	s.write("", rule("doc:walled", "blocked", sid("claims")))
	for _, isMember := range []bool{false, true, false, true} {
		s.setMember("claims", "1", isMember)
		s.pass()
		require.Equal(t, isMember, s.reads("ana", "claim"))
		require.Equal(t, !isMember, s.reads("ana", "audit"))
		require.False(t, s.reads("ana", "walled"))
	}
}

func TestARevokedMembershipStaysOutAndStillBringsLaterDenies(t *testing.T) {
	s := newOffice(t)
	s.write("", revocation(sid("claims"), "member", sid("1")))
	require.Equal(t, 1, s.pass().Counts["held"])
	s.share("later", connect.Everyone, sid("claims"))
	require.False(t, s.reads("ana", "later"))

	for _, isMember := range []bool{false, true} {
		s.setMember("claims", "1", isMember)
		s.pass()
		require.False(t, s.reads("ana", "claim"))
		s.writes = 0
		s.restart()
		require.Equal(t, isMember, s.pass().Counts["held"] == 1, "picket lift offers only what the directory has")
		require.Equal(t, 1, s.writes)
	}
	lift := rule(sid("claims"), "member", sid("1"))
	lift.Source = connect.RuleSource
	_, err := s.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{lift}, Lift: true})
	require.NoError(t, err)
	require.Zero(t, s.pass().Counts["held"])
	require.True(t, s.reads("ana", "claim"))
}

// Ana is restricted, and is then renamed while her account is disabled and the connector's memory is lost.
func TestARenameShedsNoRestriction(t *testing.T) {
	ended := rule(sid("1"), "member", "user:ana")
	ended.GetAdd().Until = timestamppb.New(time.Unix(1, 0))
	for name, restriction := range map[string][]*picketv1.PermissionChange{
		"none":            nil,
		"a wall":          {rule("doc:claim", "blocked", "user:ana")},
		"a walled group":  {rule("doc:claim", "blocked", "group:temps"), rule("group:temps", "member", "user:ana")},
		"a suspension":    {suspend("user:ana")},
		"a revocation":    {revocation(sid("1"), "member", "user:ana")},
		"an end":          {ended},
		"a wall on a SID": {rule("doc:claim", "blocked", sid("1"))},
	} {
		for _, isDisabled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", isDisabled), func(t *testing.T) {
				s := newOffice(t)
				if restriction != nil {
					s.write("", restriction...)
				}
				s.directory.accounts[0].isDisabled = isDisabled
				s.pass()
				s.restart()
				s.directory.accounts[0].name, s.directory.accounts[0].isDisabled = "anna", false
				s.pass()
				require.False(t, s.reads("ana", "claim"))
				require.Equal(t, restriction == nil, s.reads("anna", "claim"))
			})
		}
	}
}

func TestANameThatIsUsedAgainBringsNothingOfItsLastAccount(t *testing.T) {
	for _, hasGrant := range []bool{false, true} {
		s := newOffice(t)
		if hasGrant {
			s.write("", rule("doc:own", "viewer", "user:ana"))
		}
		s.directory.accounts, s.directory.links = nil, nil
		s.addAccount("2", "ben")
		s.pass()
		s.addAccount("3", "ana")
		require.Equal(t, hasGrant, len(s.pass().Warnings) == 1)
		require.False(t, s.reads("ana", "claim") || s.reads("ana", "own"))
		require.Equal(t, !hasGrant, s.reads("ana", "audit"))

		s.write("", &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Resume{Resume: "user:ana"}})
		s.pass()
		require.True(t, s.reads("ana", "audit"))
	}
}

func TestAnAmbiguousNameAdmitsNobodyMore(t *testing.T) {
	s := newOffice(t)
	s.addAccount("2", "ana")
	s.addAccount("3", "*")
	s.addAccount("4", "")
	require.Len(t, s.pass().ClosedMore, 2)
	require.False(t, s.reads("ana", "claim"))
	s.directory.accounts[1].isDisabled = true
	s.pass()
	require.True(t, s.reads("ana", "claim"))

	// Another domain has an ana too, and a ben whose history has a SID of the first.
	other := newSite(t)
	const theirs = "S-1-5-21-7-8-9"
	other.store, other.config.Name, other.directory.domain = s.store, "partners", theirs
	other.directory.accounts = []account{{principal: connect.Principal(theirs + "-1"), name: "ana"}, {principal: connect.Principal(theirs + "-2"), name: "ben"}}
	other.directory.link(sid("old"), connect.Own("partners", "history:old"), false)
	other.directory.link(connect.Own("partners", "history:old"), connect.Principal(theirs+"-2"), false)
	other.restart()
	s.share("theirs", connect.Principal(theirs), "")
	s.share("migrated", sid("old"), "")
	require.Len(t, other.pass().ClosedMore, 1)
	require.False(t, s.pass().Changed || other.pass().Changed)
	require.False(t, s.reads("ana", "theirs"))
	require.True(t, s.reads("ben", "theirs") && s.reads("ben", "migrated") && s.reads("ana", "claim"))
}

func TestAnAccountExpiresWithoutAChangeInTheDirectory(t *testing.T) {
	now := time.Now()
	read := &reading{accounts: []account{{principal: sid("1"), name: "ana", expires: now.Add(time.Hour)}}}
	w := newWanted("staff", read, now)
	require.Len(t, w.users, 1)
	require.True(t, w.holdsAt(now))
	require.False(t, w.holdsAt(now.Add(time.Hour)))
	require.Empty(t, newWanted("staff", read, now.Add(time.Hour)).users)
}

func TestAnotherDirectoryUnderTheSameNameChangesNothing(t *testing.T) {
	for want, edit := range map[string]func(*site){
		"has read another domain": func(s *site) { s.directory.domain = "S-1-5-21-7-8-9" },
		"another base DN":         func(s *site) { s.directory.settings = "OU=Temps" },
		"another source has":      func(s *site) { s.source.config.Name = "twice" },
	} {
		s := newOffice(t)
		s.directory.accounts[0].name, s.writes = "ben", 0
		edit(s)
		_, err := s.tryPass(false)
		require.ErrorContains(t, err, want)
		require.Zero(t, s.writes)
	}
}

func TestALargeLossClosesAndWaitsForAnOperatorToOpen(t *testing.T) {
	s := newOffice(t)
	for i := range 11 {
		s.addAccount(fmt.Sprint(100+i), fmt.Sprint("temp", i))
	}
	s.pass()
	s.directory.accounts, s.directory.links = s.directory.accounts[:1], nil
	s.directory.groups = []group{{principal: sid("claims")}}
	for range 2 {
		_, err := s.tryPass(false)
		require.ErrorContains(t, err, "--max-removals 11")
		require.False(t, s.reads("temp0", "audit") || s.reads("ana", "claim") || s.reads("ana", "audit"))
	}
	s.source.config.MaxRemovals = new(11)
	s.pass()
	require.True(t, s.reads("ana", "audit"))
}

func TestOnlyAnotherClusterOrANewNameIsListedAtOnce(t *testing.T) {
	backup, s := newOffice(t).store, newOffice(t)
	counts := func() [2]int {
		s.writes, s.listings = 0, 0
		_, err := s.tryPass(false)
		require.NoError(t, err)
		return [2]int{s.writes, s.listings}
	}
	require.Equal(t, [2]int{1, 0}, counts(), "only the lease")
	s.setMember("claims", "1", false)
	require.Equal(t, [2]int{3, 0}, counts())

	s.store = backup
	require.Equal(t, [2]int{3, 1}, counts())
	require.False(t, s.reads("ana", "claim"))
	s.store = permissionstest.New(t)
	require.Equal(t, 1, counts()[1])
	s.addAccount("2", "ben")
	require.Equal(t, 1, counts()[1])
}

func TestAClosingDoesNotWaitForALongListing(t *testing.T) {
	s := newOffice(t)
	s.nextPage = func(token string) string {
		require.Equal(t, token != "left", s.reads("ana", "claim") || token == "back")
		s.setMember("claims", "1", token != "")
		return map[string]string{"": "left", "left": "back"}[token]
	}
	s.pass()
	require.True(t, s.reads("ana", "claim"))
}

// An export that another cluster imports gives every row the importer's source.
func TestNobodyElseKeepsSomebodyInADirectorysGroup(t *testing.T) {
	for _, source := range []string{"", "imported"} {
		s := newOffice(t)
		s.addAccount("2", "ben")
		s.write(source, rule(sid("claims"), "member", sid("1")))
		_, err := s.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{
			Changes: []*picketv1.PermissionChange{rule(sid("claims"), "member", "user:ben")}, Source: "imported", Exported: true, AllowUnknown: true,
		})
		require.NoError(t, err)
		for _, isMember := range []bool{true, false, true} {
			s.setMember("claims", "1", isMember)
			s.pass()
			require.Equal(t, isMember, s.reads("ana", "claim"))
			require.False(t, s.reads("ben", "claim"))
			s.writes = 0
			s.pass()
			require.Equal(t, 1, s.writes)
		}
	}
}

// While ana's account is disabled, another has her name, and is granted a file under it.
func TestAnAccountThatGetsItsNameBackInheritsNoGrant(t *testing.T) {
	s := newOffice(t)
	s.addAccount("2", "ana")
	s.directory.accounts[0].isDisabled = true
	s.pass()
	s.write("", rule("doc:own", "viewer", "user:ana"))
	s.directory.accounts[0].isDisabled, s.directory.accounts[1].isDisabled = false, true
	require.Len(t, s.pass().Warnings, 1)
	require.False(t, s.reads("ana", "own"))
	require.Empty(t, s.pass().Warnings)
}

// No pass runs after the person's word, so the store alone must keep the denies.
func TestWhatAPersonDoesToAMembershipEndsNoDeny(t *testing.T) {
	ended := rule(sid("claims"), "member", sid("1"))
	ended.GetAdd().Until = timestamppb.New(time.Unix(1, 0))
	revoked := revocation(sid("claims"), "member", sid("1"))
	for name, req := range map[string]*picketv1.WritePermissionsRequest{
		"a revocation":                 {Changes: []*picketv1.PermissionChange{revoked}, KeepWalls: true},
		"one that sheds walls":         {Changes: []*picketv1.PermissionChange{revoked}},
		"two":                          {Changes: []*picketv1.PermissionChange{revoked, revoked}},
		"a lift":                       {Changes: []*picketv1.PermissionChange{revoked}, Lift: true},
		"a feed's removal":             {Changes: []*picketv1.PermissionChange{revoked}, Source: "hr"},
		"a feed of the same name":      {Changes: []*picketv1.PermissionChange{revoked}, Source: connect.RuleSource, ExportId: "1", SourceNote: []byte("1")},
		"an end":                       {Changes: []*picketv1.PermissionChange{ended}},
		"a revocation of the end, too": {Changes: []*picketv1.PermissionChange{ended, revoked}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOffice(t)
			_, err := s.store.WritePermissions(t.Context(), req)
			require.NoError(t, err)
			s.share("later", connect.Everyone, sid("claims"))
			require.False(t, s.reads("ana", "claim"))
			require.False(t, s.reads("ana", "audit"))
			require.False(t, s.reads("ana", "later"))

			s.setMember("claims", "1", false)
			_, err = s.tryPass(false)
			require.NoError(t, err)
			require.True(t, s.reads("ana", "later"))
		})
	}
}

func TestADomainGoesToAnotherSourceAsTheErrorSays(t *testing.T) {
	s := newOffice(t)
	s.write("", revocation(connect.DomainMark(testDomain), "member", connect.Own("staff", "domain")))
	s.config.Name = "people"
	s.restart()
	s.pass()
	require.True(t, s.reads("ana", "claim"))
}
