package importer

import (
	"fmt"
	"slices"
	"strings"
)

// String gives a line for the permissions and one for the documents, as far as there were any.
func (r *Report) String() string {
	var text strings.Builder
	if r.Permissions > 0 {
		fmt.Fprintf(&text, "Permissions: %d read, %d changed.\n", r.Permissions, r.PermissionsChanged)
	}
	var parts []string
	for _, part := range []struct {
		count int
		what  string
	}{
		{r.Added, "added"}, {r.Replaced, "replaced"}, {r.Unchanged, "unchanged"}, {r.Outdated, "outdated"},
		{r.Retracted, "left retracted"}, {r.Moved, "withdrawn from where they moved"}, {r.Withdrawn - len(r.Lacking), "withdrawn as their files are gone"},
		{len(r.Lacking), "withdrawn as their rows are gone or have no text"},
		{r.Deleted, "deleted"}, {len(r.Ended), "refused, since their ids have ended"},
	} {
		if part.count > 0 {
			parts = append(parts, fmt.Sprint(part.count, " ", part.what))
		}
	}
	if len(parts) > 0 {
		fmt.Fprintf(&text, "Documents: %s. Chunks written: %d.\n", strings.Join(parts, ", "), r.Chunks)
	}
	if r.Patched > 0 {
		fmt.Fprintf(&text, "Unchanged files whose metadata was patched: %d.\n", r.Patched)
	}
	if r.Unseen != "" {
		fmt.Fprintf(&text, "Nobody sees a document until it, or a folder above it, has a viewer. %q has none.\n", r.Unseen)
	}
	return text.String() + describeQuestions(r.Questions) + describeHeld(r.HeldDocuments) + r.Held.String()
}

// A HeldDocument is one that isn't served in full: that would lift a restriction, or the embedding model fails on it.
type HeldDocument struct {
	ID string `json:"id"`
	// Retracted is about the whole document, and Chunks gives positions.
	Retracted  bool     `json:"retracted,omitempty"`
	Chunks     []uint32 `json:"chunks,omitempty"`
	ExpiryKept bool     `json:"expiry_kept,omitempty"`
	// Doubted is those of Chunks that only might have retracted text. They are a question for picket review.
	Doubted []uint32 `json:"doubted,omitempty"`
	// Unembedded gives the positions of chunks that are served, but found only by their words.
	Unembedded []uint32 `json:"unembedded,omitempty"`
}

func describeHeld(held []HeldDocument) string {
	var retracted, doubted, expiring, unembedded []string
	for _, doc := range held {
		certain := slices.DeleteFunc(slices.Clone(doc.Chunks), func(i uint32) bool {
			_, isDoubted := slices.BinarySearch(doc.Doubted, i)
			return isDoubted
		})
		switch {
		case doc.Retracted:
			retracted = append(retracted, fmt.Sprintf("%q", doc.ID))
		case len(certain) > 0:
			retracted = append(retracted, fmt.Sprintf("%q, chunks %v", doc.ID, certain))
		}
		if len(doc.Doubted) > 0 {
			doubted = append(doubted, fmt.Sprintf("%q, chunks %v", doc.ID, doc.Doubted))
		}
		if len(doc.Unembedded) > 0 {
			unembedded = append(unembedded, fmt.Sprintf("%q, chunks %v", doc.ID, doc.Unembedded))
		}
		if doc.ExpiryKept {
			expiring = append(expiring, fmt.Sprintf("%q", doc.ID))
		}
	}
	return listUnder("Held back, for retracted text. To serve it again, import the file with --reinstate:", retracted) +
		listUnder("Held back: text that can't be told from what was retracted. Check it, run picket review --release doc:ID, and import "+
			"again. If an earlier release retracted it, one import with --end-doubt also ends the doubt about later text:", doubted) +
		listUnder("Held back: a later expiry, or none. To give it, use picket expire:", expiring) +
		listUnder("Found only by their words until they are edited, since the embedding model gives them no vector:", unembedded)
}

func listUnder(heading string, lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	if more := len(lines) - mostListed; more > 0 {
		lines = append(lines[:mostListed], fmt.Sprintf("and %d more, which --json lists", more))
	}
	return heading + "\n  " + strings.Join(lines, "\n  ") + "\n"
}
