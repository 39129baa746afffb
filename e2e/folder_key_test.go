package e2e

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
)

// A folderTwin is a cluster with a key that is confined to the folder F.
type folderTwin struct {
	*rig.Cluster
	admin, held session
	key         string
}

func (c *folderTwin) connect(t *testing.T) {
	c.admin, c.held = open(t, c.Cluster), session{c.Client(client.Config{Key: c.key, RetryFor: rig.Patience}), t}
}

// folderTwins share a tree and some documents, of which the fields are a naive account. Each has others of its own outside F.
type folderTwins struct {
	t      *testing.T
	random *rand.Rand
	both   [2]*folderTwin
	shared []*pb.Document
	parent map[string]string
	closed map[string]bool
	// corrected counts the answers that had a correction, and beyondWords those with more hybrid results than their total.
	corrected, beyondWords int
}

var (
	twinShelves = []string{"folder:a", "folder:b", "folder:c", "folder:d"}
	twinPlaces  = append([]string{"folder:F", "folder:firm", "folder:other"}, twinShelves...)
)

func startFolderTwins(t *testing.T) *folderTwins {
	w := &folderTwins{t: t, random: seeded(1), parent: map[string]string{}, closed: map[string]bool{}}
	w.shared = claims(w.random, each(200, "claim%d"))
	for i := range w.both {
		c := &folderTwin{Cluster: rig.Start(t, threeLoneShards)}
		c.key = strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "search", "--folder", "F", "app"))
		c.connect(t)
		own := claims(seeded(uint64(2+i)), each(100+400*i, "own%d"))
		for _, d := range own {
			d.Title = likeName(w.random)
		}
		c.admin.permit(append(each(len(own), "doc:own%d parent folder:other"), "folder:firm viewer user:ana")...)
		c.admin.put(slices.Concat(w.shared, own)...)
		w.both[i] = c
	}
	places := map[string]string{
		"folder:F": "folder:firm", "folder:other": "folder:firm",
		"folder:a": "folder:F", "folder:b": "folder:F", "folder:c": "folder:b", "folder:d": "folder:other",
	}
	for _, d := range w.shared {
		places["doc:"+d.Id] = w.oneOf(twinPlaces)
	}
	w.move(places)
	return w
}

func (w *folderTwins) oneOf(names []string) string { return names[w.random.IntN(len(names))] }

func (w *folderTwins) someID() string { return w.shared[w.random.IntN(len(w.shared))].Id }

func (w *folderTwins) move(places map[string]string) {
	var lines []string
	for object, parent := range places {
		w.parent[object], lines = parent, append(lines, object+" parent "+parent)
	}
	for _, c := range w.both {
		c.admin.permit(lines...)
	}
}

// change moves some documents and a folder, each to one of some places, and blocks and retracts others.
func (w *folderTwins) change(shelf, shelfTo string, documentsTo ...string) {
	places := map[string]string{shelf: shelfTo}
	for range 15 {
		places["doc:"+w.someID()] = w.oneOf(documentsTo)
	}
	w.move(places)
	for range 3 {
		blocked, retracted := w.someID(), w.someID()
		w.closed[blocked], w.closed[retracted] = true, true
		for _, c := range w.both {
			c.admin.permit("doc:" + blocked + " blocked user:ana")
			c.admin.retract(retracted)
		}
	}
}

func (w *folderTwins) isBelow(object, folder string) bool {
	return object != "" && (w.parent[object] == folder || w.isBelow(w.parent[object], folder))
}

func (w *folderTwins) visible() []*pb.Document {
	return slices.DeleteFunc(slices.Clone(w.shared), func(d *pb.Document) bool { return w.closed[d.Id] || !w.isBelow("doc:"+d.Id, "folder:F") })
}

func (w *folderTwins) awaitIndex() {
	for _, c := range w.both {
		c.WaitReady()
		c.admin.texts("nobody", c.admin.allWrites())
	}
}

// compare holds the twins' answers to each other, and to the naive account.
func (w *folderTwins) compare(when string, searches int) {
	for range searches {
		w.compareSearch(when)
	}
	var texts []string
	check, allowed := &pb.CheckRequest{User: "ana"}, []bool{}
	for _, d := range w.visible() {
		for _, chunk := range d.Chunks {
			texts = append(texts, chunk.Text)
		}
	}
	for _, d := range append(slices.Clone(w.shared), doc("own0"), doc("own499")) {
		check.Citations, allowed = append(check.Citations, &pb.Citation{DocumentId: d.Id, Version: 1}), append(allowed, slices.Contains(w.visible(), d))
	}
	for _, c := range w.both {
		require.ElementsMatch(w.t, texts, textsOf(c.held.searchOnce(everything("ana"))), when)
		checked, err := c.held.Check(c.held.ctx(), check)
		require.NoError(w.t, err)
		require.Equal(w.t, allowed, checked.Allowed, when)
		for i, cited := range check.Citations[len(allowed)-30:] {
			_, err := c.held.GetDocument(c.held.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: cited.DocumentId})
			if allowed[len(allowed)-30+i] {
				require.NoError(w.t, err, when)
			} else {
				require.EqualError(w.t, err, fmt.Sprintf(`not_found: no document %q that "ana" may see`, cited.DocumentId), when)
			}
		}
	}
}

func (w *folderTwins) compareSearch(when string) {
	q, mayBeTypo, wanted := randomListingQuery(w.random), w.random.IntN(3) == 0, w.visible()
	if mayBeTypo {
		q.Text = likeName(w.random) + " " + someWords(w.random, w.random.IntN(2))
	} else if w.random.IntN(3) == 0 {
		q = randomQueryWithOperators(w.random)
	}
	if w.random.IntN(3) == 0 {
		q.Within = &pb.Within{Folders: []string{w.oneOf(twinPlaces)}, Documents: []string{w.someID(), w.someID(), "own1"}}
		wanted = slices.DeleteFunc(wanted, func(d *pb.Document) bool {
			return !w.isBelow("doc:"+d.Id, q.Within.Folders[0]) && !slices.Contains(q.Within.Documents, d.Id)
		})
	}
	if q.Sort == "" && q.Text != "" && w.random.IntN(2) == 0 { // the count must still be by words
		vector, _ := embed.Hashed{}.Embed(someWords(w.random, 4))
		q.Vector, q.MinSimilarity = vector[:], 0.3
	}
	var answers [2]string
	for i, c := range w.both {
		req := proto.CloneOf(q.SearchRequest)
		if i == 1 { // what another key has asked as the same user must change nothing
			c.admin.searchOnce(req)
		}
		found := c.held.searchOnce(req)
		if !mayBeTypo && found.Corrections == nil {
			holdToTwin(w.t, q, found, wanted)
		}
		w.corrected += len(found.Corrections)
		if found.TotalIsByWords && len(idsFound(found)) > int(found.GetTotal()) {
			w.beyondWords++
		}
		if answers[i], req.PageToken = told(found), found.NextPageToken; req.PageToken != "" {
			answers[i] += told(c.held.searchOnce(req))
		}
	}
	require.Equal(w.t, answers[0], answers[1], "%s: %v", when, q)
}

// An application's key is confined to F, and its user may see the whole firm. Two firms that differ only outside F must
// give it the same answers, scores and corrections included, while documents and folders enter and leave.
func TestAKeyThatIsConfinedToAFolderLearnsNothingOfTheRest(t *testing.T) {
	t.Parallel()
	w := startFolderTwins(t)
	w.awaitIndex()
	w.compare("at first", 40)
	require.NotNil(t, w.both[0].admin.get("ana", "own0"))

	for _, c := range w.both {
		c.Cut(c.Role(cluster.Index), storeNodes(c.Cluster))
	}
	w.change("folder:b", "folder:other", "folder:other", "folder:firm")
	w.compare("while the shards know nothing of what has left", 30)

	for _, c := range w.both {
		c.Heal()
	}
	w.change("folder:d", "folder:a", twinPlaces...)
	first := w.both[0]
	killed := append(first.Replicas(0), first.Role(cluster.Gateway)...)
	first.Kill(killed...)
	first.Start(killed...)
	w.awaitIndex()
	w.compare("after a kill", 30)

	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", first.Dir, backup)
	first.Stop(first.All()...)
	first.Cluster = rig.Start(t, threeLoneShards)
	mustRun(t, "restore", "--dir", first.Dir, backup)
	mustRun(t, "release", "--accept-gap", "--dir", first.Dir)
	first.connect(t)
	first.WaitReady()
	w.change("folder:c", "folder:F", twinPlaces...)
	w.awaitIndex()
	w.compare("after a restore", 30)
	require.Greater(t, w.corrected, 10)
	require.Positive(t, w.beyondWords)

	t.Log("a gateway's own MCP server holds its tools to the folder too")
	anas := strings.TrimSpace(picket(t, "key", "create", "--dir", first.Dir, "--scope", "search", "--folder", "F", "--user", "ana", "anas"))
	tools := func(tool, arguments string) string { return callTool(t, first.Cluster, anas, tool, arguments) }
	require.Contains(t, tools("search", `{"folders": ["firm"], "count": true}`), fmt.Sprintf(`\"total\":%d,`, len(w.visible())))
	require.Contains(t, tools("get", `{"document_id": "own0"}`), "no document")
	require.Contains(t, tools("check", fmt.Sprintf(`{"citations": [{"document_id": "own0", "version": 1, "chunk": 0}, {"document_id": %q, "version": 1, "chunk": 0}]}`,
		w.visible()[0].Id)), "[false,true]")

	t.Log("the key can't be widened, and may make no other call that names anything")
	picketFails(t, "no other", "key", "set-scopes", "--dir", first.Dir, "--scope", "search,audit", "app")
	picketFails(t, "prefixes", "key", "create", "--dir", first.Dir, "--scope", "search", "--folder", "F", "--prefix", "F/", "mixed")
	picketFails(t, "folder", "key", "create", "--dir", first.Dir, "--scope", "search", "--folder", "", "empty")
	require.Contains(t, picket(t, "key", "list", "--dir", first.Dir), `search in the folders ["F"]`)
	_, err := client.Service(first.held.Client, picketv1connect.NewPermissionServiceClient).
		CheckNames(first.held.ctx(), &pb.CheckNamesRequest{Names: []string{"doc:own0"}})
	refused(t, err, connect.CodePermissionDenied)
	me, err := client.Service(first.held.Client, picketv1connect.NewCredentialServiceClient).WhoAmI(first.held.ctx(), &pb.WhoAmIRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"F"}, me.Confinement.GetFolders())

	t.Log("one that is confined to a folder which doesn't exist sees nothing")
	first.key = strings.TrimSpace(picket(t, "key", "create", "--dir", first.Dir, "--scope", "search", "--folder", "G", "misspelt"))
	first.connect(t)
	require.Empty(t, first.held.texts("ana"))
	require.Nil(t, first.held.get("ana", "own0"))
}
