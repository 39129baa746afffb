package bench

import (
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// forever is the latency of a read that was refused, timed out or partial.
const forever = time.Duration(math.MaxInt64)

// Millis is a time in milliseconds, which may be infinite.
type Millis float64

func millis(d time.Duration) Millis {
	if d == forever {
		return Millis(math.Inf(1))
	}
	return Millis(d.Seconds() * 1000)
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64)
}

// MarshalJSON writes a number, or the string "inf".
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(`"inf"`), nil
	}
	return []byte(m.String()), nil
}

// Latency sums up some times. Percentiles are exact, by nearest rank.
type Latency struct {
	Count  int    `json:"count"`
	Failed int    `json:"failed"`
	P50    Millis `json:"p50_ms"`
	P90    Millis `json:"p90_ms"`
	P99    Millis `json:"p99_ms"`
	P999   Millis `json:"p999_ms"`
	Max    Millis `json:"max_ms"`
}

// summarise sorts the times.
func summarise(times []time.Duration) Latency {
	n := len(times)
	if n == 0 {
		return Latency{}
	}
	slices.Sort(times)
	finite, _ := slices.BinarySearch(times, forever)
	rank := func(permille int) Millis { return millis(times[(n*permille+999)/1000-1]) }
	return Latency{Count: n, Failed: n - finite, P50: rank(500), P90: rank(900), P99: rank(990), P999: rank(999), Max: rank(1000)}
}

// timings collects the times of one kind of call.
type timings struct {
	mu    sync.Mutex
	began []int64
	took  []time.Duration
}

func (t *timings) add(began time.Time, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began, t.took = append(t.began, began.UnixNano()), append(t.took, took)
}

func (t *timings) between(start, end time.Time) Latency { return summarise(t.within(start, end)) }

// within returns the times of those that began in a span.
func (t *timings) within(start, end time.Time) (times []time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, began := range t.began {
		if began >= start.UnixNano() && began < end.UnixNano() {
			times = append(times, t.took[i])
		}
	}
	return times
}

// A Window sums up the reads that were due in a span of time.
type Window struct {
	All   Latency                 `json:"all"`
	Kinds [larkmoor.Kinds]Latency `json:"kinds"`
	// WorstP99 is the p99 of the worst-served kind.
	WorstP99 Millis `json:"worst_p99_ms"`
	// InTime counts the complete answers that came within SlowLimit.
	InTime int `json:"in_time"`
	// The second with the highest p99 over all kinds.
	WorstSecond    int64  `json:"worst_second"`
	WorstSecondP99 Millis `json:"worst_second_p99_ms"`
	// Late is how long after their due time the driver sent them.
	Late Latency `json:"driver_late"`
}

// timedReads returns the reads that were due in a span, without probes and pastes.
func (r *run) timedReads(start, end time.Time) []*model.Answer {
	return r.answersDue(start, end, func(a *model.Answer) bool { return a.Op != model.Probe && !a.Kind.IsNoise() })
}

func (r *run) answersDue(start, end time.Time, keep func(*model.Answer) bool) (reads []*model.Answer) {
	answers := r.log.Answers()
	for i := range answers {
		if a := &answers[i]; a.Due >= start.UnixNano() && a.Due < end.UnixNano() && keep(a) {
			reads = append(reads, a)
		}
	}
	return reads
}

func (r *run) window(start, end time.Time) Window { return windowOf(r.world, r.timedReads(start, end)) }

// waitOf is how long a read counts as having taken.
func waitOf(a *model.Answer) time.Duration {
	if a.Outcome == model.Failed || a.Outcome == model.Partial {
		return forever
	}
	return a.Took
}

func windowOf(world *larkmoor.World, reads []*model.Answer) (w Window) {
	var all, late []time.Duration
	var byKind [larkmoor.Kinds][]time.Duration
	bySecond := map[int64][]time.Duration{}
	for _, a := range reads {
		took, kind := waitOf(a), world.Users[a.User].Kind
		if millis(took) <= SlowLimit {
			w.InTime++
		}
		all, late, byKind[kind] = append(all, took), append(late, a.Late), append(byKind[kind], took)
		bySecond[a.Due/1e9] = append(bySecond[a.Due/1e9], took)
	}
	w.All, w.Late = summarise(all), summarise(late)
	for kind, times := range byKind {
		w.Kinds[kind] = summarise(times)
		w.WorstP99 = max(w.WorstP99, w.Kinds[kind].P99)
	}
	for second, times := range bySecond {
		if p99 := summarise(times).P99; p99 > w.WorstSecondP99 || p99 == w.WorstSecondP99 && second < w.WorstSecond {
			w.WorstSecond, w.WorstSecondP99 = second, p99
		}
	}
	return w
}
