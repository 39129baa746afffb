package importer

import (
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/tree"
)

// A file's move takes effect when its old id ceases to serve the text: at its withdrawal, or at its next version if only
// some text has left it. A copy from before then doesn't have all that closed the text, so the next one is made afresh.
// For a file that is withdrawn, that comes before the text is put. For one that is edited, it follows the puts.

// isUnderWay reports whether a move's earlier copies, if there are any, may have come before it took effect.
func (l *loader) isUnderWay(c tree.Carry) bool {
	files := l.input.tree
	return l.movesOweCopies && c.From != c.To && (files.Serves(c.From) || files.Serves(c.To) && !files.Keeps(c.To))
}

// withdrawMoved makes the withdrawals, and then the copies to the files that are served. Those may get their new text before
// any other copy is made.
func (l *loader) withdrawMoved(ctx context.Context, plan *tree.Plan) error {
	if err := l.withdraw(ctx, plan); err != nil || l.isDenied {
		return err
	}
	return l.carry(ctx, slices.DeleteFunc(l.copiesFor(false), func(c *picketv1.CopyRestrictions) bool {
		return !c.GetAfresh() || !c.GetPlaced()
	}))
}

// isFromEditedFile reports whether a copy is for text that leaves a served file with that file's next version.
func (l *loader) isFromEditedFile(c *picketv1.CopyRestrictions) bool {
	from, isFile := strings.CutPrefix(c.GetFrom(), "doc:")
	isEdited := isFile && c.GetRefilled() && c.GetFromVersion() == 0 && c.GetFrom() != c.GetTo()
	return l.movesOweCopies && isEdited && l.input.tree.Serves(from) && !l.input.tree.Keeps(from)
}
