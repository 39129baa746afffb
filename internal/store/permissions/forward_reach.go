package permissions

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/wire"
)

// Where files take text from each other, the ways to an id are far more than the links. So an id passes on what has
// reached it only when all of that has arrived, and each link is read and followed once. Only a cycle needs another round.

// A stop is an id that a walk over links has found.
type stop struct {
	links []place
	// best joins the ways to it so far, if isReached. isDue says that its links haven't been followed since that changed.
	best             place
	isReached, isDue bool
	isSorted         bool
}

func (s *stop) arrive(way place) {
	if s.isReached {
		if way = s.best.or(way); way.equal(s.best) {
			return
		}
	}
	s.best, s.isReached, s.isDue = way, true, true
}

// reach returns the first of some names, and then once each the others and every id that their links and spellings lead to.
func (w *writer) reach(names ...string) []place { return w.reachFor("", names...) }

// reachFor is reach for the parent that a source gives.
func (w *writer) reachFor(placer string, names ...string) (places []place) {
	if len(names) == 1 && w.leadsNowhere(names[0]) {
		return []place{{name: names[0]}}
	}
	stops, nearestFirst := w.findStops(placer, names)
	for _, name := range names {
		stops[name].arrive(place{name: name})
	}
	for sorted := giversFirst(stops, names); slices.ContainsFunc(sorted, func(s *stop) bool { return s.isDue }); {
		for _, s := range sorted {
			if !s.isDue {
				continue
			}
			s.isDue = false
			for _, next := range s.links {
				stops[next.name].arrive(s.best.then(next))
			}
		}
	}
	for _, name := range nearestFirst {
		if !strings.HasPrefix(name, departurePrefix) {
			places = append(places, stops[name].best)
		}
	}
	return places
}

// leadsNowhere spares most names the walk.
func (w *writer) leadsNowhere(name string) bool {
	return w.tx.Protocol() >= wire.MendsProtocol && !strings.HasPrefix(name, departurePrefix) && len(w.linksFrom(name))+len(w.spellings(name)) == 0
}

// findStops reads the links and spellings of some names, and of all that those lead to.
func (w *writer) findStops(placer string, names []string) (stops map[string]*stop, nearestFirst []string) {
	stops = map[string]*stop{}
	linksFrom := w.linksFrom
	if isDocument(names[0]) && w.tx.Protocol() >= wire.RulesProtocol {
		inTime := w.linksInTime(placer, names)
		linksFrom = func(name string) []place { return inTime[name] }
	}
	for queue := slices.Clone(names); len(queue) > 0; queue = queue[1:] {
		name := queue[0]
		if stops[name] != nil {
			continue
		}
		links := linksFrom(name)
		for _, spelling := range w.spellings(name) {
			links = append(links, place{name: spelling})
		}
		stops[name], nearestFirst = &stop{links: links}, append(nearestFirst, name)
		for _, next := range links {
			queue = append(queue, next.name)
		}
	}
	return stops, nearestFirst
}

// giversFirst sorts stops topologically, but for the links that close a cycle.
func giversFirst(stops map[string]*stop, names []string) (sorted []*stop) {
	var visit func(*stop)
	visit = func(s *stop) {
		if s.isSorted {
			return
		}
		s.isSorted = true
		for _, next := range s.links {
			visit(stops[next.name])
		}
		sorted = append(sorted, s)
	}
	for _, name := range names {
		visit(stops[name])
	}
	slices.Reverse(sorted)
	return sorted
}
