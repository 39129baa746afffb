package model

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/keyword"
)

const (
	scoreTolerance = 0.02
	maxExamples    = 20
)

// Terms are what every Search of a run asked for.
type Terms struct {
	Filter map[string]string
	Ranges []larkmoor.Range
	// By is ByVector if empty.
	By string
	// SearchBox says that some typed searches count, some sort, some have operators, and more have a typo.
	SearchBox bool
	// Quiet says that nothing was written during the run, so that no chunk can have been indexed late.
	Quiet bool
	// Formula is that of hybrid scores.
	Formula Formula
}

// Query returns all that a search asks for but its vector and its limit.
func (t *Terms) Query(w *larkmoor.World, q *Question) larkmoor.TypedQuery {
	plain := larkmoor.TypedQuery{Kind: q.Kind, User: q.User, Claim: larkmoor.NoClaim, Filter: t.Filter, Ranges: t.Ranges}
	switch {
	case q.Op == Probe:
		plain.Filter, plain.Ranges = nil, nil
	case q.Op != Search || !t.byWords():
	case !w.Typed:
		plain.Text = w.QueryText(q.Run, q.Number)
	case !q.Kind.IsNoise():
		typed := w.TypedQuery(q.Run, q.Number)
		// A long question is not asked like that, so an eighth of the others makes a tenth of all.
		if t.SearchBox && typed.Kind != larkmoor.Question {
			typed.Counted, typed.Sorted = q.Number%8 == 0, q.Number%8 == 4
		}
		if typed.Kind == larkmoor.FewWords || typed.Kind == larkmoor.Name {
			t.varyShortQuery(w, q, &typed)
		}
		return typed
	default:
		plain.Text = w.Paste(q.Kind, q.Run, q.Number)
	}
	if q.IsHeavy() {
		plain.Context, plain.MaxPerDocument = 1, 1 // a wider context is past the limit
	}
	return plain
}

// varyShortQuery gives some short queries a typo, a stranger's word or operators. Six queries in ten are short.
func (t *Terms) varyShortQuery(w *larkmoor.World, q *Question, typed *larkmoor.TypedQuery) {
	switch {
	case q.Number%24 == 7, t.SearchBox && q.Number%6 == 1:
		typed.Text, typed.Mistyped = withSlip(typed.Text), true
	case q.Number%24 == 17:
		typed.Text, typed.HasStranger = w.WithStranger(q.Run, q.Number, typed.Text), true
	case t.SearchBox && q.Number%6 == 4:
		typed.Text, typed.HasOperators = withOperators(w, q, typed.Text), true
	}
}

// admits reports whether a document passes a query's filters.
func admits(q *larkmoor.TypedQuery, d *larkmoor.Doc) bool {
	for key, value := range q.Filter {
		if (key != "line" || value != d.Line) && (key != "year" || value != d.Year) {
			return false
		}
	}
	return !slices.ContainsFunc(q.Ranges, func(r larkmoor.Range) bool { return !r.Holds(d) })
}

// A Verdict counts the answers that broke a promise, and describes the first few.
type Verdict struct {
	Checked    int      `json:"checked"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
	// Compared counts the answers by words that were compared with exact search, and Identical those that had its first
	// ten results and their scores.
	Compared  int `json:"compared_by_words,omitempty"`
	Identical int `json:"identical_by_words,omitempty"`
	// Listings counts the answers whose counts or order were compared with exact search.
	Listings int `json:"compared_listings,omitempty"`
	// Corrected counts those that were compared after a correction.
	Corrected int `json:"compared_corrected,omitempty"`
	// ClaimNumbers counts the answers that had to start with a claim's document.
	ClaimNumbers int `json:"claim_numbers,omitempty"`
	// Nearest is of the hybrid searches that were compared, by kind of query.
	Nearest map[string]NearestShown `json:"nearest_on_first_page,omitempty"`

	mu sync.Mutex
}

func (v *Verdict) add(a *Answer, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.Violations++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf("request %d by %s, due at Unix time %.3f, at revisions %d and %d: %v",
			a.Number, larkmoor.UserID(a.User), float64(a.Due)/1e9, a.Snapshot.Permissions, a.Snapshot.Versions, err))
	}
}

// Check holds every answer of the log to the promises.
func (h *History) Check(log *Log, terms Terms, verdict *Verdict) {
	inParallel(len(log.answers), func(_, i int) {
		a := &log.answers[i]
		if err := h.checkAnswer(a, log.hitsOf(a), terms); err != nil {
			verdict.add(a, err)
		}
	})
	for i := range log.answers {
		if log.answers[i].Outcome != Failed {
			verdict.Checked++
		}
	}
	if terms.byWords() {
		h.checkClaimsComeFirst(log, terms, verdict)
	} else {
		h.checkFull(log, terms, verdict)
	}
}

func (h *History) checkAnswer(a *Answer, hits []Hit, terms Terms) error {
	switch {
	case a.Outcome == Failed:
		return nil
	case a.Outcome == NotFound:
		return h.checkNotFound(a)
	case a.BadToken:
		return fmt.Errorf("a snapshot token is damaged, or differs between results")
	case a.Snapshot.Permissions < a.Saved.Permissions || a.Snapshot.Versions < a.Saved.Versions:
		return fmt.Errorf("stale snapshot: revisions %d and %d were acknowledged before the send", a.Saved.Permissions, a.Saved.Versions)
	case a.Op == Get:
		return h.view(a.User, a.Snapshot).checkDocument(a.Doc, hits[0])
	case a.Op == Floor && len(hits) > 0:
		return fmt.Errorf("a dry run has %d results", len(hits))
	}
	if len(hits) > a.Limit {
		return fmt.Errorf("%d results, over the limit of %d", len(hits), a.Limit)
	}
	asked := search{TypedQuery: terms.Query(h.World, &a.Question), hybrid: terms.By == ByBoth, partial: a.Outcome == Partial}
	a.Vector(h.World, &asked.vector)
	if asked.Text != "" {
		text, err := h.correctedText(a.Question, asked.Text)
		if err != nil {
			return err
		}
		asked.words = newMatcher(text, ParseQuery(&asked.TypedQuery, h.correctionsOf(a.Question)))
	}
	v, seen, ofDocument := h.view(a.User, a.Snapshot), make(map[[2]uint32]bool, len(hits)), map[uint32]uint32{}
	for i, hit := range hits {
		err := v.checkResult(hit, &asked)
		if asked.MaxPerDocument > 0 {
			if ofDocument[hit.Doc]++; err == nil && ofDocument[hit.Doc] > asked.MaxPerDocument {
				err = fmt.Errorf("over max_per_document")
			}
		}
		if key := [2]uint32{hit.Doc, hit.Chunk}; err == nil && seen[key] {
			err = fmt.Errorf("returned twice")
		} else {
			seen[key] = true
		}
		if err == nil && i > 0 && !h.areInOrder(hits[i-1], hit, asked.Sorted) {
			err = fmt.Errorf("out of order")
		}
		if err != nil {
			return fmt.Errorf("%s version %d chunk %d: %w", larkmoor.DocumentID(hit.Doc), hit.Version, hit.Chunk, err)
		}
	}
	return nil
}

// allow returns the document of a hit and its version, if the user may see the hit's chunk of it.
func (v *view) allow(hit Hit) (d document, version Version, err error) {
	if hit.Doc == unknownDoc {
		return d, version, fmt.Errorf("no such document")
	}
	d = v.document(hit.Doc)
	chunks, version := v.sees(&d, v.inFolder(d.Folder))
	switch {
	case version == Version{}:
		err = fmt.Errorf("forbidden to this user")
	case version.Number != hit.Version:
		err = fmt.Errorf("wrong version: the latest is %d", version.Number)
	case hit.Chunk >= chunks:
		err = fmt.Errorf("retracted, expired or out of range")
	}
	return d, version, err
}

// A search is what the checks need of a request.
type search struct {
	larkmoor.TypedQuery
	vector larkmoor.Vector
	words  *matcher // or nil
	hybrid bool
	// partial is the answer's, which may then lack the context that it couldn't fetch.
	partial bool
}

func (v *view) checkResult(hit Hit, asked *search) error {
	d, version, err := v.allow(hit)
	if err != nil {
		return err
	}
	var room [larkmoor.MaxText]byte
	text := v.World.AppendText(room[:0], d.ID, version.Edition, hit.Chunk)
	var shown map[string]string
	title, err := v.matchLabel(&d, func(title string, metadata map[string]string) bool {
		shown = metadata
		return slices.Contains(v.addContext(xxh3.HashSeed(text, labelDigest(title, metadata)), &d, version, hit.Chunk, asked), hit.Digest)
	})
	if err != nil {
		return err
	}
	if !admits(&asked.TypedQuery, &d.Doc) {
		return fmt.Errorf("outside the filter")
	}
	exact := v.score(&asked.vector, d.ID, version.Edition, hit.Chunk)
	if asked.words != nil {
		near := asked.hybrid && exact+scoreTolerance >= keyword.MinSimilarity(len(v.World.Widen(&asked.vector)))
		if d.volatile && asked.partial && asked.words.check(title, string(text), nil, near) == nil {
			return nil // words don't match values that are yet to be compared with retracted text
		}
		return asked.words.check(title, string(text), shown, near)
	}
	if off := math.Abs(float64(hit.Score - exact)); off > scoreTolerance || math.IsNaN(off) {
		return fmt.Errorf("wrong score: %.4f for %.4f", hit.Score, exact)
	}
	return nil
}

// addContext adds the live chunks on each side of one to a digest, as HitOfResult does. For a partial answer it returns
// a digest for each choice of them.
func (v *view) addContext(digest uint64, d *document, version Version, chunk uint32, asked *search) []uint64 {
	digests, end := []uint64{digest}, min(chunk+asked.Context+1, d.liveChunks(version, v.at.Time))
	for other := chunk - min(chunk, asked.Context); other < end; other++ {
		if other == chunk {
			continue
		}
		text := v.World.AppendText(nil, d.ID, version.Edition, other)
		for i, without := range digests {
			if digests[i] = xxh3.HashSeed(text, without+uint64(other)); asked.partial {
				digests = append(digests, without)
			}
		}
	}
	return digests
}

func (h *History) score(query *larkmoor.Vector, doc uint32, edition uint64, chunk uint32) float32 {
	var v larkmoor.Vector
	h.World.Vector(doc, edition, chunk, &v)
	return dot(query, &v)
}

func (v *view) checkDocument(asked uint32, hit Hit) error {
	if hit.Doc != asked {
		return fmt.Errorf("got another document than %s", larkmoor.DocumentID(asked))
	}
	d, version, err := v.allow(hit)
	if err != nil {
		return fmt.Errorf("%s: %w", larkmoor.DocumentID(asked), err)
	}
	want := v.World.Document(&d.Doc, version.Edition, version.Expires)
	if version.WithoutLast {
		want.Chunks[d.Chunks-1].Text = ""
	}
	if _, err := v.matchLabel(&d, func(title string, metadata map[string]string) bool {
		want.Title, want.Metadata = title, metadata
		return hit == HitOfDocument(v.World, want, version.Number)
	}); err != nil {
		return fmt.Errorf("%s: %w", want.Id, err)
	}
	return nil
}

// checkNotFound has no snapshot to go by, so it objects only if no snapshot could hide the document.
func (h *History) checkNotFound(a *Answer) error {
	v, d := h.steadyView(a.User, a.Due/1000), h.document(a.Doc)
	if chunks, _ := v.sees(&d, v.inFolder(d.Folder)); chunks > 0 {
		return fmt.Errorf("%s is not found, though the user may see it", larkmoor.DocumentID(a.Doc))
	}
	return nil
}

// inParallel calls do for 0 to n-1. Calls with one worker number, which is below workers(), never overlap.
func inParallel(n int, do func(worker, i int)) {
	const step = 128
	var next atomic.Int64
	var group sync.WaitGroup
	for worker := range workers() {
		group.Go(func() {
			for end := 0; end < n; {
				end = int(next.Add(step))
				for i := end - step; i < min(end, n); i++ {
					do(worker, i)
				}
			}
		})
	}
	group.Wait()
}

var workers = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })
