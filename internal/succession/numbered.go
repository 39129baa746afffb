package succession

// Records may differ only in a number, such as a claim's, while other words belong to their ids. A sketch samples few
// pairs of words, so many moves of a shift then show nothing. Those that do show a number speak for their neighbours.

const (
	// nearMoves is how far along a chain a move speaks.
	nearMoves = 16
	// leastNumbered is how many must show a number. Each number that goes the other way, and so by chance, cancels two.
	leastNumbered = 4
	// fewNumbers is the most that a sketch may sample. With more, one of them matches by chance too often.
	fewNumbers = 8
)

// shiftsByNumbers reports whether long numbers go along the moves around one, and none is seen to stay on the way to those.
func (l *Load) shiftsByNumbers(from, to string) bool {
	if !l.changes[to].losesAny() {
		return false
	}
	goes := l.getsNumber(from, to)
	up, joinsUp := l.numbersAlong(from, true)
	down, joinsDown := l.numbersAlong(to, false)
	if goes {
		return 1+up+down >= leastNumbered
	}
	stays := l.getsNumber(from, from) || l.getsNumber(to, to)
	return up+down >= leastNumbered && (up > 0 && down > 0 || !stays && (joinsUp || joinsDown))
}

// numbersAlong counts the moves that show a number, before an id or after it. joins says that no number stays before the first.
func (l *Load) numbersAlong(id string, isBefore bool) (n int, joins bool) {
	seen, stays := map[string]bool{id: true}, false
	for range nearMoves {
		next := l.census().takers[id]
		if isBefore {
			next = l.changes[id].Givers
		}
		if len(next) != 1 || seen[next[0]] {
			break
		}
		from, to := id, next[0]
		if id, seen[next[0]] = next[0], true; isBefore {
			from, to = to, from
		}
		if l.getsNumber(from, to) && l.changes[to].Namings[from] != Unheard {
			n, joins = n+1, joins || !stays
		}
		if l.getsNumber(to, from) {
			n -= 2
		}
		stays = stays || l.getsNumber(id, id)
	}
	return n, joins
}

// getsNumber reports whether a document's next sketch samples a long number that only one id's stored sketch has.
func (l *Load) getsNumber(from, to string) bool {
	long := l.changes[to].After.longNumbers
	return len(long) > 0 && len(long) <= fewNumbers && long.Count(l.changes[from].Before.Sketch.Pairs()) > 0 &&
		l.traces(from, Text{Passages: long}, Text{}) > 0
}
