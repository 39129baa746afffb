package nearest

import "math"

// A target is what a search compares a segment's signs and cells with: a query, and the cosine that a row needs with
// it. Unless the segment is centred, those are the search's own query and its kth score.
//
// In a centred one, the rows that reach the kth score are a cap whose centre drifts as that score rises. The target
// follows only now and then, since sums that were made for one query are no use for another. Meanwhile it takes
// the least cap round its own query that holds the true one.
type target struct {
	*query
	centring *centring
	centred  query

	// The search's query is along times the mean, plus aside. All these caps' centres lie in the plane of the two.
	along, across float64
	aside         Vector
	angle         float64 // from the mean to the target's query

	// These were worked out for kthScore.
	kthScore, cosine float32
	drift            float64
}

const (
	// mostDrift is the angle from which following is worth settling the sums so far.
	mostDrift = 0.05
	// usualRadius is the angle of the cap that a search aims at before it has a kth score.
	usualRadius = 0.75
)

func (t *target) start(c *centring, q *query, kthScore float32) {
	if t.query, t.centring, t.angle = q, c, 0; c == nil {
		return
	}
	mean := widen(&c.mean[0])
	along := dot(&q.rotated, &mean) * c.scale
	t.aside = q.rotated
	addScaled(&t.aside, -along*c.scale, &mean)
	t.query, t.along, t.across = &t.centred, float64(along), float64(sqrt(dot(&t.aside, &t.aside)))
	if kthScore <= -1 {
		kthScore = t.scoreAt(usualRadius)
	}
	t.follow(kthScore)
}

// scoreAt returns the score whose cap has about some radius.
func (t *target) scoreAt(radius float64) (score float32) {
	for step := float32(0.5); step > 0.002; step /= 2 {
		if _, own := t.capOf(score); own > radius {
			score += step
		} else {
			score -= step
		}
	}
	return score
}

// capOf returns where the rows that reach a score lie once they are centred: the angles from the mean to the cap's
// centre, and from there to its edge.
func (t *target) capOf(score float32) (centre, radius float64) {
	s, shift, stretch := float64(min(score, 1)), float64(t.centring.shift), float64(t.centring.stretch)
	along := stretch * (t.along - shift*s)
	cosine := stretch * (s - shift*t.along) / math.Hypot(along, t.across)
	return math.Atan2(t.across, along), math.Acos(max(-1, min(1, cosine)))
}

// follow makes the target's query the centre of the cap for a score.
func (t *target) follow(score float32) {
	t.angle, _ = t.capOf(score)
	var v Vector
	addScaled(&v, float32(math.Cos(t.angle))*t.centring.scale, new(widen(&t.centring.mean[0])))
	addScaled(&v, float32(math.Sin(t.angle)/max(t.across, 1e-9)), &t.aside)
	t.centred.set(&v)
	t.kthScore = float32(math.NaN())
}

// need returns the least cosine with the target's query that a row has if it reaches kthScore.
func (t *target) need(kthScore float32) float32 {
	if t.centring == nil || kthScore <= -1 {
		return kthScore
	}
	if kthScore != t.kthScore {
		centre, radius := t.capOf(kthScore)
		t.kthScore, t.drift = kthScore, math.Abs(centre-t.angle)
		t.cosine = float32(math.Cos(min(math.Pi, radius+t.drift)))
	}
	return t.cosine
}

func (t *target) hasDrifted(kthScore float32) bool {
	if t.centring == nil || kthScore <= -1 {
		return false
	}
	t.need(kthScore)
	return t.drift > mostDrift
}
