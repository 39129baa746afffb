package keys

// A membership or a parent may be walls-only: it brings the walls and levels above it, now and later, and no grant.
// The API writes such a link with a relation of its own, so that a reader who doesn't know them can't take it for a grant.
const (
	MemberWalls = "member_walls"
	ParentWalls = "parent_walls"
)

// grantsEnded follows the sources in the value of a walls-only link. It is a second mark, and then the time at
// which the link's grants end: a uvarint of microseconds since 1970. Only 0 is written, and any time is read as past.
const grantsEnded = "\xff\x00"

// WallsOnlyValue is FactValue for a walls-only link.
func WallsOnlyValue(target []byte, sources []string) []byte {
	return append(FactValue(target, sources), grantsEnded...)
}

// IsWallsOnly reports whether one of the API's relations is a walls-only link.
func IsWallsOnly(relation string) bool { return relation == MemberWalls || relation == ParentWalls }

// WallsOnlyHint begins the name of a group, among a search's principals, that the user has only the walls of.
// Such names come last.
const WallsOnlyHint = '!'
