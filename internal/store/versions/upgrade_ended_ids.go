package versions

import (
	"bytes"
	"cmp"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
	"larkmoor.example/picket/internal/store/state"
)

// Releases up to 0.3.1 left a feed's old ids in service. Steps of the upgrade end them, by the moves that were declared:
//
//	the id                                                     becomes
//	was reused, said that it stays, or was released as its own  a rest: in service, and closed to lines from before
//	has no text but what its moves took                         ended and withdrawn
//	any other                                                   ended and listed. It keeps its text, and its present_ids keep that from readers
//
// Nothing opens. An id is converted once, which its left_at shows.

// earlierMovePrefixes begin the keys that name an old id first.
var earlierMovePrefixes = [][]byte{
	keys.AllDeclaredPrefix, keys.AllLinksPrefix, keys.AllExpectedPrefix, keys.AllReleasedMovesPrefix, keys.AllLostDeparturesPrefix,
}

// The value of keys.EndedIDsKey is one of these. The last id that a step has looked at follows endingIDs.
const endingIDs, endedAllIDs = 0, 1

func needsEndedIDs(view *state.View) (bool, error) {
	found, err := view.Get([][]byte{keys.EndedIDsKey}, nil)
	if err != nil || len(found) > 0 {
		return err == nil && found[0].Value[0] == endingIDs, err
	}
	for _, prefix := range earlierMovePrefixes {
		first, _, err := view.Scan(keys.NewSet(keys.BucketOf(prefix)), prefix, 1)
		if err != nil || len(first) > 0 && bytes.HasPrefix(first[0].Key, prefix) {
			return err == nil, err
		}
	}
	return false, nil
}

// requireEndedIDs comes before a command's work. A put is judged by its record, so it waits until all are converted.
func (w *writer) requireEndedIDs(cmd *wire.VersionCommand) {
	if w.protocol7 || w.err != nil {
		return
	}
	if slices.ContainsFunc(cmd.Raw.GetEntries(), mayNeedEnding) {
		w.delete(keys.EndedIDsKey)
	}
	if slices.ContainsFunc(cmd.Puts, hasEarlierMoves) {
		w.err = refusal.Unavailable(Replan, "the moves were planned before the upgrade; send the request again")
	}
	value, isBegun := w.get(keys.EndedIDsKey)
	hasPuts := slices.ContainsFunc(cmd.Puts, func(p *wire.VersionCommand_Put) bool { return p.CopyOf == nil })
	if isBegun && value[0] == endedAllIDs || !hasPuts && len(cmd.Moves) == 0 {
		return
	}
	if _, isRestoring := w.get(keys.RestoringKey); isRestoring {
		return
	}
	// In most stores one step finds nothing to convert.
	if isDone, converted := w.endSome(); (!isDone || converted > 0) && hasPuts && w.err == nil {
		w.err = refusal.Unavailable(refusal.CatchingUp,
			"the version store is still ending the old ids from before an upgrade or a restore: send the request again in a moment")
	}
}

func hasEarlierMoves(p *wire.VersionCommand_Put) bool {
	return len(p.MovedFrom)+len(p.Moves)+len(p.AbsentGivers) > 0 || p.ReusesAt != 0 || p.StaysAt != 0
}

// mayNeedEnding reports whether a restore or a catch-up may be writing an earlier release's move, or its old id.
func mayNeedEnding(e *wire.RawWrite_Entry) bool {
	var v wire.Version
	return slices.ContainsFunc(earlierMovePrefixes, func(prefix []byte) bool { return bytes.HasPrefix(e.Key, prefix) }) ||
		keys.BucketOf(e.Key) < keys.Partitions && v.UnmarshalVT(e.Value) == nil && v.LeftAt == 0 && len(v.PresentIds) > 0
}

// endSome takes one step.
func (w *writer) endSome() (isDone bool, converted int) {
	ids := w.earlierOldIDs()
	if value, ok := w.get(keys.EndedIDsKey); ok && value[0] == endingIDs {
		ids = slices.DeleteFunc(ids, func(id string) bool { return id <= string(value[1:]) })
	}
	some := ids[:min(len(ids), recordsAStep)]
	for _, id := range some {
		if w.convertID(id) {
			converted++
		}
	}
	if len(some) < len(ids) {
		w.set(keys.EndedIDsKey, append([]byte{endingIDs}, some[len(some)-1]...))
		return false, converted
	}
	w.set(keys.EndedIDsKey, []byte{endedAllIDs})
	return true, converted
}

// earlierOldIDs returns the sorted ids that any release has recorded a feed's move from.
func (w *writer) earlierOldIDs() (ids []string) {
	for _, prefix := range earlierMovePrefixes {
		for _, op := range w.scan(prefix) {
			if !bytes.Equal(prefix, keys.AllLinksPrefix) || w.parseMove(op.Value).Kind == named {
				ids = append(ids, keys.OldIDOf(op.Key))
			}
		}
	}
	for _, op := range w.scan(keys.AllOldIDsPrefix) {
		_, id := keys.ParseDeclaredKey(op.Key)
		ids = append(ids, id)
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// An earlierID is an old id that is being converted.
type earlierID struct {
	*writer
	id     string
	record *wire.Version
	moves  declaredMoves
}

// convertID reports whether an id had moves of an earlier release.
func (w *writer) convertID(id string) bool {
	v := w.load(id)
	if _, isDone := w.linking.ended[id]; isDone || v.LeftAt != 0 {
		return false
	}
	if w.linking.ended == nil {
		w.linking.ended = map[string]bool{}
	}
	w.linking.ended[id] = true
	moves, err := readDeclared(w.scanAll, []string{id})
	if w.err = cmp.Or(w.err, err); w.err != nil {
		return false
	}
	e := earlierID{w, id, v, moves}
	if e.addLostMoves(); len(moves) == 0 {
		return false
	}
	e.convert()
	return true
}

// addLostMoves declares the moves that only the cluster which this one was restored from has made. They stay pending.
func (e earlierID) addLostMoves() {
	add := func(to string, at int64) {
		ids := idPair{e.id, to}
		record := cmp.Or(e.moves[ids], &wire.DeclaredMoves{})
		if to == e.id || to == keys.ManyIDs || findMove(record, at) != nil {
			return
		}
		move := &wire.DeclaredMoves_Move{At: at, Last: e.record.Number, Pending: true}
		if at != feedmoves.Undated && at <= e.record.MovedAt {
			move.Until = e.record.MovedAt
		}
		record.Moves, e.moves[ids] = append(record.Moves, move), record
	}
	for _, op := range e.scan(keys.LostDeparturesPrefix(e.id)) {
		var lost wire.LostDeparture
		e.err = cmp.Or(e.err, lost.UnmarshalVT(op.Value))
		add(lost.To, lost.At)
	}
	for _, op := range e.scan(keys.ReleasedMovesPrefix(e.id)) {
		_, to, _ := keys.ParseLinkKey(op.Key)
		add(to, feedmoves.Undated)
	}
	if len(e.moves) == 0 {
		for _, to := range e.record.PresentIds {
			add(to, feedmoves.Undated)
		}
	}
}

func (e earlierID) convert() {
	var standing []*wire.DeclaredMoves_Move
	var takers []string
	s, isSure := feedmoves.StandingOf(e.record), false
	for _, ids := range e.moves.sortedPairs() {
		record := e.moves[ids]
		for _, m := range record.Moves {
			if m.Until == feedmoves.Undated && e.hasAnotherDocument(ids, m) {
				m.Until = max(s.LineAt, 1)
			}
			if m.Until == feedmoves.Undated && !e.hasStayed(ids, m) {
				standing, takers = append(standing, m), append(takers, ids.to)
				isSure = isSure || !hasChanged(record.From, e.record) && (record.Whole || e.hasOnlyItsFirstLine(m))
				continue
			}
			m.EndsAt = max(m.At, 1)
			s.LeftAt, s.LineAt, s.Stays = max(s.LeftAt, m.EndsAt), max(s.LineAt, m.EndsAt), true
		}
	}
	for _, m := range standing {
		m.EndsAt = s.EndOf(m.At)
		s.LeftAt, s.Stays = max(s.LeftAt, m.EndsAt), s.Stays && m.EndsAt > s.LineAt
	}
	if len(e.record.PresentIds) > 0 && !s.HasEnded() {
		s.Stays = false
	} else if !s.HasEnded() && e.wasTakenOut() {
		s.LeftAt = s.LineAt + 1
	}
	for _, ids := range e.moves.sortedPairs() {
		e.setMessage(keys.DeclaredKey(ids.from, ids.to), e.moves[ids])
	}
	e.ensureRecord(e.id)
	v := e.load(e.id)
	v.LeftAt, v.LineAt, v.Stays = s.LeftAt, s.LineAt, s.Stays
	switch {
	case !s.HasEnded() || v.Retracted:
		e.forgetPresentIDs(e.id, v)
		e.save(e.id, v)
	case isSure || e.isConfirmed():
		e.takeOutOfService(e.id, v)
	default:
		e.list(v, takers)
	}
	e.delete(keys.Under(keys.OldIDLinePrefix, e.id))
}

// hasAnotherDocument is for the moves without a time, whose ids were reused or returned to without one.
func (e earlierID) hasAnotherDocument(ids idPair, m *wire.DeclaredMoves_Move) bool {
	if m.At != feedmoves.Undated || m.Last == 0 || len(e.record.PresentIds) > 0 {
		return false
	}
	isBack := func(a feedmoves.Arrival) bool { return a.To == e.id && a.First > m.Last }
	return m.Last < e.history(e.id).startOf(e.record.Number) ||
		slices.ContainsFunc(e.feedGraph().Follow(&picketv1.Move{From: ids.from, To: ids.to, First: m.First}), isBack)
}

// hasOnlyItsFirstLine reports whether the id was loaded once, before a move, and has had no line with or since that.
// Any edit may have been the rest of a split.
func (e earlierID) hasOnlyItsFirstLine(m *wire.DeclaredMoves_Move) bool {
	_, hasLine := e.get(keys.Under(keys.OldIDLinePrefix, e.id))
	return e.record.Number == 1 && !m.Awaited && !m.Pending && !hasLine
}

// hasStayed reports whether the id's own line, or a person, has said that a move left a document of its own there.
func (e earlierID) hasStayed(ids idPair, m *wire.DeclaredMoves_Move) bool {
	if m.At != feedmoves.Undated && m.At <= e.record.StayedAt {
		return true
	}
	released := slices.DeleteFunc(e.scanLinksTo(keys.ReleasedMovesToPrefix(ids.to)), func(l link) bool { return l.from != e.id })
	links := slices.Concat(e.linksBetween(ids.from, ids.to), released)
	return len(links) > 0 && !slices.ContainsFunc(links, func(l link) bool { return !l.isParted(e.record) })
}

// wasTakenOut reports whether a rest was deleted, or withdrawn for another id's sake. No repeat of its line served it then.
func (e earlierID) wasTakenOut() bool {
	_, isAwaited := e.get(keys.Under(keys.LackingPrefix, e.id))
	if !e.record.Withdrawn || isAwaited || e.record.PartedAt > e.record.Written {
		return false
	}
	return slices.ContainsFunc(e.moves.sortedPairs(), func(ids idPair) bool {
		return slices.ContainsFunc(e.moves[ids].Moves, func(m *wire.DeclaredMoves_Move) bool { return m.Until == feedmoves.Undated })
	})
}

// isConfirmed reports whether a person has said that the stored version is the moved document's.
func (e earlierID) isConfirmed() bool {
	confirmed, err := readNumber(e.tx, keys.Under(keys.OldIDLinePrefix, e.id))
	return err == nil && confirmed == e.record.Number
}

// list keeps an id's text, which nobody reads, and makes a question of it.
func (e earlierID) list(v *wire.Version, takers []string) {
	present := slices.DeleteFunc(slices.Clone(v.PresentIds), func(id string) bool { return id == keys.ManyIDs })
	if len(present) == 0 {
		present = sortedSet(takers)
	}
	record := cmp.Or(e.loadRestrictions(e.id), &wire.ProvisionalVersion{ExpirySource: v.ExpirySource, ExpiryShortened: v.ExpiryShortened})
	for _, other := range present {
		e.set(keys.Under(keys.OldIDsPrefix(other), e.id), nil)
		hop := provisional.Hop{Giver: "doc:" + other, Taker: "doc:" + e.id, Kind: wire.Hop_KIND_NEW_ID}
		record.Restrictions = provisional.Restrictions(record.Restrictions).Add(provisional.Passed(waiting(), hop), 0)
	}
	e.saveRestrictions(e.id, record)
	v.PresentIds = sortedSet(append(present, v.PresentIds...))
	e.save(e.id, v)
}

// hasChanged goes by the versions' numbers where a digest is missing, as it is after a plain put.
func hasChanged(then, now *wire.Version) bool {
	if len(then.GetDigest()) > 0 && len(now.Digest) > 0 {
		return !isSameDigest(then, now)
	}
	return then.GetNumber() != now.Number
}

// forgetPresentIDs changes a record that is no longer an earlier release's old id in service. Its caller saves it.
func (w *writer) forgetPresentIDs(id string, v *wire.Version) {
	for _, other := range v.PresentIds {
		w.delete(keys.Under(keys.OldIDsPrefix(other), id))
	}
	v.PresentIds = nil
}

// withdrawListedOldIDs follows a command's retractions, whose text such an id may still store.
func (w *writer) withdrawListedOldIDs(retracts []*wire.VersionCommand_Retract) {
	if w.protocol7 || len(retracts) == 0 || !w.hasPrefix(keys.AllOldIDsPrefix) {
		return
	}
	for _, r := range retracts {
		prefix := keys.OldIDsPrefix(r.Id)
		for _, op := range w.scan(prefix) {
			id := string(op.Key[len(prefix):])
			w.convertID(id)
			w.takeOutOfService(id, w.load(id))
		}
	}
}

// answerListedOldID applies a person's word on whether an ended id has a document of its own. If so, the id takes the
// expiry and retracted text of those that it stood for. The gateway has copied their permissions.
func (w *writer) answerListedOldID(id string, isOwn bool) {
	v := w.load(id)
	if w.protocol7 || !feedmoves.StandingOf(v).HasEnded() {
		return
	}
	isClosed := !isOwn
	if isOwn {
		for _, other := range feedmoves.IDsOf(w.standsFor(id, v), id) {
			w.passOn(other, id)
			isClosed = isClosed || keys.HasRetractions(w.load(other))
		}
		v = w.load(id)
		v.LineAt, v.Stays = max(v.LineAt, v.LeftAt), true
	}
	if !isClosed && !v.Retracted {
		w.forgetPresentIDs(id, v)
		w.save(id, v)
		return
	}
	if isOwn {
		admitSameSourceVersion(v)
	}
	w.takeOutOfService(id, v)
}
