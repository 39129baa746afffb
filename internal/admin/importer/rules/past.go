package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/age"
)

// Release 0.1.1 kept no digests of a source's files. But a digest is a sum over rows, so undoing
// the store's recorded changes gives that of each earlier state of the source's rules.

// MostPastWrites is how many of a Past's latest writes a note takes. It leaves room for the next 30 days' files.
const MostPastWrites = 10_000

// A Past has what each write did to one source's rules, by revision.
type Past map[uint64]pastWrite

type pastWrite struct {
	added, removed digest
	time           int64
}

// Add passes over a change that is not to one of the source's rules.
func (p Past) Add(change *picketv1.RecordedChange, source string) {
	added, removed := rulesOf(change)
	if !slices.Contains(change.GetSources(), source) || added.isDefault() && removed.isDefault() {
		return
	}
	write := p[change.GetRevision()]
	if !added.isDefault() {
		write.added.add(added)
	}
	if !removed.isDefault() {
		write.removed.add(removed)
	}
	write.time = change.GetTime().GetSeconds()
	p[change.GetRevision()] = write
}

var (
	addedBy   = map[string]Relation{"granted": Viewer, "walled": Blocked, "joined": Member, "moved": Parent, "suspended": Suspended}
	removedBy = map[string]Relation{"revoked": Viewer, "unwalled": Blocked, "left": Member, "unfiled": Parent, "resumed": Suspended}
)

// rulesOf returns a default rule for none.
func rulesOf(change *picketv1.RecordedChange) (added, removed Rule) {
	ruleOf := func(relation Relation) Rule {
		if relation == Suspended {
			return Rule{Object: change.GetObject(), Relation: relation, Value: 1}
		}
		return Rule{Object: change.GetObject(), Relation: relation, Subject: change.GetSubject()}
	}
	if relation, ok := addedBy[change.GetAction()]; ok {
		added = ruleOf(relation)
	}
	if relation, ok := removedBy[change.GetAction()]; ok {
		removed = ruleOf(relation)
	}
	if folder, ok := strings.CutPrefix(change.GetDetail(), "from "); ok && change.GetAction() == "moved" {
		removed = Rule{Object: change.GetObject(), Relation: Parent, Subject: folder}
	}
	if change.GetAction() == "level set" {
		added, removed = ruleOf(Level), ruleOf(Level)
		_, _ = fmt.Sscanf(change.GetDetail(), "from %d to %d", &removed.Value, &added.Value) // or both are none
	}
	return added, removed
}

// WithPast returns the note with the earlier states of the source's own rules as replaced files.
func (n Note) WithPast(past Past, own []Rule) Note {
	present := digestOf(own)
	n.Replaced = maps.Collect(maps.All(n.Replaced))
	state, revisions := present, slices.Sorted(maps.Keys(past))
	for _, revision := range slices.Backward(revisions[max(0, len(revisions)-MostPastWrites):]) {
		state += past[revision].removed - past[revision].added
		if earlier := age.Digest(state.String()); state != present {
			n.Replaced[earlier] = max(n.Replaced[earlier], past[revision].time)
		}
	}
	return n
}
