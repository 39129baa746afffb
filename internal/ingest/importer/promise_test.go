package importer_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
)

// The company is tiny, so that rules collide often.
var (
	users   = list("user:a", "user:b", "user:c")
	groups  = list("group:g", "group:h", "group:i")
	folders = list("folder:p", "folder:q", "folder:r")
	docs    = list("doc:1", "doc:2")
	feeds   = list("default", "hr", "legal")
)

// A table is rows by their place: the row itself, or for a parent, level or suspension its first two columns.
type table map[string]rules.Rule

func placeOf(r rules.Rule) string {
	if r.Relation >= rules.Parent {
		return r.Object + "," + r.Relation.String()
	}
	return r.String()
}

func (t table) level(object string) uint8 { return t[object+",level"].Value }

func (t table) chain(object string) (chain []string) {
	for ; object != "" && !slices.Contains(chain, object); object = t[object+",parent"].Subject {
		chain = append(chain, object)
	}
	return chain
}

// A verdict is each part of the visibility rule, for one user and document.
type verdict struct {
	granted, walled, onHold bool
	level                   uint8
}

func (t table) judge(user, doc string) (v verdict) {
	principals, chain := list(user), t.chain(doc)
	for i := 0; i < len(principals); i++ {
		for _, r := range t {
			if r.Relation == rules.Member && r.Subject == principals[i] && !slices.Contains(principals, r.Object) {
				principals = append(principals, r.Object)
			}
		}
	}
	for _, r := range t {
		if slices.Contains(chain, r.Object) {
			applies := slices.Contains(principals, r.Subject)
			v.granted = v.granted || applies && r.Relation == rules.Viewer
			v.walled = v.walled || applies && r.Relation == rules.Blocked && !r.IsHold()
			v.onHold = v.onHold || applies && r.IsHold()
			v.level = max(v.level, r.Value)
		}
	}
	return v
}

func (t table) visible() (pairs []string) {
	for _, user := range users {
		for _, doc := range docs {
			v := t.judge(user, doc)
			if v.granted && !v.walled && !v.onHold && v.level <= t.level(user) && t[user+",suspended"].Value == 0 {
				pairs = append(pairs, user+" "+doc)
			}
		}
	}
	return pairs
}

// A story is one seeded run, with a naive record of who has said what.
type story struct {
	*world
	r   *rand.Rand
	log []string
	// files holds each feed's exports, oldest first.
	files map[string][]table
	now   table
	// sayers has, by place, all who have asked for what is there since it was last empty.
	sayers map[string]map[string]bool
	// closed has the places that a person has closed, and the feeds that have since sent a file that agrees.
	closed map[string]map[string]bool
}

func (s *story) pick(lists ...[]string) string {
	all := slices.Concat(lists...)
	return all[s.r.IntN(len(all))]
}

func (s *story) rule() rules.Rule {
	switch n := s.r.IntN(30); {
	case n < 8:
		return rules.Rule{Object: s.pick(groups), Relation: rules.Member, Subject: s.pick(users, users, groups)}
	case n < 15:
		return rules.Rule{Object: s.pick(folders, docs), Relation: rules.Viewer, Subject: s.pick(users, groups)}
	case n < 18:
		return rules.Rule{Object: s.pick(folders, docs), Relation: rules.Blocked, Subject: s.pick(groups, groups, users)}
	case n < 24:
		return rules.Rule{Object: s.pick(folders, docs, docs), Relation: rules.Parent, Subject: s.pick(folders)}
	case n < 28:
		return rules.Rule{Object: s.pick(folders, docs, users, users), Relation: rules.Level, Value: uint8(s.r.IntN(3))}
	}
	return rules.Rule{Object: s.pick(users), Relation: rules.Suspended, Value: uint8(s.r.IntN(2))}
}

func (s *story) must(ok bool, format string, args ...any) {
	s.t.Helper()
	if !ok {
		s.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(s.log, "\n"))
	}
}

// look reads the store again, and returns what it held before.
func (s *story) look() (before table) {
	page, err := s.store.ListPermissions(s.t.Context(), &picketv1.ListPermissionsRequest{})
	require.NoError(s.t, err)
	before, s.now = s.now, table{}
	for _, change := range page.Permissions {
		r, err := rules.Listed(change)
		require.NoError(s.t, err)
		s.now[placeOf(r)] = r
	}
	return before
}

func (s *story) says(who string, r rules.Rule) {
	if s.sayers[placeOf(r)] == nil {
		s.sayers[placeOf(r)] = map[string]bool{}
	}
	s.sayers[placeOf(r)][who] = true
}

func (s *story) changeByHand() {
	step := rules.Step{Rule: s.rule()}
	if stored := slices.Sorted(maps.Keys(s.now)); len(stored) > 0 && s.r.IntN(2) == 0 {
		step = rules.Step{Rule: s.now[s.pick(stored)], Remove: true}
	}
	req := &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{step.Change()}, AllowUnknown: true}
	if step.IsHold() {
		return
	} else if _, err := s.store.WritePermissions(s.t.Context(), req); err != nil {
		return // a folder cycle
	}
	s.log = append(s.log, "by hand: "+step.String())
	place := placeOf(step.Rule)
	switch old := s.look()[place]; {
	case step.Restricts():
	case step.Remove, step.Relation == rules.Parent && old != step.Rule, step.Value < old.Value:
		s.closed[place] = map[string]bool{}
	case step.Relation < rules.Parent:
		delete(s.closed, place)
	}
	if step.Removes() && s.now[place] == (rules.Rule{}) {
		delete(s.sayers[place], "hand") // the feeds still have the row, should it be granted back
	} else if !step.Removes() {
		s.says("hand", step.Rule)
	}
}

// checkWrite is promise 9, for one write of a load.
func (s *story) checkWrite(feed string, file, before table) {
	for _, user := range users {
		for _, doc := range docs {
			was, is := before.judge(user, doc), s.now.judge(user, doc)
			s.must(is.walled || !was.walled, "the wall between %s and %s fell", user, doc)
			s.must(is.level >= was.level, "the level of %s fell", doc)
		}
	}
	for place, r := range before {
		if _, stays := s.now[place]; stays || r.IsHold() || r.Relation == rules.Blocked {
			continue
		}
		row, mentioned := file[place]
		if r.Relation == rules.Suspended {
			s.must(mentioned && row.Value == 0 && !s.sayers[place]["hand"], "%s was lifted", r)
		}
		s.must(s.sayers[place][feed] || mentioned && r.Relation == rules.Level, "%s was not %s's to remove", r, feed)
		delete(s.sayers, place)
	}
	for place, agreed := range s.closed {
		if was, is := before[place], s.now[place]; is.Subject != was.Subject && is.Subject != "" || is.Value > was.Value {
			s.must(agreed[feed] || is.Relation == rules.Parent && len(agreed) > 0, "%s undoes a person's change", is)
			delete(s.closed, place)
		}
	}
}

// checkDone says that a load which ran to its end did its job, or listed what it didn't do.
func (s *story) checkDone(feed string, file table, isSync bool) {
	listed := map[string]bool{}
	for _, wish := range s.held() {
		listed[placeOf(wish.Rule)] = listed[placeOf(wish.Rule)] || wish.Source == feed
	}
	for place, r := range file {
		is := s.now[place]
		s.must(!r.Restricts() || is.Value >= r.Value && is.Subject == r.Subject, "%s is not in force", r)
		s.must(is.Value == r.Value && is.Subject == r.Subject || listed[place] || r.Relation == rules.Level && r.Restricts(),
			"%s is neither applied nor listed", r)
	}
	for place, r := range s.now {
		_, mentioned := file[place]
		onlyItsOwn := len(s.sayers[place]) == 1 && s.sayers[place][feed]
		s.must(!isSync || mentioned || r.Restricts() || !onlyItsOwn, "%s has left its only feed, and stays", r)
	}
}

// export returns a feed's next file, or one that is stale or cut short.
func (s *story) export(feed string) (table, []string) {
	file := table{}
	if old := s.files[feed]; len(old) > 0 && s.r.IntN(3) == 0 {
		file = maps.Clone(old[s.r.IntN(len(old))])
	} else {
		if len(old) > 0 {
			file = maps.Clone(old[len(old)-1])
		}
		for _, place := range slices.Sorted(maps.Keys(file)) {
			if s.r.IntN(5) == 0 {
				delete(file, place)
			}
		}
		for range 1 + s.r.IntN(6) {
			if r := s.rule(); r.Relation != rules.Parent || !slices.Contains(file.chain(r.Subject), r.Object) {
				file[placeOf(r)] = r
			}
		}
		s.files[feed] = append(old, maps.Clone(file))
	}
	var rows []string
	places, cut := slices.Sorted(maps.Keys(file)), s.r.IntN(4*len(file)+1)
	for i, place := range places {
		if i > cut {
			delete(file, place)
		} else {
			rows = append(rows, file[place].String())
		}
	}
	return file, rows
}

var errInterrupted = errors.New("interrupted")

func (s *story) runLoad() {
	feed, isSync := s.pick(feeds), s.r.IntN(3) > 0
	file, rows := s.export(feed)
	if len(rows) == 0 {
		return
	}
	s.log = append(s.log, fmt.Sprint(feed, " loads, sync ", isSync, ": ", rows))
	disturbed, calm := false, s.r.IntN(2) == 0
	s.write = func(req *picketv1.WritePermissionsRequest) (resp *picketv1.WritePermissionsResponse, err error) {
		if len(req.Changes) == 0 { // the source's note
			return s.store.WritePermissions(s.t.Context(), req)
		}
		// Smaller requests show the states that a larger file would leave between two of them.
		for part := range slices.Chunk(req.Changes, []int{1, 3, 100}[s.r.IntN(3)]) {
			if !calm && s.r.IntN(3) == 0 {
				disturbed = true
				s.changeByHand()
			}
			if !calm && s.r.IntN(10) == 0 {
				return nil, errInterrupted
			}
			s.noteFile(feed, file, isSync)
			piece := &picketv1.WritePermissionsRequest{Changes: part, AllowUnknown: true, Source: req.Source, KeepPins: req.KeepPins}
			if resp, err = s.store.WritePermissions(s.t.Context(), piece); err != nil {
				return nil, err
			}
			s.log = append(s.log, fmt.Sprint("  ", part))
			s.checkWrite(feed, file, s.look())
		}
		return &picketv1.WritePermissionsResponse{Held: resp.Held}, nil
	}
	// The guards against bad files are off, so the store alone must keep the promise.
	var err error
	var asOf time.Time
	if len(s.log)%3 > 0 {
		asOf = time.Now()
	}
	if isSync {
		options := importer.SyncOptions{Source: feed, AllowUnknown: true, Complete: true, MaxRemovals: new(1000), AsOf: asOf}
		_, err = importer.Sync(s.t.Context(), s, s.file(rows...), options)
	} else {
		_, err = importer.Import(s.t.Context(), s, s.file(rows...), importer.Options{Source: feed, AllowUnknown: true, AsOf: asOf})
	}
	s.write = nil
	if err != nil {
		_, stale := errors.AsType[*age.Error](err)
		s.must(stale && asOf.IsZero() || errors.Is(err, errInterrupted) || strings.Contains(err.Error(), "inside itself"), "%v", err)
	} else if !disturbed {
		s.checkDone(feed, file, isSync)
	}
}

// runPlan applies a large load's plan one step at a time. Nobody may see more on the way than at one of its ends.
func (s *story) runPlan() {
	feed, mode := s.pick(feeds), rules.Mode(s.r.IntN(2) == 0)
	file, rows := s.export(feed)
	page, err := s.store.ListPermissions(s.t.Context(), &picketv1.ListPermissionsRequest{WithSources: true})
	require.NoError(s.t, err)
	current, wanted := &rules.State{}, &rules.Set{}
	require.NoError(s.t, current.AddPage(page))
	for _, step := range s.steps(rows...) {
		wanted.Put(step.Rule)
	}
	diff, err := rules.Compare(current, wanted, feed, mode)
	if err != nil {
		return // a folder cycle
	}
	s.log = append(s.log, fmt.Sprint(feed, " plans, sync ", mode, ": ", rows))
	plan, before, meanwhile := diff.Plan(docs), s.now.visible(), []string{}
	for _, step := range slices.Concat(plan.Close, plan.Open) {
		s.log = append(s.log, "  "+step.String())
		s.noteFile(feed, file, bool(mode))
		req := &picketv1.WritePermissionsRequest{AllowUnknown: true, Source: feed}
		req.Changes = append(req.Changes, step.Change())
		if _, err := s.store.WritePermissions(s.t.Context(), req); err != nil {
			s.must(strings.Contains(err.Error(), "inside itself"), "%v", err)
			break
		}
		s.checkWrite(feed, file, s.look())
		meanwhile = append(meanwhile, s.now.visible()...)
	}
	for _, pair := range meanwhile {
		s.must(slices.Contains(before, pair) || slices.Contains(s.now.visible(), pair), "%s was visible meanwhile", pair)
	}
}

// noteFile records what a load says, and which of a person's changes it agrees with.
func (s *story) noteFile(feed string, file table, isSync bool) {
	for place, agreed := range s.closed {
		row, mentioned := file[place]
		is := s.now[place]
		if isSync && !mentioned || mentioned && row.Subject == is.Subject && row.Value <= is.Value {
			agreed[feed] = true
		}
	}
	for _, r := range file {
		s.says(feed, r)
	}
}

// liftAll is the one step that may open anything.
func (s *story) liftAll() {
	held := s.held()
	s.log = append(s.log, fmt.Sprint("lift ", []rules.Wish(held)))
	_, err := importer.Lift(s.t.Context(), s, held)
	s.must(err != nil && strings.Contains(err.Error(), "inside itself") || len(s.held()) == 0, "%v is still held", s.held())
	s.look()
	for _, wish := range held {
		if place := placeOf(wish.Rule); err == nil {
			delete(s.closed, place)
			delete(s.sayers[place], "hand")
			s.says(wish.Source, wish.Rule)
		}
	}
}

func TestNoLoadUndoesARestriction(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{
				world: newWorld(t), r: rand.New(rand.NewPCG(seed, 9)), files: map[string][]table{},
				sayers: map[string]map[string]bool{}, closed: map[string]map[string]bool{},
			}
			for range 40 {
				switch n := s.r.IntN(20); {
				case n < 9:
					s.runLoad()
				case n < 12:
					s.runPlan()
				case n < 19:
					s.changeByHand()
				default:
					s.liftAll()
				}
			}
		})
	}
}
