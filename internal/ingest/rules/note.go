package rules

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/age"
)

// noteFormat is the format of the notes that this release writes. Format 1 had no digests, and 2 nothing after Lost.
const noteFormat = 3

// A Note is what the permission store keeps of a source's earlier files. Rows alone can't tell
// an old file from a new one, nor one that is cut short from one whose last people have left.
type Note struct {
	Format int `json:"format"`
	age.History
	// Last has the ends of the last sync's files, and Lost the earlier ends that those lack.
	Last []Tail `json:"last"`
	Lost []Tail `json:"lost"`
	// Imported has the ends of the files that were imported since, the latest last.
	Imported []ImportedEnds `json:"imported,omitempty"`
	// Omitted is the last sync's Omission.
	Omitted Omission `json:"omitted,omitzero"`
	// Dropped has the recent syncs of release 0.3.1 that ended a pin.
	Dropped []DroppedRows `json:"dropped,omitempty"`
	// BlindUntil is when the last end that there was no room for would have been forgotten.
	BlindUntil time.Time `json:"blind_until,omitzero"`
	// Syncs counts those that have begun.
	Syncs int `json:"syncs,omitempty"`
	// Series has the files that were imported since the last sync, the latest last.
	Series []Series `json:"series,omitempty"`
	// DigestsSince is the latest time at which a file that has no digest may have been replaced.
	DigestsSince time.Time `json:"digests_since,omitzero"`
}

// ErrForeignNote is about a note that this release can't read.
var ErrForeignNote = errors.New("this source was last loaded by a newer release or another program; name another with --source")

// ParseNote reads a stored note. A source that has none gets the zero Note.
func ParseNote(stored []byte) (Note, error) {
	var note struct {
		Note
		// Suspended, in format 1, is the date of the newest file that suspended somebody, which may be an import's.
		Suspended time.Time `json:"suspended"`
	}
	if len(stored) > 0 && (json.Unmarshal(stored, &note) != nil || note.Format < 1 || note.Format > noteFormat) {
		return Note{}, ErrForeignNote
	}
	if note.Suspended.After(note.Newest) {
		note.Newest = note.Suspended
	}
	return note.Note, nil
}

// LacksDigests reports whether the source last synced under a release that kept no digests of its files.
func (n Note) LacksDigests() bool { return len(n.Whole) == 0 && len(n.Last) > 0 }

// Upgraded returns the note with its DigestsSince, if an earlier release wrote it, or left rules of the source and no note.
func (n Note) Upgraded(hasRules bool, now time.Time) Note {
	if n.Format == noteFormat || n.Format == 0 && !hasRules {
		return n
	}
	n.DigestsSince = now
	for _, replaced := range n.Replaced {
		if len(n.Whole) > 0 && replaced < n.DigestsSince.Unix() {
			n.DigestsSince = time.Unix(replaced, 0)
		}
	}
	return n
}

// UpgradedBySync is Upgraded for a sync, which may be the one to replace files that have no digest, though imports came before it.
func (n Note) UpgradedBySync(hasRules bool, now time.Time) Note {
	if n = n.Upgraded(hasRules, now); n.LacksDigests() {
		n.DigestsSince = now
	}
	return n
}

// MayLackReplaced reports whether a file that has no digest may still be stale.
func (n Note) MayLackReplaced(now time.Time) bool { return now.Sub(n.DigestsSince) <= age.Memory }

// Encode returns the note as it is stored.
func (n Note) Encode() ([]byte, error) {
	n.Format = noteFormat
	return json.Marshal(n)
}

// An Order says how a restored cluster's last load of a source stands to the old cluster's.
type Order int

// Later is only for a whole load, since an addition says nothing of the rows that came before it.
const (
	Undecided Order = iota
	Earlier
	Later
)

// OrderNotes takes the two clusters' stored notes of a source.
func OrderNotes(ours, theirs []byte) Order {
	our, ourErr := ParseNote(ours)
	their, theirErr := ParseNote(theirs)
	if ourErr != nil || theirErr != nil {
		return Undecided
	}
	return our.orderAfter(their)
}

// orderAfter goes by the files' content first, since a copy or a pipe has a later date than its original.
func (n Note) orderAfter(other Note) Order {
	isReplaced := func(digest age.Digest) bool { return other.Replaced[digest] != 0 }
	switch {
	case slices.Equal(n.Current, other.Current):
		return Undecided
	case n.Newest.Before(other.Newest), len(n.Current) > 0 && !slices.ContainsFunc(n.Current, func(d age.Digest) bool { return !isReplaced(d) }):
		return Earlier
	case n.Newest.After(other.Newest) && slices.Equal(n.Current, n.Whole) && !slices.ContainsFunc(n.Current, isReplaced):
		return Later
	}
	return Undecided
}

// MergeNotes joins a restored cluster's stored note of a source with the old cluster's.
func MergeNotes(ours, theirs []byte, now time.Time) ([]byte, error) {
	merged, ourErr := ParseNote(ours)
	other, theirErr := ParseNote(theirs)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return nil, err
	}
	merged, other = merged.Upgraded(false, now), other.Upgraded(false, now)
	if merged.orderAfter(other) == Earlier { // its date may be only that of a copy
		merged.Newest = time.Time{}
	}
	if !merged.Newest.After(other.Newest) {
		merged, other = other, merged
	}
	if other.DigestsSince.After(merged.DigestsSince) {
		merged.DigestsSince = other.DigestsSince
	}
	merged.Syncs = max(merged.Syncs, other.Syncs)
	merged.History = age.Merge(merged.History, other.History, now)
	return merged.Encode()
}
