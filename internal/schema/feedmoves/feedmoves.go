// Package feedmoves has the rules for the moves that a feed declares. The importer, the gateway and the version store share
// them. It never sees text.
//
// A move is two ids and a time. It only closes, so moves may come in any order, and be repeated.
//
//  1. A move ends its old id. The id serves again only by a line that proves itself newer: see [Standing] and [Load.Judge].
//  2. What closes an ended id closes every id that its text went to: see [Graph]. Nothing passes backwards, or from an id
//     in service.
//  3. A move takes effect at one point, its record in the version store. The old id's restrictions are copied after that, and
//     only then does the new id take text: see [CopiesAhead] and [CopiesOwed].
package feedmoves

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// Undated is the time of a move without moved_at. All others are microseconds since 1970.
const Undated = 0

// TimeOf reads a moved_at, which may be nil.
func TimeOf(at *timestamppb.Timestamp) int64 {
	if at == nil {
		return Undated
	}
	return at.AsTime().UnixMicro()
}

// A Standing is what rule 1 goes by for one id.
type Standing struct {
	// LeftAt is the time of the latest move from the id, or 0 if there is none.
	LeftAt int64
	// LineAt is the latest moved_at among the id's loaded lines.
	LineAt int64
	// Stays says that the stored version is known to be from after the moves up to LineAt.
	Stays bool
}

// StandingOf takes a record of any release, or nil.
func StandingOf(v *wire.Version) Standing {
	return Standing{LeftAt: v.GetLeftAt(), LineAt: max(v.GetLineAt(), v.GetMovedAt(), v.GetStayedAt()), Stays: v.GetStays()}
}

// StandingIn takes a record from DescribeDocuments, or nil.
func StandingIn(record *picketv1.StoredDocument) Standing {
	return Standing{LeftAt: record.GetLeftAt(), LineAt: record.GetLineAt(), Stays: record.GetStays()}
}

// HasEnded reports whether text has left the id, and its stored version may have that text.
func (s Standing) HasEnded() bool { return s.LeftAt != 0 && !s.Outlasts(s.LeftAt) }

// Outlasts reports whether the stored version is known to be from after a move that ends the id at some time.
func (s Standing) Outlasts(endsAt int64) bool { return s.Stays && s.LineAt >= endsAt }

// EndOf returns the time at which a new move ends the id. A move without a time comes after every line that the id has had.
func (s Standing) EndOf(at int64) int64 {
	if at == Undated {
		return s.LineAt + 1
	}
	return at
}

// Ended is the reason for refusing a document under an id that text has left.
const Ended refusal.Reason = "ID_ENDED"

// EndedError takes the quoted ids of such documents.
func EndedError(quoted []string) error {
	return refusal.New(connect.CodeFailedPrecondition, Ended, "%s", EndedMessage(quoted))
}

// EndedMessage is the text of EndedError.
func EndedMessage(quoted []string) string {
	return "text has moved away from these ids, so their lines were refused (" + string(Ended) + "): " + refusal.List(quoted) +
		". A line from before the move needs nothing. Give a new document a fresh id. To keep an id, as the rest of a split does, " +
		"name it in its own moved_from, with the move's moved_at or a later one; it keeps its restrictions"
}

// UnfinalizedError refuses moves in a cluster that may have nodes which don't end ids.
func UnfinalizedError() error {
	return refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded,
		"moved_from and moved_at are refused until the upgrade is finished: run picket upgrade finalize, and load them again")
}
