package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// freeze queues a record for the next flush. A nil one is freed.
func (w *twin) freeze(name string, record *wire.Frozen) {
	encoded, err := record.MarshalVT()
	require.NoError(w.t, err)
	op := &wire.Op{Key: keys.FrozenKey(name), Value: encoded, Deleted: record == nil}
	w.pending = append(w.pending, op)
	w.frozen[name] = record
	if delete(w.facts, string(op.Key)); record != nil {
		w.facts[string(op.Key)] = op
	}
}

// isKeptOut judges the departures of one object by their whole records.
func (w *twin) isKeptOut(q *query, object string) bool {
	for name, record := range w.frozen {
		if d := record.GetDeparture(); d != nil && w.facts[string(keys.FactKey(object, keys.Departure, name))] != nil && w.keepsOut(q, d) {
			return true
		}
	}
	return false
}

func (w *twin) keepsOut(q *query, d *wire.Departure) bool {
	viewers := map[string]bool{}
	for _, name := range d.Viewers {
		for decided := map[string]bool{}; name != ""; name = w.frozen[name].Rules.Base {
			if w.frozen[name] == nil {
				return false
			}
			for _, rule := range w.frozen[name].Rules.Rules {
				viewers[rule.Principal] = viewers[rule.Principal] || !decided[rule.Principal] && q.Time < rule.Until
				decided[rule.Principal] = true
			}
		}
	}
	for _, name := range d.Exclusions {
		for _, rule := range w.frozen[name].GetRules().GetRules() {
			epoch, hasLeft := q.left[rule.Principal]
			isNamed := rule.Principal == keys.Everyone || slices.Contains(q.names, rule.Principal) || hasLeft && epoch >= d.Epoch
			isAdmitted := slices.ContainsFunc(q.names, func(name string) bool { return viewers[name] })
			if len(rule.Grantees) > 0 {
				isAdmitted = slices.ContainsFunc(rule.Grantees, func(then *wire.FrozenRule) bool { return q.Time < then.Until && viewers[then.Principal] })
			}
			if isNamed && !isAdmitted && !rule.Lifted && q.Time >= rule.Until {
				return true
			}
		}
	}
	return false
}

func (q *query) hasLeft(group string, epoch int64) {
	if q.left == nil {
		q.left = map[string]int64{}
	}
	q.left[group] = max(q.left[group], epoch)
	q.Principals = append(q.Principals, keys.LeaverHint(group, epoch))
}

const frozenOfAKind = 6

func (w world) someRules(most int) (rules []*wire.FrozenRule) {
	until := map[string]int64{}
	for range 1 + w.rng.IntN(most) {
		until[w.name("group:g", w.people)] = w.rng.Int64N(8)
	}
	for _, principal := range slices.Sorted(maps.Keys(until)) {
		rules = append(rules, &wire.FrozenRule{Principal: principal, Until: until[principal]})
	}
	return rules
}

func (w world) changeDeparture(object string) {
	switch n, i := w.rng.IntN(12), w.rng.IntN(frozenOfAKind); {
	case n == 0 && w.oneIn(4):
		w.freeze(fmt.Sprint("frozen:", []string{"d", "e", "v"}[w.rng.IntN(3)], i), nil)
	case n == 1:
		rules := w.someRules(3)
		for _, rule := range rules {
			if rule.Until, rule.Lifted = rule.Until/2, w.oneIn(5); w.oneIn(4) {
				rule.Grantees = w.someRules(3)
			}
		}
		if w.oneIn(6) {
			rules = append(rules, &wire.FrozenRule{Principal: keys.Everyone})
		}
		w.freeze(fmt.Sprint("frozen:e", i), &wire.Frozen{Rules: &wire.FrozenRules{Holder: "folder:old", Rules: rules}})
	case n == 2:
		viewers := &wire.FrozenRules{Rules: w.someRules(3)}
		if i > 0 && w.oneIn(2) {
			viewers.Base = w.name("frozen:v", i)
		}
		w.freeze(fmt.Sprint("frozen:v", i), &wire.Frozen{Rules: viewers})
	case n == 3:
		d := &wire.Departure{Epoch: w.rng.Int64N(3)}
		for range 1 + w.rng.IntN(2) {
			d.Exclusions = append(d.Exclusions, w.name("frozen:e", frozenOfAKind))
		}
		for range w.rng.IntN(3) {
			d.Viewers = append(d.Viewers, w.name("frozen:v", frozenOfAKind))
		}
		w.freeze(fmt.Sprint("frozen:d", i), &wire.Frozen{Departure: d})
	default:
		w.set(object, keys.Departure, fmt.Sprint("frozen:d", i), w.oneIn(3))
	}
}

// depart gives an object a departure from a folder that the temps have lost, and that one other principal viewed.
func (w *twin) depart(object, viewer string) {
	rules := func(principal string, until int64) *wire.Frozen {
		return &wire.Frozen{Rules: &wire.FrozenRules{Rules: []*wire.FrozenRule{{Principal: principal, Until: until}}}}
	}
	w.freeze("frozen:e", rules("group:temps", 0))
	w.freeze("frozen:v"+viewer, rules(viewer, never))
	w.freeze("frozen:d"+viewer, &wire.Frozen{Departure: &wire.Departure{Exclusions: []string{"frozen:e"}, Viewers: []string{"frozen:v" + viewer}}})
	w.set(object, keys.Departure, "frozen:d"+viewer, true)
}

// 2,000 documents have moved from under the temps' revocation to where all read: in one folder, in many, or one by one.
func TestAPlanLeavesOutWhatDeparturesHide(t *testing.T) {
	for name, objectOf := range map[string]func(i int) string{
		"one folder":   func(int) string { return "folder:f0" },
		"many folders": func(i int) string { return fmt.Sprint("folder:f", i%200) },
		"documents":    func(i int) string { return fmt.Sprint("doc:moved", i) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwin(t, 1, defaultTuning)
			folderOf := func(i int) string {
				if object := objectOf(i); object[0] == 'f' {
					return object[len("folder:"):]
				}
				return "public"
			}
			for i := range 2000 {
				if folder := folderOf(i); folder != "public" {
					w.set("folder:"+folder, keys.Parent, "public", true)
				}
				w.depart(objectOf(i), map[bool]string{true: "group:old", false: fmt.Sprint("user:h", i%100)}[name == "one folder"])
			}
			w.grant("folder:public", "group:all")
			w.fill("moved", 2000, folderOf)
			w.fill("open", 5, in("public"))
			w.awaitMerges()
			_, rows := w.planned(w.query(10, "group:all", "group:temps"))
			require.Equal(t, 20, rows)
			require.Equal(t, 20, w.count("group:all", "group:temps"))
			_, rows = w.planned(w.query(10, "group:all"))
			require.Equal(t, 8020, rows)
		})
	}
}

func TestAnOldIDIsNotProposed(t *testing.T) {
	w := newTwin(t, 1, small)
	w.grant("folder:f", "user:ana")
	w.fill("d", 1, in("f"))
	v := w.versions["d0"]
	v.PresentIds = []string{"new"}
	w.update(Update{"d0", v})
	require.Empty(t, w.shard.Search(w.query(10, "user:ana").ShardSearchRequest))
	v.PresentIds = nil
	w.update(Update{"d0", v})
	require.Equal(t, 4, w.count("user:ana"))
}
