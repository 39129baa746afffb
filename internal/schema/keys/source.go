package keys

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// The sources that have a meaning of their own. Any other is the name of a feed.
const (
	// ByHand stands for every write that names no source.
	ByHand = "hand"
	// DefaultSource is that of an import or sync that is given no other.
	DefaultSource = "default"
	// FolderSource places files in folders that mirror their tree. It gives way to every other source.
	FolderSource = "folders"
	// ConnectSource has what picket connect has read at a share or a directory. Only it ends the walls that its memberships bring.
	ConnectSource = "connect"
	// Kept is the source of a wall or level that something kept when it left a group or folder.
	Kept = "kept"
	// KeptElsewhere stands for the source that took a leaver out of a group, where that was in another cluster or is unknown.
	KeptElsewhere = "kept-elsewhere"
	// ExportedEnds shares each end that a file has as a row of its own. It stands for whoever set that end elsewhere.
	ExportedEnds = "exported-ends"
	// ExportedHand has the parents that a person has set in another cluster. No load can have that name.
	ExportedHand = "hand:exported"
)

// AnyFolder stands in an export's revocation of a parent that no feed has a row for yet.
const AnyFolder = "picket-any"

// HoldPrefix begins the names of the groups that a load puts temporary walls against.
const HoldPrefix = "group:picket-hold-"

// sourcesMark comes between the target in a fact's value and its sources. No UTF-8 text holds this byte.
const sourcesMark = 0xff

// splitValue returns the target in a value, and its sources with the mark before them.
func splitValue(relation Relation, value []byte) (target, stated []byte, wallsOnly bool) {
	mark := bytes.IndexByte(value, sourcesMark)
	if relation == Level && len(value) > 0 {
		mark = 1 // the level itself may look like the mark
	} else if relation.IsEnd() || relation == Leaver {
		mark = min(endSize, len(value)) // and so may a byte of the time
	}
	if mark < 0 || mark == len(value) {
		return value, nil, false
	}
	sources, _, wallsOnly := bytes.Cut(value[mark+1:], []byte{sourcesMark})
	return value[:mark], value[mark:][:1+len(sources)], wallsOnly
}

// Restricts reports whether facts of this kind can only close access: walls,
// suspensions, limits, departures, and the levels of documents and folders.
func (f Fact) Restricts() bool {
	switch f.Relation {
	case Blocked, Suspended, Requires, NoInherit, ViewerEnd, MemberEnd, Departure:
		return true
	default:
		return f.Relation == Level && f.Bucket != Principals
	}
}

// Sources returns those that have the fact, sorted and joined by commas.
//
// A value needn't name them, and those of release 0.1.0 don't. Such a fact belongs to the
// default source, and a restriction also counts as made by hand, so that no load lifts it.
// A parent that is the folder part of its object's id is taken for a mirror of the file's place.
func (f Fact) Sources() string {
	sources, _ := SplitRelays(f.SourcesAndRelays())
	return sources
}

// SourcesAndRelays is Sources, and says which of them only an export speaks for. See Relays.
func (f Fact) SourcesAndRelays() string {
	switch {
	case f.stated != nil:
		return string(f.stated[1:])
	case f.Restricts():
		return DefaultSource + "," + ByHand
	case f.Relation == Parent && path.Dir(string(f.Owner)) == string(f.Target):
		return FolderSource
	}
	return DefaultSource
}

// NamesSources reports whether the fact's value names its sources.
func (f Fact) NamesSources() bool { return f.stated != nil }

// FactValue returns the value of a fact with the sources, which must be sorted.
// Only Parent and Level take a target, and an end its EndValue.
func FactValue(target []byte, sources []string) []byte {
	return slices.Concat(target, []byte{sourcesMark}, []byte(strings.Join(sources, ",")))
}

// Name returns the fact's owner as "type:id".
func (f Fact) Name() string {
	switch f.Bucket {
	case Principals:
		return string(f.Owner)
	case Folders:
		return "folder:" + string(f.Owner)
	}
	return "doc:" + string(f.Owner)
}

// Change returns the change that stores the fact or, unless it is to be present, removes it.
func (f Fact) Change(present bool) *picketv1.PermissionChange {
	change := &picketv1.PermissionChange{}
	switch {
	case f.Relation == Level:
		level := &picketv1.Level{Object: f.Name(), Level: new(uint32(0))}
		if present {
			*level.Level = uint32(f.Level())
		}
		change.Change = &picketv1.PermissionChange_SetLevel{SetLevel: level}
	case f.Relation == Suspended && present:
		change.Change = &picketv1.PermissionChange_Suspend{Suspend: f.Name()}
	case f.Relation == Suspended:
		change.Change = &picketv1.PermissionChange_Resume{Resume: f.Name()}
	case present:
		change.Change = &picketv1.PermissionChange_Add{Add: f.Relationship()}
	default:
		change.Change = &picketv1.PermissionChange_Remove{Remove: f.Relationship()}
	}
	return change
}

// Relationship returns a fact that is neither a level nor a suspension as the API writes it.
func (f Fact) Relationship() *picketv1.Relationship {
	owner, target := f.Name(), string(f.Target)
	member, parent := "member", "parent"
	if f.WallsOnly {
		member, parent = MemberWalls, ParentWalls
	}
	switch f.Relation {
	case MemberOf:
		return &picketv1.Relationship{Object: target, Relation: member, Subject: owner}
	case Parent:
		return &picketv1.Relationship{Object: owner, Relation: parent, Subject: "folder:" + target}
	case Viewer:
		return &picketv1.Relationship{Object: owner, Relation: "viewer", Subject: target}
	case Requires:
		return &picketv1.Relationship{Object: owner, Relation: "requires", Subject: target}
	case NoInherit:
		return &picketv1.Relationship{Object: owner, Relation: "inherit", Subject: target}
	case Departure:
		return &picketv1.Relationship{Object: strings.TrimPrefix(owner, linePrefix), Relation: DepartureRelation, Subject: target}
	case ViewerEnd:
		return &picketv1.Relationship{Object: owner, Relation: ViewerUntil, Subject: target, Until: EndTimestamp(f.Until)}
	case MemberEnd:
		return &picketv1.Relationship{Object: target, Relation: MemberUntil, Subject: owner, Until: EndTimestamp(f.Until)}
	default:
		return &picketv1.Relationship{Object: owner, Relation: "blocked", Subject: target}
	}
}

// PinKey returns the key of the pin on a fact's key.
func PinKey(factKey []byte) []byte { return append(Pinned.key(len(factKey)), factKey...) }

// ExportedPin encodes what an export has of a grant's, membership's, parent's or clearance's pin.
// Of a restriction's it has only the levels or ends that lie beneath it.
func ExportedPin(f Fact, pin *wire.PermissionPin) []byte {
	if f.Restricts() {
		encoded, _ := (&wire.PermissionPin{Beneath: pin.GetBeneath()}).MarshalVT() // it has nothing that can fail
		return encoded
	}
	exported := &wire.PermissionPin{Closed: pin.GetClosed(), Reopened: pin.GetReopened(), Agreed: pin.GetAgreed()}
	for _, wish := range pin.GetWishes() {
		// That a feed has asked again only lists its row. But a held move that brings walls brings them once more when it ends.
		if wish.Reason == uint32(picketv1.HeldChange_REASON_PINNED) && (f.Relation != Parent || !wish.Restricts) {
			wish = proto.CloneOf(wish)
			wish.Reason = 0
		}
		if !StaysInCluster(f, wish) {
			exported.Wishes = append(exported.Wishes, wish)
		}
	}
	encoded, _ := exported.MarshalVT() // it has nothing that can fail
	return encoded
}

// StaysInCluster reports whether a wish holds nobody back: it lists a kept membership, or gives a clearance back.
func StaysInCluster(f Fact, wish *wire.PermissionPin_Wish) bool {
	return wish.Source == ByHand && f.Relation != Parent
}

// Held returns what a source wishes a fact's key to be, as the API lists it.
func Held(f Fact, wish *wire.PermissionPin_Wish) *picketv1.HeldChange {
	f.WallsOnly = false // no such link is ever held back
	if f.Relation == Parent || f.Relation == Level {
		f.Target = wish.Target
	} else if f.Relation.IsEnd() {
		f.Until = ParseEnd(wish.Target)
	}
	held := &picketv1.HeldChange{Change: f.Change(wish.Present), Reason: picketv1.HeldChange_Reason(wish.Reason)}
	held.Change.Source, held.Partial = wish.Source, wish.Partial && held.Reason == picketv1.HeldChange_REASON_GUESSED
	if f.Relation == MemberOf && held.Reason == picketv1.HeldChange_REASON_KEPT {
		held.LeftBy = LeftBy(wish)
	}
	return held
}

// LeftBy takes the request that lists a kept membership, and returns the source that copies of its walls would be listed under.
func LeftBy(wish *wire.PermissionPin_Wish) string { return cmp.Or(wish.GetLeftBy(), KeptElsewhere) }

// NotePrefix begins the key of each source's note, which its name ends.
var NotePrefix = Control.Key("source/")

// ExportKey holds the id of the export that a source began to load last.
func ExportKey(source string) []byte { return Control.Key("export/" + source) }
