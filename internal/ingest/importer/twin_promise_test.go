package importer_test

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// This file has promise 9, by brute force over every edition that was ever imported.

// A departure is an edition that has left its id, for another or for good.
type departure struct {
	id string
	fileVersion
	// vanished says that no file was left at the id, and lost has the sentences that the id no longer had.
	vanished bool
	lost     []string
	// found says that a file with the same content or inode has come, and succeeded that one has a sentence of only this.
	found, succeeded bool
	// answered says that a person has answered its question.
	answered bool
	// answeredFor has the objects that those answers covered. Any other with its content is still the same file.
	answeredFor []string
	// inTransit says that an interrupted import has taken in the departure, and that none has ended since.
	inTransit bool
	closed    restrictions
}

// A loan is a sentence that was copied from the only file that had it.
type loan struct{ sentence, from, to string }

// A debt is a restriction that must be in force on an id, with the reason.
type debt struct {
	id string
	restriction
	reason string
}

// A night is what promise 9 asks of one import.
type night struct {
	*twin
	before clusterView
	// resumes says that the import before it was interrupted.
	resumes bool
	// leaving has tonight's departures, and gone the earlier ones too.
	leaving, gone []*departure
	// sameAs has the departures that rule 1 finds for each id.
	sameAs map[string][]*departure
	// succeeds has the new files that have a sentence of only one vanished file.
	succeeds map[string][]*departure
	// debts are due once their id serves what is on the disk, and lateDebts once the import has ended.
	debts, lateDebts []debt
	waiting          []string
	newLoans         []loan
}

func (w *twin) planNight() *night {
	n := &night{
		twin: w, before: w.view(), resumes: w.interrupted,
		sameAs: map[string][]*departure{}, succeeds: map[string][]*departure{},
	}
	for _, id := range slices.Sorted(maps.Keys(w.stored)) {
		old := w.stored[id]
		now, exists := w.disk[id]
		if exists && now.sameContent(old) {
			continue
		}
		n.leaving = append(n.leaving, &departure{
			id: id, fileVersion: old, vanished: !exists, lost: slices.DeleteFunc(slices.Clone(old.sentences), now.has),
			closed: n.closing(id), succeeded: !exists && w.succeededEarly[id],
		})
	}
	n.gone = slices.Concat(w.departures, n.leaving)
	changed := slices.DeleteFunc(slices.Sorted(maps.Keys(w.disk)), func(id string) bool {
		return w.disk[id].sameContent(w.stored[id])
	})
	for _, id := range changed {
		n.sameDocument(id)
	}
	changed = slices.DeleteFunc(changed, func(id string) bool { return len(n.sameAs[id]) > 0 })
	for _, id := range changed {
		n.gainedSentences(id)
	}
	for _, id := range changed {
		n.missingFiles(id)
	}
	n.recallLoans()
	n.debts = slices.DeleteFunc(n.debts, func(d debt) bool { return w.freed[d.id] })
	return n
}

// closing returns what an id passes on. That includes what it holds only provisionally.
func (n *night) closing(id string) restrictions {
	closed := unionOf(n.owed[id], n.before.restrictions(id), n.revocationsOn(id))
	maps.DeleteFunc(closed, func(r restriction, _ bool) bool {
		return strings.HasPrefix(r.subject, "group:picket-hold-") // an interrupted import's temporary wall
	})
	return closed
}

func (n *night) owe(id string, closed restrictions, skip func(restriction) bool, format string, args ...any) {
	for _, r := range closed.sorted() {
		if skip == nil || !skip(r) {
			n.debts = append(n.debts, debt{id, r, fmt.Sprintf(format, args...)})
		}
	}
}

func isRevocation(r restriction) bool { return r.kind == byRevocation }

func (n *night) isFound(d *departure) bool {
	return d.found || anyLeadsTo(n.sameAs, d)
}

func anyLeadsTo(links map[string][]*departure, d *departure) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(links)), func(all []*departure) bool { return slices.Contains(all, d) })
}

// sameDocument is the first case. An edition that was only edited has not left, and neither has one that lives on elsewhere.
func (n *night) sameDocument(id string) {
	now := n.disk[id]
	for _, d := range n.gone {
		hasLeft := d.vanished || slices.Contains(n.leaving, d)
		if d.id != id && hasLeft && !d.found && !slices.Contains(d.answeredFor, "doc:"+id) && (d.sameInode(now) || d.sameContent(now) && !n.areOtherFiles(d, id)) {
			n.sameAs[id] = append(n.sameAs[id], d)
			// A revocation is judged as a file leaves the folder, and a renamed folder is not left.
			n.owe(id, d.closed, func(r restriction) bool {
				isCopyOfOpenFile := !slices.Contains(n.leaving, d) && len(now.sentences) > 0 &&
					!slices.ContainsFunc(now.sentences, func(s string) bool { return !n.isOpen(s, id, r) })
				return isRevocation(r) && !n.revocationsOn(d.id)[r] || isCopyOfOpenFile
			}, "it is the same file as %s", d.id)
		}
	}
}

// areOtherFiles reports whether a departure is not an id's file, though it had the same content. Either the two stood side
// by side and one is only renamed now, or inodes show that each has gone its own way.
func (n *night) areOtherFiles(d *departure, id string) bool {
	isRenamed := slices.ContainsFunc(n.gone, func(other *departure) bool { return n.isLeaving(other) && other.sameContent(n.disk[id]) })
	if isRenamed && !n.isLeaving(d) {
		return true
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(n.disk)), d.sameInode) &&
		slices.ContainsFunc(n.gone, func(other *departure) bool { return other.sameInode(n.disk[id]) })
}

// isLeaving reports whether a departure is tonight's, or that of an interrupted import which tonight's must finish.
func (n *night) isLeaving(d *departure) bool {
	return slices.Contains(n.leaving, d) || d.inTransit && !d.found
}

// isOnItsWay reports whether a file with a sentence is being renamed, so that no stored one stands for it.
func (n *night) isOnItsWay(sentence string) bool {
	return slices.ContainsFunc(n.departures, func(d *departure) bool {
		return n.isLeaving(d) && d.has(sentence) && anyLeadsTo(n.sameAs, d)
	})
}

// isPlainMove reports whether one file has left tonight and one has come, with content that no other has had.
// Only then does the twin insist that the import is sure: otherwise it may ask.
func (n *night) isPlainMove(d *departure, id string) bool {
	alike := func(other *departure) bool { return other != d && other.sameContent(d.fileVersion) && !other.found }
	for other, content := range n.disk {
		if other != id && content.sameContent(d.fileVersion) {
			return false
		}
	}
	return !n.resumes && !n.interrupted && slices.Contains(n.leaving, d) && d.sameContent(n.disk[id]) &&
		len(n.sameAs[id]) == 1 && !slices.ContainsFunc(n.gone, alike)
}

func (n *night) holders(sentence string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.stored)), func(id string) bool { return !n.stored[id].has(sentence) })
}

// isOpen reports whether another file served a sentence without a restriction to all who read the new place.
func (n *night) isOpen(sentence, at string, r restriction) bool {
	return slices.ContainsFunc(n.holders(sentence), func(other string) bool {
		reaches := strings.HasPrefix(other, openArea) || strings.HasPrefix(at, legalArea)
		return other != at && reaches && n.before.serves(other, sentence) && !n.before.honours(other, r)
	})
}

// predecessors returns the vanished files that alone had a sentence of a new one. Their sentences are not new to it.
func (n *night) predecessors(id string) []*departure {
	if _, existed := n.stored[id]; existed {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.gone), func(d *departure) bool {
		return !d.vanished || n.isFound(d) ||
			!slices.ContainsFunc(d.sentences, func(s string) bool { return n.disk[id].has(s) && n.isOnlyIn(s, d) })
	})
}

// gainedSentences is the second case.
func (n *night) gainedSentences(id string) {
	before := n.predecessors(id)
	n.succeeds[id] = before
	for _, sentence := range n.disk[id].sentences {
		if n.stored[id].has(sentence) {
			continue
		}
		isInherited := slices.ContainsFunc(before, func(d *departure) bool { return d.has(sentence) })
		skip := func(r restriction) bool {
			return isRevocation(r) || r.kind == byRetraction && r.subject != sentence || n.isOpen(sentence, id, r)
		}
		name, holders := labels([]string{sentence}), n.holders(sentence)
		var losers []*departure
		for _, d := range n.gone {
			if slices.Contains(d.lost, sentence) && !n.isFound(d) && d.id != id && n.loaded[d.id][sentence] {
				losers = append(losers, d)
				if !isInherited || slices.Contains(before, d) {
					n.owe(id, d.closed, skip, "it gains %s, which %s has lost", name, d.id)
				}
			}
		}
		if len(losers) > 0 || isInherited || !isLong(sentence) {
			continue
		}
		for _, holder := range holders {
			if n.loaded[holder][sentence] {
				n.owe(id, n.closing(holder), func(r restriction) bool { return !r.followsCopies() || skip(r) },
					"it copies %s from %s", name, holder)
			}
		}
		if len(holders) == 1 && n.loaded[holders[0]][sentence] && n.disk[holders[0]].has(sentence) && !n.isOnItsWay(sentence) {
			n.newLoans = append(n.newLoans, loan{sentence, holders[0], id})
		}
	}
}

// recallLoans is the second case where the copy came first.
func (n *night) recallLoans() {
	for _, l := range n.loans {
		i := slices.IndexFunc(n.leaving, func(d *departure) bool { return d.id == l.from && slices.Contains(d.lost, l.sentence) })
		if i < 0 || n.isFound(n.leaving[i]) || !n.disk[l.to].has(l.sentence) {
			continue
		}
		for _, r := range n.leaving[i].closed.sorted() {
			if !isRevocation(r) && (r.kind != byRetraction || r.subject == l.sentence) && !n.isOpen(l.sentence, l.to, r) {
				reason := fmt.Sprintf("it copied %s from %s, which has now lost it", labels([]string{l.sentence}), l.from)
				n.lateDebts = append(n.lateDebts, debt{l.to, r, reason})
			}
		}
	}
}

// isOnlyIn reports whether no file has a sentence but one, among those that are stored or missing.
func (n *night) isOnlyIn(sentence string, d *departure) bool {
	isOther := func(other *departure) bool {
		return other.id != d.id && other.vanished && !other.succeeded && !n.isFound(other) && other.has(sentence)
	}
	return !slices.ContainsFunc(n.gone, isOther) &&
		!slices.ContainsFunc(n.holders(sentence), func(id string) bool { return id != d.id })
}

// missingFiles is the third case.
func (n *night) missingFiles(id string) {
	now := n.disk[id]
	isReplaced := func(d *departure) bool { return d.id == id && d.inTransit && !d.vanished }
	if _, existed := n.stored[id]; existed || slices.ContainsFunc(n.departures, isReplaced) || now.picture != "" {
		return
	}
	// The first case asks nothing for a file that a person has answered for, but what has its text still succeeds it.
	isAnsweredFile := func(d *departure) bool { return d.answered && d.vanished && !d.found && d.sameContent(now) }
	if len(n.predecessors(id)) > 0 || slices.ContainsFunc(n.gone, isAnsweredFile) {
		return
	}
	for _, d := range n.gone {
		if !d.vanished || d.id == id || n.isFound(d) || d.succeeded || n.hasSuccessor(d) {
			continue
		}
		shares := slices.ContainsFunc(d.sentences, func(s string) bool { return now.has(s) && n.loaded[d.id][s] })
		if shares || path.Base(d.id) == path.Base(id) || d.picture != "" && path.Dir(d.id) == path.Dir(id) {
			n.owe(id, d.closed, n.staysBehind(d, id), "%s is missing", d.id)
		}
	}
}

// staysBehind tells what a missing file doesn't pass to a new one. After the night of the loss, forms alone bring no expiry.
func (n *night) staysBehind(d *departure, id string) func(restriction) bool {
	onlyForms := !slices.Contains(n.leaving, d) && path.Base(d.id) != path.Base(id) && d.picture == "" &&
		!slices.ContainsFunc(d.sentences, func(s string) bool { return n.disk[id].has(s) && !n.isForm(s, id) })
	return func(r restriction) bool { return isRevocation(r) || onlyForms && r.kind == byExpiry }
}

// isForm reports whether three files served a sentence, and one of them to all who read a new place.
func (n *night) isForm(sentence, at string) bool {
	servers := slices.DeleteFunc(n.holders(sentence), func(id string) bool { return !n.before.serves(id, sentence) })
	return len(servers) >= 3 && slices.ContainsFunc(servers, func(id string) bool {
		return strings.HasPrefix(id, openArea) || strings.HasPrefix(at, legalArea)
	})
}

// hasSuccessor reports whether a file is back at a vanished one's id or has its content, or a new one has a sentence of only that.
func (n *night) hasSuccessor(d *departure) bool {
	if _, isBack := n.disk[d.id]; isBack || slices.ContainsFunc(slices.Collect(maps.Values(n.disk)), d.sameContent) {
		return true
	}
	return anyLeadsTo(n.succeeds, d)
}

// hasArrived reports whether the cluster has taken in what became of an id.
func (n *night) hasArrived(id string, now clusterView) bool {
	old, latest := n.before.documents[id], now.documents[id]
	if _, exists := n.disk[id]; !exists {
		return latest.GetWithdrawn() && !old.GetWithdrawn()
	}
	return latest.GetVersion() > old.GetVersion()
}

// check must hold after each write.
func (n *night) check(now clusterView) {
	n.checkOwed(now)
	for _, d := range n.debts {
		if n.hasArrived(d.id, now) && !now.honours(d.id, d.restriction) {
			n.failf("%s is served without %s, though %s", d.id, d.restriction, d.reason)
		}
	}
}

// noteWaiting requires that an import fails only for files with too many givers, which it leaves unloaded.
func (n *night) noteWaiting(err error) {
	for line := range strings.Lines(err.Error()) {
		file, reason, _ := strings.Cut(strings.TrimPrefix(line, n.site.dir+"/"), ": ")
		if strings.Contains(reason, "waits until picket review") {
			n.waiting = append(n.waiting, file)
		}
	}
	if n.logf("  leaves waiting %v", n.waiting); len(n.waiting) == 0 {
		n.failf("the import fails: %v", err)
	}
}

// settle records as much of the night as the cluster has taken in, which is all of it unless the import was interrupted.
func (n *night) settle(now clusterView) {
	isDone := func(id string) bool {
		return !n.interrupted && !slices.Contains(n.waiting, id) || n.hasArrived(id, now)
	}
	if !n.interrupted {
		for _, d := range n.lateDebts {
			if !now.honours(d.id, d.restriction) {
				n.failf("%s is served without %s, though %s", d.id, d.restriction, d.reason)
			}
		}
		n.debts = append(n.debts, n.lateDebts...)
	}
	for _, d := range n.debts {
		if isDone(d.id) && !isRevocation(d.restriction) && now.isServed(d.id) {
			n.owed[d.id] = unionOf(n.owed[d.id], restrictions{d.restriction: true})
		}
	}
	n.spreadCertainties()
	n.settleDepartures(isDone)
	for id, content := range n.disk {
		if isDone(id) {
			n.stored[id] = content
			delete(n.freed, id)
		}
		n.noteLoaded(id, now)
	}
	n.loans = slices.DeleteFunc(slices.Concat(n.loans, n.newLoans), func(l loan) bool {
		return !n.stored[l.from].has(l.sentence) || !n.stored[l.to].has(l.sentence)
	})
}

// settleDepartures records those that the cluster has taken in, and what has become of each.
func (n *night) settleDepartures(isDone func(id string) bool) {
	for _, d := range n.gone {
		d.succeeded, d.inTransit = d.succeeded || n.hasSuccessor(d), n.interrupted && (d.inTransit || slices.Contains(n.leaving, d))
	}
	for id, before := range n.succeeds {
		for _, d := range before {
			if isDone(id) && slices.Contains(n.leaving, d) {
				n.succeededEarly[d.id] = true
			}
		}
	}
	for id, same := range n.sameAs {
		for _, d := range same {
			d.found = d.found || isDone(id)
		}
	}
	for _, d := range n.leaving {
		if isDone(d.id) || d.found {
			n.departures = append(n.departures, d)
			delete(n.stored, d.id)
			delete(n.succeededEarly, d.id)
		}
	}
}

// noteLoaded records the sentences that an id has served. Picket can't be asked to know any other.
func (n *night) noteLoaded(id string, now clusterView) {
	if n.loaded[id] == nil {
		n.loaded[id] = map[string]bool{}
	}
	for _, sentence := range n.disk[id].sentences {
		n.loaded[id][sentence] = n.loaded[id][sentence] || now.serves(id, sentence)
	}
}

// spreadCertainties passes on what is no guess. All that rule 1 carries is certain, and so at most is whatever
// an id ever shared with one of the same content or inode.
func (n *night) spreadCertainties() {
	certain := maps.Clone(n.certain)
	for id, same := range n.sameAs {
		for _, d := range same {
			if n.isPlainMove(d, id) {
				n.certain[id] = unionOf(n.certain[id], certain[d.id])
			}
		}
	}
	for _, d := range n.gone {
		for id, now := range n.disk {
			if d.sameContent(now) || d.sameInode(now) {
				n.kin = append(n.kin, [2]string{d.id, id})
			}
		}
	}
}
