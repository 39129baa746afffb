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

// listCarried repeats the listed denials for whatever has left their places here, as its move would have if they had
// been known. ended are the memberships and parents that clients have ended.
func (l *lister) listCarried(ctx context.Context, takers map[string][]string, ended []keys.Fact) error {
	// around leads from a name to those whose denials reached it in the backup or in the old cluster.
	denials, around, left := map[string][]restriction{}, map[string][]string{}, map[string][]string{}
	for _, r := range l.list {
		if r.Key == nil {
			continue
		}
		switch fact, err := keys.ParseFact(r.Key, r.Value); {
		case err != nil:
		case r.Kind == kindRestrict && isDenial(fact):
			if denials[fact.Name()] = append(denials[fact.Name()], r); fact.Relation == keys.Blocked {
				denials[string(fact.Target)] = append(denials[string(fact.Target)], r)
			}
		case r.Kind == kindWallsOnly || r.Kind == kindRelink:
			around[fact.Name()] = append(around[fact.Name()], container(fact))
		}
	}
	if len(denials) == 0 {
		return nil
	}
	for _, doc := range l.movedTwice {
		for _, lost := range doc.lost {
			around["doc:"+doc.id] = append(around["doc:"+doc.id], "doc:"+lost.id)
		}
		if doc.isReplacedThere && len(doc.lost) > 0 {
			delete(denials, "doc:"+doc.id)
		}
	}
	for _, link := range ended {
		around[link.Name()], left[link.Name()] = append(around[link.Name()], container(link)), append(left[link.Name()], container(link))
	}
	for _, from := range slices.Sorted(maps.Keys(takers)) {
		for _, to := range reachable(from, takers)[1:] {
			left["doc:"+to] = append(left["doc:"+to], "doc:"+from)
		}
	}
	if err := l.addContainers(ctx, around, slices.Concat(slices.Collect(maps.Values(left))...)); err != nil {
		return err
	}
	for _, leaver := range slices.Sorted(maps.Keys(left)) {
		for _, place := range left[leaver] {
			for _, name := range reachable(place, around) {
				l.listDenialsFor(leaver, denials[name])
			}
		}
	}
	return nil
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
			req = &wire.GetRequest{Keys: [][]byte{keys.FactKey(name, keys.Parent, "")}}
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
