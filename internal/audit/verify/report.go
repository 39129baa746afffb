package verify

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster/display"
)

// A Kind is a sort of finding.
type Kind string

// The kinds.
const (
	Leak       Kind = "leak"        // a result that its snapshot forbids, or of another version
	WrongText  Kind = "wrong-text"  // a hash that is not the stored text's
	WrongCount Kind = "wrong-count" // a count that its own response contradicts
	Stale      Kind = "stale"       // a snapshot older than it had to be
	Torn       Kind = "torn"        // a pair of revisions that is not closed, or never was
	Edit       Kind = "edit"        // a trail's bytes have changed
	Gap        Kind = "gap"         // entries are missing, or may be
	Unread     Kind = "unread"      // a trail or its anchor could not be had
	WentBack   Kind = "went-back"   // a store has lost writes since, so the snapshot names nothing
	Aged       Kind = "aged"        // the range begins before the history that is kept
	Empty      Kind = "empty"       // the cluster did not run in the range, or none of its responses could be checked
)

var kinds = []Kind{Leak, WrongText, WrongCount, Stale, Torn, Edit, Gap, Unread, WentBack, Aged, Empty}

// UncertainExitCode is that of an audit command which finds nothing wrong in a range that has an uncertain window.
const UncertainExitCode = 3

// examples is how many findings of each kind are spelt out.
const examples = 50

// A Finding is one thing that is wrong.
type Finding struct {
	Kind Kind `json:"kind"`
	// Where is a response's id, or a gateway.
	Where   string `json:"where"`
	Message string `json:"message"`
}

// A Report is the outcome of a verification.
type Report struct {
	// Passed says that some responses were checked, nothing was found, and no window is uncertain.
	Passed bool `json:"passed"`
	// Responses, and the chunks in them, were checked against the stores' history.
	Responses     int64 `json:"responses"`
	Chunks        int64 `json:"chunks"`
	TextsCompared int64 `json:"texts_compared"`
	// Counted is how many of those responses had a count.
	Counted int64 `json:"counted"`
	// TooOld responses were not: the history of their snapshots is no longer kept.
	TooOld int64 `json:"too_old"`
	// KeptSince is when that history begins, if that is within the range.
	KeptSince string `json:"kept_since,omitempty"`
	// Unanchored responses could have been rewritten unnoticed.
	Unanchored int64 `json:"unanchored"`
	// WeakFloors counts responses whose floor was more than a second old.
	WeakFloors int64 `json:"weak_floors"`
	// Uncertain names the window after each crash. See trail.Walk.
	Uncertain []string `json:"uncertain,omitempty"`
	// Counts has every finding, and Findings the first few of each kind.
	Counts   map[Kind]int64 `json:"counts"`
	Findings []Finding      `json:"findings"`
	Seconds  float64        `json:"seconds"`
}

// A tally is a Report that many goroutines fill in.
type tally struct {
	mu sync.Mutex
	r  Report
}

func newTally() *tally { return &tally{r: Report{Counts: map[Kind]int64{}, Findings: []Finding{}}} }

func (t *tally) count(add func(*Report)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	add(&t.r)
}

func (t *tally) find(kind Kind, where, format string, args ...any) {
	t.count(func(r *Report) {
		if r.Counts[kind]++; r.Counts[kind] <= examples {
			r.Findings = append(r.Findings, Finding{kind, where, fmt.Sprintf(format, args...)})
		}
	})
}

// report passes a range in which nobody was answered, since the anchors show that the trails are whole.
// isOutside says that the cluster did not run in the range.
func (t *tally) report(took time.Duration, isOutside bool) *Report {
	if t.r.Responses == 0 && len(t.r.Counts) == 0 && (isOutside || t.r.TooOld > 0) {
		t.find(Empty, "all gateways", "NOTHING CHECKED: the trails hold no response in this range that can be checked")
	}
	t.r.Passed, t.r.Seconds = len(t.r.Counts)+len(t.r.Uncertain) == 0, took.Seconds()
	slices.SortStableFunc(
		t.r.Findings,
		func(a, b Finding) int { return cmp.Compare(slices.Index(kinds, a.Kind), slices.Index(kinds, b.Kind)) },
	)
	return &t.r
}

// String lays the report out for people.
func (r *Report) String() string {
	var text strings.Builder
	for _, f := range r.Findings {
		fmt.Fprintf(&text, "%s: %s: %s\n", f.Kind, display.Safe(f.Where), display.Safe(f.Message))
	}
	fmt.Fprintf(
		&text,
		"Checked %d responses with %d chunks in %.1f s, and compared %d of the chunks with the stored text.\n",
		r.Responses,
		r.Chunks,
		r.Seconds,
		r.TextsCompared,
	)
	note := func(n int64, what string) {
		if n > 0 {
			fmt.Fprintf(&text, "%s: %d.\n", what, n)
		}
	}
	note(r.Counted, "Responses with counts, which were checked but can't be made again")
	note(r.TooOld, "Responses older than the stores' history, and so not checked")
	note(r.Unanchored, "Responses that no anchor vouches for")
	note(r.WeakFloors, "Responses whose freshness is proved only to more than a second")
	for _, window := range r.Uncertain {
		fmt.Fprintf(&text, "Uncertain: %s.\n", display.Safe(window))
	}
	if r.KeptSince != "" {
		fmt.Fprintf(&text, "The history before %s is no longer kept.\n", r.KeptSince)
	}
	if len(r.Counts) == 0 && len(r.Uncertain) > 0 {
		return text.String() + "UNCERTAIN: nothing was found, but responses may be missing from the windows above"
	}
	if r.Passed {
		return text.String() + "PASS"
	}
	var counts []string
	for _, kind := range kinds {
		if n := r.Counts[kind]; n > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", n, kind))
		}
	}
	return text.String() + "FAIL: " + strings.Join(counts, ", ")
}
