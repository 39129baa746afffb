package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

var (
	shareLease, allowGate, denyGate = connect.Lease("files"), connect.Own("files", "any:1"), connect.Own("files", "any:2")
	foreignGroup                    = connect.Principal("S-1-5-21-7-8-9-500")
	connectorsGroups                = []string{
		allowGate, foreignGroup, sid("claims"), sid("1"), sid("unused"), connect.Principal(testDomain), connect.Everyone,
		shareLease, connect.Lease("staff"), connect.Own("staff", "id:1"),
	}
)

// addShare connects a file that "claims", and a group of a domain that isn't connected, may read, and that "temps" is denied.
// Ana is in the first, ben in none, and cleo in the first and the last.
func (s *site) addShare() *site {
	for rid, name := range map[string]string{"1": "ana", "2": "ben", "3": "cleo"} {
		s.addAccount(rid, name)
	}
	s.setMember("claims", "1", true)
	s.setMember("claims", "3", true)
	s.setMember("temps", "3", true)
	s.pass()
	s.write(connect.NotePrefix+"files", leaseUntil(time.Now().Add(time.Hour)))
	s.write(connect.RuleSource, rule(allowGate, "member", sid("claims")), rule(allowGate, "member", foreignGroup),
		rule(allowGate, "member", connect.Own("files", "local:S-1-5-32-545")), rule(denyGate, "member", sid("temps")),
		rule("folder:files", "viewer", shareLease), rule("folder:files", "requires", shareLease),
		rule("folder:files", "requires", allowGate), rule("folder:files", "blocked", denyGate))
	s.write("", rule("doc:files/a", "parent", "folder:files"))
	require.Equal(s.t, []string{"ana"}, s.readers())
	return s
}

func leaseUntil(until time.Time) *picketv1.PermissionChange {
	change := rule(shareLease, "member", connect.Everyone)
	change.GetAdd().Until = timestamppb.New(until)
	return change
}

func (s *site) readers() (names []string) {
	for _, name := range []string{"ana", "ben", "cleo", "stranger"} {
		if s.reads(name, "files/a") {
			names = append(names, name)
		}
	}
	return names
}

// try writes with the scope lift, and keeps no walls unasked.
func (s *site) try(req *picketv1.WritePermissionsRequest, changes ...*picketv1.PermissionChange) error {
	req.Changes, req.AllowUnknown = changes, true
	_, err := s.store.WritePermissions(s.t.Context(), req)
	return err
}

func from(source string) *picketv1.WritePermissionsRequest {
	return &picketv1.WritePermissionsRequest{Source: source}
}

func TestOnlyAConnectorPutsAnybodyInItsGroups(t *testing.T) {
	s := newSite(t).addShare()
	for _, group := range connectorsGroups {
		for _, req := range []*picketv1.WritePermissionsRequest{
			from(""), from("hr"), from("connected"), {Source: connect.RuleSource, ExportId: "a feed of that name", SourceNote: []byte("1")},
		} {
			err := s.try(req, rule(group, "member", "user:ben"))
			require.Equal(t, []string{"ana"}, s.readers(), group)
			require.ErrorContains(t, err, "only picket connect", group)
		}
	}
	s.store.NoLift = true
	require.ErrorContains(t, s.try(from(connect.RuleSource), rule(allowGate, "member", "user:ben")), "only picket connect")

	s.write("", rule("group:sid:"+testDomain+"-claims", "member", "user:ben"), rule(sid("other"), memberWalls, "user:ben"))
	require.Equal(t, []string{"ana"}, s.readers())
	s.write("", rule(connect.Own("files", "local:S-1-5-32-545"), "member", "user:ben"))
	require.Equal(t, []string{"ana", "ben"}, s.readers())
}

func TestMembersFromBeforeTheUpgradeCountForNothing(t *testing.T) {
	s := newSite(t)
	s.store.Protocol = wire.RulesProtocol - 1
	for _, group := range connectorsGroups {
		s.write("", rule(group, "member", "user:stranger"), rule(group, "member", "user:ben"))
	}
	s.write("", rule("doc:own", "viewer", allowGate))
	require.True(t, s.reads("stranger", "own"), "an old entry keeps its effect")

	s.addAccount("9", "zoe")
	s.writes = 0
	_, err := s.tryPass(true)
	require.ErrorContains(t, err, "picket upgrade finalize")
	require.Zero(t, s.writes)

	s.store.Protocol = wire.RulesProtocol
	s.addShare()
}

func TestAnExportsMembersBringWallsAlone(t *testing.T) {
	s := newSite(t).addShare()
	load := func(change *picketv1.PermissionChange) {
		change.ExportedFrom = []string{connect.RuleSource}
		require.NoError(t, s.try(&picketv1.WritePermissionsRequest{Source: "imported", Exported: true}, change))
	}
	for _, group := range connectorsGroups {
		load(rule(group, "member", "user:stranger"))
		load(rule(group, "member", "user:ben"))
	}
	load(rule(sid("claims"), "member", sid("1")))
	require.Equal(t, []string{"ana"}, s.readers())
	load(rule(sid("temps"), "member", sid("1")))
	require.Empty(t, s.readers())
	s.pass()
	require.Equal(t, []string{"ana"}, s.readers())
}

func TestAPersonOpensNoConnectedFile(t *testing.T) {
	elsewhere := rule("folder:elsewhere", "viewer", "user:stranger")
	for name, changes := range map[string][]*picketv1.PermissionChange{
		"a viewer":          {rule("doc:files/a", "viewer", "user:ben"), rule("folder:files", "viewer", "user:cleo")},
		"inherit false":     {rule("doc:files/a", "viewer", connect.Everyone), rule("doc:files/a", "inherit", "false")},
		"another parent":    {elsewhere, rule("doc:files/a", "parent", "folder:elsewhere")},
		"no parent":         {rule("doc:files/a", "viewer", connect.Everyone), revocation("doc:files/a", "parent", "folder:files")},
		"the denied's gate": {revocation(denyGate, "member", sid("temps"))},
		"a way round": {
			elsewhere, rule("folder:elsewhere", "parent", "folder:files"), rule("doc:files/a", "parent", "folder:elsewhere"),
			revocation("folder:elsewhere", "parent", "folder:files"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t).addShare()
			require.NoError(t, s.try(from(""), changes...))
			require.Subset(t, []string{"ana"}, s.readers())
		})
	}
}

func TestOnlyAConnectorLiftsItsGatesUntilTheShareIsRetired(t *testing.T) {
	s := newSite(t).addShare()
	gates := []*picketv1.PermissionChange{
		revocation("folder:files", "requires", allowGate), revocation("folder:files", "blocked", denyGate), revocation("folder:files", "requires", shareLease),
	}
	for _, gate := range gates {
		require.ErrorContains(t, s.try(from(""), gate), "only picket connect")
		require.NoError(t, s.try(from("hr"), gate))
		gate.Source = "hr"
		require.ErrorContains(t, s.try(&picketv1.WritePermissionsRequest{Lift: true}, gate), "only picket connect")
		gate.Source = ""
	}
	require.Equal(t, []string{"ana"}, s.readers())

	// People's own rules stay theirs, also those that name the share's groups.
	s.write("", rule("doc:own", "requires", shareLease), rule("doc:files/a", "blocked", shareLease))
	s.write("", revocation("doc:own", "requires", shareLease), revocation("doc:files/a", "blocked", shareLease))

	require.NoError(t, s.try(from(connect.RuleSource), gates[0]))
	require.Equal(t, []string{"ana", "ben"}, s.readers())
	require.NoError(t, s.try(&picketv1.WritePermissionsRequest{Source: connect.NotePrefix + "files", SourceNote: []byte("{}")}))
	require.NoError(t, s.try(from(""), gates...))
	require.Equal(t, []string{"ana", "ben", "cleo"}, s.readers())
}

func TestOnlyAConnectorPostponesItsLease(t *testing.T) {
	s := newSite(t).addShare()
	require.NoError(t, s.try(from(""), leaseUntil(time.Unix(1, 0))))
	forever := rule(shareLease, "member", connect.Everyone)
	forever.GetAdd().NeverEnds = true
	for _, change := range []*picketv1.PermissionChange{leaseUntil(time.Now().Add(time.Minute)), forever} {
		require.ErrorContains(t, s.try(from(""), change), "only picket connect")
	}

	// A revocation takes no end along, or the lift of the membership would bring it back for ever.
	require.NoError(t, s.try(from(""), revocation(shareLease, "member", connect.Everyone)))
	s.write(connect.NotePrefix+"files", leaseUntil(time.Now().Add(time.Hour)))
	lift := func(change *picketv1.PermissionChange) {
		change.Source = connect.NotePrefix + "files"
		require.NoError(t, s.try(&picketv1.WritePermissionsRequest{Lift: true}, change))
	}
	lift(rule(shareLease, "member", connect.Everyone))
	require.Empty(t, s.readers())
	held, err := s.store.ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{OnlyHeld: true})
	require.NoError(t, err)
	require.Len(t, held.GetHeld(), 1)
	lift(held.GetHeld()[0].GetChange())
	require.Equal(t, []string{"ana"}, s.readers())
}

// The share finds the gate there, and so doesn't put it up when the file's own rules come to need it.
// From wire.MendsProtocol a question brings none, so the share does.
func TestASuspectedMovesGateOutlastsItsQuestion(t *testing.T) {
	nobody := connect.Own("files", "any:nobody")
	for _, isEarlier := range []bool{false, true} {
		for _, isProvisional := range []bool{false, true} {
			s := newSite(t)
			if isEarlier {
				s.store.Protocol = wire.MendsProtocol - 1
			}
			s.addShare().write(connect.RuleSource, rule("doc:files/old", "requires", nobody))
			copied := &picketv1.CopyRestrictions{From: "doc:files/old", To: "doc:files/a", Guessed: true, Provisional: isProvisional}
			s.write("files", &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: copied}})
			if isProvisional && !isEarlier {
				require.Equal(t, []string{"ana"}, s.readers())
				s.write(connect.RuleSource, rule("doc:files/a", "requires", nobody))
			}
			require.NoError(t, s.store.Answer(&wire.Answer{
				Release: true, Hops: []*wire.Hop{{Giver: copied.From, Taker: copied.To}}, Objects: []string{copied.To},
				Guesses: [][]byte{keys.FactKey(copied.To, keys.Requires, nobody)},
			}))
			require.Empty(t, s.readers(), "earlier: %v, provisional: %v", isEarlier, isProvisional)
		}
	}
}

// A question has brought one share's gate to another's file during an upgrade. A person then says that the two files are one.
func TestAnotherSharesGateEndsWithItsQuestion(t *testing.T) {
	s := newSite(t)
	now := s.store.Protocol
	s.store.Protocol = wire.MendsProtocol - 1
	s.addShare().write(connect.RuleSource, rule("doc:other/old", "requires", connect.Own("other", "any:nobody")))
	copied := &picketv1.CopyRestrictions{From: "doc:other/old", To: "doc:files/a", Guessed: true, Provisional: true}
	s.write("files", &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: copied}})
	require.Empty(t, s.readers())
	s.store.Protocol = now
	require.NoError(t, s.store.Answer(&wire.Answer{Hops: []*wire.Hop{{Giver: copied.From, Taker: copied.To}}, Objects: []string{copied.To}}))
	require.Equal(t, []string{"ana"}, s.readers())
}

// A feed of the share's name moves the file to a folder within the share, which a person then takes out.
func TestOnlyAPlacementByPathShedsNoGate(t *testing.T) {
	for _, source := range []string{"files", keys.FolderSource} {
		s := newSite(t).addShare()
		s.write(source, rule("doc:files/b", "parent", "folder:files"))
		s.write("", rule("folder:elsewhere", "viewer", "user:stranger"), rule("folder:elsewhere", "parent", "folder:files"))
		s.write(source, rule("doc:files/b", "parent", "folder:elsewhere"))
		require.NoError(t, s.try(from(""), revocation("folder:elsewhere", "parent", "folder:files")))
		require.False(t, s.reads("stranger", "files/b"), source)
	}
}

func TestRetiringASourceNeedsTheScopeLift(t *testing.T) {
	s := newSite(t).addShare()
	s.store.NoLift = true
	require.ErrorContains(t, s.try(&picketv1.WritePermissionsRequest{Source: connect.NotePrefix + "files", SourceNote: []byte("{}")}), "scope lift")
	s.store.NoLift = false
	require.ErrorContains(t, s.try(from(""), revocation("folder:files", "requires", allowGate)), "only picket connect")
}

func TestAnOlderFeedOfTheConnectorsNameKeepsItsOwnGroups(t *testing.T) {
	s := newSite(t)
	s.store.Protocol = wire.RulesProtocol - 1
	s.write(connect.RuleSource, rule("group:temps", "member", "user:ben"))
	s.write("", rule("doc:own", "viewer", "user:ben"), rule("doc:own", "blocked", "group:temps"))
	s.store.Protocol = wire.RulesProtocol
	require.NoError(t, s.try(from(""), revocation("group:temps", "member", "user:ben")))
	require.True(t, s.reads("ben", "own"))
}

func TestAConnectorsFirstWriteReadsNobodysGroups(t *testing.T) {
	s := newSite(t)
	const members = 500
	for i := range members {
		s.write("", rule("group:staff", "member", fmt.Sprint("user:", i)))
	}
	s.store.Reads = 0
	s.write(connect.RuleSource, rule(allowGate, "member", sid("claims")))
	require.Less(t, s.store.Reads, members)
}
