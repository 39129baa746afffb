package nearest

import "math"

const (
	// boldness is how much of the estimated way from the kth score to the last winner's the aim goes.
	// The estimate is noisy, and aiming too high loses more than aiming too low saves.
	boldness = 0.6
	// stepTrust is the factor by which the result's own step and the assumed one may differ.
	stepTrust = 2
	// fewestWinners bounds how far a result is extrapolated.
	fewestWinners = 0.1
	// manyRows must be visible before the aim leaves the kth score. Fewer may be a few documents, which the other
	// searches have nothing like, and are cheap anyway.
	manyRows = 32 << 10
)

// Expect says that this search is one of several over like shares of the rows, and that on average only so
// many of its hits will be among the best of them all. It follows Start. Zero means every hit.
//
// The search still returns k rows, but takes less care over those that are unlikely to win.
func (s *Searcher) Expect(winners float32) {
	if k := float32(s.top.k); winners > 0 && winners < k {
		s.steps = boldness * float32(math.Log(float64(k/max(winners, fewestWinners))))
	}
}

// aim returns the score that a row must reach for the search to take care not to miss it. That is the kth score,
// or after Expect about what a hit needs to win. A walk has no recall to spare, and scores few rows anyway.
//
// Among the best scores, each step up of some fixed size leaves 1/e as many rows. It assumes the step
// for rows spread evenly over the sphere, and checks that against the gaps in the result. Much smaller gaps mean that
// near-duplicates crowd together. Much larger ones mean outstanding rows, so this share of the rows is not like the others.
func (s *Searcher) aim() float32 {
	t := &s.top
	kth := t.kthScore
	if s.steps == 0 || s.window.walking || s.visible < manyRows || !t.full() || kth < lowCosine {
		return kth
	}
	seen := (t.sum - float32(t.k)*kth) / float32(max(1, t.k-1))
	even := (1 - kth*kth) / ((dim-3)*kth + 1/kth)
	if seen > stepTrust*even {
		return kth
	}
	return kth + s.steps*max(0, min(stepTrust*seen, even))
}
