package rules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The world is tiny so that rules collide often.
var (
	users   = []string{"user:a", "user:b", "user:c"}
	groups  = []string{"group:g", "group:h", "group:i", "group:j"}
	folders = []string{"folder:p", "folder:q", "folder:r"}
	docs    = []string{"doc:1", "doc:2", "doc:3"}
)

// A model is a naive permission store.
type model map[slot]Rule

func (m model) chain(object string) (chain []string) {
	for ; object != ""; object = m[slot{object, Parent, ""}].Subject {
		chain = append(chain, object)
	}
	return chain
}

// apply returns false where the store would refuse a cycle.
func (m model) apply(s Step) bool {
	switch {
	case s.Remove && s.Relation == Parent && m[s.slot()] != s.Rule:
	case s.Remove || s.isDefault():
		delete(m, s.slot())
	case s.Relation == Parent && slices.Contains(m.chain(s.Subject), s.Object):
		return false
	default:
		m[s.slot()] = s.Rule
	}
	return true
}

// modelTime is when a model is asked.
const modelTime = 2

func (m model) hasEnded(grant Rule) bool {
	end, _ := grant.end()
	until := m[end.slot()].Until
	return until != 0 && until <= modelTime
}

func (m model) principals(user string, endedToo bool) map[string]bool {
	principals := map[string]bool{user: true}
	for size := 0; size != len(principals); {
		size = len(principals)
		for _, r := range m {
			if r.Relation == Member && principals[r.Subject] && (endedToo || !m.hasEnded(r)) {
				principals[r.Object] = true
			}
		}
	}
	return principals
}

// visible has a bit for each user and document.
func (m model) visible(stored []string) (bits uint64) {
	for u, user := range users {
		principals, grantees := m.principals(user, true), m.principals(user, false)
		for d, doc := range stored {
			chain, granted, barred := m.chain(doc), false, m[slot{user, Suspended, ""}].Value != 0
			granting := chain
			if i := slices.IndexFunc(chain, func(object string) bool { return m[slot{object, Inherit, "false"}] != Rule{} }); i >= 0 {
				granting = chain[:i+1]
			}
			for _, r := range m {
				if slices.Contains(chain, r.Object) {
					granted = granted || r.Relation == Viewer && grantees[r.Subject] && slices.Contains(granting, r.Object) && !m.hasEnded(r)
					barred = barred || r.Relation == Blocked && principals[r.Subject] || r.Value > m[slot{user, Level, ""}].Value ||
						r.Relation == Requires && !grantees[r.Subject]
				}
			}
			if granted && !barred {
				bits |= 1 << (u*len(docs) + d)
			}
		}
	}
	return bits
}

func (m model) set() *Set {
	s := &Set{}
	for _, r := range slices.SortedFunc(maps.Values(m), CompareRules) {
		s.Put(r)
	}
	return s
}

// stateOf returns a store in which one feed has every rule.
func stateOf(rules *Set) *State {
	state := &State{}
	for r := range rules.All() {
		state.Put(r.withSource("feed"))
	}
	return state
}

func randomRule(r *rand.Rand) Rule {
	pick := func(lists ...[]string) string {
		all := slices.Concat(lists...)
		return all[r.IntN(len(all))]
	}
	switch n := r.IntN(30); {
	case n < 9:
		return Rule{Object: pick(groups), Relation: Member, Subject: pick(users, groups)}
	case n < 16:
		return Rule{Object: pick(folders, docs), Relation: Viewer, Subject: pick(users, groups)}
	case n < 19:
		return Rule{Object: pick(folders, docs), Relation: Blocked, Subject: pick(groups, groups, users)}
	case n < 26:
		return Rule{Object: pick(folders, docs), Relation: Parent, Subject: pick(folders)}
	case n < 29:
		return Rule{Object: pick(folders, docs, users, users), Relation: Level, Value: uint8(r.IntN(3))}
	}
	return Rule{Object: pick(users), Relation: Suspended, Value: uint8(r.IntN(2))}
}

// randomRuleOrLimit may end one of a state's grants.
func randomRuleOrLimit(r *rand.Rand, state model) Rule {
	objects := slices.Concat(folders, docs)
	switch object, all := objects[r.IntN(len(objects))], state.set().rules; r.IntN(12) {
	case 0:
		return Rule{Object: object, Relation: Requires, Subject: groups[r.IntN(len(groups))]}
	case 1:
		return Rule{Object: object, Relation: Inherit, Subject: "false"}
	case 2, 3, 4, 5:
		if len(all) == 0 {
			break
		}
		grant := all[r.IntN(len(all))]
		if end, ok := grant.end(); ok && !grant.IsHold() {
			end.Until = r.Int64N(2 * modelTime)
			return end
		}
	}
	return randomRule(r)
}

// randomGoal returns the rows of a file, and the state that they should lead to.
func randomGoal(r *rand.Rand, from model, mode Mode) (*Set, model) {
	return goalOf(r, from, mode, func(r *rand.Rand, _ model) Rule { return randomRule(r) })
}

func goalOf(r *rand.Rand, from model, mode Mode, draw func(*rand.Rand, model) Rule) (*Set, model) {
	goal, rows := model{}, model{}
	for rule := range from.set().All() {
		if mode == Keep {
			goal.apply(Step{Rule: rule})
		} else if holdOf(rule) == "" && r.IntN(4) > 0 {
			goal[rule.slot()], rows[rule.slot()] = rule, rule
		}
	}
	for range 1 + r.IntN(18) {
		if rule := draw(r, goal); goal.apply(Step{Rule: rule}) {
			rows[rule.slot()] = rule
		}
	}
	return rows.set(), goal
}

// walk applies the first steps of a plan, and returns the first broken promise.
func walk(state, goal model, stored []string, plan Plan, steps int) error {
	before, after := state.visible(stored), goal.visible(stored)
	all := slices.Concat(plan.Close, plan.Open)
	for done := 0; ; done++ {
		seen := state.visible(stored)
		if done <= len(plan.Close) && seen&^before != 0 || done >= len(plan.Close) && seen&^after != 0 {
			return fmt.Errorf("access opened after %d steps of %v", done, plan)
		}
		if done == min(steps, len(all)) {
			return nil
		}
		if !state.apply(all[done]) {
			return fmt.Errorf("%v makes a cycle", all[done])
		}
	}
}

func TestNoPrefixOfAPlanOpensWhatItsSideForbids(t *testing.T) { checkPlans(t, randomGoal) }

func TestNoPrefixOfAPlanWithLimitsOpensWhatItsSideForbids(t *testing.T) {
	checkPlans(t, func(r *rand.Rand, from model, mode Mode) (*Set, model) {
		return goalOf(r, from, mode, randomRuleOrLimit)
	})
}

// checkPlans has a store that lifts whatever it is asked to, as for an authoritative load.
func checkPlans(t *testing.T, randomGoal func(*rand.Rand, model, Mode) (*Set, model)) {
	for seed := range uint64(6000) {
		r := rand.New(rand.NewPCG(seed, 1))
		stored, mode := docs[r.IntN(2):], Mode(r.IntN(3) > 0)
		_, state := randomGoal(r, model{}, Drop)
		_, state = randomGoal(r, state, Keep)
		wanted, goal := randomGoal(r, state, mode)
		for interruptions := r.IntN(3); interruptions >= 0; interruptions-- {
			diff, err := Compare(stateOf(state.set()), wanted, "feed", mode)
			require.NoError(t, err)
			diff = diff.Authoritative()
			once := maps.Clone(state)
			for _, s := range diff.AtOnce() {
				require.True(t, once.apply(s), "seed %d", seed)
			}
			require.Equal(t, goal, once, "seed %d", seed)

			plan := diff.Plan(stored)
			steps := len(plan.Close) + len(plan.Open)
			if interruptions > 0 {
				steps = r.IntN(steps + 1)
			}
			require.NoError(t, walk(state, goal, stored, plan, steps), "seed %d", seed)
			if interruptions > 0 && r.IntN(3) == 0 { // a newer export arrives meanwhile
				mode = Drop
				wanted, goal = randomGoal(r, state, mode)
			}
		}
		require.Equal(t, goal, state, "seed %d", seed)
		again, err := Compare(stateOf(state.set()), wanted, "feed", mode)
		require.NoError(t, err)
		require.Empty(t, again.AtOnce())
	}
}

// The same order without its holds must leak, or the test above shows little.
func TestEachKindOfHoldIsNeeded(t *testing.T) {
	for _, kind := range []string{"-members", "-moves"} {
		leaks := 0
		for seed := range uint64(500) {
			r := rand.New(rand.NewPCG(seed, 2))
			_, state := randomGoal(r, model{}, Drop)
			_, state = randomGoal(r, state, Keep)
			wanted, goal := randomGoal(r, state, Drop)
			diff, err := Compare(stateOf(state.set()), wanted, "feed", Drop)
			require.NoError(t, err)
			plan := diff.Plan(docs)
			plan.Close = slices.DeleteFunc(plan.Close, func(s Step) bool { return holdOf(s.Rule) == diff.holdName+kind })
			if walk(state, goal, docs, plan, 1000) != nil {
				leaks++
			}
		}
		t.Logf("without the %s hold, %d of 500 plans leak", kind, leaks)
		require.Positive(t, leaks)
	}
}

func TestAnImportLeavesAnotherImportsHolds(t *testing.T) {
	current := mustRead(t, "doc:1,blocked,"+holdPrefix+"0123-moves\n"+holdPrefix+"0123-moves,member,user:a\n")
	diff, err := Compare(stateOf(current), mustRead(t, "doc:1,viewer,user:a\n"), "feed", Keep)
	require.NoError(t, err)
	require.True(t, diff.Unfinished())
	require.Equal(t, "[+ doc:1,viewer,user:a]", fmt.Sprint(diff.AtOnce()))
}

func TestACycleThroughStoredFoldersNamesItsLine(t *testing.T) {
	current := mustRead(t, "folder:a,parent,folder:b\n")
	wanted := mustRead(t, "doc:1,parent,folder:a\nfolder:b,parent,folder:a\n")
	_, err := Compare(stateOf(current), wanted, "feed", Keep)
	require.EqualError(t, err, `f.csv:2: "folder:b,parent,folder:a" would put folder:b inside itself`)
	_, err = Compare(stateOf(current), wanted, "feed", Drop)
	require.NoError(t, err)
}
