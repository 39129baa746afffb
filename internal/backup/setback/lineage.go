package setback

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// A version is one of a document. Ids are used again, so only a version names a file.
type version struct {
	id     string
	number uint64
}

// A link is one of the version store's, and the point at which it was made.
type link struct {
	from, to version
	*wire.MoveRecord
	at *wire.Point
	// wasPart says that it was traced as a part, whatever kind it has become.
	wasPart bool
}

// vacates reports whether a file has left its id. A feed's old id may stay in service.
func (l *link) vacates() bool {
	return l.Kind == wire.MoveRecord_KIND_EXACT || l.Kind == wire.MoveRecord_KIND_GUESSED
}

// follows reports whether the text had yet to arrive at a lost point.
func (l *link) follows(at *wire.Point) bool {
	return l.Awaited || l.at.History != at.History || l.at.Revision > at.Revision
}

// A lineage has the traced links by the ids at their ends. Traces may come in any order.
type lineage struct {
	// present is the version store's history since the loss.
	present     uint64
	outOf, into map[string][]*link
}

func newLineage(present uint64) lineage {
	return lineage{present, map[string][]*link{}, map[string][]*link{}}
}

func (g lineage) isLost(at *wire.Point) bool { return at.History != g.present }

// addLinks keeps the last word on each link, which is traced when it is announced and again when its text arrives.
func (g lineage) addLinks(trace *wire.RetractionTrace) {
	for _, traced := range trace.Links {
		isPart := traced.Move.GetKind() == wire.MoveRecord_KIND_PART
		l := &link{version{traced.From, traced.Move.GetLast()}, version{traced.To, traced.Move.GetFirst()}, traced.Move, trace.At, isPart}
		others := g.into[l.to.id]
		i := slices.IndexFunc(others, func(o *link) bool {
			return o.from == l.from && o.at.History == l.at.History && (o.to == l.to || o.Awaited && o.First+1 == l.First ||
				l.Awaited && l.First+1 == o.First)
		})
		if i < 0 {
			g.outOf[l.from.id], g.into[l.to.id] = append(g.outOf[l.from.id], l), append(others, l)
			continue
		}
		known := others[i]
		if known.wasPart = known.wasPart || isPart; known.at.Revision < l.at.Revision {
			known.to, known.MoveRecord, known.at = l.to, l.MoveRecord, l.at
		}
	}
}

// stay returns the first and last numbers that a version's file may have had at its id.
func (g lineage) stay(v version) (first, last uint64) {
	last = math.MaxUint64
	for _, l := range g.outOf[v.id] {
		switch {
		case !l.vacates() || !g.isLost(l.at):
		case l.from.number < v.number:
			first = max(first, l.from.number+1)
		default:
			last = min(last, l.from.number)
		}
	}
	return first, last
}

// departures returns the lost moves by which a version's file left its id.
func (g lineage) departures(v version) []*link {
	_, last := g.stay(v)
	return slices.DeleteFunc(slices.Clone(g.outOf[v.id]), func(l *link) bool {
		return !l.vacates() || !g.isLost(l.at) || l.from.number != last
	})
}

// isRenamed reports whether the lost writes took this very version to another id.
func (g lineage) isRenamed(v version) bool {
	return slices.ContainsFunc(g.departures(v), func(l *link) bool { return l.from == v })
}

// walk returns the other versions that some steps lead to from one.
func walk(start version, step func(version) []version) []version {
	all, seen := []version{start}, map[version]bool{start: true}
	for i := 0; i < len(all); i++ {
		for _, next := range step(all[i]) {
			if !seen[next] {
				all, seen[next] = append(all, next), true
			}
		}
	}
	return all[1:]
}

// earlier returns the last versions that a version's file had under its earlier ids.
func (g lineage) earlier(start version) []version { return g.back(start, (*link).vacates) }

// sources returns the versions that a retraction's text may have come from, as a whole file or as a part of one.
// The unlikely ones are those to which only a name leads.
func (g lineage) sources(r retraction) (likely, unlikely []version) {
	counts := func(l *link) bool { return l.vacates() || !slices.Contains(r.spare, l.from.id) }
	likely = g.back(r.version(), func(l *link) bool { return counts(l) && !g.joinsNamesakes(l) })
	return likely, slices.DeleteFunc(g.back(r.version(), counts), func(v version) bool { return slices.Contains(likely, v) })
}

// joinsNamesakes reports whether a link comes from the file that had left its id. An import makes one in case that is back.
func (g lineage) joinsNamesakes(l *link) bool {
	return l.Kind == wire.MoveRecord_KIND_DERIVED && !l.wasPart && slices.ContainsFunc(g.outOf[l.to.id], func(left *link) bool {
		return left.vacates() && left.from.number < l.to.number &&
			(slices.Contains(g.earlier(left.from), l.from) || slices.Contains(g.earlier(l.from), left.from))
	})
}

// back returns the versions from which some of the lost links lead to one.
func (g lineage) back(start version, counts func(*link) bool) []version {
	return walk(start, func(v version) (givers []version) {
		first, _ := g.stay(v)
		for _, l := range g.into[v.id] {
			if counts(l) && g.isLost(l.at) && first <= l.to.number && l.to.number <= v.number {
				givers = append(givers, l.from)
			}
		}
		return givers
	})
}

// lastPlaces returns the ids at which the lost moves left a version's file.
func (g lineage) lastPlaces(start version) (ids []string) {
	walk(start, func(v version) (next []version) {
		for _, l := range g.departures(v) {
			next = append(next, l.to)
		}
		if len(next) == 0 && v.id != start.id {
			ids = append(ids, v.id)
		}
		return next
	})
	return ids
}

// takers returns the versions to which the lost writes had brought text of a version's file, and which they left in place.
func (g lineage) takers(start version) []version {
	all := walk(start, func(v version) (next []version) {
		_, last := g.stay(v)
		for _, l := range g.outOf[v.id] {
			if g.isLost(l.at) && v.number <= l.from.number && l.from.number <= last {
				next = append(next, l.to)
			}
		}
		return next
	})
	return slices.DeleteFunc(all, func(v version) bool { return len(g.departures(v)) > 0 })
}

// heirs returns the versions that took text from a file after a retraction. What had gone before, that reached by itself.
func (g lineage) heirs(r retraction) []version {
	return walk(r.version(), func(v version) (takers []version) {
		_, last := g.stay(v)
		for _, l := range g.outOf[v.id] {
			if v.number <= l.from.number && l.from.number <= last && l.follows(r.at) && !slices.Contains(r.spare, l.to.id) {
				takers = append(takers, l.to)
			}
		}
		return takers
	})
}
