package bench

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// String is the report for a person. Its last line is for scripts: keep that line's fields and their order.
func (r *Report) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "corpus: %s (%d documents)\n", manifestOf(r.world), r.Documents)
	if r.Load != nil {
		fmt.Fprintln(&out, r.Load)
	}
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	for _, s := range r.Stages {
		s.print(w)
	}
	if len(r.Costs) > 0 {
		printCosts(w, r.Costs)
	}
	if e := r.Event; e != nil {
		fmt.Fprintf(w, "\n%s at Unix time %d: %d writes, the slowest acknowledged in %v ms\n", r.Options.Event, e.At.Unix(), e.Writes.Count, e.Writes.Max)
		fmt.Fprintf(w, "before: %s\nin the %v after: %s\n", e.Before.brief(), aftermath, e.After.brief())
		if e.Partial.Count > 0 {
			fmt.Fprintf(w, "of those that failed, %d were only partial, with a p99 of %v ms\n", e.Partial.Count, e.Partial.P99)
		}
		if e.Overload != nil {
			e.Overload.print(w)
		}
		if e.Leavers != nil {
			e.Leavers.print(w)
		}
		if e.Zones != nil {
			e.Zones.print(w)
		}
		if e.Reissued > 0 {
			fmt.Fprintf(w, "%d documents were put again, with a p50 of %v ms and a p99 of %v ms\n", e.Reissued, e.Reissues.P50, e.Reissues.P99)
		}
	}
	for _, p := range r.Probes {
		fmt.Fprintf(w, "at Unix time %.1f the balancer took %s %s\n", float64(p.At.UnixMilli())/1000, p.Gateway, map[bool]string{false: "out", true: "back"}[p.Ready])
	}
	if r.Neighbour != nil {
		r.Neighbour.print(w)
	}
	fmt.Fprintln(w, "\nkind\tusers\tprincipals (most)\tsees (least to most)\trecall@10\tsamples")
	for _, k := range r.Kinds {
		fmt.Fprintf(w, "%s\t%d\t%.0f (%d)\t", k.Kind, k.Users, k.MeanPrincipals, k.MostPrincipals)
		if k.Samples == 0 {
			fmt.Fprintln(w, "-\t-\t0")
			continue
		}
		fmt.Fprintf(w, "%.3f%% (%.3f to %.3f)\t%.4f\t%d\n", 100*k.MeanShare, 100*k.LeastShare, 100*k.MostShare, k.Recall, k.Samples)
	}
	_ = w.Flush() // a strings.Builder takes everything
	fmt.Fprintln(&out)
	for _, cause := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(&out, "failed: %d %s, such as: %s\n", r.Failures[cause].Count, cause, r.Failures[cause].Example)
	}
	for _, example := range r.Verdict.Examples {
		fmt.Fprintln(&out, "VIOLATION:", example)
	}
	if v := &r.Verdict; r.Options.By != model.ByVector {
		fmt.Fprintf(&out, "compared %d answers with exact search, of which %d were identical; %d had to start with a claim's document\n",
			v.Compared, v.Identical, v.ClaimNumbers)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Verdict.Nearest)) {
		n := r.Verdict.Nearest[kind]
		fmt.Fprintf(&out, "%s: the nearest chunk with all the words was on %d of %d first pages, and the nearest with any on %d of %d\n",
			kind, n.All.Pages, n.All.Of, n.Any.Pages, n.Any.Of)
	}
	if r.Options.SearchBox {
		fmt.Fprintf(&out, "compared the counts or the order of %d answers with exact search, and %d corrected ones\n",
			r.Verdict.Listings, r.Verdict.Corrected)
	}
	fmt.Fprintf(&out, "checked %d answers: %d violations\n", r.Verdict.Checked, r.Verdict.Violations)
	s := r.Headline()
	fmt.Fprintf(&out, "RESULT worst_p99_ms=%v min_recall=%.4f violations=%d failed=%d rate=%.0f cpu_ms=%.3f\n",
		s.WorstP99, r.MinRecall(), r.Verdict.Violations, s.All.Failed, s.Answered(), float64(s.CPU))
	return out.String()
}

func (l *LoadReport) String() string {
	return fmt.Sprintf("load: %d chunks saved after %.1f s, searchable after %.1f s, merged after %.1f s", l.Chunks, l.Saved, l.Searchable, l.Settled)
}

func (w *Window) brief() string {
	return fmt.Sprintf("worst kind's p99 %v ms; %d failed; worst second %d, with a p99 of %v ms", w.WorstP99, w.All.Failed, w.WorstSecond, w.WorstSecondP99)
}

const latencyHeadings = "count\tfailed\tp50\tp90\tp99\tp99.9\tmax"

func (l Latency) columns() string {
	return fmt.Sprintf("%d\t%d\t%v\t%v\t%v\t%v\t%v", l.Count, l.Failed, l.P50, l.P90, l.P99, l.P999, l.Max)
}

func (s *Stage) print(w io.Writer) {
	fmt.Fprintf(w, "\n%.0f a second for %v: %s\n", s.Rate, s.End.Sub(s.Start), s.brief())
	if s.WorstP99 > SlowLimit {
		fmt.Fprintf(w, "answered a second: %.0f, of which within %.0f ms: %.0f\n",
			s.Answered(), float64(SlowLimit), float64(s.InTime)/s.End.Sub(s.Start).Seconds())
	}
	fmt.Fprintln(w, "ms\t"+latencyHeadings)
	row := func(name string, l Latency) {
		if l.Count > 0 {
			fmt.Fprintf(w, "%s\t%s\n", name, l.columns())
		}
	}
	for kind, l := range s.Kinds {
		row(larkmoor.Kind(kind).String(), l)
	}
	row("all kinds", s.All)
	row("of which, sent late by", s.Late)
	row("revocation saved", s.Revocations)
	row("grant saved", s.Grants)
	row("retraction saved", s.Retractions)
	row("new version saved", s.Puts)
	row("folder made", s.FoldersMade)
	row("folder moved", s.FoldersMoved)
	row("grant searchable", s.GrantsFound)
	row("new version searchable", s.VersionsFound)
	row("bare TCP handshake", s.Handshakes)
	printQueries(w, "query", s.Queries)
	printQueries(w, "pasted, beside those", s.Pastes)
	s.Profile.print(w)
	s.Metering.print(w)
}

const costHeadings = "CPU ms\tsegments in\tout\tthe machines'\tread and write calls\tsleeps"

func (c Cost) columns() string {
	columns := fmt.Sprintf("%.3f", float64(c.CPU))
	for _, count := range []float64{c.SegmentsIn, c.SegmentsOut, c.MachineSegments, c.IOCalls, c.Sleeps} {
		if count == 0 {
			columns += "\t-"
		} else {
			columns += fmt.Sprintf("\t%.2f", count)
		}
	}
	return columns
}

func (m *Metering) print(w io.Writer) {
	if len(m.Roles) == 0 {
		fmt.Fprintln(w, "\nno node's metrics were read, so CPU is not counted")
		return
	}
	fmt.Fprintf(w, "\neach read, with the churn\t%s\tnodes\tresident MiB a node\tof which anonymous\n", costHeadings)
	for _, u := range m.Roles {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\n", u.Role, u.columns(), u.Nodes, u.Resident>>20, u.Anonymous>>20)
	}
	if m.BusiestStore != "" {
		fmt.Fprintf(w, "the busiest store replica, %s: %.0f segments a second\n", m.BusiestStore, m.StoreSegments)
	}
}

func printCosts(w io.Writer, costs []RoleCosts) {
	table := func(title string, part func(RoleCosts) Cost) {
		fmt.Fprintf(w, "\n%s\t%s\n", title, costHeadings)
		for _, c := range costs {
			fmt.Fprintf(w, "%s\t%s\n", c.Role, part(c).columns())
		}
	}
	table("an idle second", func(c RoleCosts) Cost { return c.IdleSecond })
	table("a read, with no writes", func(c RoleCosts) Cost { return c.Read })
	table("a write, with no reads", func(c RoleCosts) Cost { return c.Write })
}

func (n *NeighbourReport) print(w io.Writer) {
	fmt.Fprintln(w, "\nthe neighbour's\tcallers\tanswered\tfailed\tp50 ms\tp99 ms")
	for _, c := range n.Calls {
		a := c.Answered
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%v\t%v\n", c.Name, c.Callers, a.Count, c.Failed, a.P50, a.P99)
	}
	fmt.Fprintf(w, "its key was revoked in %v ms\n", n.KeyRevoked)
}

// Timeline is CSV with a row for each timed second. The next20 columns sum up
// the 20 s from that second on, so the row of a fault's second shows its effect.
func (r *Report) Timeline() []byte {
	var out bytes.Buffer
	fmt.Fprintln(&out, "unix_time,rate,reads,failed,p50_ms,p99_ms,max_ms,next20_failed,next20_worst_p99_ms,next20_worst_second_p99_ms")
	for i, stage := range r.Stages {
		bySecond := map[int64][]*model.Answer{}
		for _, a := range r.reads[i] {
			bySecond[a.Due/1e9] = append(bySecond[a.Due/1e9], a)
		}
		for _, second := range slices.Sorted(maps.Keys(bySecond)) {
			var reads []*model.Answer
			for later := range int64(aftermath / time.Second) {
				reads = append(reads, bySecond[second+later]...)
			}
			now, next := windowOf(r.world, bySecond[second]).All, windowOf(r.world, reads)
			fmt.Fprintf(&out, "%d,%.0f,%d,%d,%v,%v,%v,%d,%v,%v\n", second, stage.Rate, now.Count, now.Failed, now.P50, now.P99, now.Max,
				next.All.Failed, next.WorstP99, next.WorstSecondP99)
		}
	}
	return out.Bytes()
}
