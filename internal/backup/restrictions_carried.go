package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// isDenial reports whether a fact keeps people from an object whatever grants it, so that a copy of it does too.
func isDenial(f keys.Fact) bool {
	return f.Restricts() && (f.Relation == keys.Blocked || f.Relation == keys.Level || f.Relation == keys.Requires)
}

// container returns the folder or group that a parent or a membership puts its owner in.
func container(link keys.Fact) string {
	if link.Relation == keys.Parent {
		return anyFolder + string(link.Target)
	}
	return string(link.Target)
}

// A carrier gives what has moved here the restrictions that its move would have kept, if they had been known.
type carrier struct {
	*lister
	// denials and exclusions have those that the old cluster has made, by the names that they bear on.
	denials    map[string][]restriction
	exclusions map[string][]keys.Fact
	// around leads from a name to those whose restrictions reached it in the backup or in the old cluster.
	around map[string][]string
	// left has the places that each thing has left here.
	left map[string][]string
	// entered has the folders into which the old cluster has put something.
	entered map[string]bool
	// parents caches our records of them, by their objects.
	parents map[string]*wire.Op
}

// listCarried takes the memberships and parents that clients have ended.
func (l *lister) listCarried(ctx context.Context, takers map[string][]string, ended []keys.Fact) error {
	c := &carrier{
		lister: l, denials: map[string][]restriction{}, exclusions: map[string][]keys.Fact{},
		around: map[string][]string{}, left: map[string][]string{}, entered: map[string]bool{}, parents: map[string]*wire.Op{},
	}
	if c.readList(); len(c.denials)+len(c.exclusions)+len(c.entered) == 0 {
		return nil
	}
	c.noteMoves(takers, ended)
	if err := l.addContainers(ctx, c.around, slices.Concat(slices.Collect(maps.Values(c.left))...)); err != nil {
		return err
	}
	if err := c.listOwnExclusions(ctx); err != nil {
		return err
	}
	for _, leaver := range slices.Sorted(maps.Keys(c.left)) {
		for _, place := range c.left[leaver] {
			if err := c.listFor(ctx, leaver, place); err != nil {
				return err
			}
		}
	}
	return nil
}

// readList finds the old cluster's restrictions. Those that clients have repeated are in no line, but may have come after a move.
func (c *carrier) readList() {
	listed := map[string]bool{}
	for _, r := range c.list {
		if r.Key == nil {
			continue
		}
		listed[string(r.Key)] = true
		switch fact, err := keys.ParseFact(r.Key, r.Value); {
		case err != nil:
		case r.Kind == kindRestrict:
			c.note(r.Key, r.Value)
		case r.Kind == kindWallsOnly || r.Kind == kindRelink:
			if c.around[fact.Name()] = append(c.around[fact.Name()], container(fact)); fact.Relation == keys.Parent {
				c.entered[container(fact)] = true
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.theirChanges)) {
		d, edits := c.theirChanges[key], c.edits[token.Permissions]
		switch factKey := keys.Name(d.key); {
		case d.theirs == nil:
		case keys.BucketOf(d.key) == keys.Pinned:
			_, wasRevoked := permissions.ExclusionOf(d.key, d.base.GetValue())
			if !wasRevoked && (listed[key] || listed[string(factKey)] || edits.isClosedByHand(factKey)) {
				c.note(d.key, d.theirs.Value)
			}
		case edits.clients[key] && !listed[key] && isStricter(pair{key: d.key, ours: d.base, theirs: d.theirs}):
			c.note(d.key, d.theirs.Value)
		}
	}
}

func (c *carrier) note(key, value []byte) {
	if fact, ok := permissions.ExclusionOf(key, value); ok {
		c.exclusions[fact.Name()] = append(c.exclusions[fact.Name()], fact)
	} else if fact, err := keys.ParseFact(key, value); err == nil && isDenial(fact) {
		r := restriction{Key: key, Value: value}
		if c.denials[fact.Name()] = append(c.denials[fact.Name()], r); fact.Relation == keys.Blocked {
			c.denials[string(fact.Target)] = append(c.denials[string(fact.Target)], r)
		}
	}
}

func (c *carrier) noteMoves(takers map[string][]string, ended []keys.Fact) {
	for _, doc := range c.movedTwice {
		for _, lost := range doc.lost {
			c.around["doc:"+doc.id] = append(c.around["doc:"+doc.id], "doc:"+lost.id)
		}
		if doc.isReplacedThere && len(doc.lost) > 0 {
			delete(c.denials, "doc:"+doc.id)
			delete(c.exclusions, "doc:"+doc.id)
		}
	}
	for _, link := range ended {
		name := link.Name()
		c.around[name], c.left[name] = append(c.around[name], container(link)), append(c.left[name], container(link))
	}
	for _, from := range slices.Sorted(maps.Keys(takers)) {
		for _, to := range reachable(from, takers)[1:] {
			c.left["doc:"+to] = append(c.left["doc:"+to], "doc:"+from)
		}
	}
}

// listFor lists what something keeps of one place that it has left.
func (c *carrier) listFor(ctx context.Context, leaver, place string) error {
	var exclusions []keys.Fact
	for _, name := range reachable(place, c.around) {
		c.listDenialsFor(leaver, c.denials[name])
		exclusions = append(exclusions, c.exclusions[name]...)
	}
	if !isObject(leaver) {
		return nil
	}
	older, err := c.restrictionsEntered(ctx, place)
	if err != nil {
		return err
	}
	for _, r := range older {
		if fact, ok := permissions.ExclusionOf(r.Key, r.Value); ok {
			exclusions = append(exclusions, fact)
		} else if fact, err := keys.ParseFact(r.Key, r.Value); err == nil && isDenial(fact) {
			c.listDenialsFor(leaver, []restriction{r})
		}
	}
	return c.listExclusionsFor(ctx, leaver, place, exclusions)
}

// restrictionsEntered returns the facts and pins of the folders that only the old cluster has put a place in.
// They are new to what has left that place, however old they are.
func (c *carrier) restrictionsEntered(ctx context.Context, place string) (found []restriction, _ error) {
	above := reachable(place, c.around)
	if !slices.ContainsFunc(above[1:], func(name string) bool { return c.entered[name] }) {
		return nil, nil
	}
	before, err := c.pathOf(ctx, place, c.edits[token.Permissions].base)
	if err != nil {
		return nil, err
	}
	theirs, err := c.pathOf(ctx, place, c.theirRecord)
	req := &wire.GetRequest{}
	for _, name := range theirs {
		if !slices.Contains(before, name) {
			req.Prefixes = append(req.Prefixes, keys.FactPrefix(name), keys.PinKey(keys.FactPrefix(name)))
		}
	}
	if err != nil || len(req.Prefixes) == 0 {
		return nil, err
	}
	ours, err := c.Read(ctx, token.Permissions, req)
	for _, key := range slices.Sorted(maps.Keys(ours.Values)) {
		if record := c.theirRecord(pair{key: []byte(key), ours: &wire.Op{Value: ours.Values[key]}}); record != nil {
			found = append(found, restriction{Key: []byte(key), Value: record.Value})
		}
	}
	return found, err
}

func isObject(name string) bool {
	return strings.HasPrefix(name, "doc:") || strings.HasPrefix(name, anyFolder)
}

func (l *lister) listDenialsFor(leaver string, denials []restriction) {
	for _, r := range denials {
		fact, _ := keys.ParseFact(r.Key, nil) // the key has been parsed before
		key := keys.FactKey(fact.Name(), fact.Relation, leaver)
		if isObject(leaver) {
			key = keys.FactKey(leaver, fact.Relation, string(fact.Target))
		}
		l.addFact(kindRestrict, key, r.Value)
	}
}

// addContainers adds the links that lead on from some names, and that are as in the backup.
func (l *lister) addContainers(ctx context.Context, around map[string][]string, names []string) error {
	for seen := map[string]bool{}; len(names) > 0; names = names[1:] {
		name := names[0]
		if seen[name] {
			continue
		}
		seen[name] = true
		req := &wire.GetRequest{Prefixes: [][]byte{keys.FactKey(name, keys.MemberOf, "")}}
		if isObject(name) {
			req = &wire.GetRequest{Keys: [][]byte{parentKey(name)}}
		}
		found, err := l.Read(ctx, token.Permissions, req)
		if err != nil {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(found.Values)) {
			link, err := keys.ParseFact([]byte(key), found.Values[key])
			if err != nil {
				return err
			}
			base := l.edits[token.Permissions].base(pair{key: []byte(key), ours: &wire.Op{Value: found.Values[key]}})
			if was, _ := keys.ParseFact([]byte(key), base.GetValue()); base != nil && bytes.Equal(was.Target, link.Target) {
				around[name] = append(around[name], container(link))
			}
		}
		names = append(names, around[name]...)
	}
	return nil
}
