package provisional

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// Restrictions are those on one key or document, each once. Their elements are never changed in place.
type Restrictions []*wire.Restriction

// IsSame reports whether two restrictions differ only in how and when they came.
func IsSame(a, b *wire.Restriction) bool {
	return a.Kind == b.Kind && a.Number == b.Number && bytes.Equal(a.Value, b.Value)
}

// With returns a restriction that has come by other paths.
func With(r *wire.Restriction, paths Paths) *wire.Restriction {
	return &wire.Restriction{Kind: r.Kind, Number: r.Number, Value: r.Value, Paths: paths, Since: r.Since}
}

// Passed returns a restriction as it arrives over a hop.
func Passed(r *wire.Restriction, hop Hop) *wire.Restriction { return With(r, Paths(r.Paths).Then(hop)) }

// Find returns the restriction that is the same as another, or nil.
func (list Restrictions) Find(r *wire.Restriction) *wire.Restriction {
	for _, other := range list {
		if IsSame(r, other) {
			return other
		}
	}
	return nil
}

// Add returns the list with a restriction that arrives at some time. One that is there already gains its paths.
func (list Restrictions) Add(r *wire.Restriction, now int64) Restrictions {
	i := slices.IndexFunc(list, func(other *wire.Restriction) bool { return IsSame(r, other) })
	if i < 0 {
		r = With(r, r.Paths)
		r.Since = now
		return append(slices.Clip(list), r)
	}
	list = slices.Clone(list)
	list[i] = With(list[i], Paths(list[i].Paths).Or(r.Paths))
	return list
}

// Without returns the list less the restrictions that meet a condition.
func (list Restrictions) Without(drop func(*wire.Restriction) bool) Restrictions {
	return slices.DeleteFunc(slices.Clone(list), drop)
}

// Equal reports whether two lists are the same, paths included.
func (list Restrictions) Equal(other Restrictions) bool {
	return slices.EqualFunc(list, other, func(a, b *wire.Restriction) bool { return IsSame(a, b) && Paths(a.Paths).Equal(b.Paths) })
}

// IsPermanent reports whether no answer can end a restriction.
func IsPermanent(r *wire.Restriction) bool { return len(r.Paths) == 0 }

// Split returns the restrictions that stand after an answer, and those that it ends.
func (a Answer) Split(list Restrictions) (standing, ended Restrictions) {
	for _, r := range list {
		if paths, stands := a.Apply(r.Paths); stands {
			standing = append(standing, With(r, paths))
		} else {
			ended = append(ended, r)
		}
	}
	return standing, ended
}
