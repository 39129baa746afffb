package check

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"larkmoor.example/picket/internal/lab/chaos/history"
)

// examples is how many violations of one rule are described.
const examples = 5

type tally struct{ tested, failed atomic.Int64 }

func (t *tally) add(ok bool) (failures int64) {
	t.tested.Add(1)
	if ok {
		return 0
	}
	return t.failed.Add(1)
}

func (t *tally) failedShare() float64 {
	return float64(t.failed.Load()) / float64(max(1, t.tested.Load()))
}

// Report is what a Checker has found. Only Count may be called while it is still adding events.
type Report struct {
	rules   [ruleCount]tally
	partial atomic.Int64

	mu      sync.Mutex // for out, firsts and recalls
	out     io.Writer
	firsts  [ruleCount]string // each rule's first violation
	recalls map[string]*tally // by kind of user

	terms                                    history.Terms
	start, end                               history.Time
	finish                                   *history.Event
	searches, gets, writes                   int64 // answered
	retried                                  int64
	refusedQueries, faultsRun, faultsSkipped map[string]int64
	commandsDone, commandsFailed             map[string]int64
}

func newReport(out io.Writer) *Report {
	return &Report{
		out: out, recalls: map[string]*tally{}, refusedQueries: map[string]int64{}, faultsRun: map[string]int64{},
		commandsDone: map[string]int64{}, commandsFailed: map[string]int64{}, faultsSkipped: map[string]int64{},
	}
}

// Count returns how many observations tested a rule, and how many broke it.
func (r *Report) Count(rule Rule) (tested, failed int64) {
	return r.rules[rule].tested.Load(), r.rules[rule].failed.Load()
}

func (r *Report) judge(rule Rule, e *history.Event, ok bool, description string) {
	if failures := r.rules[rule].add(ok); ok || failures > examples {
		return
	}
	label := "VIOLATION"
	if rules[rule].share > 0 {
		label = "LATE"
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	violation := fmt.Sprintf("%s from %v to %v %s, at %v: %.1000s", e.Kind, e.Start, e.End, e.Gateway, e.Point, description)
	r.firsts[rule] = cmp.Or(r.firsts[rule], violation)
	_, _ = fmt.Fprintf(r.out, "%s of %q\n    %s\n", label, rule, violation)
}

func (r *Report) recall(kind string, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recalls[kind] == nil {
		r.recalls[kind] = new(tally)
	}
	r.recalls[kind].add(found)
}

func (r *Report) count(e *history.Event) {
	r.end = max(r.end, e.Start)
	switch {
	case e.Terms != nil:
		r.terms, r.start = *e.Terms, e.Start
	case e.Kind == history.Finish:
		r.finish = e
	case e.Kind == history.Fault:
		name, _, _ := strings.Cut(e.Message, " ")
		r.faultsRun[name]++
	case e.Kind == history.Skipped:
		r.faultsSkipped[e.Message]++
	case e.Kind == history.Command && e.Code == 0:
		r.commandsDone[commandName(e.Message)]++
	case e.Kind == history.Command:
		r.commandsFailed[commandName(e.Message)]++
	case !e.Kind.IsQuery() && !e.Kind.IsWrite():
	case e.ReadBack, e.Replay, e.Restored != nil:
	case !e.Known():
		r.refusedQueries[cmp.Or(e.Reason, e.Code.String())]++
	case e.Kind == history.Search:
		r.searches++
	case e.Kind == history.Get:
		r.gets++
	case e.Kind == history.Check: // its rule counts the citations
	case e.Code == 0:
		r.writes++
		r.retried += int64(min(1, len(e.Retried)))
	}
}

// Progress is one line on the run so far.
func (r *Report) Progress() string {
	var violations int64
	for rule := range ruleCount {
		if rules[rule].share == 0 {
			violations += r.rules[rule].failed.Load()
		}
	}
	return fmt.Sprintf("%d searches answered, %d queries refused, %d writes, %d faults, %d violations",
		r.searches, sum(r.refusedQueries), r.writes, sum(r.faultsRun), violations)
}

// Err says why the run fails, or is nil if it passes. The broken rules come first, since the rest often follows from them.
func (r *Report) Err() error {
	var problems []error
	fail := func(when bool, format string, args ...any) {
		if when {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	for rule := range ruleCount {
		tested, failed := r.Count(rule)
		fail(r.rules[rule].failedShare() > rules[rule].share, "%d of %d observations break %q, first %s", failed, tested, rule, r.firsts[rule])
	}
	complete := r.finish != nil && r.finish.Message == ""
	fail(r.finish == nil, "the record stops before the end of its run")
	if r.finish != nil {
		fail(!complete, "the run was cut short: %s", r.finish.Message)
	}
	for rule := range ruleCount {
		tested, _ := r.Count(rule)
		due := !rules[rule].optional && (rules[rule].fault == "" || slices.Contains(r.terms.Faults, rules[rule].fault))
		fail(complete && due && tested == 0, "nothing tested %q", rule)
	}
	for kind, t := range r.recalls {
		fail(1-t.failedShare() < minRecall, "recall@10 is %.3f for the kind of user %q", 1-t.failedShare(), kind)
	}
	full := r.searches - r.partial.Load()
	fail(full < r.terms.MinSearches, "only %d searches got a complete answer; the run needs %d", full, r.terms.MinSearches)
	fail(r.writes < r.terms.MinWrites, "only %d writes were acknowledged; the run needs %d", r.writes, r.terms.MinWrites)
	return errors.Join(problems...)
}

// String is the table of promises, with what the run did.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(cells ...any) { _, _ = fmt.Fprintf(table, "%v\t%v\t%v\t%v\n", cells...) }
	row("promise", "check", "observations", "violations")
	for rule := range ruleCount {
		if tested, failed := r.Count(rule); rule == StaysUp || rule == CommandsHold {
			row(rules[rule].promise, rules[rule].says, "-", failed)
		} else {
			row(rules[rule].promise, rules[rule].says, tested, failed)
		}
		if rule != Scores {
			continue
		}
		for _, kind := range slices.Sorted(maps.Keys(r.recalls)) {
			t := r.recalls[kind]
			row(rules[rule].promise, fmt.Sprintf("recall@10 of at least 0.95, %s: %.4f", kind, 1-t.failedShare()), t.tested.Load(), fmt.Sprintf("(%d missed)", t.failed.Load()))
		}
	}
	_ = table.Flush() // a strings.Builder never fails
	fmt.Fprintf(&text, "\nseed %d, %v\n", r.terms.Seed, r.end.Sub(r.start).Round(time.Second))
	fmt.Fprintf(&text, "answered: %d searches (%d partial), %d GetDocument calls\n", r.searches, r.partial.Load(), r.gets)
	fmt.Fprintf(&text, "acknowledged: %d writes (%d after an unknown outcome)\n", r.writes, r.retried)
	fmt.Fprintf(&text, "queries refused or unanswered: %s\nfaults: %s\n", listed(r.refusedQueries), listed(r.faultsRun))
	fmt.Fprintf(&text, "faults skipped: %s\n", listed(r.faultsSkipped))
	fmt.Fprintf(&text, "commands done: %s\n", listed(r.commandsDone))
	fmt.Fprintf(&text, "commands failed or killed: %s\n", listed(r.commandsFailed))
	return text.String()
}

// commandName returns the words of a command line that come before its first flag.
func commandName(line string) string {
	name, _, _ := strings.Cut(line, " --")
	return name
}

func sum(counts map[string]int64) (total int64) {
	for _, n := range counts {
		total += n
	}
	return total
}

func listed(counts map[string]int64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return fmt.Sprintf("%d (%s)", sum(counts), strings.Join(parts, ", "))
}
