package permissions_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
)

// The twin is the table in doc.go, for grants, walls and suspensions. It keeps every row in one map.

const hand = "hand"

type set map[string]bool

func (s set) without(names ...string) set {
	rest := maps.Clone(s)
	maps.DeleteFunc(rest, func(name string, _ bool) bool { return slices.Contains(names, name) })
	return rest
}

// A cell is one row's state. The row is in force while it has a source.
type cell struct {
	sources, agreed, keptFrom set
	// reopened says that a feed has granted the row again, so that it is closed only to those that were waiting.
	closed, reopened bool
	// deferred has, by source, why its edit waits. "unsent" is for a feed that only had the row when it was closed.
	// dropped has those of them whose last word was that they don't have it.
	dropped  set
	deferred map[string]string
}

func newCell(sources ...string) cell {
	c := cell{sources: set{}, agreed: set{}, keptFrom: set{}, dropped: set{}, deferred: map[string]string{}}
	for _, source := range sources {
		c.sources[source] = true
	}
	return c
}

type action struct {
	row  rules.Rule
	verb string // has, lacks, removes or lifts
	by   string
	// inDoubt is keep_pins.
	inDoubt, mayLift bool
	// complete is the request's. No time passes here, so without it a missing row ends no pin.
	complete bool
}

type twin map[rules.Rule]*cell

func (t twin) cell(row rules.Rule) *cell {
	if t[row] == nil {
		t[row] = new(newCell())
	}
	return t[row]
}

func (c *cell) isClosedTo(a action) bool {
	if c.reopened {
		return c.deferred[a.by] != ""
	}
	return c.closed && a.by != hand && (a.inDoubt || !c.agreed[a.by])
}

func (c *cell) agree(a action) {
	if !a.inDoubt || !c.isClosedTo(a) {
		delete(c.deferred, a.by)
		c.agreed[a.by] = c.closed
	}
	if c.reopened && len(c.deferred) == 0 {
		c.closed, c.reopened = false, false
	}
}

// drop is for a feed that lacks or removes the row.
func (c *cell) drop(a action) {
	switch {
	case !c.isClosedTo(a), a.complete && !a.inDoubt:
		c.agree(a)
	case c.deferred[a.by] != "" || !a.inDoubt:
		c.deferred[a.by], c.dropped[a.by] = "unsent", true
	}
}

func (c *cell) grant(a action) {
	maps.DeleteFunc(c.dropped, func(feed string, _ bool) bool { return c.deferred[feed] == "" || feed == a.by && a.verb == "has" })
	switch granted := len(c.sources) > 0; {
	case a.verb == "lifts":
		if c.deferred[a.by] == "pinned" {
			*c = newCell(append(slices.Collect(maps.Keys(c.sources)), a.by)...)
		}
	case a.verb == "has" && c.isClosedTo(a):
		c.deferred[a.by] = "pinned"
	case a.verb == "has" && a.by == hand && len(c.deferred) > 0:
		maps.DeleteFunc(c.deferred, func(feed, _ string) bool { return c.dropped[feed] })
		if *c = newCell(slices.Concat(slices.Collect(maps.Keys(c.sources)), slices.Collect(maps.Keys(c.deferred)))...); len(c.sources) == 0 {
			c.sources[hand] = true
		}
	case a.verb == "has" && granted:
		if a.by != hand && !c.sources[a.by] {
			c.sources = c.sources.without(hand)
			c.sources[a.by] = true
		}
	case a.verb == "has":
		maps.DeleteFunc(c.deferred, func(feed, _ string) bool { return c.agreed[feed] })
		if c.sources[a.by], c.reopened = true, true; len(c.deferred) == 0 {
			*c = newCell(a.by)
		}
	case a.verb == "lacks":
		if c.deferred[a.by] != "" {
			c.drop(a)
		}
		delete(c.sources, a.by)
	default:
		wasClosedToIt := c.isClosedTo(a)
		a.inDoubt = a.inDoubt && c.closed
		if others := c.sources.without(a.by, hand); a.by == hand || len(others) > 0 {
			c.closed, c.reopened, c.agreed = true, false, set{}
			for _, feed := range slices.Concat(slices.Collect(maps.Keys(c.deferred)), slices.Collect(maps.Keys(others))) {
				c.deferred[feed] = "unsent"
			}
		}
		if wasClosedToIt {
			c.drop(a)
		} else {
			c.agree(a)
		}
		c.sources = set{}
	}
}

func (c *cell) restriction(a action) {
	switch own := c.sources[a.by]; {
	case a.verb == "has":
		c.sources[a.by] = true
		clear(c.deferred)
	case len(c.sources) == 0:
	case a.verb == "lifts":
		if c.deferred[a.by] != "" {
			*c = newCell()
		}
	case a.verb == "removes" && (a.by == hand || a.mayLift && len(c.sources.without(a.by)) == 0):
		*c = newCell()
	case a.verb == "removes":
		c.deferred[a.by] = "pinned"
	case own && len(c.sources) == 1:
		c.deferred[a.by] = "missing"
	case own && len(c.sources.without(a.by, hand, "kept")) == 0:
		c.deferred[a.by] = "pinned"
	case own && a.inDoubt:
	case !own && c.deferred[a.by] != "" && (c.deferred[a.by] == "kept" || len(c.sources.without("kept")) == 0):
		c.deferred[a.by] = "kept"
	default:
		delete(c.sources, a.by)
		delete(c.deferred, a.by)
	}
}

// apply reports whether the action is allowed.
func (t twin) apply(a action) bool {
	c := t.cell(a.row)
	had := len(c.sources) > 0
	switch {
	case !a.mayLift && (a.verb == "lifts" || a.row.Restricts() && had && a.verb == "removes" && a.by == hand):
		return false
	case a.row.Restricts():
		c.restriction(a)
	default:
		c.grant(a)
	}
	if has := len(c.sources) > 0; a.row.Relation == rules.Member && has != had {
		t.followMember(a, has)
	}
	return true
}

// followMember gives a leaver the group's walls, and takes them from one who is back.
func (t twin) followMember(a action, joined bool) {
	for _, doc := range twinDocs {
		group := a.row.Object
		wall := t.cell(rules.Rule{Object: doc, Relation: rules.Blocked, Subject: a.row.Subject})
		walled := func(group string) bool {
			return len(t.cell(rules.Rule{Object: doc, Relation: rules.Blocked, Subject: group}).sources) > 0
		}
		switch {
		case joined && wall.sources["kept"]:
			maps.DeleteFunc(wall.keptFrom, func(origin string, _ bool) bool {
				return walled(origin) && len(t.cell(rules.Rule{Object: origin, Subject: a.row.Subject}).sources) > 0
			})
			if len(wall.keptFrom) == 0 {
				delete(wall.sources, "kept")
			}
			if len(wall.sources) == 0 {
				*wall = newCell()
			}
		case !joined && walled(group) && (a.by != hand || !a.mayLift):
			if len(wall.sources) == 0 {
				wall.deferred[a.by] = "kept"
			}
			wall.sources["kept"], wall.keptFrom[group] = true, true
		}
	}
}

func (t twin) describe() (lines []string) {
	for row, c := range t {
		if len(c.sources) > 0 {
			lines = append(lines, fmt.Sprint(row, " from ", strings.Join(slices.Sorted(maps.Keys(c.sources)), ",")))
		}
		for source, why := range c.deferred {
			lines = append(lines, fmt.Sprint(row, " waits for ", source, ", listed: ", why != "unsent"))
		}
	}
	slices.Sort(lines)
	return lines
}

func (f fixture) state() *rules.State {
	page, err := f.ListPermissions(f.t.Context(), &picketv1.ListPermissionsRequest{WithSources: true})
	require.NoError(f.t, err)
	state := &rules.State{}
	require.NoError(f.t, state.AddPage(page))
	return state
}

func (f fixture) describe() (lines []string) {
	state := f.state()
	for row := range state.All() {
		lines = append(lines, fmt.Sprint(row, " from ", row.Source))
	}
	for _, wish := range state.Wishes {
		lines = append(lines, fmt.Sprint(wish.Rule, " waits for ", wish.Source, ", listed: ", wish.Reason != 0))
	}
	slices.Sort(lines)
	return lines
}

func (f fixture) act(a action) error {
	removes := a.verb == "lacks" || a.verb == "removes" || a.verb == "lifts" && a.row.Restricts()
	f.NoLift = !a.mayLift
	_, err := f.WritePermissions(f.t.Context(), &request{
		Changes: []*picketv1.PermissionChange{rules.Step{Rule: a.row, Remove: removes, Missing: a.verb == "lacks"}.Change()},
		Source:  a.by, AllowUnknown: true, KeepPins: a.inDoubt, Complete: a.complete, Lift: a.verb == "lifts",
	})
	return err
}

var twinDocs = []string{"doc:1", "doc:2"}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func randomAction(r *rand.Rand, row rules.Rule) action {
	a := action{row: row, by: pick(r, "hr", "legal", hand), inDoubt: r.IntN(4) == 0, mayLift: r.IntN(4) > 0}
	for a.verb == "" || a.verb == "lacks" && a.by == hand {
		a.verb = pick(r, "has", "has", "has", "lacks", "lacks", "removes", "removes", "lifts")
	}
	return a
}

func TestTheStoreFollowsItsTable(t *testing.T) {
	for seed := range uint64(100) {
		f, r, model := newFixture(t), rand.New(rand.NewPCG(seed, 3)), twin{}
		var log []string
		for range 150 {
			group := pick(r, "group:g", "group:h")
			a := randomAction(r, pick(r,
				rules.Rule{Object: group, Relation: rules.Member, Subject: "user:a"},
				rules.Rule{Object: group, Relation: rules.Member, Subject: "user:a"},
				rules.Rule{Object: "doc:1", Relation: rules.Viewer, Subject: "user:a"},
				rules.Rule{Object: pick(r, twinDocs...), Relation: rules.Blocked, Subject: group},
				rules.Rule{Object: pick(r, twinDocs...), Relation: rules.Blocked, Subject: "user:a"},
				rules.Rule{Object: "user:a", Relation: rules.Suspended, Value: 1},
			))
			a.complete = r.IntN(2) == 0
			if r.IntN(8) == 0 && a.by != hand {
				a.by = "vetting"
			}
			log = append(log, fmt.Sprintf("%+v\n", a))
			require.Equal(t, model.apply(a), f.act(a) == nil, "seed %d: %v", seed, log)
			require.Equal(t, model.describe(), f.describe(), "seed %d: %v", seed, log)
		}
	}
}
