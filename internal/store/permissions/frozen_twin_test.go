package permissions_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/access"
	hints "larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// frozenPair gives the same writes to a store that freezes whole lists and keeps every route, as release 0.4.0 does,
// and to one under today's rules.
type frozenPair struct {
	t            *testing.T
	r            *rand.Rand
	whole, today fixture
	story        []string
}

var (
	pairUsers  = []string{"user:a", "user:b", "user:c", "user:d", "user:e", "user:f", "user:g", "user:h", "user:i", "user:j"}
	pairDocs   = []string{"doc:a", "doc:b", "doc:c"}
	pairEnds   = []string{"3", "7", "12", "20", "never"}
	pairOwners = []string{"hr", "dms"}
)

func newFrozenPair(t *testing.T, seed uint64) *frozenPair {
	p := &frozenPair{t: t, r: rand.New(rand.NewPCG(seed, 41)), whole: newFixture(t), today: newFixture(t)}
	p.whole.Protocol = wire.RulesProtocol
	return p
}

func (p *frozenPair) principal() string { return pick(p.r, slices.Concat(pairUsers, nightGroups)...) }

func (p *frozenPair) folder() string { return pick(p.r, nightFolders...) }

func (p *frozenPair) row() string {
	switch roll := p.r.IntN(20); {
	case roll < 6:
		return pick(p.r, slices.Concat(pairDocs, nightFolders)...) + ",parent," + p.folder()
	case roll < 11:
		return p.folder() + ",viewer," + p.principal()
	case roll < 14:
		return "-" + p.folder() + ",viewer," + p.principal()
	case roll < 16:
		return p.folder() + ",viewer," + p.principal() + "," + pick(p.r, pairEnds...)
	default:
		return pick(p.r, "", "", "-") + pick(p.r, nightGroups...) + ",member," + p.principal()
	}
}

func (p *frozenPair) both(what string, write func(f fixture) error) {
	p.story = append(p.story, what)
	wholeErr, todayErr := write(p.whole), write(p.today)
	require.Equal(p.t, wholeErr == nil, todayErr == nil, "%v, and %v after\n%s", wholeErr, todayErr, p)
}

func (p *frozenPair) String() string { return strings.Join(p.story, "\n") }

func (p *frozenPair) step() {
	switch p.r.IntN(40) {
	case 0:
		p.lift()
	case 1: // a catch-up writes keys as they are
		key := keys.FactKey(p.folder(), keys.Viewer, p.principal())
		p.both(fmt.Sprintf("delete %q", key), func(f fixture) error {
			return f.Commit(&wire.PermissionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: key, Delete: true}}}})
		})
	default:
		p.write()
	}
}

func (p *frozenPair) write() {
	var rows []string
	for range 1 + p.r.IntN(3) {
		rows = append(rows, p.row())
	}
	source, mayLift := pick(p.r, "", "", "", "", pairOwners[0], pairOwners[1]), p.r.IntN(4) == 0
	if slices.ContainsFunc(rows, func(row string) bool { return row[0] == '-' }) {
		source = "" // the two protocols differ in when a feed has agreed to a revocation
	}
	p.both(fmt.Sprint(source, " ", mayLift, " ", rows), func(f fixture) error {
		f.NoLift = !mayLift
		req := &request{Source: source, AllowUnknown: true, Authoritative: mayLift && source != ""}
		var plain []string
		for _, row := range rows {
			if strings.Count(row, ",") == 3 {
				req.Changes = append(req.Changes, timed(row))
			} else {
				plain = append(plain, row)
			}
		}
		_, err := f.try(req, plain...)
		return err
	})
}

func departureLines(f fixture) []rules.Wish {
	lines := slices.DeleteFunc(f.state().Wishes, func(w rules.Wish) bool { return w.Relation != rules.Departure })
	slices.SortFunc(lines, func(a, b rules.Wish) int { return rules.CompareRules(a.Rule, b.Rule) })
	return lines
}

func (p *frozenPair) lift() {
	if lines := departureLines(p.whole); len(lines) > 0 {
		line := pick(p.r, lines...)
		p.both("lift "+line.Rule.String(), func(f fixture) error {
			f.NoLift = false
			_, err := f.try(&request{Lift: true, Changes: []*picketv1.PermissionChange{line.Change()}})
			return err
		})
	}
}

// compare returns how many readers today's store keeps out that the other admits. It admits none that the other keeps out.
func (p *frozenPair) compare() (closed int) {
	whole, today := p.whole.Rules(), p.today.Rules()
	for _, doc := range pairDocs {
		for _, user := range pairUsers {
			for _, at := range []int64{5, 10, 15, 25} {
				if was, is := whole.Reads(user, doc, at), today.Reads(user, doc, at); was != is {
					require.True(p.t, was, "%s reads %s at %d after\n%s", user, doc, at, p)
					closed++
				}
			}
		}
	}
	return closed
}

// frozenRecords returns a store's, and fails unless they are just those that its departures and its own records name.
func frozenRecords(f fixture) map[string]*wire.Frozen {
	all, records := f.Keys(nil), map[string]*wire.Frozen{}
	for _, op := range all {
		if fact, _ := keys.ParseFact(op.Key, op.Value); fact.Relation == keys.Frozen {
			records[fact.Name()] = &wire.Frozen{}
			require.NoError(f.t, records[fact.Name()].UnmarshalVT(op.Value))
		}
	}
	named := map[string]bool{}
	var visit func(names ...string)
	visit = func(names ...string) {
		for _, name := range names {
			if name != "" && !named[name] {
				record := records[name]
				require.NotNil(f.t, record, "%s is named, and missing", name)
				named[name] = true
				visit(slices.Concat(record.Departure.GetExclusions(), record.Departure.GetViewers(), []string{record.Rules.GetBase()})...)
			}
		}
	}
	for _, op := range all {
		if fact, _ := keys.ParseFact(op.Key, op.Value); fact.Relation == keys.Departure {
			visit(string(fact.Target))
		}
		for name := range records {
			if keys.BucketOf(op.Key) == keys.Derived && bytes.Contains(op.Value, []byte(name)) {
				visit(name)
			}
		}
	}
	for name, record := range records {
		require.True(f.t, named[name] || !record.Tracked, "nothing names %v", record)
	}
	return records
}

// checkShards compares what a shard makes of each departure with the gateway's rule.
func checkShards(f fixture, records map[string]*wire.Frozen) {
	frozen, judge := hints.NewFrozen(), &hints.Judge{}
	for name, record := range records {
		encoded, err := record.MarshalVT()
		require.NoError(f.t, err)
		require.NoError(f.t, frozen.Set([]byte(name), encoded))
	}
	resolve := func(names []string) (all []wire.Layers) {
		for _, name := range names {
			all = append(all, wire.LayersOf(name, func(name string) *wire.Frozen { return records[name] }))
		}
		return all
	}
	for i, user := range pairUsers {
		group := nightGroups[i%len(nightGroups)]
		judge.Reset(frozen, [][]byte{[]byte(user), []byte(group)}, afterEnds)
		for name, record := range records {
			d := access.Departure{Exclusions: resolve(record.Departure.GetExclusions()), Viewers: resolve(record.Departure.GetViewers())}
			require.Equal(f.t, d.KeepsOut([]string{user, group}, []string{user, group}, afterEnds), judge.KeepsOut(frozen.Key([]byte(name))), "%s, %v", user, d)
		}
	}
}

// withoutEnds leaves out the lines that would lift an end, since only today's store lists one that a new grant has met.
func withoutEnds(lines []string) []string {
	return slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, "_until,") })
}

func TestDifferencesAndTrimmedRoutesKeepOutWhomWholeListsDo(t *testing.T) {
	permissions.WithSmallBounds(t)
	layered := 0
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newFrozenPair(t, seed)
			p.today.Protocol = wire.RulesProtocol // a third of the stores are upgraded on the way
			for step := range 150 {
				if seed%3 != 0 || step == 60 {
					p.today.Protocol = wire.Protocol
				}
				p.step()
				if step%5 == 4 {
					require.Zero(t, p.compare(), "readers are kept out after\n%s", p)
					require.ElementsMatch(t, withoutEnds(p.whole.lines()), withoutEnds(p.today.lines()), "after\n%s", p)
				}
			}
			records := frozenRecords(p.today)
			checkShards(p.today, records)
			for _, record := range records {
				if record.Rules.GetBase() != "" {
					layered++
				}
			}
		})
	}
	require.Greater(t, layered, 100)
}

func TestJoinedRoutesLetNobodyIn(t *testing.T) {
	permissions.WithSmallBounds(t)
	permissions.WithMostRoutes(t, 1)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newFrozenPair(t, seed)
			for step := range 150 {
				if p.step(); step%5 == 4 {
					p.compare()
				}
			}
			frozenRecords(p.today)
		})
	}
}
