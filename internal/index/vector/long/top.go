package long

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/index/vector/nearest"
)

const (
	// noMinimum is below any score.
	noMinimum = -2
	// maxTies bounds the rows kept beyond k because they tie with the last.
	maxTies = 256
)

// top keeps the best k rows in order, and after them those whose codes are too close to rule them out.
type top struct {
	k        int
	minScore float32
	// kthScore is the score to beat: the kth best, or minScore until there are k.
	kthScore  float32
	codeError float32
	hits      []nearest.Hit
}

func (t *top) reset(k int, minScore float32) {
	if !(minScore > noMinimum) { // also NaN
		minScore = noMinimum
	}
	t.k, t.minScore, t.kthScore, t.hits = k, minScore, minScore, t.hits[:0]
}

func bestFirst(a, b nearest.Hit) int {
	switch {
	case a.Score > b.Score:
		return -1
	case a.Score < b.Score:
		return 1
	}
	return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.Row, b.Row))
}

// tieWidth is the gap under which scores near the kth may be in the wrong order.
func (t *top) tieWidth() float32 {
	return 3*t.codeError*sqrt(max(0, 1-t.kthScore*t.kthScore)) + 4e-5
}

// least returns the lowest score that is kept.
func (t *top) least() float32 {
	switch {
	case len(t.hits) < t.k:
		return t.minScore
	case len(t.hits) == t.k+maxTies:
		return t.hits[len(t.hits)-1].Score + 1e-7
	}
	return max(t.minScore, t.kthScore-t.tieWidth())
}

// add takes a hit that scores at least least. One that it has already is ignored, so rows may be searched twice.
func (t *top) add(h nearest.Hit) {
	at, found := slices.BinarySearchFunc(t.hits, h, bestFirst)
	if found {
		return
	}
	t.hits = slices.Insert(t.hits, at, h)
	if len(t.hits) < t.k {
		return
	}
	t.kthScore = t.hits[t.k-1].Score
	n, least := min(len(t.hits), t.k+maxTies), t.kthScore-t.tieWidth()
	for t.hits[n-1].Score < least {
		n--
	}
	t.hits = t.hits[:n]
}

// addAll takes those of some hits that are good enough. They are in order.
func (t *top) addAll(hits []nearest.Hit) {
	for _, h := range hits {
		if h.Score < t.least() {
			break
		}
		t.add(h)
	}
}

// doubtful returns the hits around the kth, if so many of them tie that it takes the original vectors to choose. Ties
// of two or three rows cost little recall, and are left.
func (t *top) doubtful() []nearest.Hit {
	const crowd = 4
	if len(t.hits) < t.k+crowd+t.k/4 {
		return nil
	}
	first, most := t.k-1, t.kthScore+t.tieWidth()
	for first > 0 && t.hits[first-1].Score < most {
		first--
	}
	return t.hits[first:]
}
