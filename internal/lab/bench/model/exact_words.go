package model

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/keyword"
)

// Exact search by words makes two passes over the text that the sampled users may see: one to weigh the terms, and one to
// score. It shares package keyword with the cluster, and none of the index.

// chunksPerSample bounds the text that is read for one kind of user, for each sample that is asked for. So a large
// corpus has few samples of those who see much of it, or none.
const chunksPerSample = 25_000

// usualShares are about how much of the corpus each kind sees.
var usualShares = [larkmoor.Kinds]float64{0.0005, 0.03, 0.17, 0.95}

// A wordSurvey is an exact search for one answer's query, at its snapshot.
type wordSurvey struct {
	answer       *Answer
	view, steady *view
	asked        larkmoor.TypedQuery
	query        *keyword.Query
	vector       *larkmoor.Vector // or nil
	// near is the similarity from which a chunk matches without any of the words.
	near   float32
	scorer *keyword.Scorer
	// typos are the words that were corrected, and hasTypo says that the user may see one.
	typos   []keyword.QueryTerm
	hasTypo atomic.Bool

	mu      sync.Mutex
	census  *keyword.Census
	nearest nearestMatches
	// all is of the chunks that the user may see, and owed of those among them that were indexed before the run.
	all, owed finding
	// These are the same for documents, if the search counts or sorts them.
	documents, owedDocuments documentList
}

// compareWords compares samples of the first pages of queries that count whole with exact search.
func (h *History) compareWords(log *Log, terms Terms, perKind int, verdict *Verdict) (quality [larkmoor.Kinds]Quality) {
	var most [larkmoor.Kinds]int
	for kind, share := range usualShares {
		most[kind] = min(perKind, int(float64(perKind)*chunksPerSample/(share*float64(h.World.Chunks))))
	}
	var surveys []*wordSurvey
	for _, a := range h.sample(log, most, func(a *Answer) bool {
		return !a.SecondPage && !a.Kind.IsNoise() && len(keyword.Parse(terms.Query(h.World, &a.Question).Text).Terms) <= exactTerms
	}) {
		surveys = append(surveys, h.newWordSurvey(a, &terms))
	}
	if len(surveys) == 0 {
		return quality
	}
	h.weigh(surveys)
	for _, s := range surveys {
		if s.vector != nil {
			s.chooseFormula(terms.Formula, log.hitsOf(s.answer))
			s.nearest.start(s.asked.Text, s.scorer)
		}
	}
	h.readVisible(surveys, (*passage).score)

	var recalls, shares [larkmoor.Kinds][]float64
	for _, s := range surveys {
		kind, hits := h.World.Users[s.answer.User].Kind, log.hitsOf(s.answer)
		if err := s.checkListing(hits, terms.Quiet); err != nil {
			verdict.add(s.answer, fmt.Errorf("for %q: %w", s.asked.Text, err))
		}
		if len(s.typos) > 0 {
			verdict.Corrected++
		}
		if s.hasTypo.Load() {
			verdict.add(s.answer, fmt.Errorf("for %q: a word that the user may see was corrected", s.asked.Text))
		}
		if s.asked.Counted || s.asked.Sorted {
			verdict.Listings++
		}
		if s.asked.Sorted {
			continue
		}
		recall, identical, err := s.judge(hits[:min(len(hits), recallDepth)], terms.Quiet)
		if err != nil {
			verdict.add(s.answer, fmt.Errorf("for %q: %w", s.asked.Text, err))
		}
		if s.vector != nil {
			verdict.countNearest(s, hits)
		}
		if verdict.Compared++; identical {
			verdict.Identical++
		}
		recalls[kind] = append(recalls[kind], recall)
		shares[kind] = append(shares[kind], float64(s.all.visible)/float64(h.World.Chunks))
	}
	return qualityOf(recalls, shares)
}

func (h *History) newWordSurvey(a *Answer, terms *Terms) *wordSurvey {
	none := newFindings(1)[0]
	s := &wordSurvey{
		answer: a, view: h.view(a.User, a.Snapshot), steady: h.steadyView(a.User, a.Snapshot.Time),
		asked: terms.Query(h.World, &a.Question), all: none, owed: none,
	}
	s.query, s.typos = ParseQuery(&s.asked, h.correctionsOf(a.Question)), h.typosOf(a.Question)
	s.query.MarkCorrections(ParseQuery(&s.asked, nil))
	s.census = keyword.NewCensus(s.query)
	if terms.By == ByBoth {
		s.vector = new(larkmoor.Vector)
		a.Vector(h.World, s.vector)
		s.near = keyword.MinSimilarity(len(h.World.Widen(s.vector)))
	}
	return s
}

// weigh gives each survey its scorer.
func (h *History) weigh(surveys []*wordSurvey) {
	h.readVisible(slices.DeleteFunc(slices.Clone(surveys), func(s *wordSurvey) bool { return s.query.Sampled() == nil }), (*passage).draw)
	for _, s := range surveys {
		s.scorer = s.query.Scorer(s.census.Weights())
	}
}

// A Formula is a way to score hybrid searches.
type Formula int

// A cluster has the earlier one until its upgrade to protocol 8 is finalized.
const (
	CurrentFormula Formula = iota
	EarlierFormula
	// EitherFormula is for a run in which that happened, or can't be told. Each answer must still have only one.
	EitherFormula
)

// chooseFormula gives a hybrid survey its scorer. Of two, it takes the one that is closer to an answer's scores.
func (s *wordSurvey) chooseFormula(formula Formula, hits []Hit) {
	if formula == EarlierFormula {
		return
	}
	distance := func() (sum float32) {
		for _, hit := range hits {
			score, _ := s.exactScore(hit)
			sum += max(score-hit.Score, hit.Score-score)
		}
		return sum
	}
	earlier, fromEarlier, current := s.scorer, distance(), *s.query
	current.BesideVector = true
	s.scorer = current.Scorer(s.census.Weights())
	if formula == EitherFormula && fromEarlier < distance() {
		s.scorer = earlier
	}
}

// A passage is the first chunks of one edition of a document, as some surveys see it. It is one worker's.
type passage struct {
	world   *larkmoor.World
	doc     *document
	edition uint64
	chunks  uint32
	surveys []*wordSurvey

	reader *keyword.Reader
	// lastSeen has, for each term that any survey has, the count of the chunks read when one last had it.
	lastSeen map[keyword.Term]int
	read     int
}

// readVisible calls do for everything that any of the surveys may see.
func (h *History) readVisible(surveys []*wordSurvey, do func(*passage)) {
	n := len(surveys)
	if n == 0 {
		return
	}
	standings := h.standings(n, func(i int) *view { return surveys[i].view })
	passages := make([]passage, workers())
	for i := range passages {
		p := &passages[i]
		p.world, p.reader, p.lastSeen = h.World, keyword.NewReader(), map[keyword.Term]int{}
		defer p.reader.Close()
		for _, s := range surveys {
			for _, t := range slices.Concat(s.query.Terms, s.typos) {
				p.lastSeen[t.Term] = 0
			}
		}
	}
	inParallel(h.World.Documents, func(worker, doc int) {
		d, p := h.document(uint32(doc)), &passages[worker]
		flush := func() {
			if len(p.surveys) > 0 {
				do(p)
			}
			p.surveys = p.surveys[:0]
		}
		for i, s := range surveys {
			chunks, version := s.view.sees(&d, standings[int(d.Folder)*n+i])
			if chunks == 0 {
				continue
			}
			if chunks != p.chunks || version.Edition != p.edition {
				flush()
			}
			p.doc, p.edition, p.chunks, p.surveys = &d, version.Edition, chunks, append(p.surveys, s)
		}
		flush()
	})
}

// each reads the chunks in turn.
func (p *passage) each(do func(chunk uint32)) {
	title, values := p.doc.Title(), p.reader.ReadValues(p.doc.Metadata(), nil)
	var room [larkmoor.MaxText]byte
	for chunk := range p.chunks {
		p.reader.Read(title, string(p.world.AppendText(room[:0], p.doc.ID, p.edition, chunk)))
		p.reader.WithValues(values)
		p.read++
		for term := range p.reader.Terms {
			if _, wanted := p.lastSeen[term]; wanted {
				p.lastSeen[term] = p.read
			}
		}
		do(chunk)
	}
}

// has reports whether the chunk in hand has a term of some survey.
func (p *passage) has(term keyword.Term) bool {
	return p.lastSeen[term] == p.read
}

// draw offers the chunks to the surveys' samples.
func (p *passage) draw() {
	id := larkmoor.DocumentID(p.doc.ID)
	p.each(func(chunk uint32) {
		for _, s := range p.surveys {
			s.mu.Lock()
			s.census.Add(id, chunk, p.reader.Length(), p.has)
			s.mu.Unlock()
		}
	})
}

// score offers the chunks that match to the surveys' findings.
func (p *passage) score() {
	scores := make([][]float32, len(p.surveys))
	p.each(func(chunk uint32) {
		var vector larkmoor.Vector
		if p.surveys[0].vector != nil {
			p.world.Vector(p.doc.ID, p.edition, chunk, &vector)
		}
		for i, s := range p.surveys {
			if slices.ContainsFunc(s.typos, func(t keyword.QueryTerm) bool { return p.has(t.Term) }) {
				s.noteTypoIn(p.doc)
			}
			hasTerm := s.query.Condition != nil || slices.ContainsFunc(s.query.Terms, func(t keyword.QueryTerm) bool { return p.has(t.Term) })
			if score, matches := s.score(p.reader, hasTerm, &vector); matches {
				scores[i] = append(scores[i], score)
				if hasTerm && s.vector != nil {
					s.offerNearest(p, chunk, dot(s.vector, &vector))
				}
			}
		}
	})
	for i, s := range p.surveys {
		s.offer(p.doc, p.chunks, scores[i])
	}
}

// score scores the reader's chunk, and reports whether it matches. Without hasTerm, its words needn't be looked at.
func (s *wordSurvey) score(r *keyword.Reader, hasTerm bool, vector *larkmoor.Vector) (score float32, matches bool) {
	var points keyword.Points
	if hasTerm {
		points, matches = s.scorer.Score(r)
	}
	if s.vector == nil {
		return points.Score(), matches
	}
	similarity := dot(s.vector, vector)
	return s.scorer.Fuse(points, similarity), matches || similarity >= s.near && !s.query.HasPhrases()
}

// offer takes the scores of a document's matching chunks.
func (s *wordSurvey) offer(d *document, visible uint32, scores []float32) {
	if !admits(&s.asked, &d.Doc) {
		scores = nil
	}
	if most := int(s.asked.MaxPerDocument); most > 0 && len(scores) > most {
		slices.Sort(scores)
		scores = scores[len(scores)-most:]
	}
	var steady uint32
	if len(scores) > 0 {
		steady, _ = s.steady.sees(d, s.steady.inFolder(d.Folder))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all.visible += int(visible)
	if len(scores) > 0 && (s.asked.Counted || s.asked.Sorted) {
		s.documents.admit(&d.Doc)
		if steady > 0 {
			s.owedDocuments.admit(&d.Doc)
		}
	}
	for _, score := range scores {
		s.all.admit(score)
		if steady > 0 {
			s.owed.admit(score)
		}
	}
}

// exactScore scores one result. It reports false for one that is forbidden or doesn't match, which Check objects to.
func (s *wordSurvey) exactScore(hit Hit) (float32, bool) {
	d, version, err := s.view.allow(hit)
	if err != nil {
		return 0, false
	}
	r, world := keyword.NewReader(), s.view.World
	defer r.Close()
	r.Read(d.Title(), string(world.AppendText(nil, d.ID, version.Edition, hit.Chunk)))
	r.WithValues(r.ReadValues(d.Metadata(), nil))
	var vector larkmoor.Vector
	world.Vector(d.ID, version.Edition, hit.Chunk, &vector)
	return s.score(r, true, &vector)
}

// judge compares an answer's first results with the survey's.
//
// A chunk that is not yet indexed may be missing, and may be missing from a sample too, which changes every score. So
// unless the run was quiet, an answer is wrong only if it has the survey's own scores and still lacks a chunk that
// it owes. Hybrid search is approximate, so it has only its recall. Its last place may go to the nearest chunk with a word.
func (s *wordSurvey) judge(hits []Hit, quiet bool) (recall float64, identical bool, err error) {
	want, found, sameScores := min(recallDepth, s.answer.Limit, s.all.admitted), 0, true
	tolerance := float32(0)
	if s.vector != nil {
		tolerance = scoreTolerance
	}
	for i, hit := range hits {
		score, ok := s.exactScore(hit)
		if ok && i < want && (score >= s.all.best[want-1]-min(tolerance, tieTolerance) || s.hasKeptPlace(i, hit)) {
			found++
		}
		if same := hit.Score >= score-tolerance && hit.Score <= score+tolerance; !same && sameScores {
			sameScores, err = false, fmt.Errorf("wrong score: %v for %v", hit.Score, score)
		}
	}
	if recall = 1; want > 0 {
		recall = float64(found) / float64(want)
	}
	identical = sameScores && found == want
	switch {
	case !sameScores && quiet:
		return recall, false, err
	case !sameScores || s.vector != nil:
		return recall, identical, nil
	case quiet:
		return recall, identical, s.all.checkReached(hits, s.answer.Limit)
	}
	return recall, identical, s.owed.checkReached(hits, s.answer.Limit)
}

// admit counts a match.
func (f *finding) admit(score float32) {
	f.admitted++
	f.offer(score)
}

// checkReached objects unless each result is as good as the finding's in its place.
func (f *finding) checkReached(hits []Hit, limit int) error {
	for i, best := range f.best[:min(recallDepth, limit, f.admitted)] {
		if i >= len(hits) || hits[i].Score < best {
			return fmt.Errorf("a match that scores %v is missing from place %d", best, i+1)
		}
	}
	return nil
}
