package permissions

import (
	"bytes"
	"maps"
	"math"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// Under protocol 7 a text remembered the folders that it had left, its origins, and each of its moves was judged by them.
// Each origin becomes a departure that also admits the viewers of the present place. So nobody gains or loses by the
// upgrade, and the next move lets in nobody whom an origin would have kept out. The walls that were kept stay as they are.

// originsAtOnce keeps a step to a fraction of a second.
const originsAtOnce = 2000

var originKeys = keys.Derived.Key(originPrefix)

func hasOrigins(view *state.View) (bool, error) {
	if view.Position.ProtocolInForce() < wire.RulesProtocol {
		return false, nil
	}
	first, _, err := view.Scan(keys.NewSet(keys.Derived), originKeys, 1)
	return len(first) > 0 && bytes.HasPrefix(first[0].Key, originKeys), err
}

// upgradeOrigins takes a step if any is left, and reports whether one was.
func upgradeOrigins(k *records) bool {
	if k.tx.Protocol() < wire.RulesProtocol || !k.hasPrefix(originKeys) {
		return false
	}
	w := &writer{records: k, req: &picketv1.WritePermissionsRequest{}, tree: newTree(k), groups: map[string][]string{}}
	w.walls, w.departures = openIndexes(k), newDepartureWriter(w)
	w.departures.convertOrigins(originsAtOnce)
	return true
}

// convertOriginsFor comes before a request. Nothing may move while it has an origin, which would then admit the new place's viewers.
func (d *departureWriter) convertOriginsFor(movesAny bool) {
	if !movesAny {
		return
	}
	if d.w.hasPrefix(originKeys) {
		d.convertOriginsNow()
	}
	d.traceMovers()
}

func (d *departureWriter) convertOriginsNow() {
	most := originsAtOnce
	if slices.ContainsFunc(upgradeWaitsFor, d.w.has) { // the leader takes no steps meanwhile
		most = math.MaxInt
	}
	if !d.convertOrigins(most) {
		d.w.fail(refusal.Unavailable(refusal.CatchingUp, "nothing was done, since the upgrade is still converting earlier moves: send it again"))
	}
}

// convertOrigins converts those of some objects, and reports whether that was all.
func (d *departureWriter) convertOrigins(most int) (isDone bool) {
	w := d.w
	var objects []string
	w.scan(originKeys, func(key, _ []byte) {
		if object, _, ok := parseIndexKey(originPrefix, key); ok && len(objects) <= most {
			objects = append(objects, object)
		}
	})
	isDone = len(objects) <= most
	objects = slices.Compact(objects[:min(len(objects), most)])
	c := &converter{freezer: newFreezer(d.frozenStore, w.tx, w)}
	var due []dueDeparture
	for _, object := range objects {
		due = append(due, dueTo(object, c.convert(object, map[string]bool{}))...)
	}
	for _, one := range due {
		if w.isWithheld(one.object) {
			d.setWaiting(one.object, append(d.waitingAt(one.object), one.draft))
		} else {
			d.give(one.object, one.draft)
		}
	}
	for _, object := range objects {
		w.forgetOrigins(object, w.originsOf(object)...)
	}
	d.pruneIndex()
	w.fail(c.view.err)
	return isDone
}

type converter struct {
	*freezer
	// then has the names of a folder's exclusions and viewers without its later newcomers.
	exclusionsThen map[leftFolder][]exclusions
	viewersThen    map[leftFolder]string
}

// convert returns the departures for an object's origins, and for those of the folders that it lay in there.
func (c *converter) convert(object string, seen map[string]bool) (drafts []*wire.DraftDeparture) {
	if seen[object] {
		return nil
	}
	seen[object] = true
	w, now := c.view, c.pathOf(object)
	if w.isWithheld(object) { // its folder's viewers don't read it
		now = now[:1]
	}
	for _, origin := range w.originsOf(object) {
		left := w.departureOf(object, origin)
		path := w.pathOf(left, w.tree.folder(folderID(origin)))
		admitted := c.viewersOf(now[:c.endOfStretch(now, 0)], scope{})
		if left == nil { // it was judged as it is now
			for _, name := range path {
				left = append(left, leftFolder{Name: name, Newcomers: math.MaxInt})
			}
		}
		found := slices.Concat(c.freezeAsLeft(object, left), c.inherit(slices.Concat([]string{object}, path), scope{}, new([]string)))
		for _, name := range path {
			found = append(found, c.convert(name, seen)...)
		}
		for _, draft := range found {
			draft.Departure.Viewers = nameSet(draft.Departure.Viewers, admitted)
		}
		questions, _ := w.doubtAbout(object, origin)
		drafts = append(drafts, underQuestions(found, questions)...)
	}
	return drafts
}

func (c *converter) freezeAsLeft(object string, left departure) (drafts []*wire.DraftDeparture) {
	var viewers, sure []string
	for _, f := range left {
		viewers = append(viewers, memo(&c.viewersThen, f, func() string {
			return c.putViewers(maps.Clone(c.view.asAt(left, f.Name, c.view.ownViewers(f.Name)).until))
		}))
	}
	add := func(e exclusions, names ...string) {
		departure := &wire.Departure{Exclusions: names, Viewers: nameSet(viewers), Epoch: c.epoch()}
		drafts = append(drafts, &wire.DraftDeparture{Departure: departure, Paths: e.paths, Giver: e.holder})
	}
	for _, f := range left {
		for _, e := range memo(&c.exclusionsThen, f, func() []exclusions { return c.withoutNewcomers(f) }) {
			if e.paths == nil {
				sure = append(sure, e.name)
			} else {
				add(e, e.name)
			}
		}
	}
	if len(sure) > 0 {
		add(exclusions{holder: object}, sure...)
	}
	return drafts
}

func (c *converter) withoutNewcomers(f leftFolder) (all []exclusions) {
	then := c.view.asAt(departure{f}, f.Name, c.view.exclusionsOf(f.Name)).until
	for _, e := range c.readExclusions(f.Name, scope{}) {
		rules := c.layers(e.name).Flat()
		rules.Rules = slices.DeleteFunc(rules.Rules, func(rule *wire.FrozenRule) bool {
			_, wasThere := then[rule.Principal]
			return !wasThere && rule.Principal != keys.Everyone
		})
		if e.name = c.putRules(rules); e.name != "" {
			all = append(all, e)
		}
	}
	return all
}
