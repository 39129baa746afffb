package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/admin/importer/tree"
)

// A Guess is a file or folder that an import has taken to come from another, going by their text or names.
// Both are "type:id".
type Guess struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Closed says that this run gave it a wall, a level or a revocation, and Expires that it gave it an expiry.
	Closed  bool `json:"closed,omitempty"`
	Expires bool `json:"expires,omitempty"`
}

// listGuesses puts the plan's guesses in the report.
func (l *loader) listGuesses() {
	add := func(kind string, move tree.Move, expires bool) {
		named := tree.Move{From: kind + move.From, To: kind + move.To}
		l.report.Guesses = append(l.report.Guesses, Guess{named.From, named.To, l.closed[named], expires})
	}
	for _, guess := range l.plannedMoves.Guesses {
		add("doc:", guess.Move, guess.Expires)
	}
	for _, carry := range l.plannedMoves.FolderMoves {
		if !carry.Exact {
			add("folder:", carry.Move, false)
		}
	}
	stale := map[string]bool{}
	for _, c := range l.plannedMoves.Moves {
		if l.takesBack(c) && l.closed[tree.Move{From: "doc:" + c.From, To: "doc:" + c.To}] {
			stale[c.To] = true
		}
	}
	l.warn("these stale files take back text from others, and are now closed as far as those; "+
		"picket lift lists the grants that they have lost", slices.Sorted(maps.Keys(stale)))
	slices.SortFunc(l.report.Guesses, func(a, b Guess) int {
		return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From))
	})
}

func describeGuesses(guesses []Guess) string {
	var closed []string
	for _, g := range guesses {
		if g.Closed || g.Expires {
			closed = append(closed, fmt.Sprintf("%q, from %q", g.To, g.From))
		}
	}
	text := listUnder("Restricted like what they seem to come from. If the two are unrelated, see what came with "+
		"picket explain, and undo it with picket revoke, lift or expire:", closed)
	if others := len(guesses) - len(closed); others > 0 {
		text += fmt.Sprintf("Guessed moves and copies that added no wall, level or expiry: %d, which --json lists.\n", others)
	}
	return text
}

// warn names some files, if there are any.
func (l *loader) warn(text string, ids []string) {
	if len(ids) > 0 {
		l.report.Warnings = append(l.report.Warnings, text+": "+some(ids, len(ids)))
	}
}

// warnOf reports what a plan couldn't be sure of, and keeps out the files that must wait until it can.
func (l *loader) warnOf(plan *tree.Plan) {
	for _, text := range plan.Waiting {
		l.input.wait(text.To, "it has new text from "+text.From+", and whether that was copied or moved "+
			"can't be told until that damaged file is mended or removed")
	}
	expiring := map[string]bool{}
	for _, guess := range plan.Guesses {
		if guess.Expires {
			expiring[guess.To] = true
		}
	}
	l.warn("withdrawn with their grants, as second copies of files that have longer ids", plan.Duplicates)
	l.warn("these files expire with the documents that their text comes from, unless picket expire gives them "+
		"another date", slices.Sorted(maps.Keys(expiring)))
	l.warn("the text of these documents can't be read, so no restriction follows a small part of it to another file",
		plan.Uncompared)
	l.warn("these files have text that others lose in this import, but so many have or had it that it is taken for "+
		"a template's and brings no restriction", plan.Templated)
	l.warn("so much has been edited out of these files that the earliest of it won't be known in another file",
		plan.Forgetful)
}

// An UnreadError ends an import that can't tell what text has left some documents.
type UnreadError struct{ Documents []string }

func (e *UnreadError) Error() string {
	return "the stored text of these documents can't be read, and some of it may have gone to other files: " +
		some(e.Documents, len(e.Documents)) + ".\nNo document was loaded or withdrawn, and nothing was granted. " +
		"Import again once their shards are up (see picket status). If their text is lost for good, retract them first"
}
