package keys

import (
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

// The limits are the three restrictions that narrow grants: a required group, "inherit false", and the end of a viewer
// or a membership. An end is a fact of its own, with its own sources, so it outlasts any load that lacks its grant,
// and reaches a new id before a grant does. See journal/limits-on-grants.md.

// LimitsProtocol brought the limits, and authoritative loads.
const LimitsProtocol = 6

// ReadersProtocol is the first in which an end or a revocation holds through every kind of move.
const ReadersProtocol = 7

// InheritSubject is the only subject of the relation inherit.
const InheritSubject = "false"

// The API writes an end without its grant with one of these relations, which no reader can take for a grant.
const (
	ViewerUntil = "viewer_until"
	MemberUntil = "member_until"
)

// IsLimit reports whether one of the API's relations is a limit.
func IsLimit(relation string) bool {
	return relation == "requires" || relation == "inherit" || relation == ViewerUntil || relation == MemberUntil
}

// IsEnd reports whether facts of this kind say when a grant ends.
func (r Relation) IsEnd() bool { return r == ViewerEnd || r == MemberEnd }

// End returns the kind of fact that ends a viewer or a membership, and 0 for any other kind.
func (r Relation) End() Relation {
	switch r {
	case Viewer:
		return ViewerEnd
	case MemberOf:
		return MemberEnd
	default:
		return 0
	}
}

const endSize = 8

// EndValue returns what comes before the sources in the value of an end.
func EndValue(until int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(until)) }

// ParseEnd undoes EndValue. Anything else reads as 0, which has always passed.
func ParseEnd(value []byte) (until int64) {
	if len(value) != endSize {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// EndTimestamp returns nil for 0.
func EndTimestamp(until int64) *timestamppb.Timestamp {
	if until == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMicro(until))
}

// FormatEnd writes a time in microseconds since 1970, as people and files get it.
func FormatEnd(until int64) string { return time.UnixMicro(until).UTC().Format(time.RFC3339Nano) }

// NoInheritance is what DescribeLimit returns for NoInherit.
const NoInheritance = "inherit " + InheritSubject

// DescribeLimit says what a limit is, without its owner.
func (f Fact) DescribeLimit() string {
	switch f.Relation {
	case Requires:
		return "requires " + string(f.Target)
	case NoInherit:
		return NoInheritance
	case Departure:
		return "the revocations and ends of an earlier place"
	default:
		return string(f.Target) + " until " + FormatEnd(f.Until)
	}
}

// Strength orders the values that one restriction or clearance can have: a level, an EndValue, or none for a kind that
// is only there or not. An earlier end is stronger. The lack of the fact is 0.
func Strength(value []byte) int {
	switch len(value) {
	case 0:
		return 1
	case endSize:
		return int(math.MaxInt64 - ParseEnd(value))
	}
	return int(value[0])
}

// ValueOfStrength undoes Strength for a level or an end.
func ValueOfStrength(strength int) []byte {
	if strength > math.MaxUint8 {
		return EndValue(math.MaxInt64 - int64(strength))
	}
	return []byte{byte(strength)}
}

// Strength is that of a restriction or clearance which is present.
func (f Fact) Strength() int {
	switch {
	case f.Relation.IsEnd():
		return Strength(EndValue(f.Until))
	case f.Relation == Level:
		return int(f.Level())
	}
	return 1
}
