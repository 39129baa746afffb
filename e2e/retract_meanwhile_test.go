package e2e

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func retractFolderThrough(
	t *testing.T, c *rig.Cluster, folder string, serve func(http.ResponseWriter, *http.Request, *httputil.ReverseProxy),
) ([]byte, error) {
	gateway, err := url.Parse(c.URL(0))
	require.NoError(t, err)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serve(w, r, httputil.NewSingleHostReverseProxy(gateway))
	}))
	proxy.Config.Protocols = &http.Protocols{}
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()

	key, err := c.AdminKey()
	require.NoError(t, err)
	cmd := commandWith(t, c, key, "retract", "--folder", folder)
	cmd.Args[len(cmd.Args)-1] = proxy.URL
	return cmd.CombinedOutput()
}

func TestAFoldersRetractionCatchesWhatIsRewrittenDuringEachListing(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:claims viewer user:ana", "doc:busy parent folder:claims", "doc:leaving parent folder:claims", "folder:open viewer user:ana")
	s.put(doc("busy", "rust"), doc("leaving", "tar"))
	leave := sync.OnceFunc(func() {
		assert.NoError(t, errorOf(s.WritePermissions(s.ctx(), changes("doc:leaving parent folder:open"))))
	})
	out, err := retractFolderThrough(t, c, "claims", func(w http.ResponseWriter, r *http.Request, gateway *httputil.ReverseProxy) {
		body, err := io.ReadAll(r.Body)
		assert.NoError(t, err)
		r.Body = io.NopCloser(bytes.NewReader(body))
		switch {
		case r.URL.Path != picketv1connect.ExportServiceListDocumentsProcedure:
		case bytes.Contains(body, []byte("leaving")):
			leave()
		default:
			gateway.ModifyResponse = func(*http.Response) error {
				for _, id := range unretracted(s) {
					assert.NoError(t, errorOf(s.tryPut(doc(id, "draft "+rand.Text()))))
				}
				return nil
			}
		}
		gateway.ServeHTTP(w, r)
	})
	require.NoError(t, err, string(out))
	require.Equal(t, []string{"leaving"}, unretracted(s))
}

func TestAFoldersRetractionCoversWhatIsPutMeanwhile(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:claims viewer user:ana", "doc:early parent folder:claims", "doc:late parent folder:claims",
		"folder:open viewer user:ana", "doc:left parent folder:claims")
	s.put(doc("early", "rust"), doc("left", "tar"))
	put := sync.OnceFunc(func() {
		assert.NoError(t, errorOf(s.WritePermissions(s.ctx(), changes("doc:left parent folder:open"))))
		assert.NoError(t, errorOf(s.tryPut(doc("late", "paint"), doc("left", "news"))))
	})
	out, err := retractFolderThrough(t, c, "claims", func(w http.ResponseWriter, r *http.Request, gateway *httputil.ReverseProxy) {
		if r.URL.Path == picketv1connect.DocumentServiceRetractDocumentsProcedure {
			put()
		}
		gateway.ServeHTTP(w, r)
	})
	require.NoError(t, err, string(out))
	require.Nil(t, s.get("ana", "late"))
	require.Nil(t, s.get("ana", "early"))
	require.NotNil(t, s.get("ana", "left"), "no version is retracted that never lay in the folder")
	require.Regexp(t, `^early\nleft\n"left" has changed.*\nlate\n`, string(out))
}

func TestAFoldersRetractionSparesWhatHasLeftSinceItWasListed(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	ids := each(1000, strings.Repeat("c", 200)+"%04d") // more than a pipe holds, so the command waits as it prints them
	var docs []*pb.Document
	rows := []string{"doc:renamed parent folder:open"}
	for _, id := range ids {
		docs, rows = append(docs, doc(id, "text")), append(rows, "doc:"+id+" parent folder:closed")
	}
	s.permit(rows...)
	s.put(docs...)
	retract := commandWith(t, c, createKey(t, c, "--scope=documents", "officer"), "retract", "--folder=closed", "--spare="+ids[2])
	listed, err := retract.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, retract.Start())
	require.NoError(t, errorOf(listed.Read(make([]byte, 1))))
	s.permit("doc:"+ids[0]+" parent folder:open", "doc:"+ids[1]+" parent folder:open")
	s.put(doc(ids[1], "news"), doc(ids[3], "news"), doc(ids[4], "news"))
	require.NoError(t, s.withdrawFiles(&pb.WithdrawFilesRequest_File{DocumentId: ids[4], Version: 2}))
	require.NoError(t, errorOf(importLines(t, c, `{"id": "renamed", "moved_from": ["`+ids[2]+`"], "chunks": [{"text": "text"}]}`)))
	require.NoError(t, errorOf(io.Copy(io.Discard, listed)))
	require.NoError(t, retract.Wait())
	require.ElementsMatch(t, []string{ids[0], ids[1], ids[2], "renamed"}, unretracted(s))
}

func TestAFoldersRetractionFollowsNoOldIDOutOfIt(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	load := func(id, from, text string) {
		require.NoError(t, errorOf(importLines(t, c, `{"id": "`+id+`", "moved_from": [`+from+`], "chunks": [{"text": "`+text+`"}]}`)))
	}
	for _, id := range []string{"a1", "a2", "b1", "c3", "d2", "d3"} {
		s.permit("doc:" + id + " parent folder:closed")
	}
	for _, id := range []string{"a3", "b2", "c1", "c2", "d1"} {
		s.permit("doc:" + id + " parent folder:open")
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		load(name+"1", "", name)
		load(name+"2", `"`+name+`1"`, name)
		if name != "b" {
			load(name+"3", `"`+name+`2"`, name)
		}
	}
	leads := map[string][]string{}
	for stored, err := range s.Documents(s.ctx(), &pb.ListDocumentsRequest{Folders: []string{"closed"}}) {
		require.NoError(t, err)
		leads[stored.Id] = stored.LeadsTo
	}
	require.Equal(t, map[string][]string{"a1": {"a3"}, "a2": {"a3"}, "b1": {"b2"}, "c3": nil, "d2": {"d3"}, "d3": nil}, leads)
	out, err := commandWith(t, c, createKey(t, c, "--scope=documents", "officer"), "retract", "--folder=closed").CombinedOutput()
	require.NoError(t, err, string(out))
	require.ElementsMatch(t, []string{"a1", "a2", "a3", "b1", "b2", "c1", "c2", "d1", "d2"}, unretracted(s))
}

func unretracted(s session) (ids []string) {
	for stored, err := range s.Documents(s.ctx(), &pb.ListDocumentsRequest{}) {
		require.NoError(s.t, err)
		if !stored.Retracted {
			ids = append(ids, stored.Id)
		}
	}
	return ids
}
