package traces

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A Role is a set of the ways in which a document has or had a trace. They are the fields of Stored.
type Role uint8

// The roles.
const (
	Served Role = 1 << iota
	Retracted
	Gone
	Cut
	Given
)

// Stored is all that a cluster knows of a document's traces.
type Stored struct {
	// Served is what its latest version serves, and Retracted what that version has and doesn't serve.
	Served, Retracted traceset.Set
	// Gone is what it had when its file was deleted or moved away.
	Gone traceset.Set
	// Cut is what has left its file for no other, and Given what imports have seen go or be copied to others.
	Cut, Given traceset.Set
	// Unread says that its text couldn't be read, so that it may have any trace.
	Unread bool
	// Sampled says that its text is erased, and that only a sample of its last traces is known.
	Sampled bool
}

// OfRecord takes a record that DescribeDocuments gave with_traces. Without them, it knows little of served text.
func OfRecord(doc *picketv1.StoredDocument) Stored {
	s := Stored{Unread: doc.GetUnread(), Retracted: traceset.OfNumbers(doc.GetRetractedTraces())}
	var lastCut traceset.Set
	for _, transfer := range doc.GetTransfers() {
		moved := traceset.OfTransfer(transfer)
		switch {
		case transfer.GetTo() != "":
			s.Given = append(s.Given, moved...)
		case transfer.GetLastVersion() == doc.GetVersion():
			lastCut = append(lastCut, moved...)
		default:
			s.Cut = append(s.Cut, moved...)
		}
	}
	s.Given, s.Cut, lastCut = s.Given.Tidy(), s.Cut.Union(lastCut), lastCut.Tidy()

	text, sample := traceset.OfNumbers(doc.GetTraces()), traceset.OfPassages(fingerprint.ParsePassages(doc.GetSketch()))
	erased := traceset.OfPassages(fingerprint.RetractedPassages(doc.GetSketch()))
	s.Retracted = s.Retracted.Union(erased.Without(s.Retracted))
	earlier := traceset.OfPassages(fingerprint.RetractedPassages(doc.GetRetractedSketch()))
	switch {
	case doc.GetWithdrawn():
		s.Gone = text.Union(lastCut.Without(text))
		s.Gone = s.Gone.Union(sample.Without(s.Gone))
	case doc.GetRetracted():
		// Its record follows its file through later edits, of which release 0.2.0 kept only a sample.
		then := traceset.OfPassages(fingerprint.ParsePassages(doc.GetRetractedSketch())).Union(earlier).Without(s.Cut)
		s.Retracted = s.Retracted.Union(text)
		s.Retracted = s.Retracted.Union(sample.Union(then).Without(s.Retracted))
	case len(doc.GetRetractedChunks()) > 0:
		s.Served, s.Retracted = text, s.Retracted.Union(sample.Without(text).Without(s.Retracted))
	default:
		// A plain put leaves the record with the sample of the file that it replaced.
		s.Served, s.Gone = text, sample.Without(text)
	}
	s.Cut = s.Cut.Union(earlier.Without(s.Served).Without(s.Retracted).Without(s.Cut))
	s.Sampled = len(text) == 0 && isSampled(doc)
	return s
}

// isSampled reports whether a record is all that is left of a document, and may not have all of its last sentences.
func isSampled(doc *picketv1.StoredDocument) bool {
	if !doc.GetWithdrawn() && !doc.GetRetracted() {
		return false
	}
	for _, cut := range doc.GetTransfers() {
		if cut.GetTo() == "" && cut.GetLastVersion() == doc.GetVersion() && doc.GetWithdrawn() {
			return false
		}
	}
	return len(doc.GetSketch()) == 0 || fingerprint.ParsePassages(doc.GetSketch()).MayBeSample()
}

// NeedsText reports whether a document's text, if it can be had, would tell more of its traces than its record does.
func NeedsText(doc *picketv1.StoredDocument) bool {
	return !doc.GetWithdrawn() && !doc.GetRetracted() || isSampled(doc) && doc.GetMovedTo() == ""
}

// Roles returns the roles of each trace.
func (s Stored) Roles() map[traceset.Trace]Role {
	roles := make(map[traceset.Trace]Role, len(s.Served))
	for role, set := range map[Role]traceset.Set{Served: s.Served, Retracted: s.Retracted, Gone: s.Gone, Cut: s.Cut, Given: s.Given} {
		for _, t := range set {
			roles[t] |= role
		}
	}
	return roles
}
