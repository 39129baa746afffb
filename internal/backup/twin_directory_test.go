package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/adapters/scim"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// This twin's judge is a cluster that has lost nothing. It gets every write that the old cluster or the restored one has
// acknowledged, and after the catch-up the restored one may show nobody more than it does.

// An office is a site with the real SCIM endpoint and importer before it.
type office struct {
	*site
	// ids has the directory's id of each user and group, by a label that outlasts its names.
	ids map[string]string
}

func newOffice(t *testing.T) office { return office{newSite(t), map[string]string{}} }

// restored shares the ids, as the directory goes on with those that it has.
func (o office) restored() office { return office{o.site.restored(), o.ids} }

// directoryStore is a site as SCIM reaches it.
type directoryStore struct{ *site }

func (d directoryStore) Read(_ context.Context, req *wire.GetRequest) ([]*wire.Op, error) {
	return d.permissions.Read(req).Ops, nil
}

func (d directoryStore) Write(_ context.Context, changes []*picketv1.PermissionChange, records []*wire.RawWrite_Entry) (err error) {
	req := &picketv1.WritePermissionsRequest{Changes: changes, Source: scim.Source, AllowUnknown: true}
	d.edit(true, func() { _, err = d.permissions.WriteWithRecords(req, &wire.RawWrite{Entries: records}) })
	return err
}

func (directoryStore) BeginListing(context.Context) error { return nil }

func (d directoryStore) Spellings(_ context.Context, name string, _ bool) (found []string, _ error) {
	for _, op := range d.permissions.Keys(keys.NewSet(keys.Seen)) {
		if known := string(keys.Name(op.Key)); known != name && keys.Folded(known) == keys.Folded(name) {
			found = append(found, known)
		}
	}
	return found, nil
}

// provision sends a request about a label, such as "Users/ana", and reports whether that was acknowledged.
func (o office) provision(method, label, body string) bool {
	path, _, _ := strings.Cut(label, "/")
	if method != "POST" {
		path += "/" + o.ids[label]
	}
	resp := httptest.NewRecorder()
	req := httptest.NewRequestWithContext(o.t.Context(), method, credential.SCIMPath+"/"+path, strings.NewReader(body))
	scim.Handler(directoryStore{o.site}, "").ServeHTTP(resp, req)
	var made struct{ ID string }
	if method == "POST" && json.Unmarshal(resp.Body.Bytes(), &made) == nil && made.ID != "" {
		o.ids[label] = made.ID
	}
	return resp.Code < 300
}

func (o office) patch(label, op, path, value string) bool {
	return o.provision("PATCH", label, fmt.Sprintf(`{"Operations": [{"op": %q, "path": %q, "value": %s}]}`, op, path, value))
}

func (o office) members(group, op, user string) bool {
	return o.provision("GET", user, "") && o.patch(group, op, "members", fmt.Sprintf(`[{"value": %q}]`, o.ids[user]))
}

// write takes rows of CSV, of which those that begin with "-" are removals.
func (o office) write(source string, rows ...string) bool {
	for _, row := range rows {
		row, remove := strings.CutPrefix(row, "-")
		set := &rules.Set{}
		require.NoError(o.t, set.ReadCSV("row", strings.NewReader(row), nil))
		change := rules.Step{Rule: set.Sorted()[0], Remove: remove}.Change()
		o.edit(true, func() {
			req := &picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true, Changes: []*picketv1.PermissionChange{change}}
			_, err := o.permissions.WritePermissions(o.t.Context(), req)
			require.NoError(o.t, err)
		})
	}
	return true
}

// sync loads an export of HR's, which is dated some days into a past month.
func (o office) sync(day int, rows ...string) (err error) {
	file := filepath.Join(o.t.TempDir(), "hr.csv")
	require.NoError(o.t, os.WriteFile(file, []byte("object,relation,subject\n"+strings.Join(rows, "\n")+"\nfolder:end,viewer,group:end\n"), 0o600))
	require.NoError(o.t, os.Chtimes(file, movedOn(day), movedOn(day)))
	o.edit(true, func() {
		options := importer.SyncOptions{Source: "hr", AllowUnknown: true, MaxRemovals: new(never)}
		_, err = importer.Sync(o.t.Context(), (&history{site: o.site}).newClient(never), []string{file}, options)
	})
	return err
}

// A recovery is one way in which a restored site gets the old one's restrictions.
type recovery string

const fromDisks, fromArchive, toATime recovery = "from disks", "from an archive", "to a time"

// catchUp applies the list without its checks, which is all that an operator in a hurry does, and returns its lines.
func (o office) catchUp(old office, how recovery, without ...kind) (lines []string) {
	var l *lister
	if o.origin.Earlier = how == toATime; how == fromDisks {
		l, _ = o.listFrom(old.site)
	} else {
		l, _ = o.listLater(old.archived, o.origin.Backup.pair())
	}
	list := slices.DeleteFunc(l.list, func(r restriction) bool { return r.Kind == kindCheck || slices.Contains(without, r.Kind) })
	for _, r := range list {
		lines = append(lines, "  "+r.Says)
	}
	require.Empty(o.t, o.apply(list, true))
	return lines
}

func (o office) reads(user, doc string) bool {
	return o.permissions.Rules().Reads(user, doc, time.Now().UnixMicro())
}

// readings returns each "user document" that is allowed, of all the names that the site has seen.
func (o office) readings() (allowed []string) {
	stored := o.permissions.Rules()
	for _, op := range o.permissions.Keys(keys.NewSet(keys.Seen)) {
		for _, doc := range numberedNames("doc:d", 4) {
			if user := string(keys.Name(op.Key)); strings.HasPrefix(user, "user:") && stored.Reads(user, doc, time.Now().UnixMicro()) {
				allowed = append(allowed, user+" "+doc)
			}
		}
	}
	return allowed
}

// Monday is backed up. Tuesday's export opens something, and Wednesday's closes it again. Only Tuesday's survives the site.
func TestAnEarlierExportThatIsLoadedBeforeACatchUpOpensNothing(t *testing.T) {
	const granted, raised = "doc:d0,viewer,user:ana", "doc:d0,level,2"
	for name, c := range map[string]struct{ closed, open []string }{
		"a member":    {[]string{"doc:d0,viewer,group:g"}, []string{"doc:d0,viewer,group:g", "group:g,member,user:ana"}},
		"a viewer":    {nil, []string{granted}},
		"a clearance": {[]string{granted, raised, "user:ana,level,1"}, []string{granted, raised, "user:ana,level,2"}},
		"a folder": {
			[]string{"folder:open,viewer,user:ana", "doc:d0,parent,folder:closed"}, []string{"folder:open,viewer,user:ana", "doc:d0,parent,folder:open"},
		},
	} {
		for _, how := range []recovery{fromDisks, fromArchive} {
			for _, tuesday := range []string{"was loaded there", "never came there", "is a copy"} {
				t.Run(fmt.Sprint(name, " ", how, " ", tuesday), func(t *testing.T) {
					old, day := newOffice(t), 2
					require.NoError(t, old.sync(1, c.closed...))
					restored := old.restored()
					if tuesday != "never came there" {
						require.NoError(t, old.sync(2, c.open...))
					}
					wednesday := append([]string{"doc:d1,viewer,user:cy"}, c.closed...)
					require.NoError(t, old.sync(3, wednesday...))
					if tuesday == "is a copy" {
						day = 9
					}
					require.NoError(t, restored.sync(day, c.open...))
					require.True(t, restored.reads("user:ana", "doc:d0"))

					restored.catchUp(old, how)
					require.False(t, restored.reads("user:ana", "doc:d0"))
					require.Error(t, restored.sync(day, c.open...), "Tuesday's export is stale")
					require.NoError(t, restored.sync(3, wednesday...))
					require.Equal(t, []string{"user:cy doc:d1"}, restored.readings())
				})
			}
		}
	}
}

func TestALaterExportThatIsLoadedBeforeACatchUpLosesNothing(t *testing.T) {
	const ana, ben, cy = "doc:d0,viewer,user:ana", "doc:d0,viewer,user:ben", "doc:d0,viewer,user:cy"
	for _, how := range []recovery{fromDisks, fromArchive} {
		old := newOffice(t)
		require.NoError(t, old.sync(1, ben))
		restored := old.restored()
		require.NoError(t, old.sync(2, ana, ben))
		require.NoError(t, old.sync(3, ben, "doc:d1,viewer,group:g"))
		require.NoError(t, restored.sync(4, ana, ben, cy))
		restored.write(keys.ByHand, "doc:d0,viewer,user:dee")
		restored.write("app", "doc:d0,viewer,user:eve")
		restored.catchUp(old, how)
		require.Len(t, restored.readings(), 5)
	}
}

// An application has no files to tell by. Its queue is replayed here, and has lost its end.
func TestWhatBothClustersHaveWrittenGoesTheStricterWay(t *testing.T) {
	const grant, wall = "doc:d0,viewer,user:ana", "doc:d1,blocked,user:ana"
	for _, how := range []recovery{fromDisks, fromArchive} {
		for _, source := range []string{"app", keys.ByHand} {
			old := newOffice(t)
			old.write(source, "doc:d1,viewer,user:ana", wall)
			restored := old.restored()
			old.write(source, grant, "-"+wall, "-"+grant, wall)
			restored.write(source, grant, "-"+wall)
			require.Len(t, restored.readings(), 2)
			restored.catchUp(old, how)
			require.Empty(t, restored.readings(), "%s, %s", how, source)
		}
	}
}

// The operator deletes the line that revokes a membership, and keeps the directory's records.
func TestTheDirectoryFindsAMembershipThatAListHasLeftStanding(t *testing.T) {
	old := newOffice(t)
	old.provision("POST", "Users/ana", `{"userName": "ana"}`)
	old.provision("POST", "Groups/team", `{"displayName": "team"}`)
	old.members("Groups/team", "add", "Users/ana")
	old.write(keys.ByHand, "doc:d0,viewer,group:team")
	restored := old.restored()
	old.members("Groups/team", "remove", "Users/ana")
	restored.catchUp(old, fromDisks, kindRemove)
	require.True(t, restored.reads("user:ana", "doc:d0"))
	require.True(t, restored.provision("DELETE", "Groups/team", ""))
	require.False(t, restored.reads("user:ana", "doc:d0"))
}

// withTeam returns a site whose directory has ana in a team, and its restored backup.
func withTeam(t *testing.T, isMember bool) (old, restored office) {
	old = newOffice(t)
	old.provision("POST", "Users/ana", `{"userName": "ana"}`)
	old.provision("POST", "Groups/team", `{"displayName": "team"}`)
	if isMember {
		old.members("Groups/team", "add", "Users/ana")
	}
	return old, old.restored()
}

// She has left the team since the restored time, and may have joined it only after that.
func TestARenamedMemberWhoIsPutBackIsBehindHerGroupsWalls(t *testing.T) {
	for _, wasMember := range []bool{true, false} {
		old, restored := withTeam(t, wasMember)
		old.members("Groups/team", "add", "Users/ana")
		old.members("Groups/team", "remove", "Users/ana")
		restored.catchUp(old, toATime)
		restored.patch("Users/ana", "replace", "userName", `"anna"`)
		restored.members("Groups/team", "add", "Users/ana")
		restored.write(keys.ByHand, "doc:d0,viewer,user:anna", "doc:d1,viewer,user:anna", "doc:d0,blocked,group:team")
		require.Equal(t, []string{"user:anna doc:d1"}, restored.readings())
	}
}

func TestADeletedUsersMembershipKeepsNoGroupFromBeingDeleted(t *testing.T) {
	old, restored := withTeam(t, false)
	old.members("Groups/team", "add", "Users/ana")
	restored.provision("DELETE", "Users/ana", "")
	restored.catchUp(old, fromDisks)
	restored.patch("Groups/team", "replace", "members", "[]")
	members := restored.permissions.Read(&wire.GetRequest{Prefixes: [][]byte{keys.Directory.Key("m/")}}).Ops
	require.Empty(t, members, "the deletion would wait for those for ever")
	require.True(t, restored.provision("DELETE", "Groups/team", ""))
}

// A staff is the truth at the directory: the present name of each label.
type staff struct {
	r     *rand.Rand
	names map[string]string
	made  int
}

// A staffStep is one request, which reports whether it was acknowledged.
type staffStep struct {
	says string
	send func(office) bool
	// names is the staff's if it was.
	names map[string]string
}

func (s *staff) pick(kind string) (label, name string) {
	labels := slices.DeleteFunc(sortedNames(s.names), func(label string) bool { return !strings.HasPrefix(label, kind) })
	if len(labels) == 0 {
		return kind + "/none", "none"
	}
	label = pickOne(s.r, labels)
	return label, s.names[label]
}

func (s *staff) next(what string) staffStep {
	user, userName := s.pick("Users")
	group, groupName := s.pick("Groups")
	doc, names := pickOne(s.r, numberedNames("doc:d", 4)), maps.Clone(s.names)
	s.made++
	fresh := fmt.Sprint("N", s.made)
	step := func(send func(office) bool, words ...string) staffStep {
		return staffStep{what + " " + strings.Join(words, " "), send, names}
	}
	row := func(source, row string) staffStep {
		return step(func(o office) bool { return o.write(source, row) }, row)
	}
	switch what {
	case "hire":
		names["Users/"+fresh] = fresh
		return step(func(o office) bool { return o.provision("POST", "Users/"+fresh, `{"userName": "`+fresh+`"}`) }, fresh)
	case "found":
		names["Groups/"+fresh] = fresh
		return step(func(o office) bool { return o.provision("POST", "Groups/"+fresh, `{"displayName": "`+fresh+`"}`) }, fresh)
	case "add", "remove":
		return step(func(o office) bool { return o.members(group, what, user) }, userName, groupName)
	case "empty":
		return step(func(o office) bool { return o.patch(group, "replace", "members", "[]") }, groupName)
	case "rename":
		names[user] = fresh
		return step(func(o office) bool { return o.patch(user, "replace", "userName", `"`+fresh+`"`) }, userName, fresh)
	case "rename group":
		names[group] = fresh
		return step(func(o office) bool { return o.patch(group, "replace", "displayName", `"`+fresh+`"`) }, groupName, fresh)
	case "deactivate":
		return step(func(o office) bool { return o.patch(user, "replace", "active", "false") }, userName)
	case "dismiss":
		delete(names, user)
		return step(func(o office) bool { return o.provision("DELETE", user, "") }, userName)
	case "dissolve":
		delete(names, group)
		return step(func(o office) bool { return o.provision("DELETE", group, "") }, groupName)
	case "grant group":
		return row(keys.ByHand, doc+",viewer,group:"+groupName)
	case "grant spelling":
		return row("claims", doc+",viewer,user:"+strings.ToLower(userName))
	case "wall group":
		return row(keys.ByHand, doc+",blocked,group:"+groupName)
	default:
		return row(keys.ByHand, doc+",blocked,user:"+userName)
	}
}

func TestARecoveredDirectoryShowsNoMoreThanOneThatLostNothing(t *testing.T) {
	for _, how := range []recovery{fromDisks, fromArchive, toATime} {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			shown := 0
			for seed := range *twinSeeds * 20 {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { shown += runStaff(t, seed, how) })
			}
			require.Greater(t, shown, int(*twinSeeds)*20, "hiding everything is no answer")
		})
	}
}

// runStaff returns how many readings are allowed in the end.
func runStaff(t *testing.T, seed uint64, how recovery) int {
	s, whole, old := &staff{r: rand.New(rand.NewPCG(seed, 9)), names: map[string]string{}}, newOffice(t), newOffice(t)
	var log []string
	send := func(to office, what string) {
		if step := s.next(what); step.send(to) {
			require.True(t, step.send(whole), "%s\n%s", strings.Join(log, "\n"), step.says)
			log, s.names = append(log, step.says), step.names
		}
	}
	some := []string{
		"hire", "found", "add", "add", "add", "add", "remove", "remove", "remove", "empty", "rename", "rename", "rename", "rename group",
		"deactivate", "dismiss", "dissolve", "grant group", "grant spelling", "grant spelling", "wall group", "wall user",
	}
	for _, what := range strings.Split("hire,hire,found,found,add,add,add,add,grant group,grant group,grant group,grant spelling", ",") {
		send(old, what)
	}
	restored := old.restored()
	log = append(log, "BACKUP")
	for range 1 + s.r.IntN(5) {
		send(old, pickOne(s.r, some))
	}
	log = append(log, "LOSS")
	for i := s.r.IntN(4); i > 0 && how != toATime; i-- {
		send(restored, pickOne(s.r, some))
	}
	log = slices.Concat(log, []string{"CATCH-UP"}, restored.catchUp(old, how))
	for range 10 {
		require.Subset(t, whole.readings(), restored.readings(), strings.Join(log, "\n"))
		send(restored, pickOne(s.r, some))
	}
	return len(restored.readings())
}
