package questions

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// factsByObject has the facts of some documents, and of all the folders above them.
type factsByObject map[string][]keys.Fact

func (s Service) readChains(ctx context.Context, objects []string) (factsByObject, error) {
	facts, isWanted := factsByObject{}, map[string]bool{}
	for wanted := distinct(objects); len(wanted) > 0; {
		req := &wire.GetRequest{}
		for _, object := range wanted[:min(len(wanted), validate.MaxItems/10)] {
			req.Prefixes = append(req.Prefixes, keys.FactPrefix(object))
		}
		wanted = wanted[len(req.Prefixes):]
		found, err := s.Backend.Get(ctx, token.Permissions, req)
		if err != nil {
			return nil, err
		}
		for _, op := range found {
			fact, err := keys.ParseFact(op.Key, op.Value)
			if err != nil {
				return nil, err
			}
			facts[fact.Name()] = append(facts[fact.Name()], fact)
			if folder := "folder:" + string(fact.Target); fact.Relation == keys.Parent && !isWanted[folder] {
				isWanted[folder], wanted = true, append(wanted, folder)
			}
		}
	}
	return facts, nil
}

// A chain is the rules of a document and its folders, by the principals that they name. It only describes a question,
// and decides no read.
type chain struct {
	// viewers has the end of each.
	viewers           map[string]int64
	blocked, required map[string]bool
	level             uint8
}

func (all factsByObject) chainOf(object string) chain {
	c := chain{viewers: map[string]int64{}, blocked: map[string]bool{}, required: map[string]bool{}}
	// The facts are of several revisions, so they may have a circle.
	for grants, seen := true, map[string]bool{}; !seen[object]; {
		seen[object] = true
		var viewers []string
		ends, inherits := map[string]int64{}, true
		for _, f := range all[object] {
			switch target := string(f.Target); f.Relation {
			case keys.Viewer:
				viewers = append(viewers, target)
			case keys.ViewerEnd:
				ends[target] = f.Until
			case keys.Blocked:
				c.blocked[target] = true
			case keys.Requires:
				c.required[target] = true
			case keys.Level:
				c.level = max(c.level, f.Level())
			case keys.NoInherit:
				inherits = false
			case keys.Parent:
				object, inherits = "folder:"+target, inherits && !f.WallsOnly
			default:
			}
		}
		for _, viewer := range viewers {
			if grants {
				c.viewers[viewer] = max(c.viewers[viewer], cmp.Or(ends[viewer], math.MaxInt64))
			}
		}
		grants = grants && inherits
	}
	return c
}

// closesBeyond returns the rules by which a chain may keep out somebody whom another admits.
func (c chain) closesBeyond(other chain) (found []entry) {
	if len(other.viewers) == 0 {
		return nil
	}
	add := func(kind wire.Restriction_Kind, relation keys.Relation, principal string, number int64) {
		found = append(found, entry{Restriction: &wire.Restriction{Kind: kind, Number: number}, relation: relation, principal: principal})
	}
	for _, viewer := range slices.Sorted(maps.Keys(other.viewers)) {
		switch until, isViewer := c.viewers[viewer]; {
		case other.blocked[viewer]:
		case !isViewer:
			add(wire.Restriction_KIND_REVOCATION, keys.Viewer, viewer, 0)
		case until < other.viewers[viewer]:
			add(wire.Restriction_KIND_LIMIT, keys.ViewerEnd, viewer, until)
		}
	}
	for _, principal := range slices.Sorted(maps.Keys(c.blocked)) {
		if !other.blocked[principal] {
			add(wire.Restriction_KIND_WALL, keys.Blocked, principal, 0)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(c.required)) {
		if !other.required[group] {
			add(wire.Restriction_KIND_LIMIT, keys.Requires, group, 0)
		}
	}
	if c.level > other.level {
		add(wire.Restriction_KIND_LEVEL, keys.Level, "", int64(c.level))
	}
	return found
}
