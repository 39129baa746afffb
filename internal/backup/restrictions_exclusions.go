package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// An end, a revocation or "inherit false" closes only one route, so a copy of it protects nothing at a new place.
// The list names each such exclusion with what has moved from under it, and the store finds whom that has let in.

// listOrigins lists the folders with exclusions that something has left in the old cluster. Its next move may undo those.
func (l *lister) listOrigins(n *news) {
	for _, d := range n.under(hasPrefix(keys.Derived.Key(""))) {
		if origin, ok := permissions.ParseOrigin(d.key); ok && d.theirs != nil && d.ours == nil {
			l.add(restriction{Kind: kindOrigin, Key: d.key}, "note that %q has left %q, whose ends and revocations hold when it moves again", origin.Object, origin.Folder)
		}
	}
}

// listOwnExclusions lists those that have moved along with their holders.
func (c *carrier) listOwnExclusions(ctx context.Context) error {
	edits := c.edits[token.Permissions]
	isPlaced := func(name string) bool { return edits.clients[string(parentKey(name))] }
	if len(edits.clients) == 0 {
		return nil
	}
	for _, holder := range slices.Sorted(maps.Keys(c.exclusions)) {
		ours, err := c.pathOf(ctx, holder, func(p pair) *wire.Op { return p.ours })
		if err != nil {
			return err
		}
		theirs, err := c.pathOf(ctx, holder, c.theirRecord)
		if err != nil {
			return err
		}
		if slices.Equal(ours, theirs) || !slices.ContainsFunc(ours, isPlaced) {
			continue
		}
		for _, fact := range c.exclusions[holder] {
			if fact.Relation == keys.Viewer || fact.Relation == keys.ViewerEnd {
				c.addExclusion(restriction{Leaver: holder, Path: theirs}, fact)
			}
		}
	}
	return nil
}

// listExclusionsFor takes the folder or the old id that something has left.
func (c *carrier) listExclusionsFor(ctx context.Context, leaver, place string, exclusions []keys.Fact) error {
	if len(exclusions) == 0 {
		return nil
	}
	path, err := c.pathOf(ctx, place, c.theirRecord)
	if err != nil {
		return err
	}
	r := restriction{Leaver: leaver, Path: path}
	if strings.HasPrefix(place, anyFolder) {
		r.From = place
		if r.Path, err = c.pathOf(ctx, leaver, c.theirRecord); len(r.Path) == 1 { // the old cluster never placed it
			r.Path = append(r.Path, path...)
		}
	} else if len(path) > 1 {
		r.From = path[1]
	}
	for _, fact := range exclusions {
		c.addExclusion(r, fact)
	}
	return err
}

func (c *carrier) addExclusion(r restriction, fact keys.Fact) {
	r.Kind, r.Key = kindKeepOut, keys.FactKey(fact.Name(), fact.Relation, string(fact.Target))
	what := quoteRow(fact)
	switch fact.Relation {
	case keys.Viewer:
		what = "the revocation of " + what
	case keys.Parent:
		what = "the revoked parent of " + strconv.Quote(fact.Name())
	default:
	}
	c.add(r, "keep from %q, which has moved here, whoever %s keeps from its text", r.Leaver, what)
}

func lateMovesCommand(list []restriction) *wire.PermissionCommand {
	command := &wire.PermissionCommand{}
	for _, r := range list {
		if origin, ok := permissions.ParseOrigin(r.Key); ok {
			command.EarlierOrigins = append(command.EarlierOrigins, origin)
		} else {
			command.LateExclusions = append(command.LateExclusions, &wire.LateExclusion{Key: r.Key, Leaver: r.Leaver, From: r.From, Path: r.Path})
		}
	}
	return command
}

func parentKey(object string) []byte { return keys.FactKey(object, keys.Parent, "") }

// theirRecord returns the old cluster's record of a fact or a pin, given ours.
func (l *lister) theirRecord(p pair) *wire.Op {
	if d, isChanged := l.theirChanges[string(p.key)]; isChanged {
		return d.theirs
	}
	return l.edits[token.Permissions].base(p)
}

// pathOf returns an object and the folders that it lies in, as far as their grants pass. choose picks the history.
func (c *carrier) pathOf(ctx context.Context, object string, choose func(pair) *wire.Op) (path []string, _ error) {
	for !slices.Contains(path, object) {
		path = append(path, object)
		key := parentKey(object)
		if _, isKnown := c.parents[object]; !isKnown {
			ours, err := readEach(ctx, c, token.Permissions, [][]byte{key}, bytes.Clone)
			if err != nil {
				return nil, err
			}
			c.parents[object] = ours[0]
		}
		link, _ := keys.ParseFact(key, choose(pair{key: key, ours: c.parents[object]}).GetValue()) // the key is well formed
		if len(link.Target) == 0 || link.WallsOnly {
			break
		}
		object = container(link)
	}
	return path, nil
}
