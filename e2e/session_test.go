package e2e

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

var stores = []cluster.Role{cluster.Permissions, cluster.Versions}

// start runs a test in parallel, on a cluster of its own.
func start(t *testing.T, options rig.Options) (*rig.Cluster, session) {
	t.Helper()
	t.Parallel()
	c := rig.Start(t, options)
	return c, open(t, c)
}

// session makes calls that must succeed, sooner or later.
type session struct {
	*client.Client
	t *testing.T
}

// open returns a session at the numbered gateways, or at all.
func open(t *testing.T, c *rig.Cluster, gateways ...int) session {
	config := client.Config{RetryFor: rig.Patience}
	for _, i := range gateways {
		config.URLs = append(config.URLs, c.URL(i))
	}
	return session{c.Client(config), t}
}

// once returns a client that asks one gateway, one time.
func once(c *rig.Cluster, gateway int) *client.Client {
	return c.Client(client.Config{URLs: []string{c.URL(gateway)}, RetryFor: -1})
}

func (s session) in(t *testing.T) session { return session{s.Client, t} }

// ctx ends a call that hangs.
func (s session) ctx() context.Context { return within(s.t, rig.Patience) }

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

// changes reads "OBJECT RELATION SUBJECT" to add, the same after "-" to remove,
// "OBJECT level N", "suspend USER" and "resume USER".
func changes(lines ...string) *pb.WritePermissionsRequest {
	req := &pb.WritePermissionsRequest{}
	for _, line := range lines {
		line, remove := strings.CutPrefix(line, "-")
		words, change := strings.Split(line, " "), &pb.PermissionChange{}
		switch {
		case words[0] == "suspend":
			change.Change = &pb.PermissionChange_Suspend{Suspend: words[1]}
		case words[0] == "resume":
			change.Change = &pb.PermissionChange_Resume{Resume: words[1]}
		case words[1] == "level":
			level, _ := strconv.Atoi(words[2])
			change.Change = &pb.PermissionChange_SetLevel{SetLevel: &pb.Level{Object: words[0], Level: new(uint32(level))}}
		case remove:
			change.Change = &pb.PermissionChange_Remove{Remove: &pb.Relationship{Object: words[0], Relation: words[1], Subject: words[2]}}
		default:
			change.Change = &pb.PermissionChange_Add{Add: &pb.Relationship{Object: words[0], Relation: words[1], Subject: words[2]}}
		}
		req.Changes = append(req.Changes, change)
	}
	return req
}

// each returns the format filled with each number below n.
func each(n int, format string) []string {
	lines := make([]string, n)
	for i := range lines {
		lines[i] = fmt.Sprintf(format, i)
	}
	return lines
}

func doc(id string, texts ...string) *pb.Document {
	document := &pb.Document{Id: id}
	for _, text := range texts {
		document.Chunks = append(document.Chunks, &pb.Chunk{Text: text})
	}
	return document
}

func docs(documents ...*pb.Document) *pb.PutDocumentsRequest {
	return &pb.PutDocumentsRequest{Documents: documents}
}

func retractions(ids ...string) *pb.RetractDocumentsRequest {
	req := &pb.RetractDocumentsRequest{}
	for _, id := range ids {
		req.Retractions = append(req.Retractions, &pb.Retraction{DocumentId: id})
	}
	return req
}

// permit writes changes, in as many requests as they need, and returns the last token.
func (s session) permit(lines ...string) (token string) {
	s.t.Helper()
	for batch := range slices.Chunk(lines, 10_000) {
		saved, err := s.WritePermissions(s.ctx(), changes(batch...))
		require.NoError(s.t, err)
		token = saved.GetToken()
	}
	return token
}

func (s session) put(documents ...*pb.Document) string {
	s.t.Helper()
	saved, err := s.PutDocuments(s.ctx(), docs(documents...))
	require.NoError(s.t, err)
	return saved.GetToken()
}

func (s session) retract(ids ...string) string {
	s.t.Helper()
	saved, err := s.RetractDocuments(s.ctx(), retractions(ids...))
	require.NoError(s.t, err)
	return saved.GetToken()
}

// share puts documents that a user may see, and returns the tokens of both writes.
func (s session) share(user string, documents ...*pb.Document) []string {
	s.t.Helper()
	var grants []string
	for _, document := range documents {
		grants = append(grants, "doc:"+document.GetId()+" viewer user:"+user)
	}
	return []string{s.permit(grants...), s.put(documents...)}
}

// search returns a complete answer, in which the writes of the tokens are searchable.
//
// Without tokens every earlier write is, since an index may lag and no test may bet that it won't. Yet a lagging index
// must show nothing either. So it searches at once, and again when the index has caught up, and returns the first
// answer if that had something which the second lacks. During a fault the index may never catch up: pass tokens then.
func (s session) search(req *pb.SearchRequest, tokens ...string) *pb.SearchResponse {
	s.t.Helper()
	first := s.searchOnce(req, tokens...)
	if len(tokens) > 0 || rig.IsDisturbed(s.t) {
		return first
	}
	settled := s.searchOnce(proto.CloneOf(req), first.GetSnapshot())
	isGone := func(early *pb.Result) bool { return s.isGone(req.GetUser(), early, settled) }
	if slices.ContainsFunc(first.GetResults(), isGone) || countsMore(first, settled) {
		return first
	}
	return settled
}

// isGone reports whether a later answer lacks a result. If that answer is full, newcomers may have crowded the result
// out, so its document decides.
func (s session) isGone(user string, early *pb.Result, later *pb.SearchResponse) bool {
	isSameChunk := func(late *pb.Result) bool {
		return late.GetDocumentId() == early.GetDocumentId() && late.GetChunk() == early.GetChunk()
	}
	if i := slices.IndexFunc(later.GetResults(), isSameChunk); i >= 0 {
		late := proto.CloneOf(later.GetResults()[i])
		late.Score, late.Snapshot = early.GetScore(), early.GetSnapshot()
		return !proto.Equal(early, late)
	}
	return later.GetNextPageToken() == "" || !slices.ContainsFunc(s.get(user, early.GetDocumentId()).GetDocument().GetChunks(),
		func(chunk *pb.Chunk) bool { return chunk.GetText() == early.GetText() })
}

// countsMore reports whether an answer's total, or its count of any facet's value, is above a later answer's.
func countsMore(early, later *pb.SearchResponse) bool {
	counts := map[[2]string]uint32{}
	for _, facet := range later.GetFacets() {
		for _, value := range facet.GetValues() {
			counts[[2]string{facet.GetKey(), value.GetValue()}] = value.GetCount()
		}
	}
	return early.GetTotal() > later.GetTotal() || slices.ContainsFunc(early.GetFacets(), func(facet *pb.Facet) bool {
		return slices.ContainsFunc(facet.GetValues(), func(value *pb.FacetValue) bool {
			return value.GetCount() > counts[[2]string{facet.GetKey(), value.GetValue()}]
		})
	})
}

// searchOnce is search for a test that counts readings. Without tokens it waits for nothing.
func (s session) searchOnce(req *pb.SearchRequest, tokens ...string) *pb.SearchResponse {
	s.t.Helper()
	req.AtLeast, req.WaitForIndex, req.RequireComplete = tokens, len(tokens) > 0, true
	found, err := s.Search(s.ctx(), req)
	require.NoError(s.t, err)
	require.False(s.t, found.GetPartial())
	return found
}

// allWrites returns a token that names every acknowledged write, for a search that must find what a command has written.
func (s session) allWrites() string {
	s.t.Helper()
	return s.searchOnce(everything("nobody")).GetSnapshot()
}

// everything asks for all that a user may see, if that is at most 1,000 chunks.
func everything(user string) *pb.SearchRequest {
	return &pb.SearchRequest{User: user, Text: "anything", Mode: pb.SearchMode_SEARCH_MODE_VECTOR, Limit: 1000}
}

// texts returns the sorted text of every chunk that a search finds for the user.
func (s session) texts(user string, tokens ...string) []string {
	s.t.Helper()
	return textsOf(s.search(everything(user), tokens...))
}

func textsOf(found *pb.SearchResponse) []string {
	var texts []string
	for _, result := range found.GetResults() {
		texts = append(texts, result.GetText())
	}
	slices.Sort(texts)
	return texts
}

// get returns a document, or nil if it is not found.
func (s session) get(user, id string) *pb.GetDocumentResponse {
	s.t.Helper()
	found, err := s.GetDocument(s.ctx(), &pb.GetDocumentRequest{User: user, DocumentId: id})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	require.NoError(s.t, err)
	return found
}

// sees checks both paths to a document: GetDocument, and a search.
func (s session) sees(user, id string, want bool, tokens ...string) {
	s.t.Helper()
	require.Equal(s.t, want, s.get(user, id) != nil, "whether %s can get %s", user, id)
	found := slices.ContainsFunc(s.search(everything(user), tokens...).GetResults(), func(result *pb.Result) bool {
		return result.GetDocumentId() == id
	})
	require.Equal(s.t, want, found, "whether %s finds %s", user, id)
}

func (s session) decode(token string) *pb.DecodeTokenResponse {
	s.t.Helper()
	decoded, err := s.DecodeToken(s.ctx(), &pb.DecodeTokenRequest{Token: token})
	require.NoError(s.t, err)
	return decoded
}

// refused checks a refusal: its code, that it has a reason, and what it names.
func refused(t *testing.T, err error, code connect.Code, named ...string) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, code.String(), connect.CodeOf(err).String(), "%v", err)
	require.NotEmpty(t, client.Reason(err), "no reason in %v", err)
	for _, name := range named {
		require.ErrorContains(t, err, name)
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func randomVector(random *rand.Rand) []float32 {
	vector := make([]float32, 64)
	for i := range vector {
		vector[i] = float32(random.NormFloat64())
	}
	return vector
}

func cosine(a, b []float32) float64 {
	var ab, aa, bb float64
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		ab, aa, bb = ab+x*y, aa+x*x, bb+y*y
	}
	return ab / math.Sqrt(aa*bb)
}
