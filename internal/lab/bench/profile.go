package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// steps names the parts of a search's time. All but the last are the gateway's: "outside" is the driver, the network, and
// reading and writing the messages.
var steps = [...]string{"prepare", "queue", "index", "fence", "recheck", "text", "count", "typos", "trail", "outside"}

// A profile is what the gateway told of one search. It has no pointers, so that a run's profiles cost the collector nothing.
type profile struct {
	ms     [len(steps)]float32
	rounds uint32
}

// A sending tells a search from all others of its run.
type sending struct {
	number     uint64
	secondPage bool
}

func sendingOf(a *model.Answer) sending { return sending{a.Number, a.SecondPage} }

type profiles struct {
	mu sync.Mutex
	of map[sending]profile
}

func (all *profiles) add(a *model.Answer, stages []*picketv1.Stage) {
	if len(stages) == 0 {
		return
	}
	var p profile
	outside := float64(millis(a.Took))
	for _, stage := range stages {
		if step := slices.Index(steps[:], stage.Name); step >= 0 {
			p.ms[step], outside = float32(stage.Milliseconds), outside-stage.Milliseconds
		}
		p.rounds += stage.IndexRounds
	}
	p.ms[len(steps)-1] = float32(outside)
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of == nil {
		all.of = map[sending]profile{}
	}
	all.of[sendingOf(a)] = p
}

// A ProfileReport sums up the profiles of a stage's answered searches.
type ProfileReport struct {
	// Rounds has a row for all, and for each kind of user and of query. It is empty for a release that doesn't count them.
	Rounds []RoundsReport `json:"rounds,omitempty"`
	Times  []TimesReport  `json:"times"`
}

// A RoundsReport sums up some searches' serial rounds to the index.
type RoundsReport struct {
	Name  string  `json:"name"`
	Count int     `json:"count"`
	Mean  float64 `json:"mean"`
	P50   uint32  `json:"p50"`
	P99   uint32  `json:"p99"`
	// Shares are those of the searches with up to 1, 2, 3 and 4 rounds, and with more.
	Shares [5]float64 `json:"shares"`
}

// A TimesReport has the means of some searches.
type TimesReport struct {
	Name   string            `json:"name"`
	Total  Millis            `json:"total_ms"`
	Steps  map[string]Millis `json:"steps_ms"`
	Rounds float64           `json:"rounds"`
}

// reportProfiles returns nil if no search had one. The run must have ended.
func (r *run) reportProfiles(s *Stage) *ProfileReport {
	searches := slices.DeleteFunc(r.timedReads(s.Start, s.End), func(a *model.Answer) bool {
		_, has := r.profiles.of[sendingOf(a)]
		return !has
	})
	if len(searches) == 0 {
		return nil
	}
	slices.SortFunc(searches, func(a, b *model.Answer) int { return cmp.Compare(a.Took, b.Took) })
	n := len(searches)
	return &ProfileReport{Rounds: r.reportRounds(searches), Times: []TimesReport{
		r.profiles.means("all", searches),
		r.profiles.means("typical (the middle fifth)", searches[n*2/5:n*3/5+1]),
		r.profiles.means("the slowest 1%", searches[n*99/100:]),
	}}
}

func (all *profiles) means(name string, searches []*model.Answer) TimesReport {
	t, n := TimesReport{Name: name, Steps: map[string]Millis{}}, float64(len(searches))
	for _, a := range searches {
		p := all.of[sendingOf(a)]
		t.Total, t.Rounds = t.Total+millis(a.Took)/Millis(n), t.Rounds+float64(p.rounds)/n
		for step, name := range steps {
			t.Steps[name] += Millis(p.ms[step]) / Millis(n)
		}
	}
	return t
}

func (r *run) reportRounds(searches []*model.Answer) (rows []RoundsReport) {
	type row struct {
		table int
		name  string
	}
	rounds, terms := map[row][]uint32{}, r.terms()
	for _, a := range searches {
		user := r.world.Users[a.User].Kind
		in := []row{{0, "all"}, {1, user.String()}}
		if r.isTyped() {
			in = append(in, row{2, a.Kind.String()})
			for _, option := range optionsOf(a, terms.Query(r.world, &a.Question), user == larkmoor.Auditor) {
				in = append(in, row{3, option})
			}
		}
		for _, row := range in {
			rounds[row] = append(rounds[row], r.profiles.of[sendingOf(a)].rounds)
		}
	}
	if slices.Max(rounds[row{0, "all"}]) == 0 {
		return nil
	}
	var order []row
	for row := range rounds {
		order = append(order, row)
	}
	slices.SortFunc(order, func(a, b row) int { return cmp.Or(a.table-b.table, cmp.Compare(a.name, b.name)) })
	for _, row := range order {
		rows = append(rows, summariseRounds(row.name, rounds[row]))
	}
	return rows
}

func summariseRounds(name string, rounds []uint32) RoundsReport {
	slices.Sort(rounds)
	n := len(rounds)
	report := RoundsReport{Name: name, Count: n, P50: rounds[(n+1)/2-1], P99: rounds[(n*99+99)/100-1]}
	for _, count := range rounds {
		report.Mean += float64(count) / float64(n)
		report.Shares[min(max(int(count), 1), len(report.Shares))-1] += 1 / float64(n)
	}
	return report
}

func (p *ProfileReport) print(w io.Writer) {
	if p == nil {
		return
	}
	if len(p.Rounds) > 0 {
		fmt.Fprintln(w, "\nserial rounds to the index\tcount\tmean\tp50\tp99\t1\t2\t3\t4\t5 or more")
	}
	for _, row := range p.Rounds {
		fmt.Fprintf(w, "%s\t%d\t%.2f\t%d\t%d", row.Name, row.Count, row.Mean, row.P50, row.P99)
		for _, share := range row.Shares {
			fmt.Fprintf(w, "\t%.1f%%", 100*share)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "\nmean ms by step\ttotal\t%s\trounds\n", strings.Join(steps[:], "\t"))
	for _, row := range p.Times {
		fmt.Fprintf(w, "%s\t%v", row.Name, row.Total)
		for _, step := range steps {
			fmt.Fprintf(w, "\t%v", row.Steps[step])
		}
		fmt.Fprintf(w, "\t%.2f\n", row.Rounds)
	}
}
