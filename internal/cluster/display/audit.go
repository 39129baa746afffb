package display

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const millisecondTime = "2006-01-02T15:04:05.000Z"

// Explanation prints why a user may or may not see a document.
func Explanation(out io.Writer, req *picketv1.ExplainRequest, why *picketv1.ExplainResponse) error {
	var text strings.Builder
	if why.Allowed {
		fmt.Fprintf(&text, "%s may see version %d of %s.\n", Safe(req.User), why.Version, Safe(req.DocumentId))
	} else {
		fmt.Fprintf(&text, "%s may not see %s.\n", Safe(req.User), Safe(req.DocumentId))
	}
	for _, denial := range why.Denials {
		fmt.Fprintf(&text, "\nForbidden: %s\n", Safe(denial.Message))
		writePath(&text, denial.Path)
	}
	for _, grant := range why.Grants {
		fmt.Fprintf(&text, "\nGranted: %s is a viewer of %s.\n", Safe(grant.Principals[len(grant.Principals)-1]), Safe(grant.Objects[len(grant.Objects)-1]))
		writePath(&text, grant)
	}
	fmt.Fprintf(&text, "\nLevel %d, of %d required.\n", why.UserLevel, why.RequiredLevel)
	if why.Allowed && len(why.RetractedChunks) > 0 {
		fmt.Fprintf(&text, "Retracted chunks: %s.\n", numbers(why.RetractedChunks))
	}
	if why.Allowed && why.ExpiresAt != nil {
		fmt.Fprintf(&text, "Expires at %s.\n", why.ExpiresAt.AsTime().Format(millisecondTime))
	}
	fmt.Fprintf(&text, "As of %s, snapshot %s\n", why.SnapshotTime.AsTime().Format(millisecondTime), why.Snapshot)
	_, err := io.WriteString(out, text.String())
	return err
}

func writePath(text *strings.Builder, path *picketv1.AccessPath) {
	for _, steps := range [][]string{path.GetPrincipals(), path.GetObjects()} {
		if len(steps) > 1 {
			fmt.Fprintf(text, "  %s is in %s\n", Safe(steps[0]), Safe(strings.Join(steps[1:], ", which is in ")))
		}
	}
}

func numbers(list []uint32) string { return strings.Trim(fmt.Sprint(list), "[]") }

// Time writes a moment in UTC, to the millisecond.
func Time(t *timestamppb.Timestamp) string { return t.AsTime().Format(millisecondTime) }

// Showings prints who was shown what as a table, and to remarks what the table may lack.
func Showings(out, remarks io.Writer, asCSV bool, req *picketv1.WhoSawRequest, found *picketv1.WhoSawResponse) error {
	if req.Counts {
		return finishShowings(tableOfCounts(out, asCSV, req.CountedValue, found), remarks, asCSV, found)
	}
	table := NewTable(out, asCSV, "TIME", "USER", "CALLER", "CALL", "VERSION", "CHUNKS", "RESPONSE", "SNAPSHOT", "DOCUMENT")
	for _, s := range found.Showings {
		chunks := numbers(s.Chunks)
		if len(s.Chunks) > 5 && !asCSV {
			chunks = fmt.Sprintf("%d chunks", len(s.Chunks))
		}
		table.Row(Time(s.Time), s.User, callerOf(s), s.Call, s.Version, chunks, s.ResponseId, s.Snapshot, s.DocumentId)
	}
	return finishShowings(table, remarks, asCSV, found)
}

// finishShowings prints a table, and says what may be missing from it.
func finishShowings(table *Table, remarks io.Writer, asCSV bool, found *picketv1.WhoSawResponse) (err error) {
	switch {
	case len(found.Showings) > 0 || asCSV:
		err = table.Flush()
	case len(found.Problems)+len(found.Uncertain) > 0:
		fmt.Fprintln(remarks, "It is not known whether anyone was shown this.")
	default:
		fmt.Fprintln(remarks, "No response in the trails held this.")
	}
	if found.More {
		fmt.Fprintln(remarks, "There are older ones: raise --limit, or give --all.")
	}
	for _, p := range found.Problems {
		fmt.Fprintf(remarks, "Incomplete: %s: %s\n", Safe(cmp.Or(p.Gateway, "all gateways")), Safe(p.Message))
	}
	for _, p := range found.Uncertain {
		fmt.Fprintf(remarks, "Uncertain: %s: %s\n", Safe(p.Gateway), Safe(p.Message))
	}
	return err
}

func callerOf(s *picketv1.Showing) string {
	if s.Application == "" {
		return s.Caller
	}
	return s.Caller + " in " + s.Application
}

// tableOfCounts has a row for each search that counted. value is the one that was asked for, if any.
func tableOfCounts(out io.Writer, asCSV bool, value string, found *picketv1.WhoSawResponse) *Table {
	table := NewTable(out, asCSV, "TIME", "USER", "CALLER", "TOTAL", "FACETS", "RESPONSE", "SNAPSHOT")
	for _, s := range found.Showings {
		total := fmt.Sprint(s.Counted.GetTotal())
		if s.Counted.GetIsLowerBound() {
			total = "at least " + total
		}
		var facets []string
		for _, facet := range s.Counted.GetFacets() {
			told := fmt.Sprintf("%s (values: %d", facet.Key, len(facet.Counts))
			if facet.CountOfValue > 0 {
				told += fmt.Sprintf("; %s: %d", value, facet.CountOfValue)
			}
			facets = append(facets, told+")")
		}
		table.Row(Time(s.Time), s.User, callerOf(s), total, strings.Join(facets, ", "), s.ResponseId, s.Snapshot)
	}
	return table
}
