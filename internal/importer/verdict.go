package importer

import (
	"fmt"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A verdict is what becomes of a document in the input.
type verdict int

const (
	postponed verdict = iota
	added
	replaced
	unchanged
	outdated
	retracted
)

func isRetracted(stored *picketv1.StoredDocument) bool {
	return stored.GetRetracted() || len(stored.GetRetractedChunks()) > 0
}

// judge compares a document with the stored one.
//
// A file's own reinstate counts only with the expected_version that it was meant
// for. Otherwise that file would undo every later retraction as well.
func judge(doc *picketv1.Document, stored *picketv1.StoredDocument, reinstate bool) (verdict, error) {
	expected := doc.ExpectedVersion != nil && doc.GetExpectedVersion() == stored.GetVersion()
	switch {
	case isRetracted(stored) && !reinstate && (!doc.GetReinstate() || !expected):
		return retracted, nil
	case stored.GetVersion() > 0 && !isRetracted(stored) && same(doc, stored):
		return unchanged, nil
	case stored.SourceVersion != nil && doc.SourceVersion == nil:
		return 0, fmt.Errorf("document %q is stored with source_version %d, so a new version must bring a higher one", doc.GetId(), stored.GetSourceVersion())
	case stored.SourceVersion != nil && doc.GetSourceVersion() <= stored.GetSourceVersion():
		return outdated, nil
	case doc.ExpectedVersion != nil && !expected:
		return 0, fmt.Errorf("document %q is at version %d, not the expected_version %d", doc.GetId(), stored.GetVersion(), doc.GetExpectedVersion())
	case stored.GetVersion() == 0:
		return added, nil
	}
	return replaced, nil
}

// same reports whether putting the document would change only its version number.
func same(doc *picketv1.Document, stored *picketv1.StoredDocument) bool {
	content := stored.GetContent()
	return doc.GetTitle() == content.GetTitle() &&
		maps.Equal(doc.GetMetadata(), content.GetMetadata()) &&
		(doc.SourceVersion == nil || stored.SourceVersion != nil && doc.GetSourceVersion() == stored.GetSourceVersion()) &&
		sameExpiry(doc, stored) &&
		slices.EqualFunc(doc.GetChunks(), content.GetChunks(), func(a, b *picketv1.Chunk) bool {
			return a.GetText() == b.GetText() && slices.Equal(a.GetVector(), b.GetVector())
		})
}

// sameExpiry compares in microseconds, as the version store keeps them.
func sameExpiry(doc *picketv1.Document, stored *picketv1.StoredDocument) bool {
	if stored.GetExpiresAt() == nil {
		return doc.GetExpiresAt() == nil
	}
	if doc.GetExpiresAt() == nil {
		return !doc.GetNeverExpires()
	}
	return doc.GetExpiresAt().AsTime().UnixMicro() == stored.GetExpiresAt().AsTime().UnixMicro()
}
