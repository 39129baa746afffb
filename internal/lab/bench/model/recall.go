package model

import (
	"fmt"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// tieTolerance covers the rounding between two ways to sum a dot product.
const tieTolerance = 1e-5

// Quality is what exact search found for a sample of one kind's answers.
type Quality struct {
	Samples int `json:"recall_samples"`
	// Recall is the mean recall@10, and 0 without samples.
	Recall float64 `json:"recall"`
	// The share of all chunks that the sampled users may see.
	MeanShare  float64 `json:"mean_share"`
	LeastShare float64 `json:"least_share"`
	MostShare  float64 `json:"most_share"`
}

// Recall compares up to perKind complete searches of each kind, evenly spread
// over the log, with exact search at their own snapshots. A search by words that is not exact goes to the verdict.
func (h *History) Recall(log *Log, terms Terms, perKind int, verdict *Verdict) (quality [larkmoor.Kinds]Quality) {
	if terms.byWords() {
		return h.compareWords(log, terms, perKind, verdict)
	}
	samples := h.sample(log, [...]int{perKind, perKind, perKind, perKind}, func(*Answer) bool { return true })
	surveys, queries := make([]survey, len(samples)), make([]larkmoor.Vector, len(samples))
	for i, a := range samples {
		a.Vector(h.World, &queries[i])
		surveys[i] = survey{view: h.view(a.User, a.Snapshot), query: &queries[i]}
	}
	var recalls, shares [larkmoor.Kinds][]float64
	for i, f := range h.exact(surveys, &terms) {
		kind := h.World.Users[samples[i].User].Kind
		shares[kind] = append(shares[kind], float64(f.visible)/float64(h.World.Chunks))
		if want := min(recallDepth, samples[i].Limit, f.admitted); want > 0 {
			found := surveys[i].countAtLeast(log.hitsOf(samples[i]), want, f.best[want-1]-tieTolerance)
			recalls[kind] = append(recalls[kind], float64(found)/float64(want))
		}
	}
	return qualityOf(recalls, shares)
}

func qualityOf(recalls, shares [larkmoor.Kinds][]float64) (quality [larkmoor.Kinds]Quality) {
	for kind := range quality {
		q := Quality{Samples: len(recalls[kind])}
		if q.Samples > 0 {
			q.Recall = mean(recalls[kind])
		}
		if s := shares[kind]; len(s) > 0 {
			q.MeanShare, q.LeastShare, q.MostShare = mean(s), slices.Min(s), slices.Max(s)
		}
		quality[kind] = q
	}
	return quality
}

// sample spreads up to so many of each kind of user over the complete searches that suit.
func (h *History) sample(log *Log, most [larkmoor.Kinds]int, suits func(*Answer) bool) (samples []*Answer) {
	var byKind [larkmoor.Kinds][]*Answer
	for i := range log.answers {
		if a := &log.answers[i]; a.Op == Search && a.Outcome == Complete && suits(a) {
			kind := h.World.Users[a.User].Kind
			byKind[kind] = append(byKind[kind], a)
		}
	}
	for kind, answers := range byKind {
		n := min(most[kind], len(answers))
		for i := range n {
			samples = append(samples, answers[i*len(answers)/n])
		}
	}
	return samples
}

// countAtLeast counts the allowed hits among the first n whose exact score reaches minScore.
func (s survey) countAtLeast(hits []Hit, n int, minScore float32) (count int) {
	for _, hit := range hits[:min(n, len(hits))] {
		if _, version, err := s.view.allow(hit); err == nil && s.view.score(s.query, hit.Doc, version.Edition, hit.Chunk) >= minScore {
			count++
		}
	}
	return count
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

// checkFull objects to a short answer that isn't partial, if the user had more
// chunks that were indexed before the run and that no write could take away.
func (h *History) checkFull(log *Log, terms Terms, verdict *Verdict) {
	short := map[uint32][]*Answer{}
	var latest int64
	for i := range log.answers {
		if a := &log.answers[i]; a.Op == Search && a.Outcome == Complete && a.count < a.Limit {
			short[a.User], latest = append(short[a.User], a), max(latest, a.Snapshot.Time)
		}
	}
	// A pass takes 20 KB for each user.
	for users := range slices.Chunk(slices.Sorted(maps.Keys(short)), 4096) {
		surveys := make([]survey, len(users))
		for i, user := range users {
			surveys[i].view = h.steadyView(user, latest)
		}
		for i, f := range h.exact(surveys, &terms) {
			for _, a := range short[users[i]] {
				if a.count < f.admitted {
					verdict.add(a, fmt.Errorf("only %d results, though the user may see at least %d chunks", a.count, f.admitted))
				}
			}
		}
	}
}
