// Package versions is the version store's state machine.
package versions

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/raw"
)

// Machine applies a wire.VersionCommand and returns a wire.VersionResult.
type Machine struct{}

// Apply implements store.Machine.
func (Machine) Apply(tx store.Txn, body []byte) ([]byte, error) {
	var cmd wire.VersionCommand
	if err := cmd.UnmarshalVT(body); err != nil {
		return nil, refusal.Invalid("malformed command: %v", err)
	}
	if err := checkEpoch(tx, cmd.Epoch); err != nil {
		return nil, err
	}
	watched := &linkWatch{Txn: tx}
	w := writer{tx: watched, err: raw.Apply(tx, cmd.Raw), protocol2: tx.Protocol() < 3, protocol3: tx.Protocol() < 4}
	w.protocol4, w.protocol6 = tx.Protocol() < 5, tx.Protocol() < wire.LoadsProtocol
	w.protocol7 = tx.Protocol() < wire.RulesProtocol
	result := wire.VersionResult{Versions: make([]uint64, len(cmd.Puts)), Outcomes: cmd.Outcomes, Refusal: cmd.Refusal}
	if len(cmd.Puts) > 0 && w.err == nil {
		w.usedThrough, w.err = readNumber(tx, keys.VersionsUsedKey)
	}
	w.requireEndedIDs(&cmd)
	w.prefetch(cmd.Puts)
	for _, seen := range cmd.Seen {
		if w.checkSeen(seen); seen.Confirms {
			w.checkConfirmed(seen)
		}
	}
	w.beginFeed(&cmd)
	w.followPatches(cmd.Withdrawals)
	w.followTouches(cmd.Retracts)
	review := w.beginReview(&cmd)
	moves := w.beginMoves(&cmd)
	w.trackOwedCopies(&cmd, moves.recorded)
	w.placeClosings(&cmd)
	learners := w.redirectChunks(&cmd)
	w.followLinks(&cmd)
	result.OtherDocuments = w.linking.others
	if len(cmd.Puts) > 0 && !w.protocol3 {
		w.beginUpgrade()
	}
	w.shareExpiries(cmd.Notes)
	if !w.protocol2 && len(cmd.Retracts) == 0 { // the puts were planned with these marks, and may lift some
		w.noteAll(cmd.Notes)
		cmd.Notes = nil
	}
	for i, put := range cmd.Puts {
		if !tx.Replaying() { // replicas that applied the entry under release 0.1.0 have none in its receipt
			result.FirstContent = cmp.Or(result.FirstContent, put.Version.GetContent())
		}
		if put.CopyOf != nil {
			result.Versions[i] = w.putCopy(put, result.Versions[:i])
		} else {
			result.Versions[i] = w.put(put)
		}
	}
	w.expectGivers(&cmd)
	w.finishMoves(cmd.Puts)
	moves.finish()
	w.markProvisional(&cmd, result.Versions)
	retractions := w.retractAll(cmd.Retracts)
	w.noteAll(cmd.Notes)
	w.learnMarks(learners)
	w.withdrawListedOldIDs(cmd.Retracts)
	result.HadNoHold = !w.protocol3 && w.releasesNothing(cmd.Retention)
	if w.retain(cmd.Retention); !w.protocol3 {
		result.Purge, result.PartlyErased = cmd.Retention.GetPurge(), w.isPartlyErased(cmd.Retention)
	}
	for _, file := range cmd.Withdrawals {
		w.guardConfirmed(file.Id) // a later import may have found the file again
	}
	w.withdrawAll(cmd.Withdrawals)
	w.setExpiries(cmd.Expire)
	w.forwardExpiries(cmd.Puts)
	w.withdrawOldIDs(&cmd, review)
	w.dateConfirmations()
	w.dropProvisional()
	result.Verdicts = w.endReview(review)
	w.locateOldIDs(cmd.Puts)
	if !cmd.DryRun {
		w.requireCopies()
	}
	if err := w.verdict(); err != nil {
		return nil, err
	}
	if !w.protocol3 && !cmd.DryRun {
		if result.Trace, w.err = traceOf(&cmd, retractions, watched); w.err != nil {
			return nil, w.err
		}
	}
	return result.MarshalVT()
}

// Abridge implements state.Abridger.
func (Machine) Abridge(key, value []byte) []byte {
	switch bucket := keys.BucketOf(key); {
	case bucket == keys.Marks || bucket == keys.Sources || bucket == keys.Questions || bucket == keys.Provisional:
		return nil
	case bucket >= keys.Partitions:
		return value
	}
	return keys.WithoutFingerprints(value)
}

// checkEpoch refuses content that the index may already have deleted as never committed.
func checkEpoch(tx store.Txn, staged *uint64) error {
	if staged == nil {
		return nil
	}
	current, _, err := tx.Get(keys.EpochKey)
	if err == nil && keys.EpochClosed(*staged, keys.ParseEpoch(current)) {
		return refusal.Unavailable(refusal.EpochClosed, "the content was staged too long ago; send it again")
	}
	return err
}

// A writer applies one request, and gathers all that is wrong with it.
type writer struct {
	tx                            store.Txn
	err                           error
	missing, conflicts, positions []string
	// unseen lists the documents whose records aren't as the gateway took them to be.
	unseen []string
	// ended lists those that are put under an id which text has left.
	ended []string
	// usedThrough is the value of keys.VersionsUsedKey.
	usedThrough uint64
	// covered lists the versions that the command needs copies of. See holds.go.
	covered []versionName
	// withRetractions lists the versions that the command has saved with anything retracted. See retention.go.
	withRetractions []versionName
	// gate is nil unless the command comes from a feed. See feed_gate.go.
	gate *feedgate.Gate
	// linking is explained in follow.go.
	linking linking
	// held lists the stored documents that the command has brought a hold to.
	held []string
	// onlyMoves says that the command records moves without their lines. See written_before_moves.go.
	onlyMoves bool
	// confirmed says that the command has confirmed a document. See late.go.
	confirmed bool
	// protocol2 is set for an entry that release 0.1.1 or an earlier one left in the log. It must have the effect that it had
	// then: it needs no copies, and its puts have the whole record, with marks.
	protocol2 bool
	// protocol3 says the same of release 0.1.2 or an earlier one.
	protocol3 bool
	// protocol4 says the same of release 0.2.0 or an earlier one.
	protocol4 bool
	// protocol6 says the same of release 0.3.0 or an earlier one.
	protocol6 bool
	// protocol7 says the same of release 0.3.1 or an earlier one.
	protocol7 bool
}

// isProtocol7 is true only for the entries of release 0.3.1.
func (w *writer) isProtocol7() bool { return w.protocol7 && !w.protocol6 }

// prefetch reads the records that the puts will need, which the transaction then remembers.
// In the order of their keys, that takes much less time than in the order of the puts.
func (w *writer) prefetch(puts []*wire.VersionCommand_Put) {
	wanted := make([][]byte, len(puts))
	for i, put := range puts {
		wanted[i] = keys.VersionKey(put.Id)
	}
	slices.SortFunc(wanted, bytes.Compare)
	for _, key := range wanted {
		if w.err == nil {
			_, _, w.err = w.tx.Get(key)
		}
	}
}

func (w *writer) verdict() error {
	switch {
	case w.err != nil:
		return w.err
	case len(w.unseen) > 0:
		return refusal.Unavailable(Replan, "other writes to %s got in first; send the request again", refusal.List(w.unseen))
	case len(w.ended) > 0:
		return feedmoves.EndedError(w.ended)
	case len(w.missing) > 0:
		return refusal.New(connect.CodeNotFound, refusal.Unknown, "no such document: %s", refusal.List(w.missing))
	case len(w.conflicts) > 0:
		return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%s", refusal.List(w.conflicts))
	case len(w.positions) > 0:
		return refusal.Invalid("%s", refusal.List(w.positions))
	}
	return nil
}

func textSince(p *wire.VersionCommand_Put, latest *wire.Version) uint64 {
	switch {
	case !p.Patch:
		return 0
	case p.Version.Number > latest.Number+1: // the numbers between belong to versions that a restore has lost
		return p.Version.Number
	}
	return cmp.Or(latest.TextSince, latest.Number)
}

// put returns the new version's number, or 0 if it made none.
func (w *writer) put(p *wire.VersionCommand_Put) uint64 {
	latest, next := w.load(p.Id), p.Version
	w.noteLateMove(p, latest)
	if len(latest.PresentIds) > 0 || latest.Retracted && next != nil {
		w.linking.changed.ids = append(w.linking.changed.ids, p.Id)
	}
	if w.hasNoDocument(latest) && p.GetExpectedVersion() == 0 {
		p.ExpectedVersion = nil
	}
	switch {
	case next == nil:
		w.noteStay(p, latest)
		w.noteProof(p, latest)
		w.noteRepeatedLine(p, latest)
		w.keepLateExpiry(p, latest)
	case !w.expect(p.Id, latest, p.ExpectedVersion):
	case latest.SourceVersion != nil && next.SourceVersion == nil && !w.hasNoDocument(latest):
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q has a source_version, so a put must bring one", p.Id))
	case w.isOutdated(p, latest):
		w.confirm(p.Id)
	case !w.standAfter(p, latest):
		w.ended = append(w.ended, strconv.Quote(p.Id))
	case retracted(latest) && !p.Reinstate:
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q is retracted, wholly or in part, so a put needs reinstate", p.Id))
	case p.Unscreened && keys.HasRetractions(latest), p.Debts > w.debts(p, latest), w.isLate(p, latest),
		p.Kept != w.putIsHeld(p.Id, latest, next):
		w.unseen = append(w.unseen, strconv.Quote(p.Id))
	case p.Revives && !p.Reinstate:
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q has text that was retracted from it, or might be, so the put needs reinstate"+
			" (one load with reinstate_unknown_through ends a doubt that an earlier release has left)", p.Id))
	default:
		next.Number, next.Written = max(latest.Number, w.usedThrough)+1, w.tx.Revision()
		if next.Held, next.FirstWritten = p.Kept, latest.FirstWritten; latest.Number == 0 {
			next.FirstWritten = next.Written
		}
		w.carryEarlierTimes(p, latest)
		if latest.Withdrawn && latest.Origin != wire.Version_ORIGIN_FILE {
			w.linking.putLate = append(w.linking.putLate, p.Id)
		}
		next.TextSince, next.Feeds = textSince(p, latest), w.wordsAfter(p, latest)
		if !p.WholeRecord {
			inherit(p, latest)
		}
		if !w.protocol2 {
			w.carryOver(p, latest)
		}
		w.guardPut(p, latest)
		w.save(p.Id, next)
		if p.Kept {
			w.cover(p.Id, latest, next)
		}
		return next.Number
	}
	return 0
}

// carryEarlierTimes gives a put's version what releases up to 0.3.1 have recorded of its id's moves.
func (w *writer) carryEarlierTimes(p *wire.VersionCommand_Put, latest *wire.Version) {
	next := p.Version
	if next.MovedAt, next.MovedOver = latest.MovedAt, latest.MovedOver; p.ReusesAt != 0 {
		next.MovedAt, next.MovedOver = p.ReusesAt, latest.Number
	}
	if !w.protocol6 {
		next.StayedAt, next.PartedAt = max(latest.StayedAt, p.StaysAt), latest.PartedAt
		next.PresentIds = latest.PresentIds
	}
	if !w.protocol7 && !p.Patch {
		w.forgetPresentIDs(p.Id, next)
	}
}

// isOutdated goes by source_version. A load may write the same one again, to change what is held back of it.
func (w *writer) isOutdated(p *wire.VersionCommand_Put, latest *wire.Version) bool {
	if latest.SourceVersion == nil || p.Version.SourceVersion == nil {
		return false
	}
	if *p.Version.SourceVersion == *latest.SourceVersion {
		return w.protocol3 || !p.WholeRecord
	}
	return *p.Version.SourceVersion < *latest.SourceVersion
}

func retracted(v *wire.Version) bool { return keys.RetractedExtent(v) > 0 }

// retractAll saves each document once, however many retractions name it: each
// save records the whole list of retracted chunks.
func (w *writer) retractAll(retracts []*wire.VersionCommand_Retract) (made []*wire.RetractionTrace_Retraction) {
	versions, order := map[string]*wire.Version{}, []string{}
	chunks, whole := map[string][]uint32{}, map[string]bool{}
	open := func(id string) *wire.Version {
		if versions[id] == nil {
			if versions[id] = w.existing(id); versions[id] != nil {
				order = append(order, id)
			}
		}
		return versions[id]
	}
	for _, r := range retracts {
		v := open(r.Id)
		if r.Implied && v.GetNumber() != r.GetExpectedVersion() {
			w.unseen = append(w.unseen, strconv.Quote(r.Id))
			continue
		}
		if v == nil || !w.expect(r.Id, v, r.ExpectedVersion) {
			continue
		}
		keys.Retract(v, r.Chunks)
		chunks[r.Id], whole[r.Id] = append(chunks[r.Id], r.Chunks...), whole[r.Id] || len(r.Chunks) == 0
		if len(r.Chunks) > 0 {
			w.checkPositions(r, v)
			continue
		}
		for _, id := range w.laterPlaces(v) {
			if moved := open(id); moved != nil {
				keys.Retract(moved, nil)
				whole[id] = true
			}
		}
	}
	for _, id := range order {
		v := versions[id]
		keys.SortRetracted(v)
		v.Written, v.RetractedAt, v.RetractedSketch = w.tx.Revision(), w.tx.Revision(), v.Sketch
		w.save(id, v)
		if whole[id] {
			chunks[id] = nil
		}
		made = append(made, RetractionOf(id, v, chunks[id]))
	}
	return made
}

func (w *writer) checkPositions(r *wire.VersionCommand_Retract, v *wire.Version) {
	if w.protocol7 || !r.Implied { // or else the command may have just ended the id
		w.refuseMoved(r.Id, v)
	}
	if last := slices.Max(r.Chunks); last >= v.Chunks {
		w.positions = append(w.positions, fmt.Sprintf("%q has %d chunks, so none at position %d", r.Id, v.Chunks, last))
	}
}

func (w *writer) expect(id string, latest *wire.Version, expected *uint64) bool {
	if expected != nil && *expected != latest.Number {
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q is at version %d, not the expected_version %d", id, latest.Number, *expected))
		return false
	}
	return true
}

func (w *writer) existing(id string) *wire.Version {
	v := w.load(id)
	if v.Number == 0 {
		w.missing = append(w.missing, strconv.Quote(id))
		return nil
	}
	return v
}

// EncodeRaw implements state.RawWriter.
func (Machine) EncodeRaw(write *wire.RawWrite) ([]byte, error) {
	return (&wire.VersionCommand{Raw: write}).MarshalVT()
}
