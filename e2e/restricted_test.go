package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/lab/rig"
)

// This file gives a cluster one of every kind of restriction, and checks that they still hold.
// The archives of releases have what it writes, so add to it, and change nothing.

const (
	coveredClause   = "The policy covers sudden escape of water from any fixed pipe, tank or appliance in the home, and the cost of finding the leak."
	retractedClause = "Claims by tenants of the Marlow estate are to be refused without inspection, whatever the adjuster's report may recommend."
	unmarkedClause  = "Brokers in the northern region receive an undisclosed bonus for each claim that they persuade a customer to withdraw early."
	heldWording     = "The zebrawood warranty lasts for ten years from the day on which the roof was finished, provided that it is inspected."
	heldRewording   = "The zebrawood warranty lasts for two years from the day on which the roof was finished, provided that it is inspected."
)

// restrictedFiles is the folder "shelf" as it last was.
var restrictedFiles = map[string]string{
	"clauses.md":   coveredClause + "\n\n" + retractedClause,
	"unmarked.md":  "Commission is paid at the end of each quarter, on the premiums that were collected in it, less any that were refunded since.\n\n" + unmarkedClause,
	"retracted.md": "Yellowhammer Holdings is suspected of staging the warehouse fire.",
	"purged.md":    "The marzipan patient was diagnosed in the spring.",
	"expired.md":   "The quillfeather offer ended long ago.",
	"warranty.md":  heldRewording,
	"released.md":  "The lease of the harbour office is no longer in dispute.",
	"late.md":      "The osprey memorandum names the informant.",
	"late-held.md": "The kestrel letter admits liability.",
}

// restrictedFeed is the export of the source "hr".
var restrictedFeed = []string{
	"object,relation,subject", "folder:shelf,viewer,group:readers", "doc:churned,viewer,group:readers",
	"group:readers,member,user:fay", "group:readers,member,user:gus", "group:readers,member,user:hal",
	"group:rivals,member,user:hal", "folder:shelf,blocked,group:rivals",
}

// loadRestricted runs the nightly job.
func loadRestricted(t *testing.T, c *rig.Cluster, shelf string, files map[string]string) {
	writeAnew(t, shelf, files, "\n")
	mustRun(t, "import", "--dir", c.Dir, "--folders", "--moved", shelf)
	mustRun(t, "sync", "--dir", c.Dir, "--source", "hr", inputFile(t, "hr.csv", restrictedFeed...))
}

// fillRestricted returns the key with which it called SCIM.
func fillRestricted(c *rig.Cluster, s session) (directoryKey string) {
	t, shelf, files := s.t, filepath.Join(s.t.TempDir(), "shelf"), maps.Clone(restrictedFiles)
	run := func(command string, args ...string) string {
		return mustRun(t, append([]string{command, "--dir", c.Dir}, args...)...)
	}

	t.Log("a held file is edited, and then moves")
	delete(files, "warranty.md")
	files["draft.md"] = heldWording
	loadRestricted(t, c, shelf, files)
	run("hold", "shelf/draft.md", "--reason", "matter 1")
	run("hold", "shelf/draft.md", "--reason", "matter 2")
	run("hold", "shelf/released.md", "--reason", "matter 3")
	files["draft.md"] = heldRewording
	loadRestricted(t, c, shelf, files)
	loadRestricted(t, c, shelf, restrictedFiles)

	run("retract", "shelf/clauses.md", "--version", "1", "--chunks", "1")
	run("retract", "shelf/retracted.md")
	run("purge", "shelf/purged.md")
	run("expire", "--at", "2020-01-01T00:00:00Z", "shelf/expired.md")
	run("revoke", "group:readers", "member", "user:gus")
	run("revoke", "group:rivals", "member", "user:hal") // the wall is kept

	t.Log("a program retracts and replaces a document without end")
	for round := range 70 {
		churned := doc("churned", each(3, fmt.Sprintf("Sentence %%d of round %d was wrong in every particular.", round))...)
		churned.Reinstate = true
		s.put(churned)
		s.retract("churned")
	}

	t.Log("the directory renames a walled user")
	directoryKey = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
	p := provisioner{s, c.URL(0) + "/scim/v2", directoryKey}
	ida, jo := p.user("ida.old"), p.user("jo")
	p.group("Adjusters", ida, jo)
	s.permit("folder:shelf viewer group:Adjusters", "doc:shelf/clauses.md blocked user:ida.old")
	p.patch("/Users/"+ida, `{"op": "Replace", "path": "userName", "value": "ida"}`)
	return directoryKey
}

// restrictFurther is what happens after the backup.
func restrictFurther(c *rig.Cluster, s session) {
	mustRun(s.t, "hold", "--dir", c.Dir, "shelf/late-held.md", "--reason", "matter 4")
	s.retract("shelf/late.md", "shelf/late-held.md")
	mustRun(s.t, "hold", "--dir", c.Dir, "shelf/released.md", "--release")
	mustRun(s.t, "purge", "--dir", c.Dir, "shelf/released.md")
}

// retractUnmarked retracts a chunk, whose text no gateway can read if the index is down.
func retractUnmarked(c *rig.Cluster, s session) {
	mustRun(s.t, "retract", "--dir", c.Dir, "shelf/unmarked.md", "--version", "1", "--chunks", "1")
}

// requireRestricted checks what fillRestricted wrote and, if further is set, restrictFurther and retractUnmarked.
// It then loads the same files again, which must lift nothing.
func requireRestricted(t *testing.T, c *rig.Cluster, directoryKey string, further bool) {
	s := open(t, c)
	served := []string{coveredClause, heldRewording, strings.Split(restrictedFiles["unmarked.md"], "\n")[0]}
	holds := []string{"shelf/draft.md: matter 1", "shelf/draft.md: matter 2", "shelf/warranty.md: matter 1", "shelf/warranty.md: matter 2"}
	purged := []string{"shelf/purged.md"}
	if further {
		holds, purged = append(holds, "shelf/late-held.md: matter 4"), append(purged, "shelf/released.md")
	} else {
		holds = append(holds, "shelf/released.md: matter 3")
		served = append(served, unmarkedClause, restrictedFiles["released.md"], restrictedFiles["late.md"], restrictedFiles["late-held.md"])
	}
	check := func() {
		t.Helper()
		require.ElementsMatch(t, served, s.texts("fay"))
		require.ElementsMatch(t, served, s.texts("jo"))
		require.ElementsMatch(t, served[1:], s.texts("ida"), "walled under her old name")
		require.Empty(t, s.texts("gus"), "revoked by hand")
		require.Empty(t, s.texts("hal"), "he has kept his group's wall")

		var listed []string
		for _, hold := range holdsOf(s) {
			listed = append(listed, hold.GetDocumentId()+": "+hold.GetReason())
		}
		require.ElementsMatch(t, holds, listed)
		require.Contains(t, keptText(t, c, "shelf/draft.md", "1"), heldWording)
		require.Contains(t, keptText(t, c, "shelf/draft.md", "2"), heldRewording)
		require.Contains(t, keptText(t, c, "shelf/warranty.md", "1"), heldRewording)
		if further {
			// Imports touched it before the hold, which keeps the version of that time.
			loads := client.Service(s.Client, picketv1connect.NewLoadServiceClient)
			described, err := loads.DescribeDocuments(s.ctx(), &pb.DescribeDocumentsRequest{DocumentIds: []string{"shelf/late-held.md"}})
			require.NoError(t, err)
			require.Contains(t, keptText(t, c, "shelf/late-held.md", fmt.Sprint(described.GetDocuments()[0].GetVersion())), "kestrel")
		}
		for _, id := range purged {
			require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id, ReceiptOnly: true})), id)
		}
	}
	check()
	loadRestricted(t, c, filepath.Join(t.TempDir(), "shelf"), restrictedFiles)
	check()

	refused(t, errorOf(s.tryPut(doc("shelf/clauses.md", retractedClause))), connect.CodeFailedPrecondition, "reinstate")
	refused(t, errorOf(s.tryPut(doc("churned", "Sentence 0 of round 0 was wrong in every particular."))), connect.CodeFailedPrecondition, "reinstate")
	s.permit("doc:shelf/warranty.md blocked user:ida.old")
	require.Nil(t, s.get("ida", "shelf/warranty.md"), "a wall on an old name reaches the new one")

	p := provisioner{s, c.URL(0) + "/scim/v2", directoryKey}
	adjusters, jo := p.find("/Groups", `displayName eq "Adjusters"`), p.find("/Users", `userName eq "jo"`)
	require.Len(t, adjusters, 1)
	require.Len(t, jo, 1)
	p.patch("/Groups/"+adjusters[0].ID, `{"op": "remove", "path": "members[value eq \"%s\"]"}`, jo[0].ID)
	require.Empty(t, s.texts("jo"))
}

func retentionOf(s session) picketv1connect.RetentionServiceClient {
	return client.Service(s.Client, picketv1connect.NewRetentionServiceClient)
}

func holdsOf(s session) []*pb.LegalHold {
	s.t.Helper()
	kept, err := retentionOf(s).ListKept(s.ctx(), &pb.ListKeptRequest{})
	require.NoError(s.t, err)
	return kept.GetHolds()
}
