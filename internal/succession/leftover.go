package succession

import (
	"bytes"

	"larkmoor.example/picket/internal/fingerprint"
)

// A Leftover is what a document kept of its earlier text when a move replaced that, such as a footer.
// A document has one only while all the rest of it is the giver's.
type Leftover struct {
	// Giver is the move's old id, from which these sentences therefore haven't come.
	Giver    string
	Passages fingerprint.Passages
}

// SharesOnlyLeftover reports whether a document has half of some sentences at most, and had those before it named a giver.
func (c Change) SharesOnlyLeftover(giver string, sentences fingerprint.Passages) bool {
	isEdited := len(c.After.Digest) > 0 && !bytes.Equal(c.After.Digest, c.Before.Digest)
	if c.Leftover.Giver != giver || len(c.Leftover.Passages) == 0 || c.IsUnread || isEdited {
		return false
	}
	shared := sentences.Among(c.Before.Passages.Union(c.After.Passages))
	return 2*len(shared) <= len(sentences) && len(shared) > 0 && c.Leftover.Passages.Count(shared) == len(shared)
}
