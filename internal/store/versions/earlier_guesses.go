package versions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Releases up to 0.2.0 linked files by their likeness, and asked nobody. Those links stay, and so does all that has
// passed over them. But what passes from now on is in doubt, so a link becomes a question when it is first used.

// isEarlierGuess reports whether a link joins two files that no rule has shown to be one. An import now asks about every
// such link before it makes it, unless it goes by the giver's identity on disk, which no earlier release recorded.
func (w *writer) isEarlierGuess(l link) bool {
	return (l.Kind == guessed || l.Kind == derived) && w.load(l.from).FileIdentity == 0
}

// askAboutEarlierGuesses is for the documents that a retraction or an expiry has reached. It also asks about the links
// to their givers, since the act may have passed those by.
func (w *writer) askAboutEarlierGuesses(reached []string) {
	seen := map[string]bool{}
	for queue := slices.Sorted(slices.Values(reached)); len(queue) > 0 && w.err == nil; queue = queue[1:] {
		if seen[queue[0]] {
			continue
		}
		seen[queue[0]] = true
		for _, l := range w.linksTo(queue[0]) {
			giver, taker := "doc:"+l.from, "doc:"+l.to
			if w.isEarlierGuess(l) && w.loadPair(giver, taker).suspicion == nil {
				w.ask(&picketv1.Suspicion{Giver: giver, Taker: taker, Reason: picketv1.Suspicion_REASON_EARLIER_GUESS})
			}
			if l.Kind != named && l.Kind != part {
				queue = append(queue, l.from)
			}
		}
	}
}
