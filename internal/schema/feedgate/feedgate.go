// Package feedgate decides whether a feed's line may change a document. The version store applies it to every put and
// withdrawal of a feed, and a gateway asks it first, to say what will become of each. It never sees text.
//
// An id's record has the last word of each source that has had the id, also if there is no document. Each source also has
// the date of its latest full export, which spoke of all its ids at once, and so spares an unchanged night any write.
//
//  1. A line changes nothing if its source has said otherwise since. A source_version tells, or else the files' dates do.
//     A row's absence has only a date.
//  2. An export with the rows of an earlier one may be that one again. It withdraws as of today, and brings text only as of then.
//  3. A source withdraws no version that another source has taken up after it.
//
// Dates of different sources are never compared. The default source is anybody, so it takes no document from another
// source, and keeps none in service.
package feedgate

import (
	"bytes"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Gate judges the lines of one load. A nil Gate admits every line. Each method takes a nil record for an unknown id.
type Gate struct {
	*wire.FeedLoad
	// ExportedAt is the date of the source's latest full export.
	ExportedAt int64
}

// An Order is a line's place among its source's words about an id.
type Order int

const (
	// Latest is for a line that nothing is known to have come after.
	Latest Order = iota
	// Earlier is for a line whose source has said otherwise since.
	Earlier
	// MaybeEarlier is for a line that would be the latest if it weren't a repeat, which can't be told.
	MaybeEarlier
)

// Order places a line with text.
func (g *Gate) Order(v *wire.Version, sourceVersion *uint64) Order {
	if g == nil || g.Undated && (!g.Stale || v.GetNumber() == 0) {
		return Latest
	}
	own := g.wordIn(v)
	isLacked := own.GetState() == wire.FeedWord_STATE_LACKS
	switch {
	case !isLacked && !own.GetUnnumbered() && outranks(sourceVersion, v):
		return Latest
	case g.Undated: // it says only that it is older than some other load
		return MaybeEarlier
	case g.isBefore(own) || g.repeatsOverwritten(own):
		return Earlier
	case g.RepeatsAt != 0 && (g.Replaced || g.RepeatsAt < own.GetAt()), g.predatesWords(v):
		return MaybeEarlier
	case isLacked && g.ExportAt == 0 && !g.Vouched && slices.Contains(own.Batches, g.Rows): // a copy of a batch from before the export
		return MaybeEarlier
	}
	return Latest
}

// Admits reports whether a line may make a version. The stored version's own line always may: it brings no other text,
// and only mends what a restore has lost or a retraction has held back.
func (g *Gate) Admits(v, next *wire.Version) bool {
	if g.Order(v, next.SourceVersion) == Latest {
		return true
	}
	own := g.wordIn(v)
	isOwn := has(own) || len(v.GetFeeds()) == 0 && !v.GetWithdrawn()
	return isOwn && len(next.Digest) > 0 && bytes.Equal(v.GetDigest(), next.Digest)
}

// isBefore reports whether the load is dated before a word of its source, or before its latest full export.
// An export of the default source speaks only of the ids that it has had.
func (g *Gate) isBefore(own *wire.FeedWord) bool {
	isUnrelated := own == nil && g.Source == keys.DefaultSource && g.ExportAt == 0
	return g.At < own.GetAt() || max(g.At, g.ExportAt) < g.ExportedAt && !isUnrelated
}

// repeatsOverwritten reports whether a file is loaded again after somebody else has had a say. The source's last file may
// still take the place of a write that is no other source's.
func (g *Gate) repeatsOverwritten(own *wire.FeedWord) bool {
	return own.GetOverwritten() && g.At == own.At && (g.Stale || own.State == wire.FeedWord_STATE_REPLACED)
}

// predatesWords reports whether a stale load meets a version that no feed has dated, as those of release 0.4.0 are.
func (g *Gate) predatesWords(v *wire.Version) bool {
	return g.Stale && v.GetNumber() > 0 && !v.Placeholder && len(v.Feeds) == 0
}

// outranks reports whether a source_version is above the stored one, and is not just that of a row which a feed has dropped.
// A withdrawal stores one less than it was, so that the same line can return.
func outranks(sourceVersion *uint64, v *wire.Version) bool {
	if sourceVersion == nil || v == nil || v.SourceVersion == nil || *sourceVersion <= *v.SourceVersion {
		return false
	}
	isDropped := v.Withdrawn && (len(v.Feeds) == 0 || slices.ContainsFunc(v.Feeds, HasNoText))
	return !isDropped || *sourceVersion-1 > *v.SourceVersion
}

// HasNoText reports whether a source has dropped a row, or its text. It takes nil.
func HasNoText(word *wire.FeedWord) bool {
	return word.GetState() == wire.FeedWord_STATE_EMPTIED || word.GetState() == wire.FeedWord_STATE_LACKS
}

// An Outcome is what becomes of a row without text.
type Outcome = picketv1.WithdrawFilesResponse_Outcome

// The outcomes are explained in the API.
const (
	Withdrawn = picketv1.WithdrawFilesResponse_OUTCOME_WITHDRAWN
	Noted     = picketv1.WithdrawFilesResponse_OUTCOME_NOTED
	Settled   = picketv1.WithdrawFilesResponse_OUTCOME_SETTLED
	Outdated  = picketv1.WithdrawFilesResponse_OUTCOME_OUTDATED
	Anothers  = picketv1.WithdrawFilesResponse_OUTCOME_ANOTHERS
)

// Judge decides about a row without text. A deletion is a stated closing, so only a source_version outdates it.
func (g *Gate) Judge(v *wire.Version, row *wire.FeedRow) Outcome {
	own := g.wordIn(v)
	switch {
	case row.SourceVersion != nil && *row.SourceVersion < v.GetSourceVersion():
		return Outdated
	case row.Kind == wire.FeedRow_KIND_DELETED:
	case v.GetOrigin() == wire.Version_ORIGIN_FILE:
		return Settled
	case !outranks(row.SourceVersion, v) && (g.isBefore(own) || row.SourceVersion == nil && g.predatesWords(v) && g.ExportAt == 0):
		return Outdated
	case row.Kind == wire.FeedRow_KIND_LACKED && HasNoText(own):
		return Settled
	case g.isAnothers(v) && !v.Withdrawn && (g.Source != keys.DefaultSource || g.ExportAt != 0):
		return Anothers
	}
	if v.GetNumber() == 0 || v.Retracted {
		return Noted
	}
	return Withdrawn
}

func (g *Gate) wordIn(v *wire.Version) *wire.FeedWord {
	for _, word := range v.GetFeeds() {
		if word.Source == g.Source {
			return word
		}
	}
	return nil
}

// isAnothers reports whether another source has the stored version, and took it up after this one. An earlier one, such as
// a migration, may never speak again.
func (g *Gate) isAnothers(v *wire.Version) bool {
	later := v.GetFeeds()
	if own := g.wordIn(v); has(own) {
		later = later[slices.Index(later, own):]
	}
	return slices.ContainsFunc(later, func(word *wire.FeedWord) bool {
		return has(word) && word.Source != g.Source && word.Source != keys.DefaultSource
	})
}

func has(word *wire.FeedWord) bool { return word != nil && word.State == wire.FeedWord_STATE_HAS }

// Holders returns the sources that have a record's version, and its id on their rosters.
func Holders(v *wire.Version) (sources []string) {
	for _, word := range v.GetFeeds() {
		if has(word) && word.Enrolled {
			sources = append(sources, word.Source)
		}
	}
	return sources
}

// ExportedAtAfter returns the source's date once the load has begun. An export that may be an old one fences nothing.
func (g *Gate) ExportedAtAfter() int64 {
	if g.RepeatsAt != 0 {
		return g.ExportedAt
	}
	return max(g.ExportedAt, g.ExportAt)
}
