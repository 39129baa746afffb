package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// mostIDs bounds the ids under which one question looks for a document's readers, since each takes a search of the trails.
const mostIDs = 32

// A lineage is the versions that a document has had, under each of its ids. It begins with the id that was asked about.
type lineage []versions.Stretch

// lineageOf reads the version store at a revision or later.
func (s *Service) lineageOf(ctx context.Context, atLeast uint64, id string) (lineage, error) {
	if id == "" {
		return lineage{{Last: math.MaxUint64}}, nil
	}
	tracer := versions.NewTracer(func(wanted, prefixes [][]byte) ([]*wire.Op, error) {
		found, err := s.Stores[token.Versions].Get(ctx, &wire.GetRequest{Keys: wanted, Prefixes: prefixes, AtLeast: atLeast})
		return found.GetOps(), err
	})
	all := tracer.Lineage(id)
	return all, tracer.Err()
}

// lineageOfName takes a "type:id", and returns nil unless that is a document's.
func (s *Service) lineageOfName(ctx context.Context, at token.Token, name string) (lineage, error) {
	id, isDocument := strings.CutPrefix(name, "doc:")
	if !isDocument || id == "" {
		return nil, nil
	}
	return s.lineageOf(ctx, at.Pair[token.Versions].Revision, id)
}

// ids has each once, in order.
func (l lineage) ids() (ids []string) {
	seen := map[string]bool{}
	for _, s := range l {
		if !seen[s.ID] {
			ids, seen[s.ID] = append(ids, s.ID), true
		}
	}
	return ids
}

// has takes a version of 0 for any.
func (l lineage) has(id string, version uint64) bool {
	return slices.ContainsFunc(l, func(s versions.Stretch) bool {
		return s.ID == id && (version == 0 || s.First <= version && version <= s.Last)
	})
}

// hasRow reports whether a row of the history is about the document, and not about another that has had one of its ids.
// An id's permissions outlive its versions, so all of those count.
func (l lineage) hasRow(c *picketv1.RecordedChange) bool {
	id, isDocument := strings.CutPrefix(c.Object, "doc:")
	return isDocument && l.has(id, c.Version)
}

// sayEarlierIDs tells whoever asks about a time before a document had its id which one to ask about.
func (s *Service) sayEarlierIDs(ctx context.Context, at token.Token, id string, resp *picketv1.ExplainResponse) error {
	i := slices.IndexFunc(resp.Denials, func(d *picketv1.Denial) bool { return d.Kind == picketv1.Denial_KIND_NO_DOCUMENT })
	if i < 0 {
		return nil
	}
	l, err := s.lineageOf(ctx, at.Pair[token.Versions].Revision, id)
	var others []string
	for _, other := range l.ids()[1:] {
		others = append(others, "doc:"+other)
	}
	if len(others) > 0 {
		resp.Denials[i].Message += " Its text has had other ids, so ask about those too: " + refusal.List(others) + "."
	}
	return err
}

// searchPlaces is searchTrails without the showings of other files that have had the request's id. It reads on past those
// until it has a whole page, and changes the request to do so.
func (s *Service) searchPlaces(ctx context.Context, anchors *trail.Anchors, req *picketv1.WhoSawRequest, l lineage) *picketv1.WhoSawResponse {
	all, limit := &picketv1.WhoSawResponse{More: true}, cmp.Or(int(req.Limit), defaultShowings)
	for all.More && len(all.Showings) < limit && ctx.Err() == nil {
		page := s.searchTrails(ctx, anchors, req)
		if keepNewest(page, req); page.More {
			req.PageToken, req.Limit = pageTokenAfter(page.Showings), maxShowings
		}
		page.Showings = slices.DeleteFunc(page.Showings, func(s *picketv1.Showing) bool {
			return !l.has(req.DocumentId, s.Version)
		})
		join(all, page)
		all.More = page.More
	}
	return all
}

// noteUnsearched says if some of the ids were not searched.
func noteUnsearched(resp *picketv1.WhoSawResponse, ids []string) {
	if len(ids) > mostIDs {
		message := fmt.Sprintf("the document has had over %d other ids, and not all were searched: ask about %q too", mostIDs-1, ids[mostIDs])
		resp.Problems = append(resp.Problems, &picketv1.TrailProblem{Message: message})
	}
}
