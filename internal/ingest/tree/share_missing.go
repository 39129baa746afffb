package tree

import (
	"maps"
	"slices"
)

// Rule 3 between shares, whose passes come in any order.

// hasLeftAnotherShare is for a retracted document, which is never withdrawn. Its share's import has recorded the loss.
func (m *matcher) hasLeftAnotherShare(id string) bool {
	return m.shareOf(id) == nil && isWhollyRetracted(m.stored[id]) && m.isConnected(id) && endsInLoss(m.stored[id])
}

// findMissingInOtherShares is for a walled file that this import is the first to miss. Another share may have loaded its namesake
// already. Nothing tells how new that is, so it counts only if the name is rare.
func (m *matcher) findMissingInOtherShares() {
	missing := map[string][]string{}
	for _, id := range slices.Sorted(maps.Keys(m.gone)) {
		if m.shareOf(id) != nil && isServed(m.stored[id]) && m.hasVanished(id) && !m.Stock.Names[stem(id)] {
			missing[stem(id)] = append(missing[stem(id)], id)
		}
	}
	if len(missing) == 0 {
		return
	}
	namesakes := map[string][]string{}
	for id, doc := range m.stored {
		if missing[stem(id)] != nil && isServed(doc) && !m.gone[id] && m.isConnected(id) {
			namesakes[stem(id)] = append(namesakes[stem(id)], id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(namesakes)) {
		if len(namesakes[name]) > fewHolders {
			continue
		}
		for _, from := range missing[name] {
			for _, to := range besides(from, namesakes[name]) {
				if m.shareOf(to) == nil && m.mayRestrict(from, to) {
					m.suspectOfMissing(from, to, closes, evidence{name: name})
				}
			}
		}
	}
}
