package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
)

// permitUntil adds a viewer or a member that ends.
func (s session) permitUntil(line string, until time.Time) string {
	s.t.Helper()
	req := changes(line)
	req.Changes[0].GetAdd().Until = timestamppb.New(until)
	saved, err := s.WritePermissions(s.ctx(), req)
	require.NoError(s.t, err)
	return saved.GetToken()
}

// requireReaders asks in every way who may read some documents, each of which has its id as its text.
func requireReaders(t *testing.T, c *rig.Cluster, ids []string, want map[string][]string) {
	t.Helper()
	s := open(t, c)
	tokens := []string{s.permit("doc:x viewer user:x"), s.put(doc("x", "x"))}
	for _, id := range ids {
		listed := strings.Fields(mustRun(t, "who-can", "--dir", c.Dir, "--doc", id))
		for user, readable := range want {
			require.Equal(t, slices.Contains(readable, id), s.explain(user, id, "").GetAllowed(), "%s, %s", user, id)
			require.Equal(t, slices.Contains(readable, id), slices.Contains(listed, user), "%s, %s", user, id)
		}
	}
	for user, readable := range want {
		require.Equal(t, readable, provisioner{session: s}.reads(user, ids...), user)
		require.Equal(t, readable, s.texts(user, tokens...), user)
	}
}

func TestLimitsHoldEverywhereAndOutlastExportAndBackup(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	ids := []string{"bid", "claim", "health", "pay"}
	load := func(s session) {
		for _, id := range ids {
			s.put(doc(id, id))
		}
	}
	load(s)
	s.permit("folder:all viewer group:staff", "group:staff member user:ana", "group:staff member user:hal", "group:nurses member user:ana",
		"doc:claim parent folder:all", "doc:health parent folder:all", "folder:hr parent folder:all", "doc:pay parent folder:hr",
		"folder:hr viewer user:hal", "doc:bid viewer user:carl", "doc:bid blocked group:staff")
	mustRun(t, "grant", "--dir", c.Dir, "folder:hr", "inherit", "false")
	require.Contains(t, mustRun(t, "grant", "--dir", c.Dir, "--preview", "doc:health", "requires", "group:nurses"), "hal")
	mustRun(t, "grant", "--dir", c.Dir, "doc:health", "requires", "group:nurses")
	mustRun(t, "grant", "--dir", c.Dir, "group:staff", "member", "user:carl", "--until", "2100-01-01")
	mustRun(t, "grant", "--dir", c.Dir, "folder:hr", "viewer", "user:dora", "--until", "2100-01-01")
	want := map[string][]string{"ana": {"claim", "health"}, "hal": {"claim", "pay"}, "carl": {"claim"}, "dora": {"pay"}}
	requireReaders(t, c, ids, want)
	within := everything("hal")
	within.Within = &pb.Within{Folders: []string{"all"}}
	require.Equal(t, []string{"claim", "pay"}, textsOf(s.search(within)))
	earlier := s.search(everything("dora")).GetSnapshot()

	t.Log("the grants end at their time, with no write")
	end := time.Now().Add(time.Second).Truncate(time.Microsecond)
	s.permitUntil("group:staff member user:carl", end)
	token := s.permitUntil("folder:hr viewer user:dora", end)
	for hasEnded := false; !hasEnded; {
		for _, user := range []string{"carl", "dora"} {
			found := s.search(everything(user), token)
			hasEnded = !s.decode(found.GetSnapshot()).GetTime().AsTime().Before(end)
			require.Equal(t, hasEnded, len(found.GetResults()) == 0)
		}
	}
	s.permit("group:staff member user:carl", "folder:hr viewer user:dora")
	want["carl"], want["dora"] = nil, nil // carl keeps the wall of the staff
	requireReaders(t, c, ids, want)
	require.True(t, s.explain("dora", "pay", earlier).GetAllowed())
	for asked, why := range map[[2]string]string{
		{"dora", "pay"}: "was a viewer of folder:hr until", {"carl", "claim"}: "was a member of group:staff until",
		{"ana", "pay"}: "folder:hr has inherit false", {"hal", "health"}: "doc:health requires group:nurses",
	} {
		require.Contains(t, s.explain(asked[0], asked[1], "").GetDenials()[0].GetMessage(), why)
	}
	mustRun(t, "audit", "verify", "--dir", c.Dir)

	export, backup := mustRun(t, "export", "--dir", c.Dir), filepath.Join(t.TempDir(), "backup")
	picketFails(t, "viewer and member only", "grant", "--dir", c.Dir, "doc:bid", "blocked", "user:ana", "--until", "2100-01-01")
	picketFails(t, "could be", "grant", "--dir", c.Dir, "doc:bid", "viewer", "user:dora", "--until", "03/04/2100")
	picketFails(t, "not a date", "grant", "--dir", c.Dir, "doc:bid", "viewer", "user:dora", "--until", "")
	_, err := s.WritePermissions(s.ctx(), changes("doc:bid requires group:nruses"))
	refused(t, err, connect.CodeNotFound, "nruses")
	require.Equal(t, export, mustRun(t, "export", "--dir", c.Dir))
	mustRun(t, "backup", "--dir", c.Dir, backup)
	mustRun(t, "grant", "--dir", c.Dir, "folder:hr", "viewer", "user:dora", "--never-ends")
	s.sees("dora", "pay", true, s.allWrites())

	t.Run("from its backup", func(t *testing.T) {
		c, _ := restoredFrom(t, backup)
		serveAgain(t, c)
		requireReaders(t, c, ids, want)
	})
	t.Run("from its export", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		mustRun(t, "sync", "--dir", c.Dir, inputFile(t, "export.csv", export))
		load(open(t, c))
		requireReaders(t, c, ids, want)
		require.Equal(t, export, mustRun(t, "export", "--dir", c.Dir))
	})
}

func TestADirectoryLiftsNoEnd(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	p := provisioner{s, c.URL(0) + "/scim/v2", strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))}
	carl, ana := p.user("carl"), p.user("ana")
	group := "/Groups/" + p.group("Temps", carl, ana)
	s.put(doc("a", "a"))
	s.permit("doc:a viewer group:Temps")
	p.patch(group, `{"op": "replace", "path": "displayName", "value": "Contractors"}`)
	require.Equal(t, []string{"a"}, p.reads("carl", "a"))
	s.permitUntil("group:Contractors member user:carl", time.Now().Add(-time.Hour))
	require.Empty(t, p.reads("carl", "a"))
	for _, op := range []string{"add", "remove", "add"} {
		p.patch(group, `{"op": %q, "path": "members", "value": %s}`, op, listOf(carl))
		require.Empty(t, p.reads("carl", "a"), op)
	}
	p.patch("/Users/"+carl, `{"op": "replace", "path": "userName", "value": "karl"}`)
	require.Empty(t, p.reads("karl", "a"))
	require.Equal(t, []string{"a"}, p.reads("ana", "a"))
}

func TestLimitsFollowMovedFiles(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	root := filepath.Join(t.TempDir(), "share")
	for name, text := range map[string]string{
		"hr/pay.txt": "Quill earns ninety thousand a year as a senior adjuster.", "hr/leave.txt": "Hollis is on leave for the whole of the spring.",
		"medical/scan.txt": "The scan of the claimant shows an old fracture.", "open/menu.txt": "The canteen serves soup on every working day.",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
	}
	move := func(from, to string) {
		require.NoError(t, os.Rename(filepath.Join(root, from), filepath.Join(root, to)))
		mustRun(t, "import", "--dir", c.Dir, "--folders", root)
	}
	mustRun(t, "import", "--dir", c.Dir, "--folders", root)
	s.permit("folder:share viewer user:ana", "folder:share viewer user:nina", "folder:share/hr inherit false", "folder:share/hr viewer user:hal",
		"group:nurses member user:nina", "folder:share/medical requires group:nurses")
	reads := provisioner{session: s}.reads

	move("hr/pay.txt", "hr/salary.txt")
	require.Len(t, reads("hal", "share/hr/salary.txt"), 1)
	move("hr", "people")
	s.permit("folder:share/people viewer user:hal")
	require.Len(t, reads("hal", "share/people/salary.txt", "share/people/leave.txt"), 2)
	move("people/salary.txt", "open/salary.txt")
	move("medical/scan.txt", "open/scan.txt")
	all := []string{"share/open/menu.txt", "share/open/salary.txt", "share/open/scan.txt", "share/people/leave.txt"}
	require.Equal(t, all[:1], reads("ana", all...))
	require.Equal(t, []string{all[0], all[2]}, reads("nina", all...))
	move("open/salary.txt", "people/salary.txt")
	require.Len(t, reads("hal", "share/people/salary.txt"), 1)

	t.Log("a sentence moves")
	require.NoError(t, os.WriteFile(filepath.Join(root, "people/leave.txt"), []byte("Nobody is away."), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(root, "open/news.txt"), []byte("Good day. Hollis is on leave for the whole of the spring."), 0o600))
	mustRun(t, "import", "--dir", c.Dir, "--folders", root)
	require.Empty(t, reads("ana", "share/open/news.txt"))
	require.Contains(t, mustRun(t, "review", "--dir", c.Dir), "inherit false")
	mustRun(t, "review", "--dir", c.Dir, "--release", "doc:share/open/news.txt")
	require.Len(t, reads("ana", "share/open/news.txt"), 1)
}

func TestAnAuthoritativeSyncLiftsOnlyItsOwnAndOnlyByAWholeCurrentFile(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	const header, timed, silent = "object,relation,subject,until", "doc:a,viewer,user:carl,2020-01-01T00:00:00Z", "doc:a,viewer,user:carl,"
	own := []string{"doc:a,blocked,user:ana,", "doc:a,level,2,", "doc:a,requires,group:g,", "doc:a,inherit,false,", timed}
	stays := []string{"doc:b,blocked,user:ana,", "user:ben,suspended,true,"}
	grants := []string{"group:g,member,user:ben,", "doc:a,viewer,user:ana,", "doc:b,viewer,user:ana,"}
	const lastWall = "doc:b,blocked,user:carl,"
	args := func(rows []string, flags ...string) []string {
		file := inputFile(t, "sharepoint.csv", slices.Concat([]string{header}, rows, []string{""})...)
		return slices.Concat([]string{"sync", "--dir", c.Dir, "--source", "sharepoint", file}, flags)
	}
	first := slices.Concat([]string{silent, "doc:b,viewer,user:old,"}, grants, []string{lastWall})
	mustRun(t, args(first, "--authoritative")...)
	mustRun(t, args(slices.Concat(own, stays, grants, []string{lastWall}), "--authoritative")...)
	s.permit("doc:b blocked user:ana")
	whole := exportedRows(t, c)

	picketFails(t, "stale", args(first, "--authoritative")...)
	require.Equal(t, whole, exportedRows(t, c))
	require.Contains(t, mustRun(t, args(slices.Concat(own, stays, grants), "--authoritative")...), "pass --complete")
	require.Equal(t, whole, exportedRows(t, c))
	next := slices.Concat([]string{silent}, grants, []string{lastWall})
	require.Contains(t, mustRun(t, args(next)...), "Held back")
	require.Equal(t, whole, exportedRows(t, c))
	picketFails(t, "--max-removals 5", args(next, "--authoritative", "--max-removals", "4")...)
	require.Contains(t, mustRun(t, args(next, "--authoritative", "--dry-run")...), "5 to remove")
	require.Equal(t, whole, exportedRows(t, c))

	require.Contains(t, mustRun(t, args(next, "--authoritative")...), "5 removed")
	for _, row := range slices.Concat(next, stays) {
		require.Contains(t, exportedRows(t, c), strings.TrimSuffix(row, ","))
	}
	require.Len(t, exportedRows(t, c), len(whole)-4)
	mustRun(t, args(next[:len(next)-1], "--authoritative", "--complete")...)
	require.Len(t, exportedRows(t, c), len(whole)-5)
}

func TestAnAuthoritativeFileWithoutTheColumnLiftsNoEnd(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.put(doc("a", "flood"))
	sync := func(rows ...string) string {
		return mustRun(t, "sync", "--dir", c.Dir, "--authoritative", "--complete", inputFile(t, "acl.csv", append(rows, "")...))
	}
	sync("object,relation,subject,until", "doc:a,viewer,user:carl,2020-01-01")
	require.Contains(t, sync("object,relation,subject", "doc:a,viewer,user:carl"), "no column until")
	require.Nil(t, s.get("carl", "a"))
	sync("object,relation,subject,until", "doc:a,viewer,user:carl,")
	require.NotNil(t, s.get("carl", "a"))
}

func TestNoPageOfAListingHasAGrantWithoutItsEnd(t *testing.T) {
	_, s := start(t, smallClusterWith(cluster.Embedding{}))
	long, until := strings.Repeat("x", 200), timestamppb.New(time.Unix(1e9, 0))
	for _, format := range []string{"folder:wide viewer user:%d" + long, "doc:%d" + long + " viewer user:ana", "group:%d" + long + " member user:ana"} {
		req := changes(each(10_000, format)...)
		for _, change := range req.Changes {
			change.GetAdd().Until = until
		}
		_, err := s.WritePermissions(s.ctx(), req)
		require.NoError(t, err)
	}
	pages, grants := 0, 0
	for req := (&pb.ListPermissionsRequest{}); pages == 0 || req.PageToken != ""; pages++ {
		page, err := importer.Over(s.Client).ListPermissions(s.ctx(), req)
		require.NoError(t, err)
		for _, change := range page.GetPermissions() {
			require.Equal(t, until.GetSeconds(), change.GetAdd().GetUntil().GetSeconds())
		}
		grants, req.PageToken = grants+len(page.GetPermissions()), page.GetNextPageToken()
	}
	require.Equal(t, 30_000, grants)
	require.Greater(t, pages, 6)
}
