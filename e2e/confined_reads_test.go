package e2e

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// confinedCalls has requests by method. ID stands for a document's id, and DIR for a folder's. Other methods get an empty request.
var confinedCalls = map[string][]string{
	"CheckNames": {
		`{"names": ["doc:ID", "folder:DIR", "user:ana"], "with_longer": true}`, `{"names": ["doc:marine/KEEL", "folder:marine"], "with_longer": true}`,
	},
	"ListPermissions":   {`{}`, `{"with_sources": true}`, `{"only_held": true}`, `{"only_notes": true}`},
	"ListDocuments":     {`{}`, `{"document_ids": ["ID"]}`, `{"document_ids": ["ID", "marine/hull"]}`, `{"folders": ["DIR"]}`},
	"ListRoots":         {`{}`, `{"source": "hr"}`, `{"source": "files/DIR"}`, `{"source": "copies/latest"}`, `{"source": "textless/0"}`},
	"DescribeAccess":    {`{"objects": ["doc:ID"]}`, `{"objects": ["folder:DIR", "doc:marine/hull"]}`},
	"ListQuestions":     {`{}`, `{"totals_only": true}`, `{"name": "doc:ID"}`},
	"SetExpiry":         {`{"document_ids": ["ID"], "expires_at": "2099-01-01T00:00:00Z"}`},
	"Hold":              {`{"document_id": "ID", "reason": "a case"}`},
	"PatchDocuments":    {`{"patches": [{"document_id": "ID", "metadata": {"a": "b"}}]}`},
	"RetractDocuments":  {`{"retractions": [{"document_id": "ID"}]}`},
	"WithdrawFiles":     {`{"files": [{"document_id": "ID", "version": 1}]}`, `{"transfers": [{"from": "ID", "to": "marine/new", "passages": [1]}]}`},
	"Ask":               {`{"suspicions": [{"giver": "doc:ID", "taker": "doc:marine/new", "reason": "REASON_MOVED_TEXT"}]}`},
	"SaveRoots":         {`{"changes": [{"root": {"name": "DIR"}}]}`, `{"history": {"source": "hr", "history": "e30="}}`},
	"CreateConsoleLink": {},
	"DescribeDocuments": {
		`{"document_ids": ["ID"], "with_traces": true, "whole_sketches": true, "moves": true}`, `{"document_ids": ["ID", "marine/none"]}`,
		`{"prefix": "DIR/"}`, `{"prefix": "mar"}`, `{"changed_since": ""}`, `{"document_ids": ["ID"], "retraction": {}}`,
	},
	"PutDocuments": {
		`{"documents": [{"id": "ID", "chunks": [{"text": "paint"}]}]}`,
		`{"load": {"source": "marine"}, "documents": [{"id": "marine/new", "text_from": ["ID"], "chunks": [{"text": "paint"}]}]}`,
	},
	"WritePermissions": {
		`{"changes": [{"add": {"object": "doc:ID", "relation": "viewer", "subject": "user:ana"}}]}`,
		`{"changes": [{"add": {"object": "doc:marine/KEEL", "relation": "blocked", "subject": "user:ana"}}]}`,
		`{"changes": [{"add": {"object": "doc:marine/new", "relation": "parent", "subject": "folder:DIR"}}]}`,
		`{"changes": [{"copy_restrictions": {"from": "doc:ID", "to": "doc:marine/new", "provisional": true}}]}`,
	},
}

// callWith returns the status and body of one call.
func callWith(t *testing.T, c *rig.Cluster, key, procedure, body string) string {
	req, err := http.NewRequestWithContext(within(t, rig.Patience), http.MethodPost, c.URL(0)+"/picket.v1."+procedure, strings.NewReader(body))
	require.NoError(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}}
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	return resp.Status + "\n" + string(answer)
}

func allMethods() (all []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("picket.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			var its []protoreflect.MethodDescriptor
			methods := file.Services().Get(s).Methods()
			for m := range methods.Len() {
				its = append(its, methods.Get(m))
			}
			if methods.ByName("Hold") != nil { // first, since after a retraction its answer depends on how far erasure has got
				all = append(its, all...)
			} else {
				all = append(all, its...)
			}
		}
		return true
	})
	return all
}

// Two clusters have the same under marine/, and only one has anything else. A key for that prefix can't tell them apart.
func TestAConfinedKeyLearnsNothingOfOtherIDs(t *testing.T) {
	bare, bareAdmin := start(t, smallClusterWith(cluster.Embedding{}))
	full := rig.Start(t, smallClusterWith(cluster.Embedding{}))
	admin, keys := open(t, full), map[*rig.Cluster]string{}
	for c, s := range map[*rig.Cluster]session{bare: bareAdmin, full: admin} {
		s.permit("doc:marine/hull parent folder:marine", "folder:marine viewer user:ana")
		s.put(doc("marine/hull", "rust"))
		keys[c] = createKey(t, c, "--scope=documents,permissions,lift", "--prefix=marine/", "marine")
	}
	f := marineFeed{t: t, dir: t.TempDir()}
	importLegal := func() {
		mustRun(t, "import", "--dir", full.Dir, "--cache", f.path("cache"), "--source=hr", "--folders", f.path("legal"), f.path("hr.csv"))
	}
	f.write("legal/quillon.md", "We will settle the Quillon claim for at most 240 thousand pounds.")
	f.write("legal/index.md", "Counsel thinks that the claim against the broker will fail.")
	f.write("hr.csv", "folder:legal,viewer,user:ana", "doc:legal/index.md,blocked,user:ana", "group:staff,member,user:ana")
	importLegal()
	f.write("legal/index.md", "Nothing is left to say about that matter.")
	f.write("legal/notes.md", "Counsel thinks that the claim against the broker will fail.", "", "So much for the other news of the day.")
	importLegal()
	require.Contains(t, mustRun(t, "review", "--dir", full.Dir), "legal/notes.md")
	admin.permit("folder:marine-2 viewer user:ana", "doc:Marine/keel viewer user:ana", "-folder:legal viewer user:ana")
	adminKey, err := full.AdminKey()
	require.NoError(t, err)
	outside := func() (lines []string) {
		all := mustRun(t, "export", "--dir", full.Dir) + mustRun(t, "review", "--dir", full.Dir, "--json") +
			callWith(t, full, adminKey, "LoadService/DescribeDocuments", `{"document_ids": ["legal/quillon.md"]}`)
		for line := range strings.Lines(all) {
			if !strings.Contains(line, "marine/") {
				lines = append(lines, line)
			}
		}
		return lines
	}
	before := outside()

	ownToCluster := regexp.MustCompile(`"(token|oldest|opened|state)": ?"[^"]*"`)
	for _, names := range [][]string{{"ID", "legal/quillon.md", "DIR", "legal"}, {"ID", "marine/hull", "DIR", "marine"}} {
		for _, method := range allMethods() {
			bodies, isListed := confinedCalls[string(method.Name())]
			if !isListed {
				bodies = []string{`{}`}
			}
			for _, body := range bodies {
				procedure, body := string(method.Parent().Name())+"/"+string(method.Name()), strings.NewReplacer(names...).Replace(body)
				answer := func(c *rig.Cluster) string {
					return ownToCluster.ReplaceAllString(callWith(t, c, keys[c], procedure, body), "")
				}
				require.Equal(t, answer(bare), answer(full), "%s %s", procedure, body)
			}
		}
	}
	require.ElementsMatch(t, before, outside())

	t.Log("a page's token doesn't tell where the next begins")
	admin.permit(each(10_000, "doc:legal/"+strings.Repeat("long/", 90)+"%d viewer user:ana")...)
	var page struct {
		Next string `json:"nextPageToken"`
	}
	listed, pages := "", 0
	for ; pages == 0 || page.Next != ""; pages++ {
		status, body, _ := strings.Cut(callWith(t, full, keys[full], "ExportService/ListPermissions", `{"page_token": "`+page.Next+`"}`), "\n")
		require.Equal(t, "200 OK", status, body)
		page.Next, listed = "", listed+body
		require.NoError(t, json.Unmarshal([]byte(strings.ReplaceAll(body, "next_page_token", "nextPageToken")), &page))
		decoded, _ := base64.RawURLEncoding.DecodeString(page.Next[strings.LastIndex(page.Next, ".")+1:])
		require.NotContains(t, body+string(decoded), "legal")
	}
	require.Greater(t, pages, 1)
	require.Contains(t, listed, "folder:marine")
}
