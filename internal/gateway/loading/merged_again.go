package loading

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/succession"
	"larkmoor.example/picket/internal/wire"
)

// A repeat is what the texts say of a move that was named before.
type repeat struct{ shifts, stays, onlyUpdates bool }

func (t texts) judgeRepeat(move pair) repeat {
	return repeat{t.MayShiftAgain(move.from, move.to), t.Stays(move.from, move.to), t.OnlyUpdates(move.from, move.to)}
}

// findSecondMerges finds the old ids that need another link. A feed may name one every night, long after it has got other
// text. That text has moved too if the document gains most of those of its sentences that it lacked.
func (l *load) findSecondMerges(ctx context.Context) error {
	staysRetracted := l.latest.GetRetracted() && !l.doc.GetReinstate() && l.GetReinstateThrough() == ""
	if l.GetFiles() || l.GetOnlyExpiries() || staysRetracted || bytes.Equal(l.next.Digest, l.latest.GetDigest()) {
		return nil
	}
	givers := slices.DeleteFunc(slices.Clone(l.doc.GetMovedFrom()), func(from string) bool { return !l.hasChangedSinceMove(from) })
	if len(givers) == 0 {
		return nil
	}
	docs := map[string]*picketv1.Document{l.doc.GetId(): l.doc}
	for _, from := range givers {
		docs[from] = nil
	}
	read, err := l.readTexts(ctx, docs, l.stored)
	own := read.changes[l.doc.GetId()]
	takes := func(text succession.Text) bool {
		lacked := text.Passages.Without(own.Before.Passages)
		return 2*own.After.Passages.Count(lacked) > len(lacked)
	}
	for _, from := range givers {
		move := pair{from, l.doc.GetId()}
		found, isJudged := l.stored.repeats[move]
		if !isJudged {
			found = read.judgeRepeat(move)
		}
		if found.onlyUpdates && l.first[from] == nil {
			if !l.stored.hasRetractions(from) || !l.mayGainRetracted(ctx, from) {
				l.parted = append(l.parted, from)
			}
			continue
		}
		if found.shifts || takes(read.changes[from].Before) || l.first[from] != nil && takes(succession.TextOf(l.first[from].doc)) {
			l.put.MergedAgain = append(l.put.MergedAgain, from)
		} else if l.first[from] == nil && (!l.stored.hasRetractions(from) && read.IsOwnEdit(from, move.to) ||
			found.stays && !l.mayGainRetracted(ctx, from)) {
			l.parted = append(l.parted, from)
		}
	}
	return err
}

// mayGainRetracted reports whether the document has more of an id's retracted text than it serves. It reports true where it can't tell.
func (l *load) mayGainRetracted(ctx context.Context, from string) bool {
	past := l.recall(ctx, l.stored, []string{from})
	stored, err := l.Backend.Content(ctx, l.doc.GetId(), l.latest)
	if err != nil || past.unknown || past.marks.LackParts() {
		return true
	}
	_, served := partition(l.latest, stored.GetChunks())
	_, lacked := past.marks.Find(served)
	gained, _ := lacked.Find(append(slices.Clip(l.doc.GetChunks()), &picketv1.Chunk{Text: l.doc.GetTitle()}))
	return len(gained) > 0 || len(lacked.InMetadata(l.doc)) > 0
}

// hasChangedSinceMove reports whether a feed has moved an id to the document, but not its present version.
func (l *load) hasChangedSinceMove(from string) bool {
	isPresent := func(link *wire.MoveRecord) bool { return isTakenMove(link) && link.Last == l.stored.of[from].Number }
	isReplaced := l.first[from] != nil && l.first[from].writes
	return l.stored.isRepeat(from, l.doc.GetId()) && (isReplaced || !slices.ContainsFunc(l.stored.links[pair{from, l.doc.GetId()}], isPresent))
}
