package check

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// This file judges what a search asks for beside its query: filters, a cap on each document, context and pages.

// selects reports whether a version passes the search's filters at its snapshot.
func (s *search) selects(v *version) bool {
	for key, value := range s.req.GetFilter() {
		if !slices.Contains(v.valuesOf(key), value) {
			return false
		}
	}
	for key, condition := range s.req.GetWhere() {
		if !meets(v.valuesOf(key), condition) {
			return false
		}
	}
	within := s.req.GetWithin()
	if within == nil || slices.Contains(within.GetDocuments(), v.GetId()) {
		return true
	}
	// The count ends the walk if the store has let a cycle in.
	for o, left := s.permissions.find("doc:"+v.GetId()), len(s.permissions); o != nil && left > 0; left-- {
		if slices.ContainsFunc(within.GetFolders(), func(id string) bool { return o.name == "folder:"+id }) {
			return true
		}
		o = o.parent.at(s.event.Point.Permissions)
	}
	return false
}

func (v *version) valuesOf(key string) (values []string) {
	if value, ok := v.GetMetadata()[key]; ok {
		return []string{value}
	}
	for _, item := range v.GetMetadataLists()[key].GetValues() {
		values = append(values, item.GetStringValue())
	}
	return values
}

func meets(values []string, c *picketv1.Condition) bool {
	own := true
	switch {
	case c.Exists != nil:
		own = c.GetExists() == (len(values) > 0)
	case c.GetEq() != nil || c.GetOneOf() != nil:
		choices := append(slices.Clone(c.GetOneOf().GetValues()), c.GetEq())
		own = slices.ContainsFunc(values, func(value string) bool {
			return slices.ContainsFunc(choices, func(choice *structpb.Value) bool { return equals(value, choice) })
		})
	case cmp.Or(c.GetGt(), c.GetGte(), c.GetLt(), c.GetLte()) != nil:
		own = slices.ContainsFunc(values, func(value string) bool {
			return isOrdered(value, c.GetGt(), 1) && isOrdered(value, c.GetGte(), 0, 1) &&
				isOrdered(value, c.GetLt(), -1) && isOrdered(value, c.GetLte(), -1, 0)
		})
	}
	return own && (c.GetNot() == nil || !meets(values, c.GetNot()))
}

func equals(value string, choice *structpb.Value) bool {
	if text, ok := choice.GetKind().(*structpb.Value_StringValue); ok {
		return value == text.StringValue
	}
	return choice != nil && isOrdered(value, choice, 0)
}

// isOrdered reports whether a value compares with a bound, if there is one, in one of the given ways.
// It knows the forms that the load uses: small numbers, and times against days.
func isOrdered(value string, bound *structpb.Value, ways ...int) bool {
	if bound == nil {
		return true
	}
	if day := bound.GetStringValue(); day != "" {
		at, err := time.Parse(time.RFC3339, value)
		return err == nil && slices.Contains(ways, cmp.Compare(at.UTC().Format(time.DateOnly), day))
	}
	number, err := strconv.ParseFloat(value, 64)
	return err == nil && slices.Contains(ways, cmp.Compare(number, bound.GetNumberValue()))
}

// pages is what the earlier pages of a search returned, and how many chunks each version has had with this page's.
type pages struct {
	earlier map[history.Shown]bool
	counts  map[history.Shown]uint32 // with no chunk in the key
}

func newPages(e *history.Event) pages {
	p := pages{map[history.Shown]bool{}, map[history.Shown]uint32{}}
	for _, shown := range e.Earlier {
		p.earlier[shown] = true
		p.counts[history.Shown{Document: shown.Document, Version: shown.Version}]++
	}
	return p
}

func (v *version) shown(position int) history.Shown {
	return history.Shown{Document: v.GetId(), Version: v.number, Chunk: uint32(position)}
}

// usedUp reports whether a chunk that the search didn't return was on an earlier page, or has no room under the cap.
func (s *search) usedUp(v *version, position int) bool {
	most := s.req.GetMaxPerDocument()
	return !s.returned[place{v, position}] &&
		(s.pages.earlier[v.shown(position)] || most > 0 && s.pages.counts[v.shown(0)] >= most)
}

// judgeOptions checks one result, whose own chunk is allowed.
func (s *search) judgeOptions(r *picketv1.Result, state *state, partial bool) {
	e, v, position := s.event, state.version, int(r.GetChunk())
	s.expect(Text, e, s.mayHaveValues(e, state, r.GetChunkMetadata(), v.Chunks[position].GetMetadata()) &&
		s.mayHaveLists(e, state, r.GetMetadataLists()), "wrong lists or chunk metadata in %v", r)

	s.pages.counts[v.shown(0)]++
	if most := s.req.GetMaxPerDocument(); most > 0 || len(e.Earlier) > 0 {
		s.expect(Pages, e, !s.pages.earlier[v.shown(position)] && (most == 0 || s.pages.counts[v.shown(0)] <= most),
			"on an earlier page too, or past max_per_document %d: %v", most, r)
	}

	var want, got []uint32
	reach := int(s.req.GetContext())
	for near := max(0, position-reach); near <= position+reach && near < len(v.Chunks); near++ {
		if near != position && !state.withdrawn(near) {
			want = append(want, uint32(near))
		}
	}
	for _, c := range r.GetContext() {
		near := int(c.GetChunk())
		allowed := near < len(v.Chunks) && !state.withdrawn(near)
		if !s.expect(Allowed, e, allowed, "its context has a retracted chunk: %v", r) {
			return
		}
		got = append(got, c.GetChunk())
		same := c.GetText() == v.Chunks[near].GetText() && s.mayHaveValues(e, state, c.GetMetadata(), v.Chunks[near].GetMetadata())
		s.expect(Text, e, same, "wrong context in %v", r)
	}
	if len(want)+len(got) > 0 && !partial {
		s.expect(Context, e, slices.Equal(want, got), "its context should be the chunks %v: %v", want, r)
	}
}

func sameLists(a, b map[string]*structpb.ListValue) bool {
	return maps.EqualFunc(a, b, func(x, y *structpb.ListValue) bool { return proto.Equal(x, y) })
}
