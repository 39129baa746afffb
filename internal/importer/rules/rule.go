// Package rules holds sets of permissions, reads and writes them as CSV, and
// plans a safe way from one set to another. It does no I/O with a cluster.
package rules

import (
	"fmt"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A Relation is the middle column of a row.
type Relation uint8

// An object has any number of the first three, and at most one of each of the others.
const (
	Member Relation = iota
	Viewer
	Blocked
	Parent
	Level
	Suspended
)

var relationNames = []string{"member", "viewer", "blocked", "parent", "level", "suspended"}

func (r Relation) String() string { return relationNames[r] }

// single reports whether a second rule for the same object replaces the first.
func (r Relation) single() bool { return r >= Parent }

// A Rule is one row: a relationship, a level or a suspension.
type Rule struct {
	Object   string
	Relation Relation
	// Subject is empty for Level and Suspended.
	Subject string
	// Value is the level, or 1 for a suspended user. A 0 is the same as no rule.
	Value uint8
}

// slot is what a rule occupies in a Set.
func (r Rule) slot() slot {
	if r.Relation.single() {
		return slot{r.Object, r.Relation, ""}
	}
	return slot{r.Object, r.Relation, r.Subject}
}

func (r Rule) isDefault() bool { return r.Subject == "" && r.Value == 0 }

// lastColumn is the subject, or the value that stands in for it.
func (r Rule) lastColumn() string {
	switch r.Relation {
	case Level:
		return strconv.Itoa(int(r.Value))
	case Suspended:
		return strconv.FormatBool(r.Value != 0)
	}
	return r.Subject
}

func (r Rule) String() string {
	return fmt.Sprintf("%s,%s,%s", escape(r.Object), r.Relation, escape(r.lastColumn()))
}

func compareRules(a, b Rule) int {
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
}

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
	change := &picketv1.PermissionChange{}
	switch {
	case s.Relation == Level:
		change.Change = &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: s.Object, Level: &value}}
	case s.Relation == Suspended && value != 0:
		change.Change = &picketv1.PermissionChange_Suspend{Suspend: s.Object}
	case s.Relation == Suspended:
		change.Change = &picketv1.PermissionChange_Resume{Resume: s.Object}
	case s.Remove:
		change.Change = &picketv1.PermissionChange_Remove{Remove: s.relationship()}
	default:
		change.Change = &picketv1.PermissionChange_Add{Add: s.relationship()}
	}
	return change
}

func (r Rule) relationship() *picketv1.Relationship {
	return &picketv1.Relationship{Object: r.Object, Relation: r.Relation.String(), Subject: r.Subject}
}

// Listed returns the rule for one item of ListPermissions.
func Listed(change *picketv1.PermissionChange) (Rule, error) {
	switch c := change.GetChange().(type) {
	case *picketv1.PermissionChange_Add:
		relation, err := parseRelation(c.Add.GetRelation())
		return Rule{Object: c.Add.GetObject(), Relation: relation, Subject: c.Add.GetSubject()}, err
	case *picketv1.PermissionChange_SetLevel:
		return Rule{Object: c.SetLevel.GetObject(), Relation: Level, Value: uint8(c.SetLevel.GetLevel())}, nil
	case *picketv1.PermissionChange_Suspend:
		return Rule{Object: c.Suspend, Relation: Suspended, Value: 1}, nil
	}
	return Rule{}, fmt.Errorf("the cluster lists a permission that this program doesn't know: %v", change)
}
