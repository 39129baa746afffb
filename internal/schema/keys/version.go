package keys

import (
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// WhollyRetracted reports whether a document is retracted, and not just withdrawn because its file is gone.
func WhollyRetracted(v *wire.Version) bool { return v.GetRetracted() && !v.GetWithdrawn() }

// RetractedAndDeleted knows a retracted document whose file has gone, by the cut that the deletion made.
// Such a one is never withdrawn. Release 0.1.2 made no cuts.
func RetractedAndDeleted(v *wire.Version) bool {
	return v.GetRetracted() && slices.ContainsFunc(v.Transfers, func(t *wire.Transfer) bool { return t.Last == v.Number })
}

// RetractedExtent measures how much of a version is retracted: the number of
// retracted chunks, or one more than all for the whole document. It only rises.
func RetractedExtent(v *wire.Version) uint32 {
	if WhollyRetracted(v) {
		return v.GetChunks() + 1
	}
	return uint32(len(v.GetRetractedChunks()))
}

// Unmarked reports whether a version has retracted text whose fingerprints are not stored yet.
func Unmarked(v *wire.Version) bool { return RetractedExtent(v) > v.GetMarked() }

// HasRetractions reports whether text has been retracted from this version or an earlier one, and not reinstated.
func HasRetractions(v *wire.Version) bool {
	return RetractedExtent(v) > 0 || v.GetMarkPages() > 0 || len(v.GetMarks()) > 0 || len(v.GetRetractedTitles()) > 0 ||
		len(v.GetDoubtedTitles()) > 0 || len(v.GetDebts()) > 0 || IsForgotten(v)
}

// Retract withdraws some chunks of a version, or all of it if none are given. SortRetracted must follow.
func Retract(v *wire.Version, chunks []uint32) {
	if len(chunks) == 0 {
		v.Retracted, v.Withdrawn = true, false
	}
	v.RetractedChunks = append(v.RetractedChunks, chunks...)
}

// SortRetracted puts the retracted chunks in order, each once.
func SortRetracted(v *wire.Version) {
	slices.Sort(v.RetractedChunks)
	v.RetractedChunks = slices.Compact(v.RetractedChunks)
}

// Postpones reports whether an expiry is later than the old one. Nil is never.
func Postpones(old, expires *int64) bool { return old != nil && (expires == nil || *expires > *old) }

// AsSeen returns the precondition that a document's record, which may be nil, is still as it was read.
func AsSeen(id string, v *wire.Version) *wire.VersionCommand_Seen {
	return &wire.VersionCommand_Seen{
		Id: id, Number: v.GetNumber(), Written: v.GetWritten(), ExpiryWritten: v.GetExpiryWritten(),
	}
}
