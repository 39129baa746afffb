package permissions

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/provisional"
	"larkmoor.example/picket/internal/store/raw"
)

// Machine applies a wire.PermissionCommand and returns a wire.PermissionResult.
type Machine struct{}

// Apply implements store.Machine.
func (Machine) Apply(tx store.Txn, body []byte) ([]byte, error) {
	var cmd wire.PermissionCommand
	var req picketv1.WritePermissionsRequest
	if err := errors.Join(cmd.UnmarshalVT(body), req.UnmarshalVT(cmd.Request)); err != nil {
		return nil, refusal.Invalid("malformed command: %v", err)
	}
	if err := cmp.Or(addExportedDepartures(&cmd, req.Departures), checkAllowed(tx, &cmd, &req)); err != nil {
		return nil, err
	}
	if tx.Protocol() < ConfinedProtocol {
		cmd.Premises, cmd.Confined = nil, false
	}
	if err := checkPremises(tx, cmd.Premises); err != nil {
		return nil, err
	}
	if tx.Protocol() >= summariesProtocol {
		tx = groupClosingTxn{tx}
	}
	if tx.Protocol() >= wire.RulesProtocol {
		tx = narrowingTxn{tx}
	}
	var err error
	if cmd.Raw != nil {
		err = withFrozen(tx, true, func(tx store.Txn, _ *frozenTxn) error { return raw.Apply(tx, cmd.Raw) })
	}
	if err == nil && len(req.SourceNote) > 0 && tx.Revision() != 0 {
		err = saveNote(tx, &req)
	}
	if err == nil {
		err = swapNotes(tx, req.NoteSwaps)
	}
	overtaken := false
	if err == nil && req.ExportId != "" {
		overtaken, err = followExport(tx, &req)
	}
	if err != nil || len(req.Changes) == 0 && cmd.Answer == nil && !hasLateMoves(&cmd) && !givesDepartures(&cmd) {
		return nil, err
	}
	if tx.Replaying() {
		return replay(newRecords(tx, cmd.KnownDocuments), &req)
	}
	var result []byte
	err = withFrozen(tx, false, func(tx store.Txn, frozen *frozenTxn) (err error) {
		result, err = applyRequest(tx, frozen, &cmd, &req, overtaken)
		return err
	})
	return result, err
}

func applyRequest(tx store.Txn, frozen *frozenTxn, cmd *wire.PermissionCommand, req *picketv1.WritePermissionsRequest, overtaken bool) ([]byte, error) {
	k := newRecords(tx, cmd.KnownDocuments)
	k.frozen = frozen
	w := &writer{
		records: k, req: req, mayLift: cmd.MayLift, lacksConnect: cmd.LacksConnect, dryRun: cmd.DryRun, confined: cmd.Confined, inFolders: len(cmd.Premises) > 0,
		own:       &picketv1.Confinement{Prefixes: cmd.OwnPrefixes, Folders: cmd.OwnFolders},
		protocol2: tx.Protocol() < 3, protocol3: tx.Protocol() < 4,
		tree: newTree(k), groups: map[string][]string{}, overtaken: overtaken, standIns: cmd.StandIns, now: cmd.Time,
	}
	w.lackClock = lackClockOf(cmd, tx.Protocol())
	result, err := w.write(cmd)
	if cmd.DocumentsUnchecked && refusal.ReasonOf(err) == refusal.Unknown && slices.ContainsFunc(w.unknown, isDocument) {
		err = refusal.Unavailable(refusal.NamesUnchecked, "the version store can't say whether these documents exist, "+
			"and no permission names them: %s; try again, or set allow_unknown", refusal.List(w.unknown))
	}
	return result, err
}

// checkAllowed comes before a load's note, so that a load which can't be made leaves none.
func checkAllowed(tx store.Txn, cmd *wire.PermissionCommand, req *picketv1.WritePermissionsRequest) error {
	if err := validate.UnderProtocol(req, tx.Protocol()); err != nil {
		return err
	}
	if hasLateMoves(cmd) && tx.Protocol() < keys.ReadersProtocol || givesDepartures(cmd) && tx.Protocol() < wire.RulesProtocol {
		return refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded, "this needs every node to be upgraded: run picket upgrade finalize")
	}
	if req.Authoritative && !cmd.MayLift {
		return errNoRight("an authoritative load")
	}
	if retiresSource(req) && !cmd.MayLift && tx.Protocol() >= wire.RulesProtocol {
		return errNoRight("retiring a connected source")
	}
	return checkConnectorsRight(cmd, req)
}

// A writer applies one request.
type writer struct {
	*records
	req                       *picketv1.WritePermissionsRequest
	mayLift, dryRun, confined bool
	// lacksConnect says that the caller is no connector, whatever its source is called.
	lacksConnect bool
	// own is what a confined caller may change.
	own *picketv1.Confinement
	// inFolders says that the caller's key is confined to folders.
	inFolders bool
	// protocol2 says that release 0.1.1 or an earlier one logged the entry. Other replicas may have applied it under
	// that release, so the rules that came since must not apply.
	protocol2 bool
	// protocol3 says the same of release 0.1.2 or an earlier one.
	protocol3 bool
	// overtaken says that a later load of the request's source runs beside it.
	overtaken bool
	// standIns says that the request's walls-only memberships are a catch-up's stand-ins for ones that granted.
	standIns bool
	// now is the sender's clock, which dates provisional restrictions and tells whether a group's end has passed.
	now int64
	// lackClock dates the pinned rows that a source lacks.
	lackClock lackClock
	// carrying is set while a carried slot is saved. That lifts nothing, whoever the caller is.
	carrying bool
	// copying is the copy whose new id is being closed, if any.
	copying *picketv1.CopyRestrictions
	// hasSetOut says that the copy under way has had its old id's departures already.
	hasSetOut bool

	tree       *tree
	walls      *wallIndex
	departures *departureWriter
	// wallsLeft counts the walls of the groups and folders that have been left, and leavers those of each thing that left them.
	wallsLeft int
	leavers   map[string]int
	// closings has, by user or group, the new facts that may wall it off from something.
	closings map[string][]keys.Fact
	// heldMoves has the moves that the request has deferred, and shed the groups and folders that guardShed has seen.
	heldMoves []heldMove
	shed      map[string]bool
	// barePins has the keys of the viewers that the request has revoked, though they had no grant.
	barePins map[string]bool
	// groups caches the groups that a group is directly a member of.
	groups  map[string][]string
	revoked revokedCache
	access  accessCache
	// transits has the request's moves on which an exclusion bears. The first transitsBeforeGrant of them were followed
	// by a change that may have given their new places more readers.
	transits            []*transit
	transitsBeforeGrant int
	// compared counts the readers that have been compared since countComparisons.
	compared int
	// newExclusions has those that the request has made, by their keys.
	newExclusions map[string]keys.Fact
	// firstViewers has, by folder, the viewers whose first grant there is the request's.
	firstViewers map[string][]string
	// newcomersBefore has the count of such a folder's newcomers without them, once something has left it.
	newcomersBefore map[string]int
	// exclusionsIndexed says that none of an earlier release is missing from the index.
	exclusionsIndexed bool
	// otherNames has, by user or group, the names whose walls reach it. It is nil until it is needed.
	otherNames map[string][]string
	// unknown are the names that a restriction found unseen. A grant in the request can vouch for the unproven.
	unknown, unproven []string
	details           picketv1.WritePermissionsResponse
}

func (w *writer) write(cmd *wire.PermissionCommand) ([]byte, error) {
	if w.req.Lift && !w.mayLift {
		return nil, errNoRight("the request")
	}
	w.walls = openIndexes(w.records)
	w.indexOlderExclusions(indexStep)
	w.leavers, w.closings, w.shed = map[string]int{}, map[string][]keys.Fact{}, map[string]bool{}
	if w.departures = newDepartureWriter(w); w.departures != nil {
		w.departures.begin()
	}
	w.disarmOlderMembers()
	w.prefetch(w.req.Changes)
	for _, change := range w.req.Changes {
		if c := change.GetCopyRestrictions(); c.GetProvisional() {
			c.Guessed = true
		}
	}
	if cmd.Answer != nil {
		w.answer(provisional.AnswerOf(cmd.Answer))
	}
	w.applyLateMoves(cmd)
	result := wire.PermissionResult{Changed: make([]bool, len(w.req.Changes))}
	if w.req.CheckEffect {
		w.details.RemovedWallsOnly = w.isWallsOnly(w.req.Changes[0].GetRemove())
	}
	w.forgetEarlierCopies()
	arrivals := w.findArrivals()
	for i, change := range w.req.Changes {
		result.Changed[i] = w.applyWithPin(change)
		if w.err != nil {
			return nil, w.err
		}
	}
	for _, a := range arrivals {
		result.Changed[a.change] = w.closeArrival(a) || result.Changed[a.change]
	}
	w.proveNames()
	w.noteNamedMoves()
	w.notePartialGuesses()
	w.restrictHeldMoves()
	w.judgeTransitsAgain()
	w.noteAwaitedGrants()
	w.wallNewNames()
	if w.departures != nil {
		w.departures.finish(cmd, result.Changed)
	}
	w.tree.save()
	if w.req.CheckEffect {
		w.details.StillAllowed = w.stillAllowed(w.req.Changes[0].GetRemove())
		w.details.Until = w.endLeftBy(w.req.Changes[0])
	}
	if err := cmp.Or(w.err, w.refuseUnknown()); err != nil {
		return nil, err
	}
	var err error
	if result.Details, err = w.details.MarshalVT(); err != nil {
		return nil, err
	}
	return result.MarshalVT()
}

// apply reports whether the change altered a fact, and not merely its sources or its pin.
func (w *writer) apply(change *picketv1.PermissionChange) (changed bool) {
	source := w.sourceOf(change)
	if c := change.GetCopyRestrictions(); c != nil {
		return w.copyRestrictions(c, source)
	}
	if r := change.GetRemove(); w.departures != nil && r.GetRelation() == keys.DepartureRelation {
		if changed, isDone := w.departures.applyRemoval(r, source); isDone {
			return changed
		}
	}
	return w.applyToSlot(change, source)
}

func (w *writer) applyToSlot(change *picketv1.PermissionChange, source string) (changed bool) {
	w.checkNames(change)
	key, target, _ := factOf(change)
	resumed := change.GetResume() != "" && !change.Missing && w.endLackedClaims(change.GetResume(), source)
	before := w.handBack(w.reclaimExported(w.load(key), source), change, source)
	e := w.editOf(change, before)
	after := before.clone()
	after.keepsPins = w.req.KeepPins
	if w.liftsProvisional(before, e) {
		after.provisional = nil
		w.guardChange(change, true)
		return w.store(before, after)
	}
	placesWallsOnly := e.wallsOnly && before.fact.Relation == keys.Parent
	if before.outranksMirror(e) || w.liftsLiveWall(before, e) || w.liftsLiveMembership(before, e) {
		return false
	}
	deferred, allowed := false, true
	if !placesWallsOnly || w.mayLinkWalls(before.fact.Name(), target) {
		deferred, allowed = after.decideAmongRelays(e)
	}
	if !allowed || !w.links.repeating && !after.overrule(e) {
		w.fail(errNoRight(before.describe()))
		return false
	}
	after = w.spareConnected(before, after)
	if !after.sameFact(before) && w.isBlockedByOthers(after, e) {
		after, deferred = before.clone(), true
		after.deferEdit(e, pinned)
	}
	if w.overtaken && mayUndoALoad(before, after) {
		w.fail(errOvertaken(w.req.Source))
		return false
	}
	if err := w.checkLiftsOwn(before, after); err != nil {
		w.fail(err)
		return false
	}
	if deferred {
		w.noteDeferred(after, source)
	}
	isHeldMove := deferred && after.followsFolder(before, e)
	w.editFormer(before, e)
	saved := w.save(before, after, source)
	w.guardChange(change, saved)
	w.guardSources(before, after)
	w.noteClosedAgain(before, after, e)
	w.noteEndedMove(key, before, after, source)
	if isHeldMove || placesWallsOnly && !bytes.Equal(after.target, target) {
		w.heldMoves = append(w.heldMoves, heldMove{key: key, wanted: target, source: source})
		if w.protocol3 {
			w.restrictHeldMoves()
		}
	}
	return w.followChange(change, before, after, e) || resumed
}

// mayLinkWalls reports false for a cycle, which makes do with a copy of the present walls. Too deep a tree fails the request.
func (w *writer) mayLinkWalls(object string, folder []byte) bool {
	err := w.tree.check(object, w.tree.folder(folder))
	if err != nil && refusal.ReasonOf(err) != refusal.Conflict && w.tx.Protocol() >= wire.MendsProtocol {
		w.fail(err)
	}
	return err == nil
}

// followChange takes a change that has been saved to the other names of the same things.
func (w *writer) followChange(change *picketv1.PermissionChange, before, after *slot, e edit) (changed bool) {
	if w.isLive(after) && !w.isLive(before) && !after.isTempWall() {
		w.noteClosing(after.fact)
	}
	return w.forwardChange(change, before, after, e) || !after.sameFact(before) || len(after.provisional) < len(before.provisional)
}

func (w *writer) editOf(change *picketv1.PermissionChange, before *slot) edit {
	_, target, present := factOf(change)
	source := w.sourceOf(change)
	e := edit{
		source: source, present: present, target: target, wallsOnly: keys.IsWallsOnly(change.GetAdd().GetRelation()),
		missing: change.Missing, mayLift: w.mayLift, protocol2: w.protocol2, mayUndoLostMove: w.mayUndoLostMove(before, source),
		spansNames: !present && w.spansNames(before), overtaken: w.overtaken,
		authoritative: w.isAuthoritative(source) && before.fact.Relation != keys.Suspended,
	}
	e.complete, e.clock, e.relayed = w.req.Complete, w.lackClock, change.Relayed
	e.exported, e.exportedFrom = w.req.Exported && source == w.req.Source, change.ExportedFrom
	e.mayRejoinForWalls = before.fact.Relation == keys.MemberOf && w.tx.Protocol() >= wire.LoadsProtocol
	e.lowersLost = before.fact.Relation == keys.Level && !before.fact.Restricts() && w.repeatsGap(source)
	e.findsOnlyKept = w.isOnlyKept(before)
	e.lift = w.req.Lift && (!before.isClosedBy(e) || w.endsKeptMembership(before, e))
	return e
}

func (w *writer) sourceOf(change *picketv1.PermissionChange) string {
	return cmp.Or(change.Source, w.req.Source, keys.ByHand)
}

func (w *writer) noteDeferred(s *slot, source string) {
	w.details.Held = append(w.details.Held, keys.Held(s.fact, s.requestOf(source)))
}

// save stores a slot and does all that follows from its change. It reports whether anything differed.
func (w *writer) save(before, after *slot, source string) (saved bool) {
	w.noteUnfiler(before, after, source)
	switch relation := before.fact.Relation; {
	case after.sameFact(before):
		return w.store(before, after)
	case relation == keys.Parent:
		w.guardLostGrants(before, after, source)
		w.move(before, after, source)
		w.followMove(before, after, source)
	case relation == keys.MemberOf:
		w.changeMembership(before, after, source)
	default:
		w.store(before, after)
		if before.isTempWall() {
			w.followTempWall(after, source)
		}
	}
	if relation := after.fact.Relation; relation.IsEnd() || after.grants() && !after.fact.Restricts() && (relation != keys.Parent || !isDocument(after.fact.Name())) {
		w.transitsBeforeGrant = len(w.transits)
	}
	return true
}

// EncodeRaw implements state.RawWriter.
func (Machine) EncodeRaw(write *wire.RawWrite) ([]byte, error) {
	return (&wire.PermissionCommand{Raw: write}).MarshalVT()
}
