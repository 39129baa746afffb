package permissions

import (
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A revocation or an end closes only one route, so copying it to a new place protects nothing. Instead, what a load or a
// key without the scope lift moves takes a departure: a frozen copy of its old path's revocations, ends and viewers.
// Readers keep out whomever it names and doesn't admit. It never looks at the new place.
//
// A request is one step, in whatever order its rows stand. So the departureWriter only notes what the request does. When that
// has ended, it freezes the paths as they were before it, with the revocations and ends that it has brought.

// A departureWriter makes and changes the departures of one request. It is nil under the protocols before wire.RulesProtocol.
type departureWriter struct {
	w       *writer
	journal *journal
	// old reads the store as it was before the request. It is nil until that has ended.
	old *freezer
	*frozenStore

	moves  []*move
	visits []folderVisit
	copies []notedCopy
	// moved has the first of moves for each object.
	moved map[string]*move
	// unwalled has the objects whose announcement has been taken down, and leavers the members that have left a group.
	unwalled, leavers map[string]bool
	// renames has the earlier names of users and groups.
	renames map[string][]string
	// postponed has, by their holder and viewer, the times that ends had before the request put them off.
	postponed map[string]map[string]int64
	// newHolders is newHoldersInside's, and closedIDs has the new ids that have been given a departure.
	newHolders map[string][]string
	closedIDs  map[string]bool
	// served has the ids that may have ceased to be withheld, or have got a viewer.
	served map[string]bool
	// aboveBefore has the groups above some as they were before the request.
	aboveBefore map[string]*groupsAbove
	// unindexed has the objects that may no longer belong in the index of exclusions.
	unindexed map[string]bool
}

// A move is a change of an object's parent, or a load's announcement of one.
type move struct {
	object, source string
	// owner is that source if it is authoritative. Its own ends make no departure.
	owner string
	// mayLift says that a person with the scope lift makes the move, which then sheds the path's revocations and ends.
	mayLift bool
	// isCarried says that the move is part of a copy to a new id, whose revocations and ends have departed with that.
	isCarried   bool
	isAnnounced bool
}

// A folderVisit is to a folder that an object has only passed through in the request, or was meant to enter and may not.
type folderVisit struct {
	object, folder, owner string
	questions             provisional.Paths
	onlyEnds              bool
}

func newDepartureWriter(w *writer) *departureWriter {
	if w.tx.Protocol() < wire.RulesProtocol {
		return nil
	}
	return &departureWriter{
		w: w, frozenStore: &frozenStore{w: w}, moved: map[string]*move{}, unwalled: map[string]bool{}, leavers: map[string]bool{},
		renames: map[string][]string{}, postponed: map[string]map[string]int64{},
	}
}

func givesDepartures(cmd *wire.PermissionCommand) bool {
	return len(cmd.Departures)+len(cmd.Leavers) > 0
}

// begin comes before the request's first change.
func (d *departureWriter) begin() {
	movesAny, movesFolder := false, false
	for _, change := range d.w.req.Changes {
		if c := change.GetCopyRestrictions(); c != nil { // an earlier release's import sends these, to leave some restrictions behind
			c.ShiftedVersion, c.ReplacedVersion = 0, 0
		}
		if object := movedBy(change); object != "" {
			movesAny, movesFolder = true, movesFolder || !isDocument(object)
		}
	}
	if movesFolder && !d.w.exclusionsIndexed { // nothing else says what lies in a folder
		d.w.indexOlderExclusions(allFacts)
	}
	d.convertOriginsFor(movesAny)
	d.journal = &journal{Txn: d.w.tx, onlyPrincipals: !movesAny}
	d.w.tx = d.journal
}

// noteMove follows a change of an object's parent.
func (d *departureWriter) noteMove(before, after *slot, source string) {
	w, object := d.w, after.fact.Name()
	from, to := w.tree.folder(before.target), w.tree.folder(after.target)
	if from == to { // to grant a walls-only parent moves nothing
		return
	}
	m := &move{object: object, source: source, owner: w.ownerOfLink(before, source), isCarried: w.carrying}
	m.mayLift = !w.keepsWalls(source) && w.othersFolderLeft(object, from, to) == nil
	if from == nil && w.isAuthoritative(source) {
		m.owner = source
	}
	switch earlier := d.moved[object]; {
	case earlier == nil:
		d.moved[object], d.moves = m, append(d.moves, m)
	case earlier.isAnnounced:
		*earlier = *m
	case !m.mayLift:
		earlier.mayLift = false
		if from != nil {
			d.visits = append(d.visits, folderVisit{object: object, folder: from.name, owner: m.owner})
		}
	}
}

// noteTempWall follows a change of one.
func (d *departureWriter) noteTempWall(s *slot, source string) {
	w, object := d.w, s.fact.Name()
	if s.fact.Relation != keys.Blocked || !strings.HasSuffix(string(s.fact.Target), keys.LeavingSuffix) {
		return
	}
	parent := w.load(parentKey(object))
	switch {
	case !s.present:
		d.unwalled[object] = true
	case d.moved[object] == nil && len(parent.others(source, keys.FolderSource)) == 0: // otherwise the move will be held back
		m := &move{object: object, source: source, owner: w.ownerOfLink(parent, source), isAnnounced: true}
		d.moved[object], d.moves = m, append(d.moves, m)
	}
}

// noteSlot follows the storing of any.
func (d *departureWriter) noteSlot(before, after *slot) {
	name, target := after.fact.Name(), string(after.fact.Target)
	switch relation := after.fact.Relation; {
	case relation == keys.Departure:
		d.noteBearer(before, after)
	case mayServe(before, after) && d.w.isUsed(keys.WaitingKeys):
		put(&d.served, name, true)
	case relation == keys.MemberOf && before.present && !after.present && !before.isTempWall():
		d.leavers[name] = true
	case relation == keys.ViewerEnd && after.strength() < before.strength():
		if d.postponed[name] == nil {
			d.postponed[name] = map[string]int64{}
		}
		d.postponed[name][target] = keys.ParseEnd(before.target)
	}
}

// finish follows the request's last change. Those who leave a group in it still count as members in its departures.
func (d *departureWriter) finish(cmd *wire.PermissionCommand, changed []bool) {
	d.saveLifts()
	d.pruneIndex()
	d.old = newFreezer(d.frozenStore, d.journal.before(), d.w)
	var due []dueDeparture
	for _, m := range d.moves {
		if due = append(due, d.depart(m)...); d.w.err != nil {
			return // the request does nothing, so the rest would only hold up other writes
		}
	}
	for _, v := range d.visits {
		due = append(due, d.departFromVisit(v)...)
	}
	fresh := map[string][]*wire.DraftDeparture{}
	for _, one := range due {
		d.give(one.object, one.draft)
		fresh[one.object] = append(fresh[one.object], one.draft)
	}
	d.endWaiting()
	for _, c := range d.copies {
		d.departToNewID(c, fresh)
	}
	for i, change := range d.w.req.Changes {
		changed[i] = changed[i] || d.closedIDs[change.GetCopyRestrictions().GetTo()]
	}
	for _, given := range cmd.Departures {
		d.adopt(given.Object, given.Whole)
	}
	for _, object := range slices.Sorted(maps.Keys(d.unwalled)) {
		d.endAnnouncement(object)
	}
	d.postpone()
	d.markLeavers(cmd.Leavers)
	d.w.fail(d.old.view.err)
}
