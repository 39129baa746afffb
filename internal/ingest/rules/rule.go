// Package rules holds sets of permissions, reads and writes them as CSV, and
// plans a safe way from one set to another. It does no I/O with a cluster.
package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// A Relation is the middle column of a row.
type Relation uint8

// An object has at most one of each from Parent to known, and any number of the others. The numbers are a stored format.
const (
	Member Relation = iota
	Viewer
	Blocked
	Parent
	Level
	Suspended
	// known is no rule. Its row says that a name is meant, though nothing else in the file shows that.
	known
	Requires
	Inherit
	// ViewerEnd and MemberEnd say when a grant ends. A file has that in the grant's own row, in the column until,
	// unless there is no grant.
	ViewerEnd
	MemberEnd
	// Departure is in no file. Its row is listed for a revocation or an end that holds for things which have moved.
	Departure
)

var relationNames = []string{
	"member", "viewer", "blocked", "parent", "level", "suspended", "known", "requires", "inherit", keys.ViewerUntil, keys.MemberUntil,
	keys.DepartureRelation,
}

func (r Relation) String() string { return relationNames[r] }

// single reports whether a second rule for the same object replaces the first.
func (r Relation) single() bool { return r >= Parent && r <= known }

func (r Relation) isEnd() bool { return r == ViewerEnd || r == MemberEnd }

// isLimit reports whether the relation is one of the restrictions that narrow grants.
func (r Relation) isLimit() bool { return r >= Requires }

// A Rule is one row: a relationship, a level or a suspension.
type Rule struct {
	Object string
	// Subject is empty for Level and Suspended.
	Subject  string
	Relation Relation
	// Value is the level, 1 for a suspended user, or wallsOnly. For the first two, a 0 is the same as no rule.
	Value uint8
	// AtMost makes a user's level stand for the revocation of any higher one. It is never among a Set's rules.
	AtMost bool `json:",omitzero"`
	// Until is the time of an end, in microseconds since 1970. A 0 is the same as no rule.
	Until int64 `json:",omitzero"`
	// Source, in a row, stands in for the load's source. In a stored rule it is all that have it, joined by commas.
	Source string
}

// wallsOnly is the Value of a membership or parent that grants nothing.
const wallsOnly = 1

// parentUnserved is how a file spells the walls-only parent that only mirrors the place of a file without text. Loaded as
// parent_walls it would be a feed's word, and keep the file closed once it has text.
const parentUnserved = "parent_unserved"

// memberKept is how a file spells the membership that a leaver has kept. Loaded as member_walls it would be a feed's word,
// and free the leaver from any wall that the group loses.
const memberKept = "member_kept"

var wallsOnlyRelations = map[string]Relation{keys.MemberWalls: Member, memberKept: Member, keys.ParentWalls: Parent, parentUnserved: Parent}

// IsKeptMembership reports whether the rule is a membership that stands only for a leaver's copies of the group's walls.
func (r Rule) IsKeptMembership() bool {
	return r.Relation == Member && r.isWallsOnly() && r.Source == keys.Kept
}

func (r Rule) isWallsOnly() bool { return r.Subject != "" && r.Value == wallsOnly }

// WithoutGrants makes a membership or parent walls-only.
func (r Rule) WithoutGrants() Rule {
	r.Value = wallsOnly
	return r
}

// mirrorsUnserved reports whether the rule is the parent of a file that is found and not served.
func (r Rule) mirrorsUnserved() bool { return r.isWallsOnly() && r.Source == FolderSource }

// middleColumn is the relation as files and the API spell it.
func (r Rule) middleColumn() string {
	switch {
	case r.AtMost:
		return higherLevelRevoked
	case r.isRevocation():
		return r.Relation.String() + revokedSuffix
	case !r.isWallsOnly():
		return r.Relation.String()
	case r.Relation == Member:
		return keys.MemberWalls
	}
	return keys.ParentWalls
}

// FolderSource is the Source of the parents that mirror a tree of files.
const FolderSource = keys.FolderSource

func (r Rule) withSource(source string) Rule {
	r.Source = source
	return r
}

func (r Rule) same(other Rule) bool { return r.withSource("") == other.withSource("") }

func (r Rule) sources() []string { return strings.Split(r.Source, ",") }

// from reports whether a stored rule has the source.
func (r Rule) from(source string) bool {
	return r.Source == source || r.shared() && slices.Contains(r.sources(), source)
}

func (r Rule) shared() bool { return strings.Contains(r.Source, ",") }

// Restricts reports whether rules of this kind can only close access: walls,
// suspensions, limits, and the levels of documents and folders.
func (r Rule) Restricts() bool {
	return r.Relation == Blocked || r.Relation == Suspended || r.Relation.isLimit() ||
		r.Relation == Level && !strings.HasPrefix(r.Object, "user:")
}

// IsHold reports whether the rule is part of a temporary wall.
func (r Rule) IsHold() bool { return holdOf(r) != "" }

// Matches reports whether the rule has the one name given, or is the row whose three columns are given.
func (r Rule) Matches(words []string) bool {
	if len(words) == 1 {
		return r.Object == words[0] || r.Subject == words[0]
	}
	return len(words) == 0 || slices.Equal(words, []string{r.Object, r.middleColumn(), r.lastColumn()})
}

// slot is what a rule occupies in a Set.
func (r Rule) slot() slot {
	if r.Relation.single() {
		return slot{r.Object, r.Relation, ""}
	}
	return slot{r.Object, r.Relation, r.Subject}
}

func (r Rule) isDefault() bool {
	return r.Subject == "" && r.Value == 0 || r.Relation.isEnd() && r.Until == 0
}

// lastColumn is the subject, or the value that stands in for it.
func (r Rule) lastColumn() string {
	switch r.Relation {
	case Level:
		return strconv.Itoa(int(r.Value))
	case Suspended, known:
		return strconv.FormatBool(r.Value != 0)
	}
	return r.Subject
}

func (r Rule) String() string {
	row := fmt.Sprintf("%s,%s,%s", escape(r.Object), r.middleColumn(), escape(r.lastColumn()))
	if r.Until != 0 {
		row += "," + keys.FormatEnd(r.Until)
	}
	return row
}

// CompareRules orders rules by object, relation and subject.
func CompareRules(a, b Rule) int {
	if c := strings.Compare(a.Object, b.Object); c != 0 {
		return c
	}
	if a.Relation != b.Relation {
		return int(a.Relation) - int(b.Relation)
	}
	return strings.Compare(a.Subject, b.Subject)
}

// A Step puts a rule in place, or takes it away.
type Step struct {
	Rule
	Remove bool
	// Missing says that the files only lack the rule, and don't ask for its removal.
	Missing bool
	// Relayed says that a parent has a person's word from another cluster, or that a removal only brings its pin.
	Relayed bool
	// ExportedFrom has the sources of an export's row, joined by spaces.
	ExportedFrom string
	// pin is the slot's in the cluster of an export, if it has one.
	pin *exportedPin
	// phase, unless it is 0, is shared by the neighbours in a Plan that are safe in any order.
	phase uint16
}

// Removes reports whether the step leaves no rule behind.
func (s Step) Removes() bool { return s.Remove || s.isDefault() }

func (s Step) String() string {
	if s.Remove {
		return "- " + s.Rule.String()
	}
	return "+ " + s.Rule.String()
}

// Change returns the step as the API takes it.
func (s Step) Change() *picketv1.PermissionChange {
	value := uint32(s.Value)
	if s.Remove {
		value = 0
	}
	change := &picketv1.PermissionChange{Source: s.Source, Missing: s.Missing, Relayed: s.Relayed, ExportedFrom: strings.Fields(s.ExportedFrom)}
	if s.pin != nil {
		change.ExportedPin = s.pin.encoded
	}
	if s.IsKeptMembership() {
		change.Source, change.Relayed = "", true
	}
	switch {
	case s.Relation == Level:
		change.Change = &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: s.Object, Level: &value, AtMost: s.AtMost}}
	case s.Relation == Suspended && value != 0:
		change.Change = &picketv1.PermissionChange_Suspend{Suspend: s.Object}
	case s.Relation == Suspended:
		change.Change = &picketv1.PermissionChange_Resume{Resume: s.Object}
	case s.Removes():
		change.Change = &picketv1.PermissionChange_Remove{Remove: s.relationship()}
	default:
		change.Change = &picketv1.PermissionChange_Add{Add: s.relationship()}
	}
	return change
}

func (r Rule) relationship() *picketv1.Relationship {
	return &picketv1.Relationship{Object: r.Object, Relation: r.middleColumn(), Subject: r.Subject, Until: keys.EndTimestamp(r.Until)}
}

// Listed returns the rule for one item of ListPermissions. A grant's end is an item of its own, in a listing with sources.
func Listed(change *picketv1.PermissionChange) (Rule, error) {
	step, err := listed(change)
	return step.Rule, err
}

// listed undoes Step.Change.
func listed(change *picketv1.PermissionChange) (s Step, err error) {
	switch c := change.GetChange().(type) {
	case *picketv1.PermissionChange_Add, *picketv1.PermissionChange_Remove:
		r := cmp.Or(change.GetAdd(), change.GetRemove())
		s.Object, s.Subject, s.Remove = r.GetObject(), r.GetSubject(), change.GetRemove() != nil
		if s.Relation, s.Value, err = parseRelationAmong(relationNames, r.GetRelation()); s.Relation.isEnd() {
			s.Until = r.GetUntil().AsTime().UnixMicro()
		}
	case *picketv1.PermissionChange_SetLevel:
		s.Rule = Rule{Object: c.SetLevel.GetObject(), Relation: Level, Value: uint8(c.SetLevel.GetLevel())}
	case *picketv1.PermissionChange_Suspend:
		s.Rule = Rule{Object: c.Suspend, Relation: Suspended, Value: 1}
	case *picketv1.PermissionChange_Resume:
		s.Rule, s.Remove = Rule{Object: c.Resume, Relation: Suspended, Value: 1}, true
	default:
		err = fmt.Errorf("the cluster lists a permission that this program doesn't know: %v", change)
	}
	s.Source = change.GetSource()
	return s, err
}
