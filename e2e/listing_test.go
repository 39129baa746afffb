package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/lab/rig"
)

var threeLoneShards = rig.Options{Options: cluster.Options{Shards: 3, Replicas: 1, StoreReplicas: 1, Gateways: 1}, Links: true}

// holdToTwin checks the first page of a search against the naive answer.
func holdToTwin(t *testing.T, q listingQuery, found *pb.SearchResponse, visible []*pb.Document) {
	t.Helper()
	ids, facets := q.naive(visible)
	require.Equal(t, len(ids), int(found.GetTotal()), q)
	require.False(t, found.TotalIsLowerBound, q)
	if q.Sort != "" || q.Text == "" {
		require.Equal(t, ids[:min(len(ids), int(q.Limit))], idsFound(found), q)
	}
	require.Len(t, found.Facets, len(facets), q)
	for i, facet := range found.Facets {
		var counts []uint32
		for _, v := range facet.Values {
			require.Equal(t, facets[i][v.Value], v.Count, "%v: %v", q, v)
			counts = append(counts, v.Count)
		}
		require.Equal(t, highest(facets[i], 100), counts, q)
		require.Equal(t, len(facets[i]) > 100, facet.Partial, q)
	}
}

func TestCountsFacetsAndOrderAgreeWithANaiveTwin(t *testing.T) {
	c, s := start(t, threeLoneShards)
	random := seeded(1)
	visible := claims(random, each(4000, "claim%d"))
	s.put(claims(random, each(1000, "hidden%d"))...)
	s.texts("ana", s.share("ana", visible...)...)

	for range 150 {
		q := randomListingQuery(random)
		holdToTwin(t, q, s.search(q.SearchRequest), visible)
	}

	t.Run("pages", func(t *testing.T) {
		for range 10 {
			q := randomListingQuery(random)
			q.Sort, q.Limit = "amount:desc", 300
			want, _ := q.naive(visible)
			var ids []string
			for page, err := range s.Pages(s.in(t).ctx(), q.SearchRequest) {
				require.NoError(t, err)
				require.Equal(t, len(want), int(page.GetTotal()))
				ids = append(ids, idsFound(page)...)
			}
			require.Equal(t, want, ids, q)
		}
	})

	t.Run("a sorted document gives its best chunk, and the trail has only what was shown", func(t *testing.T) {
		s := s.in(t)
		named := func(name string) func(*pb.Document) {
			return func(d *pb.Document) { d.Metadata = map[string]string{"town": name} }
		}
		tokens := s.share("bo", with(doc("z", "hail"), named("Zurich")),
			with(doc("l", "nothing", "some hail fell on many of the roofs", "hail hail", "the end"), named("Łódź")))
		found := s.search(&pb.SearchRequest{User: "bo", Text: "hail", Sort: "town:asc", Limit: 1, Context: 1, Count: true}, tokens...)
		require.Equal(t, []string{"hail hail"}, textsOf(found))
		require.Len(t, found.Results[0].Matches, 2)
		require.Len(t, found.Results[0].Context, 2)
		require.Len(t, s.whoSaw("l").GetShowings(), 1)
		require.Empty(t, s.whoSaw("z").GetShowings())
		require.Contains(t, picket(t, "audit", "verify", "--dir", c.Dir), "PASS")

		printed := picket(t, "search", "--dir", c.Dir, "--user", "bo", "--sort", "town:desc", "--facet", "town")
		require.Regexp(t, `(?s)documents: 2\n  town: Zurich \(1\), Łódź \(1\)\nTOWN .*Zurich +z .*Łódź +l .*nothing`, printed)
		require.Equal(t, []string{"z"}, idsFound(s.search(&pb.SearchRequest{User: "bo", Within: &pb.Within{Documents: []string{"z", "claim1"}}})))
	})

	t.Run("refusals", func(t *testing.T) {
		for named, req := range map[string]*pb.SearchRequest{
			"opened:desc":       {Sort: "opened"},
			"words and filters": {Count: true, Vector: randomVector(random)},
			"different key":     {Facets: []string{"line", "line"}},
			"the limit is 10":   {Facets: each(11, "key%d")},
			"up to 16 words":    {Sort: "opened:asc", Text: fmt.Sprint(each(17, "w%d"))},
			"to browse by":      {},
		} {
			req.User = "ana"
			_, err := s.Search(s.in(t).ctx(), req)
			refused(t, err, connect.CodeInvalidArgument, named)
		}
	})
}

// The limits of a count and of a sort by text are judged by what the user may see, whatever a stale shard believes.
func TestHiddenDocumentsTakeNoListingPastItsLimit(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}, Links: true})
	var tokens []string
	for ids := range slices.Chunk(each(10_001, "n%05d"), 5000) {
		var documents []*pb.Document
		for _, id := range ids {
			documents = append(documents, with(doc(id, "note"), func(d *pb.Document) { d.Metadata = map[string]string{"name": id, "kind": "note"} }))
		}
		tokens = s.share("ana", documents...)
	}
	counted := &pb.SearchRequest{User: "ana", Text: "note", Facets: []string{"kind"}}
	sorted := &pb.SearchRequest{User: "ana", Sort: "name:asc", Limit: 1}
	found := s.search(counted, tokens...)
	require.True(t, found.GetTotal() == 10_000 && found.TotalIsLowerBound && found.Facets[0].LeftOut, found.Facets)
	_, err := s.Search(s.ctx(), sorted)
	refused(t, err, connect.CodeInvalidArgument, "too many to sort")

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	s.permit("-doc:n00000 viewer user:ana")
	found = s.search(counted)
	require.True(t, found.GetTotal() == 10_000 && !found.TotalIsLowerBound)
	require.EqualValues(t, 10_000, found.Facets[0].Values[0].Count)
	require.Equal(t, []string{"n00001"}, idsFound(s.search(sorted)))
}

func TestFacetsOverHugeChunksAreRefusedWithAdviceThatHelps(t *testing.T) {
	_, s := start(t, oneOfEach)
	tokens := s.share("ana", ofLine("first", "marine", "note"))
	for ids := range slices.Chunk(each(70, "huge%d"), 35) {
		var documents []*pb.Document
		for _, id := range ids {
			documents = append(documents, ofLine(id, id, "note"+strings.Repeat(" ", 1<<20-4)))
		}
		tokens = s.share("ana", documents...)
	}
	require.EqualValues(t, 71, s.search(&pb.SearchRequest{User: "ana", Count: true, Limit: 1}, tokens...).GetTotal())
	refused(t, errorOf(s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Facets: []string{"line"}, Limit: 1})), connect.CodeInvalidArgument, "fewer facets")
}

// However many hidden chunks outrank the results, a right guess at them gets the answer that a wrong one does.
func TestAStaleShardConfirmsNoGuess(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}, Links: true})
	var deals, struck []*pb.Document
	for _, id := range each(3000, "deal%d") {
		deals = append(deals, doc(id, slices.Repeat([]string{"Quillfeather"}, 10)...))
	}
	const secret = "The driver admits the fault"
	retraction := &pb.RetractDocumentsRequest{}
	for _, id := range each(300, "struck%d") {
		struck = append(struck, with(doc(id, "storm", secret), func(d *pb.Document) { d.Metadata = map[string]string{"note": secret} }))
		retraction.Retractions = append(retraction.Retractions, &pb.Retraction{DocumentId: id, Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))})
	}
	s.put(doc("moved", "Some minutes."), doc("filed", slices.Repeat([]string{"Larkspur"}, 100)...))
	s.permit("doc:moved parent folder:old", "doc:filed parent folder:old", "folder:old viewer user:ana", "folder:new viewer user:ana")
	s.share("ana", deals...)
	s.texts("ana", s.share("ana", struck...)...)

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	s.permit(append(each(3000, "-doc:deal%d viewer user:ana"), "doc:moved parent folder:new", "-folder:old viewer user:ana")...)
	_, err := s.RetractDocuments(s.ctx(), retraction)
	require.NoError(t, err)
	byWord := func(guess string) string {
		return told(s.search(&pb.SearchRequest{User: "ana", Text: guess + " minutes", Plain: true}))
	}
	require.Contains(t, byWord("wrong"), "Some minutes.")
	require.Equal(t, byWord("wrong"), byWord("quillfeather"))
	require.Equal(t, byWord("wrong"), byWord("larkspur"))
	byValue := func(guess string) string {
		return told(s.search(&pb.SearchRequest{User: "ana", Text: "storm", Limit: 1, Filter: map[string]string{"note": guess}}))
	}
	require.Equal(t, byValue("wrong"), byValue(secret))
}

// A secretive cluster has documents, versions, chunks, titles and values of its own, all of which Ana is to lose.
type secretive struct {
	*rig.Cluster
	session session
	hide    func() (tokens []string)
}

// startSecretive starts a cluster in which Ana may see just the visible documents, once hide has been called.
func startSecretive(t *testing.T, visible []*pb.Document, random *rand.Rand) secretive {
	c := rig.Start(t, threeLoneShards)
	s := open(t, c)
	size := 50 + random.IntN(300)
	documents, struck := slices.Clone(visible), &pb.RetractDocumentsRequest{}
	for i, d := range documents[:12] {
		d = proto.CloneOf(d)
		secret := fmt.Sprintf("%cn admission of fault number %d, %s %s", 'a'+random.IntN(26), i, someWords(random, 4), likeName(random))
		struck.Retractions = append(struck.Retractions, &pb.Retraction{DocumentId: d.Id, Chunks: []uint32{uint32(len(d.Chunks))}, ExpectedVersion: new(uint64(1))})
		d.Title, d.Chunks = secret, append(d.Chunks, &pb.Chunk{Text: secret})
		d.Metadata["claimant"] = secret
		d.MetadataLists["perils"] = client.List(append(valuesIn(d, "perils"), secret)...)
		documents[i] = d
	}
	for i, d := range documents[12:24] {
		d = proto.CloneOf(d)
		secret := fmt.Sprintf("%d Dec 2026", 1+random.IntN(28))
		struck.Retractions = append(struck.Retractions, &pb.Retraction{DocumentId: d.Id, Chunks: []uint32{uint32(len(d.Chunks))}, ExpectedVersion: new(uint64(1))})
		d.Metadata["opened"], d.Chunks = secret, append(d.Chunks, &pb.Chunk{Text: secret})
		documents[12+i] = d
	}
	for i, d := range documents[24:36] {
		d = proto.CloneOf(d)
		secret := []string{"Annemarie ", "Baker "}[random.IntN(2)] + strings.ToUpper(likeName(random))
		struck.Retractions = append(struck.Retractions, &pb.Retraction{DocumentId: d.Id, Chunks: []uint32{uint32(len(d.Chunks))}, ExpectedVersion: new(uint64(1))})
		d.Metadata["claimant"], d.Chunks = secret, append(d.Chunks, &pb.Chunk{Text: secret})
		documents[24+i] = d
	}
	documents = slices.Concat(documents, claims(random, each(size, "granted%d")), claims(random, each(size, "struck%d")), claims(random, each(size, "edited%d")))
	s.put(claims(random, each(3*size, "filed%d"))...)
	s.permit(append(each(3*size, "doc:filed%d parent folder:deals"), "folder:deals viewer user:ana")...)
	s.texts("ana", s.share("ana", documents...)...)
	return secretive{c, s, func() []string {
		_, err := s.RetractDocuments(s.ctx(), struck)
		require.NoError(t, err)
		s.retract(each(size, "struck%d")...)
		s.put(claims(random, each(size, "edited%d"))...)
		return []string{s.retract(each(size, "edited%d")...), s.permit(append(each(size, "-doc:granted%d viewer user:ana"), "-folder:deals viewer user:ana")...)}
	}}
}

// awaitVerdicts returns once the gateway has compared the titles and values with the retracted text. Until then a search that
// names the title or a key is rightly partial.
func (c secretive) awaitVerdicts(t *testing.T) {
	rig.Eventually(t, "no title or value is in doubt", func() bool {
		found, err := c.session.Search(c.session.ctx(), &pb.SearchRequest{User: "ana", Text: "claimant:nobody OR title:nothing"})
		return err == nil && !found.Partial
	})
}

// told returns all that an answer tells, but for its tokens.
func told(found *pb.SearchResponse) string {
	found = proto.CloneOf(found)
	found.Snapshot, found.NextPageToken = "", fmt.Sprint(found.NextPageToken != "")
	for _, r := range found.Results {
		r.Snapshot = ""
	}
	return prototext.Format(found)
}

func TestClustersThatDifferOnlyInWhatIsHiddenGiveTheSameAnswer(t *testing.T) {
	t.Parallel()
	random := seeded(1)
	visible := claims(random, each(400, "claim%d"))
	for _, d := range slices.Concat(visible[:12], visible[24:36]) {
		delete(d.Metadata, "claimant")
	}
	for _, d := range visible[12:24] {
		delete(d.Metadata, "opened")
	}
	// Each of s1, s2 and so on stands for a word, a phrase, and words that only secrets have.
	rules := &pb.WriteSynonymsRequest{}
	for _, word := range each(20, "s%d") {
		rules.Add = append(rules.Add, &pb.SynonymRule{Words: []string{word}, Finds: []string{someWords(random, 1), someWords(random, 1+random.IntN(2)), "admission", likeName(random)}})
	}
	var (
		both   []secretive
		tokens [][]string
		cutAt  time.Time
		// isInDoubt says that the clusters may still be comparing.
		isInDoubt bool
	)
	// A shard that is stale for MaxLag makes every answer partial, so a slow machine goes on with two new clusters.
	keepStale := func() {
		if time.Since(cutAt) < fanout.MaxLag/2 {
			return
		}
		both = []secretive{startSecretive(t, visible, seeded(2)), startSecretive(t, visible, seeded(3))}
		for _, c := range both {
			require.NoError(t, errorOf(c.session.WriteSynonyms(c.session.ctx(), rules)))
		}
		tokens, cutAt, isInDoubt = nil, time.Now(), true
		for _, c := range both {
			c.Cut(c.Role(cluster.Index), storeNodes(c.Cluster))
			tokens = append(tokens, c.hide())
		}
	}
	corrected := 0
	compare := func(when string, queries int, whole bool, beforeEach func()) {
		for i := range 2 * queries {
			if beforeEach(); i >= queries && isInDoubt {
				both[0].awaitVerdicts(t)
				both[1].awaitVerdicts(t)
				isInDoubt = false
			}
			q := randomListingQuery(random)
			mayBeTypo := random.IntN(3) == 0
			if i >= queries {
				q, mayBeTypo = randomQueryWithOperators(random), false
			} else if mayBeTypo {
				q.Text = likeName(random) + " " + someWords(random, random.IntN(2))
			}
			if q.holds == nil && random.IntN(4) == 0 {
				rule := rules.Add[random.IntN(len(rules.Add))]
				q.Text, q.synonyms, mayBeTypo = rule.Words[0]+" "+someWords(random, random.IntN(2)), rule.Finds, false
			}
			if q.Text != "" && q.Sort == "" && random.IntN(2) == 0 {
				q.PreferRecent = &pb.Recency{Key: "opened"}
			}
			var answers []string
			for _, c := range both {
				found, err := c.session.Search(c.session.ctx(), q.SearchRequest)
				require.NoError(t, err)
				require.Equal(t, !whole, found.Partial, "%s: %v", when, q)
				if answers = append(answers, told(found)); whole && !mayBeTypo && (q.holds == nil || found.Corrections == nil) {
					holdToTwin(t, q, found, visible)
				}
			}
			require.Equal(t, answers[0], answers[1], "%s: %v", when, q)
			if strings.Contains(answers[0], "Nothing matches") {
				corrected++
			}
		}
	}

	compare("while the shards are stale", 300, true, keepStale)

	for _, c := range both {
		c.Pause(c.Replicas(1)...)
	}
	compare("while one is paused too", 10, false, func() {})

	for i, c := range both {
		c.Resume(c.Replicas(1)...)
		c.Heal()
		c.WaitReady()
		c.session.texts("ana", tokens[i]...)
	}
	compare("once they have caught up", 100, true, func() {})
	require.Greater(t, corrected, 20)
}

func TestTheConsoleSortsAndCounts(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, threeLoneShards)
	const hostile = `<img/src=x/onerror=document.title="run">`
	claim := func(id, line, opened string) *pb.Document {
		return with(doc(id, "storm damage"), func(d *pb.Document) { d.Metadata = map[string]string{"line": line, "opened": opened} })
	}
	s.put(claim("hidden", "aviation", "2026-12-01"))
	s.texts("ana", s.share("ana", claim("a", "marine", "2026-01-01"), claim("b", hostile, "2026-03-01"), claim("c", "marine", "2026-02-01"))...)
	b := openTab(t, browser)
	b.visit(consoleLink(t, c) + "&user=ana&q=storm")
	b.shows(".result h3", "a", "b", "c")

	b.click("#arranging summary")
	b.enter("#sort-key", "opened")
	b.click("#set-sort")
	b.shows(".result h3", "b", "c", "a")
	b.enter("#facet-key", "line")
	b.click("#add-facet")
	b.shows(".facet .tag", "marine (2)", hostile+" (1)")
	b.mentions(".total", "from 3 documents")

	b.click(".facet .tag")
	b.shows(".result h3", "c", "a")
	b.enter("#query", "")
	b.click("#arrangement .tag")
	b.shows(".result h3", "a", "c")
	b.shows(".result mark")
	b.mentions(".total", "from 2 documents")

	b.enter("#user", "bo")
	b.click("#search")
	b.shows(".facet")
	b.shows("#arrangement .tag")
}
