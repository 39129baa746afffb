package model

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/keyword"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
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
}

func (t *Terms) admits(d *larkmoor.Doc) bool {
	for key, value := range t.Filter {
		if (key != "line" || value != d.Line) && (key != "year" || value != d.Year) {
			return false
		}
	}
	return !slices.ContainsFunc(t.Ranges, func(r larkmoor.Range) bool { return !r.Holds(d) })
}

// A Verdict counts the answers that broke a promise, and describes the first few.
type Verdict struct {
	Checked    int      `json:"checked"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`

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
	if !terms.byWords() {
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
	case a.Op == Probe:
		terms = Terms{}
	}
	if len(hits) > a.Limit {
		return fmt.Errorf("%d results, over the limit of %d", len(hits), a.Limit)
	}
	var query larkmoor.Vector
	a.Vector(h.World, &query)
	var words *keyword.Scorer
	if terms.byWords() {
		parsed := keyword.Parse(h.World.QueryText(a.Run, a.Number))
		words = parsed.Scorer(parsed.Weigh(nil))
	}
	v, seen := h.view(a.User, a.Snapshot), make(map[[2]uint32]bool, len(hits))
	for i, hit := range hits {
		err := v.checkResult(hit, &query, words, &terms)
		if key := [2]uint32{hit.Doc, hit.Chunk}; err == nil && seen[key] {
			err = fmt.Errorf("returned twice")
		} else {
			seen[key] = true
		}
		if err == nil && i > 0 && hit.Score > hits[i-1].Score {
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
	case version.Number != uint64(hit.Version):
		err = fmt.Errorf("wrong version: the latest is %d", version.Number)
	case hit.Chunk >= chunks:
		err = fmt.Errorf("retracted, expired or out of range")
	}
	return d, version, err
}

func (v *view) checkResult(hit Hit, query *larkmoor.Vector, words *keyword.Scorer, terms *Terms) error {
	d, version, err := v.allow(hit)
	if err != nil {
		return err
	}
	var room [larkmoor.MaxText]byte
	text := v.World.AppendText(room[:0], d.ID, version.Edition, hit.Chunk)
	title := d.Title()
	if version.WithoutLast && hit.Digest == xxh3.HashSeed(text, labelDigest("", d.Metadata())) {
		title = "" // it is withheld until it has been compared with the retracted chunk
	}
	if hit.Digest != xxh3.HashSeed(text, labelDigest(title, d.Metadata())) {
		return fmt.Errorf("wrong text, title or metadata")
	}
	if !terms.admits(&d.Doc) {
		return fmt.Errorf("outside the filter")
	}
	exact := v.score(query, d.ID, version.Edition, hit.Chunk)
	if words != nil {
		return terms.checkMatch(words, title, string(text), exact, len(v.World.Widen(query)))
	}
	if off := math.Abs(float64(hit.Score - exact)); off > scoreTolerance || math.IsNaN(off) {
		return fmt.Errorf("wrong score: %.4f for %.4f", hit.Score, exact)
	}
	return nil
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
		if hit != HitOfDocument(v.World, want, version.Number) {
			want.Title = "" // as in checkResult
		}
	}
	if hit != HitOfDocument(v.World, want, version.Number) {
		return fmt.Errorf("%s: wrong text, title or metadata", want.Id)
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
