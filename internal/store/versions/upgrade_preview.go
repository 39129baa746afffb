package versions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// An EndingPreview says what the upgrade to protocol 8 does with the ids that feeds have moved text from. Each list is sorted.
type EndingPreview struct {
	// Withdrawn has those that are stored with just the text that moved. Listed has those that may have text of their own.
	Withdrawn, Listed []string
	// Reused has those that a feed has given to another document, and Rests the others that stay in service.
	Reused, Rests []string
}

// EarlierOldIDs returns the ids whose records PreviewEnding reads.
func (t *Tracer) EarlierOldIDs() []string { return t.w.earlierOldIDs() }

// PreviewEnding converts the tracer's own view of the records.
func (t *Tracer) PreviewEnding(ids []string) (p EndingPreview) {
	isReuse := func(m *picketv1.Move) bool { return m.Until != feedmoves.Undated }
	for _, id := range ids {
		if wasStored := t.w.load(id); !t.w.convertID(id) || wasStored.Number == 0 || wasStored.Retracted {
			continue
		}
		switch v := t.w.load(id); {
		case v.Retracted:
			p.Withdrawn = append(p.Withdrawn, id)
		case feedmoves.StandingOf(v).HasEnded():
			p.Listed = append(p.Listed, id)
		case slices.ContainsFunc(t.w.feedGraph()(id), isReuse):
			p.Reused = append(p.Reused, id)
		default:
			p.Rests = append(p.Rests, id)
		}
	}
	return p
}
