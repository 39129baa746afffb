package versions

import (
	"fmt"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// What closes an ended id closes every id that its text went to. A walk finds those by the times of the moves, and not by
// the versions that their links join, since those depend on the order of the loads.

// followsTimes reports whether the feeds' links from a record's id are left to addFeedMoves.
// Only the records of protocol 8 have left_at, so earlier entries of the log follow the links.
func followsTimes(v *wire.Version) bool { return v.LeftAt != 0 }

// addFeedMoves adds a step for each id that an ended one stands for.
func (k *walk) addFeedMoves(id string, sure bool) {
	if k.byFeeds[sure] == nil {
		k.byFeeds[sure] = k.feedGraph().Walk()
	}
	for _, a := range k.standsFurtherFor(k.byFeeds[sure], id, k.of(id).Version) {
		h := k.of(a.To)
		s := step{id: a.To, number: max(min(a.First, h.Number), 1), sure: sure && a.IsWhole, byFeed: true}
		if k.add(s); !a.IsReplaced && s.number < h.startOf(h.Number) {
			k.add(step{id: a.To, number: h.Number, byFeed: true})
		}
	}
}

func (w *writer) standsFor(id string, v *wire.Version) []feedmoves.Arrival {
	if !followsTimes(v) {
		return nil
	}
	return w.feedGraph().StandsFor(id, feedmoves.StandingOf(v))
}

// standsFurtherFor leaves out what a walk has come to already. Entries of earlier protocols go all the way from each id,
// since that may take them past the bound on a command's steps.
func (w *writer) standsFurtherFor(walk *feedmoves.Walk, id string, v *wire.Version) []feedmoves.Arrival {
	if !followsTimes(v) || w.tx.Protocol() < wire.MendsProtocol {
		return w.standsFor(id, v)
	}
	return walk.StandsFor(id, feedmoves.StandingOf(v))
}

// placeClosings comes before a command's closings. It gives a record to each id without one that they are to reach.
func (w *writer) placeClosings(cmd *wire.VersionCommand) {
	if w.protocol7 {
		return
	}
	ids := slices.Clone(cmd.Expire.GetIds())
	for _, r := range cmd.Retracts {
		ids = append(ids, r.Id)
	}
	w.placeHeirsOf(ids...)
}

func (w *writer) placeHeirsOf(ids ...string) {
	walk := w.feedGraph().Walk()
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		for _, to := range feedmoves.IDsOf(w.standsFurtherFor(walk, id, w.load(id)), id) {
			w.ensureRecord(to)
		}
	}
}

// enoughConflicts is more than a refusal lists. Each further one could cost a walk through all of an id's later ones.
const enoughConflicts = 20

// redirectChunks moves the retractions of an ended id's chunks to the ids that serve the same text, since its own is erased.
// Positions mean nothing in other text, so a document that has such refuses the request.
// It returns the pairs of ids by which the ended ones on the way are to learn the marks, in case they serve again.
func (w *writer) redirectChunks(cmd *wire.VersionCommand) (learners []idPair) {
	var kept, added []*wire.VersionCommand_Retract
	for _, r := range cmd.Retracts {
		v := w.load(r.Id)
		if len(r.Chunks) == 0 || !v.Withdrawn || !feedmoves.StandingOf(v).HasEnded() {
			kept = append(kept, r)
			continue
		}
		if !w.expect(r.Id, v, r.ExpectedVersion) || len(w.conflicts) >= enoughConflicts && w.tx.Protocol() >= wire.MendsProtocol {
			continue
		}
		var servers, others []string
		ended := []string{r.Id}
		for _, id := range feedmoves.IDsOf(w.standsFor(r.Id, v), r.Id) {
			switch next := w.load(id); {
			case keys.WhollyRetracted(next):
			case next.Retracted && feedmoves.StandingOf(next).HasEnded():
				ended = append(ended, id)
			case !next.Retracted && isSameDigest(v, next):
				added = append(added, &wire.VersionCommand_Retract{Id: id, Chunks: r.Chunks, Implied: true, ExpectedVersion: &next.Number})
				servers = append(servers, id)
			default:
				others = append(others, strconv.Quote(id))
			}
		}
		if len(others) > 0 {
			w.conflicts = append(w.conflicts, fmt.Sprintf(
				"%q has become %s, whose chunks may differ: retract the text there, or all of the document", r.Id, refusal.List(others)))
		} else if len(servers) == 0 {
			w.conflicts = append(w.conflicts, fmt.Sprintf("%q has ended, and no later id serves its chunks: retract all of it", r.Id))
		}
		for _, from := range servers {
			for _, to := range ended {
				learners = append(learners, idPair{from, to})
			}
		}
	}
	cmd.Retracts = slices.Concat(kept, added)
	return learners
}

// learnMarks follows the retractions that redirectChunks has made.
func (w *writer) learnMarks(learners []idPair) {
	for _, p := range learners {
		v := w.load(p.to)
		w.inherit(p.to, v, p.from)
		v.Written = w.tx.Revision()
		w.save(p.to, v)
	}
}
