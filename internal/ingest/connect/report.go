package connect

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Report says what a pass did.
type Report struct {
	// Summary is a sentence with the counts.
	Summary string         `json:"-"`
	Counts  map[string]int `json:"counts"`
	// Changed says that the pass has altered something in the cluster.
	Changed bool `json:"changed"`
	// ClosedMore has, by the reason, the things from which Picket may keep somebody whom the source lets in.
	ClosedMore map[string][]string `json:"closed_more,omitempty"`
	Warnings   []string            `json:"warnings,omitempty"`
	// Problems need an operator. They fail a single pass, but what they concern is closed, so the rest is still served.
	Problems []string `json:"problems,omitempty"`
	// Waits says that a later pass has something to open.
	Waits bool `json:"-"`
}

// follow takes over what a pass before has done. Either may be nil.
func (r *Report) follow(earlier *Report) {
	if r != nil && earlier != nil {
		r.Changed, r.Warnings = r.Changed || earlier.Changed, slices.Compact(slices.Concat(earlier.Warnings, r.Warnings))
	}
}

// CloseMore lists a thing under a reason.
func (r *Report) CloseMore(reason, name string) {
	if r.ClosedMore == nil {
		r.ClosedMore = map[string][]string{}
	}
	r.ClosedMore[reason] = append(r.ClosedMore[reason], name)
}

// mostNamed bounds the names that are printed for one reason.
const mostNamed = 20

// Remarks has a line for each warning, and for what is closed more.
func (r *Report) Remarks() string {
	var text strings.Builder
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "Warning: %s\n", warning)
	}
	for _, reason := range slices.Sorted(maps.Keys(r.ClosedMore)) {
		names := slices.Sorted(slices.Values(r.ClosedMore[reason]))
		fmt.Fprintf(&text, "Closed more than at the source, since %s:\n", reason)
		for _, name := range names[:min(len(names), mostNamed)] {
			fmt.Fprintf(&text, "  %s\n", name)
		}
		if len(names) > mostNamed {
			fmt.Fprintf(&text, "  and %d more, which --json names\n", len(names)-mostNamed)
		}
	}
	return text.String()
}
