package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// mostPlaces bounds the ids under which one question looks for a document, since each takes a search of the trails.
const mostPlaces = 32

// A place is an id, and the versions of it that were one file.
type place struct {
	id          string
	first, last uint64
}

func (p place) has(version uint64) bool { return p.first <= version && version <= p.last }

// A move is a link between an id and another, in either direction.
type move struct {
	other string
	*wire.MoveRecord
}

// isRename reports whether the whole document went from one of the ids to the other.
func (m move) isRename() bool {
	return m.Kind != wire.MoveRecord_KIND_DELETED && m.Kind != wire.MoveRecord_KIND_DERIVED && m.Kind != wire.MoveRecord_KIND_PART
}

// vacates reports whether the old id's later versions are another file's. A feed's old id may be the rest of a split.
func (m move) vacates() bool {
	return m.Kind == wire.MoveRecord_KIND_DELETED || m.isRename() && m.Kind != wire.MoveRecord_KIND_NAMED
}

// placesOf returns all of an id's versions, and the places that its documents had before and after. It stops at one
// more than mostPlaces.
func (s *Service) placesOf(ctx context.Context, anchors *trail.Anchors, id string) ([]place, error) {
	all := []place{{id, 0, math.MaxUint64}}
	for _, backward := range []bool{true, false} {
		for queue := []place{all[0]}; id != "" && len(queue) > 0; queue = queue[1:] {
			found, err := s.neighboursOf(ctx, anchors, queue[0], backward)
			if err != nil {
				return nil, err
			}
			for _, p := range found {
				if !slices.Contains(all, p) && len(all) <= mostPlaces {
					all, queue = append(all, p), append(queue, p)
				}
			}
		}
	}
	return all, nil
}

// neighboursOf returns the places that a place's files came from, or else went to.
func (s *Service) neighboursOf(ctx context.Context, anchors *trail.Anchors, p place, backward bool) (found []place, _ error) {
	prefix := keys.LinksFromPrefix(p.id)
	if backward {
		prefix = keys.LinksToPrefix(p.id)
	}
	moves, err := s.readMoves(ctx, anchors, prefix)
	for _, m := range moves {
		here, there := m.Last, m.First
		if backward {
			here, there = there, here
		}
		if !m.isRename() || !p.has(here) || len(found) > mostPlaces {
			continue
		}
		departures, err := s.readMoves(ctx, anchors, keys.LinksFromPrefix(m.other))
		arrivals, unread := s.readMoves(ctx, anchors, keys.LinksToPrefix(m.other))
		if err = cmp.Or(err, unread); err != nil {
			return nil, err
		}
		found = append(found, placeAround(m.other, there, arrivals, departures, backward))
	}
	return found, err
}

// placeAround returns the place of the file that arrived at an id as some version, or else left it as that.
func placeAround(id string, version uint64, arrivals, departures []move, hasLeft bool) place {
	p := place{id, version, math.MaxUint64}
	if hasLeft {
		p.first = 0
	}
	for _, a := range arrivals {
		switch {
		case !a.isRename():
		case a.First <= version:
			p.first = max(p.first, a.First)
		default:
			p.last = min(p.last, a.First-1)
		}
	}
	for _, d := range departures {
		switch {
		case !d.vacates():
		case d.Last < version:
			p.first = max(p.first, d.Last+1)
		default:
			p.last = min(p.last, d.Last)
		}
	}
	return p
}

func (s *Service) readMoves(ctx context.Context, anchors *trail.Anchors, prefix []byte) (moves []move, _ error) {
	found, err := s.Stores[token.Versions].Get(ctx, &wire.GetRequest{Prefixes: [][]byte{prefix}, AtLeast: anchors.Position.Point.Revision})
	for _, op := range found.GetOps() {
		m := move{MoveRecord: &wire.MoveRecord{}}
		if err := m.UnmarshalVT(op.Value); err != nil {
			return nil, err
		}
		_, m.other, _ = keys.ParseLinkKey(op.Key)
		moves = append(moves, m)
	}
	return moves, err
}

// searchPlaces is searchTrails without the showings of other files that have had the request's id. It reads on past those
// until it has a whole page, and changes the request to do so.
func (s *Service) searchPlaces(ctx context.Context, anchors *trail.Anchors, req *picketv1.WhoSawRequest, places []place) *picketv1.WhoSawResponse {
	all, limit := &picketv1.WhoSawResponse{More: true}, cmp.Or(int(req.Limit), defaultShowings)
	for all.More && len(all.Showings) < limit && ctx.Err() == nil {
		page := s.searchTrails(ctx, anchors, req)
		if keepNewest(page, req); page.More {
			req.PageToken, req.Limit = pageTokenAfter(page.Showings), maxShowings
		}
		page.Showings = slices.DeleteFunc(page.Showings, func(s *picketv1.Showing) bool {
			return !slices.ContainsFunc(places, func(p place) bool { return p.id == req.DocumentId && p.has(s.Version) })
		})
		join(all, page)
		all.More = page.More
	}
	return all
}

// noteUnsearched says if some places were not searched.
func noteUnsearched(resp *picketv1.WhoSawResponse, places []place) {
	if len(places) > mostPlaces {
		message := fmt.Sprintf("the document has had over %d other ids, and not all were searched: ask about %q too", mostPlaces-1, places[mostPlaces].id)
		resp.Problems = append(resp.Problems, &picketv1.TrailProblem{Message: message})
	}
}
