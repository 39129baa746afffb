package rules

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
)

// Release 0.1.1 kept no digests of a source's files, and the store's history doesn't say which file had a row.
// So a file counts as one that was replaced if it would bring back what its source has ended since, and
// there was a time under that release by which the source had brought all of its rows.

// never is a revision after all others.
const never = math.MaxUint64

// A Past has the recorded changes to permissions, oldest first.
type Past []pastChange

type pastChange struct {
	added, removed Rule
	revision       uint64
	// own says that the source had the rule, and alone that no other did.
	own, alone bool
	// digested says that the source made the change under a release that keeps digests. No earlier one names the maker.
	digested bool
}

// Add passes over a change that is not to a rule.
func (p *Past) Add(change *picketv1.RecordedChange, source string) {
	added, removed := rulesOf(change)
	if added.isDefault() && removed.isDefault() {
		return
	}
	own := slices.Contains(change.GetSources(), source)
	*p = push(*p, pastChange{
		added: added, removed: removed, revision: change.GetRevision(),
		own: own, alone: own && len(change.GetSources()) == 1, digested: change.GetSource() == source,
	})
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
	if added.Relation == Suspended {
		removed = Rule{Object: added.Object, Relation: Suspended}
	} else if removed.Relation == Suspended {
		added = Rule{Object: removed.Object, Relation: Suspended}
	}
	if change.GetAction() == "level set" {
		added, removed = ruleOf(Level), ruleOf(Level)
		_, _ = fmt.Sscanf(change.GetDetail(), "from %d to %d", &removed.Value, &added.Value) // or both are none
	}
	return added, removed
}

// Suspects returns the files that only the Past can clear: they would open access, and may be ones that have no digest.
func (d *Diff) Suspects(note Note, load age.Load, now time.Time) (files []string) {
	if !note.MayLackReplaced(now) || note.Vouches(load, now) {
		return nil
	}
	opening := d.openingRows()
	for _, file := range load.Without(note.Judge(load, now)).Files {
		if len(opening[file.Name]) > 0 && !note.IsCurrent(file) {
			files = append(files, file.Name)
		}
	}
	return files
}

// openingRows returns, by file, the rows that the store would apply and that may open access.
func (d *Diff) openingRows() map[string][]Rule {
	rows := map[string][]Rule{}
	for _, s := range d.Steps {
		place, _, wanted := d.wanted.find(s.slot())
		if wanted && !d.HoldsBack(s) && (s.Relation == Member || s.Relation == Parent || !d.closes(s)) {
			file := d.wanted.from[place].File
			rows[file] = append(rows[file], d.wanted.rules[place])
		}
	}
	return rows
}

// Judge returns those of the suspects that are stale.
func (p Past) Judge(suspects []string, d *Diff, note Note, load age.Load) (stale []age.Stale) {
	ended := map[Rule]uint64{}
	for _, c := range p {
		delete(ended, c.added)
		if c.own && (!c.digested || len(note.Current) > 0) { // what a stale file closes replaces no file
			ended[c.removed] = c.revision
		}
	}
	opening, brought, writes := d.openingRows(), p.brought(d), p.undigestedWrites(d, d.mustHave(note, load))
	for _, file := range suspects {
		var lastEnded uint64
		for _, r := range opening[file] {
			lastEnded = max(lastEnded, ended[r])
		}
		since, storesRows := brought[file]
		mayHaveReplaced := func(revision uint64) bool { return since < revision && revision <= lastEnded }
		if (storesRows || load.Whole) && slices.ContainsFunc(writes, mayHaveReplaced) {
			stale = append(stale, age.Stale{File: file, Why: "it seems to be a file from before the upgrade: " +
				"it has no newer row, and would bring back what its source has ended since"})
		}
	}
	return stale
}

// brought returns, by file, the revision by which each of its rows had been in force. It lacks a file that stores nothing.
func (p Past) brought(d *Diff) map[string]uint64 {
	first := map[Rule]uint64{}
	for _, c := range slices.Backward(p) {
		first[c.added], first[c.removed] = c.revision, 0
	}
	brought := map[string]uint64{}
	for place, r := range d.wanted.rules {
		now, _ := d.current.Get(r)
		_, waiting := d.current.wish(r, d.source)
		if r.Source != "" || r.isDefault() || waiting || r.Restricts() && now.Value > r.Value {
			continue // such a row leaves no trace
		}
		since, changed := first[r]
		if !changed && !now.same(r) {
			since = never
		}
		file := d.wanted.from[place].File
		brought[file] = max(brought[file], since)
	}
	return brought
}

// mustHave tells the rules that a copy would have, if the source had them in its day. Of several files, or of one
// that is cut short, that can be said of none. A file that is imported between syncs has all of what it is about.
func (d *Diff) mustHave(note Note, load age.Load) func(Rule) bool {
	if load.Whole {
		isAll := len(load.Files) == 1 && len(note.Last) == 1 && (load.Complete || !load.LacksEnd)
		return func(Rule) bool { return isAll }
	}
	about := map[slot]bool{}
	if len(load.Files) == 1 && len(note.Last) > 0 {
		for r := range d.wanted.All() {
			about[slot{object: r.Object, relation: r.Relation}] = true
		}
	}
	return func(r Rule) bool { return about[slot{object: r.Object, relation: r.Relation}] }
}

// undigestedWrites returns the revisions that ended a state which has no digest, and of which the files lack nothing that they must have.
func (p Past) undigestedWrites(d *Diff, mustHave func(Rule) bool) (revisions []uint64) {
	lacking := map[Rule]bool{}
	check := func(r Rule) {
		if row, _ := d.wanted.Get(r); !row.same(r) && !r.isDefault() && !r.Restricts() && !r.IsHold() && mustHave(r) {
			lacking[r.withSource("")] = true
		}
	}
	for r := range d.current.All() {
		if r.Source == d.source {
			check(r)
		}
	}
	for i, c := range slices.Backward(p) {
		if delete(lacking, c.added); c.alone {
			check(c.removed)
		}
		if c.digested {
			revisions = nil
		}
		if len(lacking) == 0 && (i == 0 || p[i-1].revision != c.revision) {
			revisions = append(revisions, c.revision)
		}
	}
	return revisions
}
