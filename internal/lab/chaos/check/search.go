package check

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const (
	defaultLimit = 10
	recallDepth  = 10
	scoreError   = 0.02
	tie          = 1e-6
	// Every complete answer at the start of a run is compared with an exact
	// search, so that short runs have enough, and later one in recallSample.
	recallAllFor = time.Minute
	recallSample = 32
	// A search that sees up to exactUpTo chunks is exact. That is checked along with
	// recall, and for every answer if the corpus has up to smallCorpus documents.
	exactUpTo   = 240
	smallCorpus = 400
)

// chunk is one chunk of one version, with its exact score for a query.
type chunk struct {
	document *document
	version  *version
	position int
	score    float64
}

type place struct {
	version  *version
	position int
}

// search is one answered search under judgment.
type search struct {
	*Checker
	event    *history.Event
	req      *picketv1.SearchRequest
	view     *view
	length   float64    // of the vector in a vector search; 0 if only the system knows it, or if words count
	words    *wordQuery // nil in a vector search
	typed    *wordQuery // nil unless words has corrections or synonyms besides
	returned map[place]bool
	scores   []float64 // exact, of what was returned
	formulas []float64 // the emphases that explain every score of a lone word so far
	pages    pages
}

func (c *Checker) newSearch(e *history.Event, req *picketv1.SearchRequest) *search {
	s := &search{
		Checker: c, event: e, req: req, view: c.snapshotView(e, req.GetUser()),
		words: wordsOf(req), returned: map[place]bool{}, pages: newPages(e),
	}
	if s.words == nil {
		s.length = length(req.GetVector())
	}
	return s
}

func (c *Checker) judgeSearch(e *history.Event, req *picketv1.SearchRequest, resp *picketv1.SearchResponse) {
	s := c.newSearch(e, req)
	results, limit := resp.GetResults(), int(cmp.Or(req.GetLimit(), defaultLimit))
	if s.words != nil {
		s.judgeCorrections(resp)
		s.addStandIns(resp.GetCorrections())
	}
	for _, r := range results {
		s.judgeResult(r, resp)
	}
	s.judgeCounts(resp)
	bestFirst := isListed(req) || slices.IsSortedFunc(results, func(a, b *picketv1.Result) int { return cmp.Compare(b.GetScore(), a.GetScore()) })
	c.expect(WellFormed, e, bestFirst && len(results) <= limit && (!resp.GetPartial() || !req.GetRequireComplete()),
		"%d results for limit %d; best first: %v; partial: %v", len(results), limit, bestFirst, resp.GetPartial())
	if e.Probe != nil {
		s.judgeProbe(resp)
	}
	if resp.GetPartial() {
		c.report.partial.Add(1)
		return
	}

	switch {
	case isListed(req):
		s.judgeListed(results, limit)
		return
	case s.typed != nil:
		s.judgeTypedFirst(results)
	case s.words != nil:
		s.judgeRanking(results, limit)
	}
	s.judgeFullness(results, limit)
}

// judgeFullness checks that a complete, ranked answer lacks nothing that it owes.
func (s *search) judgeFullness(results []*picketv1.Result, limit int) {
	c, e, req := s.Checker, s.event, s.req
	short := len(results) < limit
	sampled := s.length > 0 && limit >= recallDepth && !e.ReadBack && req.GetMaxPerDocument() == 0 &&
		(e.Start.Sub(c.report.start) < recallAllFor || xxhash.Sum64(e.Request)%recallSample == 0)
	var visible []chunk
	if short || sampled || len(c.versions.all) <= smallCorpus {
		visible = s.visible()
	}
	if short && s.words != nil {
		visible = s.matching(visible)
	}
	if short {
		s.judgeShort(visible, len(results), limit)
	} else {
		c.report.judge(Full, e, true, "")
		c.report.judge(FullInTime, e, true, "")
	}
	if sampled {
		s.measureRecall(visible)
	}
	if !short && s.length > 0 && len(visible) <= exactUpTo {
		s.judgeNearest(visible, float64(results[len(results)-1].GetScore()))
	}
}

func (s *search) judgeResult(r *picketv1.Result, resp *picketv1.SearchResponse) {
	e, id, position := s.event, r.GetDocumentId(), int(r.GetChunk())
	state := s.judgeAllowed(e, s.view, s.req.GetUser(), id, r.GetVersion())
	if state == nil {
		return
	}
	v := state.version
	if position >= len(v.Chunks) || state.withdrawn(position) {
		s.expect(Allowed, e, false, "chunk %d of %s, version %d, is retracted or does not exist", position, id, v.number)
		return
	}
	s.expect(Text, e, r.GetText() == v.Chunks[position].GetText() && state.mayBeTitled(r.GetTitle()) &&
		s.mayHaveValues(e, state, r.GetMetadata(), v.GetMetadata()) && r.GetSnapshot() == resp.GetSnapshot(),
		"wrong text, title, metadata or token in %v", r)
	if s.returned[place{v, position}] || !s.selects(v) {
		s.expect(WellFormed, e, false, "returned twice, or against the filters of %v: %v", s.req, r)
	}
	s.returned[place{v, position}] = true
	s.judgeOptions(r, state, resp.GetPartial())
	if s.words != nil {
		s.judgeWords(r, v)
	}
	if s.length > 0 {
		exact := v.cosine(position, s.req.GetVector(), s.length)
		s.scores = append(s.scores, exact)
		s.expect(Scores, e, math.Abs(exact-float64(r.GetScore())) <= scoreError, "the exact score is %f in %v", exact, r)
	}
}

// visible returns every chunk that the search could have returned at its snapshot.
func (s *search) visible() (chunks []chunk) {
	if s.view.suspended {
		return nil
	}
	for _, d := range s.versions.all {
		state := d.states.at(s.event.Point.Versions)
		if state == nil || state.retracted || state.expired(s.view.time) || s.view.forbids(d) != "" || !s.selects(state.version) {
			continue
		}
		for position := range state.version.Chunks {
			if !state.withdrawn(position) && !s.usedUp(state.version, position) {
				chunks = append(chunks, chunk{document: d, version: state.version, position: position})
			}
		}
	}
	return chunks
}

// owed returns the view of what an index that lags by at most lag must hold:
// whatever stayed visible from then, or from the writes that the search waited
// for, until the search ended.
func (s *search) owed(lag time.Duration) *view {
	e := s.event
	p := span{s.permissionLog.ackedBefore(e.Start.Add(-lag)), max(e.Point.Permissions, s.permissionLog.sentBefore(e.End))}
	v := span{s.versionLog.ackedBefore(e.Start.Add(-lag)), max(e.Point.Versions, s.versionLog.sentBefore(e.End))}
	if indexed := s.indexed; indexed != nil && e.Start > indexed.End {
		p.lo = max(p.lo, s.permissionLog.ackedBefore(indexed.Start))
		v.lo = max(v.lo, s.versionLog.ackedBefore(indexed.Start))
	}
	for _, token := range e.Presented {
		if s.req.GetWaitForIndex() && token.Time == 0 {
			p.lo, v.lo = max(p.lo, token.Permissions), max(v.lo, token.Versions)
		}
	}
	return newView(s.permissions.find("user:"+s.req.GetUser()), p, v, s.latestTime(e))
}

// judgeShort checks an answer with room to spare: it must hold all that it owes.
func (s *search) judgeShort(visible []chunk, got, limit int) {
	missing := slices.DeleteFunc(slices.Clone(visible), func(c chunk) bool { return s.returned[place{c.version, c.position}] })
	for rule, lag := range map[Rule]time.Duration{orReadBack(Full, SearchableAgain, s.event): oldAge, FullInTime: normalLag} {
		var lacking []chunk
		if len(missing) > 0 {
			owed := s.owed(lag)
			lacking = slices.DeleteFunc(slices.Clone(missing), func(c chunk) bool { return !owed.sees(c.document, c.version, c.position) })
		}
		if len(lacking) == 0 {
			s.report.judge(rule, s.event, true, "")
			continue
		}
		s.expect(rule, s.event, false, "%s got %d of %d results, not partial, and lacks %d more, such as chunk %d of %s, version %d (wait_for_index %v, tokens %v, filter %v)",
			s.req.GetUser(), got, limit, len(lacking), lacking[0].position, lacking[0].version.GetId(), lacking[0].version.number,
			s.req.GetWaitForIndex(), s.event.Presented, s.req.GetFilter())
	}
}

// judgeNearest checks that a full answer lacks no indexed chunk that is clearly nearer than its last result.
func (s *search) judgeNearest(visible []chunk, lastScore float64) {
	owed := s.owed(oldAge)
	lost := slices.DeleteFunc(visible, func(c chunk) bool {
		return s.returned[place{c.version, c.position}] ||
			c.version.cosine(c.position, s.req.GetVector(), s.length) <= lastScore+2*scoreError ||
			!owed.sees(c.document, c.version, c.position)
	})
	if len(lost) > 0 {
		s.expect(Full, s.event, false, "%s got a full answer that lacks %d nearer chunks, such as chunk %d of %s",
			s.req.GetUser(), len(lost), lost[0].position, lost[0].version.GetId())
	}
}

// measureRecall counts how many of the ten nearest visible chunks were found,
// leaving out those that may still be late.
func (s *search) measureRecall(visible []chunk) {
	var nearest []chunk
	for _, c := range visible {
		c.score = c.version.cosine(c.position, s.req.GetVector(), s.length)
		if len(nearest) < recallDepth || c.score > nearest[recallDepth-1].score {
			i, _ := slices.BinarySearchFunc(nearest, c, func(a, b chunk) int { return cmp.Compare(b.score, a.score) })
			nearest = slices.Insert(nearest, i, c)
			nearest = nearest[:min(len(nearest), recallDepth)]
		}
	}
	tenth := math.Inf(-1)
	if len(s.scores) >= recallDepth {
		tenth = slices.Min(s.scores[:recallDepth])
	}
	owed := s.owed(normalLag)
	for _, c := range nearest {
		if owed.sees(c.document, c.version, c.position) {
			s.report.recall(kindOf(s.req.GetUser()), s.returned[place{c.version, c.position}] || c.score <= tenth+tie)
		}
	}
}

// kindOf returns the kind of user in a name of the form RUN-KIND-NUMBER.
func kindOf(user string) string {
	if parts := strings.Split(user, "-"); len(parts) == 3 {
		return parts[1]
	}
	return user
}

// judgeProbe counts a write that was found in time, or that was missing from a
// complete answer when its time was up. A refusal or a partial answer says neither.
func (s *search) judgeProbe(resp *picketv1.SearchResponse) {
	e, probe := s.event, s.event.Probe
	found := slices.ContainsFunc(resp.GetResults(), func(r *picketv1.Result) bool {
		return r.GetDocumentId() == probe.Document && r.GetVersion() == probe.Version
	})
	switch age := e.Start.Sub(probe.Acked); {
	case found && age <= normalLag:
		s.report.judge(InTime, e, true, "")
	case !found && age > normalLag && !resp.GetPartial():
		s.expect(InTime, e, false, "version %d of %s is not found after %v", probe.Version, probe.Document, age)
	}
}
