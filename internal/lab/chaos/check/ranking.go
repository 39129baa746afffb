package check

import (
	"cmp"
	"math"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/keyword"
)

// This file judges the scores and the order of a complete answer by words. The formula is package keyword's, so what is
// tested is all that stands between it and an answer: postings, wordings, samples, rechecks and the merging of shards.
//
// The weights follow from the chunks that were both visible and indexed. A document that changed lately may have been
// either or not, so each possibility is tried, and one of them must explain every score. None has a hidden chunk.

// maxGuesses bounds the possibilities. A search that has more is not judged.
const maxGuesses = 32

// A doubt lists the states in which a document may have been counted. Nil means that it was not.
type doubt []*state

// A ranking is one answer under judgment.
type ranking struct {
	*search
	query   *keyword.Query
	reader  *keyword.Reader
	results []*picketv1.Result
	indexed *view
}

func (s *search) judgeRanking(results []*picketv1.Result, limit int) {
	if len(results) == 0 || len(s.returned) < len(results) { // a forbidden or repeated result has been reported
		return
	}
	k := ranking{search: s, query: keyword.Parse(s.req.GetText()), reader: keyword.NewReader(), results: results, indexed: s.owed(oldAge)}
	defer k.reader.Close()
	doubts, guesses := k.doubts()
	if guesses > maxGuesses {
		return
	}
	var fitting []*keyword.Scorer
	for guess := range guesses {
		for _, scorer := range k.scorers(k.weigh(doubts, guess)) {
			if k.explains(scorer) {
				fitting = append(fitting, scorer)
			}
		}
	}
	rule := Scores
	if k.query.Sampled() != nil {
		rule = WordScores
	}
	explained := s.expect(rule, s.event, len(fitting) > 0, "none of %d possible weights of %q for %s gives the scores of %v",
		guesses, s.req.GetText(), s.req.GetUser(), results)
	if !explained || len(results) < limit {
		return
	}
	visible := s.visible()
	if k.isHybrid() && len(visible) > exactUpTo {
		return
	}
	if k.keepsPlace() && k.judgeKeptPlace(fitting, visible) {
		k.results = results[:len(results)-1]
	}
	var better *chunk
	for _, scorer := range fitting {
		if better = k.betterThanLast(scorer, visible); better == nil {
			s.report.judge(BestMatches, s.event, true, "")
			return
		}
	}
	s.expect(BestMatches, s.event, false, "%q for %s lacks chunk %d of %s, which beats %v",
		s.req.GetText(), s.req.GetUser(), better.position, better.version.GetId(), k.results[len(k.results)-1])
}

// doubts returns one for each document that may have been counted, and the number of ways to settle them all.
// Weights may be those of any snapshot from the search's start to its answer. Filters don't bear on them.
func (k *ranking) doubts() (doubts []doubt, guesses int) {
	if k.query.Sampled() == nil {
		return nil, 1
	}
	e, user := k.event, k.permissions.find("user:"+k.req.GetUser())
	versions := span{min(k.versionLog.ackedBefore(e.Start), e.Point.Versions), e.Point.Versions}
	views := []*view{k.view}
	for revision := k.permissionLog.ackedBefore(e.Start); revision < e.Point.Permissions; revision++ {
		if len(views) > maxGuesses {
			return nil, math.MaxInt
		}
		views = append(views, newView(user, at(revision), versions, e.Start))
	}
	guesses = 1
	for _, d := range k.versions.all {
		if !slices.ContainsFunc(views, func(v *view) bool { return v.forbids(d) == "" }) {
			continue
		}
		states := k.possibleStates(d, versions)
		doubts, guesses = append(doubts, states), min(guesses*len(states), maxGuesses+1)
	}
	return doubts, guesses
}

func (k *ranking) possibleStates(d *document, versions span) (states doubt) {
	sure := true
	d.states.always(versions, func(s *state) bool {
		if s == nil || !s.hasText() || s.expired(k.event.Start.Add(-2*maxUncertainty)) {
			sure = false
			return true
		}
		states = append(states, s)
		for position := range s.version.Chunks {
			sure = sure && (s.withdrawn(position) || k.indexed.sees(d, s.version, position))
		}
		return true
	})
	if !sure {
		states = append(states, nil)
	}
	return states
}

// weigh returns the weights of one guess, which has a digit for each doubt.
func (k *ranking) weigh(doubts []doubt, guess int) keyword.Weights {
	census := keyword.NewCensus(k.query)
	for _, states := range doubts {
		s := states[guess%len(states)]
		if guess /= len(states); s == nil {
			continue
		}
		for position, c := range s.version.Chunks {
			if !s.withdrawn(position) {
				k.reader.Read("", c.GetText()) // the load's titles have no word that their chunks lack
				census.Add(s.version.GetId(), uint32(position), k.reader.Length(), k.reader.Has)
			}
		}
	}
	return census.Weights()
}

// scorers returns one for each formula that an answer may have. Hybrid search has the last release's until an upgrade is finalized.
func (k *ranking) scorers(weights keyword.Weights) []*keyword.Scorer {
	if !k.isHybrid() {
		return []*keyword.Scorer{k.query.Scorer(weights)}
	}
	current := *k.query
	current.BesideVector = true
	if !k.report.terms.Upgrades {
		return []*keyword.Scorer{current.Scorer(weights)}
	}
	return []*keyword.Scorer{current.Scorer(weights), k.query.Scorer(weights)}
}

// score returns the least and the most that a chunk may score, which differ only by a similarity's error.
func (k *ranking) score(scorer *keyword.Scorer, v *version, title string, position int) (least, most float32, matches bool) {
	k.reader.Read(title, v.Chunks[position].GetText())
	points, matches := scorer.Score(k.reader)
	if !k.isHybrid() {
		return points.Score(), points.Score(), matches
	}
	cosine := float32(v.cosine(position, k.req.GetVector(), length(k.req.GetVector())))
	near := !k.query.HasPhrases() && cosine-scoreError >= keyword.MinSimilarity(len(k.req.GetVector()))
	return scorer.Fuse(points, cosine-scoreError), scorer.Fuse(points, cosine+scoreError), matches || near
}

func (k *ranking) explains(scorer *keyword.Scorer) bool {
	return !slices.ContainsFunc(k.results, func(r *picketv1.Result) bool {
		v := k.versions.at(r.GetDocumentId(), k.event.Point.Versions).version
		least, most, _ := k.score(scorer, v, r.GetTitle(), int(r.GetChunk()))
		return r.GetScore() < least || r.GetScore() > most
	})
}

// betterThanLast returns an indexed chunk that should have had the place of the last result, if there is one.
func (k *ranking) betterThanLast(scorer *keyword.Scorer, visible []chunk) *chunk {
	last := k.results[len(k.results)-1]
	for _, c := range visible {
		if k.returned[place{c.version, c.position}] || !k.indexed.sees(c.document, c.version, c.position) {
			continue
		}
		title := c.version.GetTitle()
		if c.document.states.at(k.event.Point.Versions).mayBeTitled("") {
			title = ""
		}
		least, _, matches := k.score(scorer, c.version, title, c.position)
		order := cmp.Or(cmp.Compare(last.GetScore(), least),
			cmp.Compare(c.version.GetId(), last.GetDocumentId()), cmp.Compare(uint32(c.position), last.GetChunk()))
		if matches && order < 0 {
			return &c
		}
	}
	return nil
}
