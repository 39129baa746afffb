package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
)

var (
	// Early words are commoner. Only hidden chunks have hiddenWords, which are typos, their neighbours, and other forms of those.
	twinWords   = strings.Fields("storm roof flooded hail cellar collar damaged flood stork claim")
	hiddenWords = strings.Fields("celalr cellat flodo floode floods stormy damagel zzyzx zzyzy")
	twinQueries = []string{
		"storm", "hail cellar", "roof claim flood", "celalr", "hail celalr", "cillar storn", "roof flodo", "hail zzyzx", "claim damagee",
		"xloode", "hail xloode", "hial rofo celalr zzyzx",
	}
)

// A crossing has a script whose shards lag, lead and fail, and a twin that is at rest and has never had a hidden document.
type crossing struct {
	*script
	random *rand.Rand
	// backup is the state that a restore goes back to, and wasDown says that a shard has been killed since the last rest.
	backup  state
	wasDown bool
}

// Whatever happens before or during a search, its answer is partial for a killed shard, or else its twin's at the same snapshot.
func TestEveryAnswerIsThatOfATwinWithNothingHidden(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(16) {
		runScript(t, func(s *script) {
			c := &crossing{script: s, random: rand.New(rand.NewPCG(seed, 61))}
			c.fill(seed%2 == 0)
			for turn := range 8 {
				c.rest()
				req := c.request()
				for page := 0; page < 2 && (page == 0 || req.PageToken != ""); page++ {
					req.PageToken = c.check(req, fmt.Sprintf("seed %d, turn %d, page %d: %v", seed, turn, page, req), seen)
				}
			}
		})
	}
	for _, want := range []string{"partial", "corrected", "Weigh", "TopUp", "TopUpSamples", "TopUpSurvey", "CatchUp", "CatchUpWithSurvey"} {
		require.NotZero(t, seen[want], want)
	}
}

func (c *crossing) texts(words []string, chunks int) (texts []string) {
	for range chunks {
		var text []string
		for range 1 + c.random.IntN(6) {
			text = append(text, words[c.random.IntN(1+c.random.IntN(len(words)))])
		}
		texts = append(texts, strings.Join(text, " "))
	}
	return texts
}

func (c *crossing) fill(seesMuch bool) {
	c.putClaims(seesMuch)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isFaithful = true
	for i := range 12 {
		c.putTexts(fmt.Sprint("open", i), "a", map[string]string{"amount": fmt.Sprint(i % 5)}, c.texts(twinWords, 1+c.random.IntN(3))...)
	}
	for i := range 20 {
		words := slices.Concat(hiddenWords, twinWords)
		c.random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
		c.putTexts(fmt.Sprint("hidden", i), "b", map[string]string{"amount": fmt.Sprint(i % 7)}, c.texts(words, 1+c.random.IntN(20))...)
	}
	c.backup = c.states[c.latest()]
}

// rest restores the backup, and then hides documents without the shards' hearing of it. The gateway keeps its memory of Ana.
func (c *crossing) rest() {
	c.mu.Lock()
	c.states = append(c.states, c.backup)
	c.indexed, c.mirrored, c.downShard, c.wasDown, c.beforeSearch = c.latest(), c.latest(), -1, false, nil
	next, hidesFillers := maps.Clone(c.backup), c.random.IntN(3) == 0
	for _, doc := range slices.Sorted(maps.Keys(next)) {
		if strings.HasPrefix(doc, "hidden") || hidesFillers && strings.HasPrefix(doc, "filler") {
			next[doc] = c.hidden(next[doc])
		}
	}
	c.states = append(c.states, next)
	c.mu.Unlock()
	time.Sleep(5 * time.Second)
}

// hidden returns a file that is revoked, or has all its chunks retracted.
func (c *crossing) hidden(f file) file {
	if c.random.IntN(2) == 0 {
		f.folder = "secret"
		return f
	}
	f.retracted, f.isCleared = nil, true
	for chunk := range uint32(len(f.scores)) {
		f.retracted = append(f.retracted, chunk)
	}
	return f
}

func (c *crossing) request() *request {
	req := &request{User: "ana", Text: twinQueries[c.random.IntN(len(twinQueries))], Limit: []uint32{2, 5, 100}[c.random.IntN(3)]}
	req.Count = c.random.IntN(2) == 0
	if c.random.IntN(4) == 0 {
		req.Sort = "other:asc"
	}
	return req
}

// disturb makes one change, of which the mirror and the shards may each hear. It needs mu.
func (c *crossing) disturb(random *rand.Rand) {
	next, doc := maps.Clone(c.states[c.latest()]), fmt.Sprint("open", random.IntN(12))
	f := next[doc]
	switch kind := random.IntN(10); {
	case kind == 0:
		c.downShard, c.wasDown = random.IntN(scriptShards), true
	case kind < 4:
		f.folder = "secret"
	case kind < 6 && f.folder == "a":
		f.folder = "b"
	case f.retracted == nil:
		f.retracted, f.isCleared = []uint32{uint32(random.IntN(len(f.scores)))}, true
	}
	next[doc] = f
	c.states = append(c.states, next)
	if random.IntN(2) == 0 {
		c.mirrored = c.latest()
	}
	if random.IntN(3) == 0 {
		c.indexed = c.latest()
	}
}

// check makes a search, and returns its token for the next page.
func (c *crossing) check(req *request, name string, seen map[string]int) (nextPage string) {
	c.mu.Lock()
	before, random := c.latest(), rand.New(rand.NewPCG(c.random.Uint64(), 0))
	at := []int{c.searches + random.IntN(8), c.searches + random.IntN(20), c.searches + random.IntN(40)}[:random.IntN(4)]
	c.beforeSearch = func() {
		if slices.Contains(at, c.searches) {
			c.disturb(random)
		}
	}
	c.mu.Unlock()
	ctx, watch := c.service.Time(c.t.Context())
	resp, err := c.service.Search(ctx, req)
	require.NoError(c.t, err, name)
	name += "\n" + watch.Trace()
	for action := range strings.FieldsSeq(watch.Trace()) {
		seen[strings.TrimRight(action, "*")]++
	}
	snapshot, err := c.service.Tokens.Decode(resp.Snapshot)
	require.NoError(c.t, err)
	revision := snapshot.Pair[token.Versions].Revision
	require.GreaterOrEqual(c.t, revision, before, name)

	c.mu.Lock()
	c.beforeSearch = nil
	visible, wasDown, hasChanged := maps.Clone(c.states[revision]), c.wasDown, c.latest() > revision
	c.mu.Unlock()
	maps.DeleteFunc(visible, func(_ string, f file) bool { return f.folder == "secret" || len(f.retracted) == len(f.scores) })
	for _, r := range resp.Results {
		require.True(c.t, visible[r.DocumentId].blob != nil && visible[r.DocumentId].shows(r.Chunk), name)
	}
	for _, correction := range resp.Corrections {
		seen["corrected"]++
		require.Subset(c.t, wordsOf(visible), correction.Words, name)
	}
	if resp.Partial {
		seen["partial"]++
		require.True(c.t, wasDown, name)
		return ""
	}
	want := c.askTwin(visible, req)
	if hasChanged && len(resp.Corrections) < len(want.Corrections) && req.PageToken == "" { // a later snapshot had no such word
		plain := proto.CloneOf(req)
		plain.Plain = true
		want = c.askTwin(visible, plain)
	}
	require.Equal(c.t, whole(want), whole(resp), name)
	return resp.NextPageToken
}

// askTwin asks a new gateway, which remembers nobody.
func (c *crossing) askTwin(visible state, req *request) *picketv1.SearchResponse {
	twin, stop := newScript(c.t)
	defer stop()
	twin.mu.Lock()
	twin.states = append(twin.states, visible)
	twin.indexed, twin.isFaithful = twin.latest(), true
	twin.mu.Unlock()
	resp, err := twin.service.Search(c.t.Context(), req)
	require.NoError(c.t, err)
	return resp
}

func wordsOf(visible state) (words []string) {
	for _, f := range visible {
		for i, chunk := range f.blob.Document().Chunks {
			if f.shows(uint32(i)) {
				words = append(words, strings.Fields(chunk.Text)...)
			}
		}
	}
	return words
}
