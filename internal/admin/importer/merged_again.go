package importer

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/tree"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/succession"
)

// A feed may name an old id every night, long after another document has taken it. So naming it again says nothing, and
// only the text shows that more has come from there.

// findFreshText returns the stated moves between stored documents whose new id is about to gain text that the old one has.
func (l *loader) findFreshText(ctx context.Context, stored map[string]*picketv1.StoredDocument) (map[tree.Move]bool, error) {
	fresh, involved := map[tree.Move]bool{}, map[string]bool{}
	for to, earlier := range l.input.movedFrom {
		host := stored[to]
		if host == nil || host.GetRetracted() && !l.reinstate || bytes.Equal(host.GetDigest(), l.input.digests[to]) {
			continue
		}
		for _, from := range earlier {
			if old := stored[from]; from != to && old != nil && !old.GetRetracted() && !slices.Contains(old.GetMovedWholeTo(), to) {
				fresh[tree.Move{From: from, To: to}], involved[from], involved[to] = true, true, true
				for _, giver := range l.input.giversOf(from) {
					involved[giver] = true
				}
			}
		}
	}
	if len(fresh) == 0 {
		return fresh, nil
	}
	texts, err := l.textChanges(ctx, involved)
	changes := loadOf(texts)
	for move := range fresh {
		first, hostsFirst := stored[move.From].GetFirstId(), stored[move.To].GetFirstId()
		isReused := first != "" && hostsFirst != "" && first != hostsFirst // ids have been shifted
		fresh[move] = texts[move.To].takesFrom(texts[move.From], isReused || changes.HasParted(move.From, move.To)) &&
			!changes.OnlyUpdates(move.From, move.To)
	}
	if err != nil {
		return nil, err
	}
	err = l.dropStockSentences(ctx, fresh, texts)
	for move := range fresh {
		fresh[move] = fresh[move] || changes.MayShiftAgain(move.From, move.To)
	}
	return fresh, err
}

// stockAmong is how many other documents of the input must have a sentence for it to say nothing of where it came from.
const stockAmong = 5

// dropStockSentences judges some fresh moves again, without the sentences that many documents have. All that the
// two ids share must be such: those documents may only quote an old id that still has what it gave before.
func (l *loader) dropStockSentences(ctx context.Context, fresh map[tree.Move]bool, texts map[string]textChange) error {
	shared, others := map[tree.Move]fingerprint.Passages{}, map[uint32]int{}
	for move, isFresh := range fresh {
		old := texts[move.From]
		has := old.Before.Passages.Union(old.After.Passages)
		// Most of a document is no stock sentence, however many copies it has.
		common := texts[move.To].After.Passages.Among(has)
		if isFresh && !old.isUnreachable && texts[move.To].Gains().Count(has) > 0 && 2*len(common) <= len(has) {
			shared[move] = common
			for _, sentence := range common {
				others[sentence] = 0
			}
		}
	}
	if len(shared) == 0 {
		return nil
	}
	count := func(_ string, text succession.Text) {
		for _, sentence := range text.Passages {
			if _, ok := others[sentence]; ok {
				others[sentence]++
			}
		}
	}
	for id, text := range texts {
		count(id, text.Before) // what these gain is in question
	}
	err := l.eachText(ctx, func(id string) bool { _, isInvolved := texts[id]; return !isInvolved }, count)
	for move, common := range shared {
		host, old := texts[move.To], texts[move.From]
		isRare := func(sentence uint32) bool {
			one := fingerprint.Passages{sentence}
			return others[sentence]-host.Before.Passages.Count(one)-old.Before.Passages.Count(one) < stockAmong
		}
		fresh[move] = slices.ContainsFunc(common, isRare) || len(host.Gains().Without(common)) > 0 && host.ComesCloserTo(old.Before)
	}
	return err
}

// takesFrom reports true where it can't tell.
func (c textChange) takesFrom(old textChange, isReused bool) bool {
	gains, before, after := c.Gains(), c.Before, c.After
	if len(gains) == 0 && len(after.Passages) < len(before.Passages) || after.Sketch == before.Sketch {
		return false
	}
	// An old id that keeps its document may get the text in this very import.
	if 2*old.After.Passages.Count(old.Before.Passages) > len(old.Before.Passages) && !isReused && gains.Count(old.After.Passages) > 0 {
		return true
	}
	return old.isUnreachable || gains.Count(old.Before.Passages) > 0 || c.ComesCloserTo(old.Before)
}
