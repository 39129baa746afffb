package backup

import (
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
)

// onlyLackedText reports whether the survivor has our parent of a file as walls-only, and nothing but --folders has put
// either. Unless a pin closes it, that says that the file had no text there, which is no restriction.
func onlyLackedText(p pair) bool {
	if p.ours == nil || p.theirs == nil || !p.differs() {
		return false
	}
	ours, err := keys.ParseFact(p.key, p.ours.Value)
	theirs, _ := keys.ParseFact(p.key, p.theirs.Value) // only a key can be malformed
	return err == nil && ours.Relation == keys.Parent && strings.HasPrefix(ours.Name(), "doc:") && haveOneTarget(p, ours, theirs) &&
		theirs.WallsOnly && ours.Sources() == keys.FolderSource && theirs.Sources() == keys.FolderSource
}
