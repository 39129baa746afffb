package permissions_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
)

// The twins here are for the facts that have a value. Each keeps a ledger of what every source has said, and knows
// nothing of pins. It says how far the store may go, and where nobody has a claim against a source, that it obeys.

var twinFeeds = []string{"hr", "legal", "vetting"}

// histories runs seeded histories of one row's slot. begin returns the twin, which sees each action and its effect.
func histories(t *testing.T, next func(*rand.Rand) action, begin func() func(a action, was, is rules.Rule) string) {
	for seed := range uint64(300) {
		f, r, judge := newFixture(t), rand.New(rand.NewPCG(seed, 11)), begin()
		var log []string
		var was rules.Rule
		for range 25 {
			a := next(r)
			require.NoError(t, f.act(a))
			is, _ := f.state().Get(a.row)
			log = append(log, fmt.Sprintf("%s %s %s, in doubt %t: now %q from %s", a.by, a.verb, a.row, a.inDoubt, is, is.Source))
			require.Empty(t, judge(a, was, is), "seed %d:\n%s", seed, strings.Join(log, "\n"))
			was = is
		}
	}
}

func sourcesOf(r rules.Rule) []string { return strings.Split(r.Source, ",") }

func feedAction(r *rand.Rand, row rules.Rule) action {
	return action{row: row, by: pick(r, twinFeeds...), verb: pick(r, "has", "has", "lacks"), inDoubt: r.IntN(3) == 0, mayLift: true}
}

func parentAction(r *rand.Rand) action {
	row := rules.Rule{Object: "doc:1", Relation: rules.Parent, Subject: pick(r, "folder:share", "folder:legal", "folder:open")}
	switch r.IntN(6) {
	case 0:
		return action{row: row, by: hand, verb: "has", mayLift: true}
	case 1, 2:
		row.Subject = "folder:share"
		return action{row: row, by: keys.FolderSource, verb: "has", inDoubt: true}
	}
	return feedAction(r, row)
}

func TestNoSourceMovesWhatAnotherHasPlaced(t *testing.T) {
	histories(t, parentAction, func() func(a action, was, is rules.Rule) string {
		// placers has those whose word for the present or last folder stands, and overruled those that a person went against.
		placers, overruled, place := set{}, set{}, ""
		return func(a action, was, is rules.Rule) string {
			others, moved := placers.without(a.by), is.Subject != was.Subject && is.Subject != ""
			switch {
			case a.by == hand && moved:
				for _, source := range sourcesOf(was) {
					overruled[source] = true
				}
				placers, place = set{hand: true}, is.Subject
			case a.by == hand:
				if len(placers) == 0 {
					placers[hand] = true
				}
			case moved && overruled[a.by]:
				return "a person's move is undone"
			case moved && len(others) > 0 && is.Subject != place:
				return fmt.Sprint("it was placed by ", others)
			case a.verb == "lacks" && a.inDoubt:
			case a.verb == "lacks":
				delete(placers, a.by)
				delete(overruled, a.by)
			case is.Subject == a.row.Subject && slices.Contains(sourcesOf(is), a.by):
				if place = is.Subject; a.by != keys.FolderSource {
					placers[a.by] = true
					delete(placers, hand)
					overruled[a.by] = overruled[a.by] && a.inDoubt
				}
			case placers[hand]:
				overruled[a.by] = true
			case len(others) == 0 && len(overruled) == 0:
				return "nobody has a claim against it"
			case slices.Contains(sourcesOf(was), a.by) && !slices.Contains(sourcesOf(is), a.by):
				delete(placers, a.by) // it wants the document elsewhere now
			}
			return ""
		}
	})
}

func TestLiftingOneFeedsLevelLeavesTheOthers(t *testing.T) {
	next := func(r *rand.Rand) action {
		a := feedAction(r, rules.Rule{Object: "doc:1", Relation: rules.Level, Value: uint8(1 + r.IntN(4))})
		if n := r.IntN(6); n == 0 {
			a.by, a.verb = hand, "has"
		} else if n < 3 {
			a.verb = "lifts"
		}
		return a
	}
	histories(t, next, func() func(a action, was, is rules.Rule) string {
		levels := map[string]uint8{}
		return func(a action, was, is rules.Rule) string {
			switch {
			case a.by == hand && a.row.Value < was.Value:
				levels = map[string]uint8{hand: a.row.Value}
			case a.verb == "has" && a.row.Value >= was.Value, a.verb == "has" && !slices.Contains(sourcesOf(was), a.by):
				levels[a.by] = max(levels[a.by], a.row.Value)
			case a.verb == "lifts" && is.Value < was.Value: // that ends the level which was listed, whoever had it
				delete(levels, a.by)
				maps.DeleteFunc(levels, func(_ string, level uint8) bool { return level == was.Value })
			case a.verb == "lacks" && slices.Contains(sourcesOf(was), a.by) && !slices.Contains(sourcesOf(is), a.by):
				if a.inDoubt {
					return "a file in doubt gave up a claim"
				}
				delete(levels, a.by)
			}
			for source, level := range levels {
				if is.Value < level {
					return fmt.Sprint(source, " has set ", level)
				}
			}
			return ""
		}
	})
}

func TestALoweredClearanceBindsEachFeedUntilItAgrees(t *testing.T) {
	next := func(r *rand.Rand) action {
		a := feedAction(r, rules.Rule{Object: "user:a", Relation: rules.Level, Value: uint8(1 + r.IntN(4))})
		if r.IntN(5) == 0 {
			a.by, a.verb = hand, "has"
		}
		return a
	}
	histories(t, next, func() func(a action, was, is rules.Rule) string {
		// bound has the feeds that a person went against, and most the level that the person left.
		bound, most := set{}, uint8(0)
		return func(a action, was, is rules.Rule) string {
			switch {
			case a.by == hand:
				if most = a.row.Value; is.Value < was.Value {
					for _, feed := range sourcesOf(was) {
						bound[feed] = true
					}
					if was.Source != hand && is.Source == hand {
						return "lowering made it the person's grant"
					}
				}
			case bound[a.by] && is.Value > max(was.Value, most):
				return "a person's word is undone"
			case a.verb == "lacks" && was.Source == a.by && is.Value > 0:
				return "it outlives its feed"
			case !a.inDoubt && (a.verb == "lacks" || a.row.Value <= max(was.Value, most)),
				a.verb == "has" && a.row.Value < was.Value && len(bound) == 0:
				delete(bound, a.by)
			}
			return ""
		}
	})
}

func TestAHeldMoveBringsTheWallsThatItsFolderHasOrGets(t *testing.T) {
	move, nest := "doc:a,parent,folder:matter", "folder:matter,parent,folder:sealed"
	for _, nights := range [][][]string{{{move, nest}}, {{nest, move}}, {{move}, {move, nest}}} {
		f := newFixture(t, "folder:sealed,blocked,user:ana", "folder:sealed,level,3")
		f.write(&request{Source: "dms"}, "doc:a,parent,folder:claims")
		for _, rows := range nights {
			f.feed(rows...)
		}
		require.Subset(t, f.rows(), []string{"doc:a,parent,folder:claims", "doc:a,blocked,user:ana", "doc:a,level,3"}, nights)

		f.write(&request{}, "doc:a,parent,folder:claims", "-doc:a,blocked,user:ana")
		f.feed(move)
		require.NotContains(t, f.rows(), "doc:a,blocked,user:ana", "a person has said where it belongs")
	}
}

func TestAWallsOnlyRowGetsPastNoReservation(t *testing.T) {
	f := newFixture(t)
	f.feed("doc:a,parent,folder:legal")
	row := rules.Rule{Object: "doc:a", Relation: rules.Parent, Subject: "folder:legal"}
	require.NoError(t, f.act(action{row: row, verb: "lacks", by: "hr", inDoubt: true}))
	f.write(&request{Source: "dms", AllowUnknown: true}, "doc:a,parent_walls,folder:open", "doc:a,parent,folder:open")
	require.Empty(t, f.rows())
}

func TestLiftingPassesOverALevelThatAnotherFeedHasSetSince(t *testing.T) {
	f := newFixture(t)
	f.feed("doc:a,level,3")
	f.feed("doc:a,level,1")
	f.write(&request{Source: "legal"}, "doc:a,level,3")
	f.write(&request{Source: "hr", Lift: true}, "doc:a,level,1")
	require.Equal(t, []string{"doc:a,level,3"}, f.rows())
}

func TestNoGroupsNameMakesAKeptWallTemporary(t *testing.T) {
	const via = keys.HoldPrefix + "x"
	for _, last := range []string{"-folder:f,blocked," + via, "-" + via + ",member,user:dee", "-doc:a,parent,folder:f"} {
		f := newFixture(t, "doc:a,parent,folder:f", "group:conflicted,member,user:dee", "folder:f,blocked,group:conflicted")
		f.NoLift = true
		f.write(&request{}, via+",member,user:dee", "group:conflicted,member,"+via,
			"-group:conflicted,member,user:dee", "-group:conflicted,member,"+via)
		if _, err := f.try(&request{}, last); err == nil {
			require.True(t, slices.Contains(f.rows(), "folder:f,blocked,user:dee") || slices.Contains(f.rows(), "doc:a,blocked,"+via), last)
		}
	}
}
