package mirror

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

// twin is the visibility rule, written as plainly as it reads.
type twin struct {
	tuples    map[[3]string]bool
	levels    map[string]uint32
	suspended map[string]bool
	docs      map[string]*twinDoc
	// wallsOnly has the memberships and parents that grant nothing.
	wallsOnly map[[3]string]bool
	// ends has the time of each viewer_until and member_until. The twin is asked at the time 0.
	ends map[[3]string]int64
}

type twinDoc struct {
	content   uint64
	expires   *int64
	retracted [chunks]bool
}

const names, chunks = 5, 2

func (w *twin) closure(from string, step func(t [3]string) (from, to string)) map[string]bool {
	found := map[string]bool{from: true}
	for size := 0; size != len(found); {
		size = len(found)
		for t := range w.tuples {
			if a, b := step(t); found[a] {
				found[b] = true
			}
		}
	}
	return found
}

func (w *twin) chain(object string) map[string]bool {
	return w.closure(object, func(t [3]string) (string, string) {
		if t[1] != "parent" {
			return "", ""
		}
		return t[0], t[2]
	})
}

func (w *twin) principals(user string) map[string]bool {
	return w.closure(user, func(t [3]string) (string, string) {
		if t[1] != "member" {
			return "", ""
		}
		return t[2], t[0]
	})
}

// granting returns the twin without its walls-only links, its ended grants, and the parents of what doesn't inherit.
func (w *twin) granting() *twin {
	tuples := maps.Clone(w.tuples)
	maps.DeleteFunc(tuples, func(t [3]string, _ bool) bool {
		end := [3]string{t[0], t[1] + "_until", t[2]}
		return w.wallsOnly[t] || w.tuples[end] && w.ends[end] <= 0 || t[1] == "parent" && w.tuples[[3]string{t[0], "inherit", "false"}]
	})
	return &twin{tuples: tuples}
}

func (w *twin) admits(user, target string) bool {
	principals, granting := w.principals(user), w.granting()
	grantees, places := granting.principals(user), granting.chain(target)
	granted, forbidden := false, w.suspended[user]
	for object := range w.chain(target) {
		forbidden = forbidden || w.levels[object] > w.levels[user]
		for t := range w.tuples {
			forbidden = forbidden || t[0] == object && t[1] == "requires" && !grantees[t[2]]
		}
		for p := range principals {
			granted = granted || grantees[p] && places[object] && granting.tuples[[3]string{object, "viewer", p}]
			forbidden = forbidden || w.tuples[[3]string{object, "blocked", p}]
		}
	}
	return granted && !forbidden
}

func (w *twin) visible(user, doc string, chunk access.Chunk, time int64) bool {
	d := w.docs[doc]
	return w.admits(user, "doc:"+doc) && d != nil && d.content == chunk.Content && chunk.Position < chunks &&
		!d.retracted[chunk.Position] && (d.expires == nil || time < *d.expires)
}

// changePermission makes a random change, and returns it with whether it must be accepted.
func (w *twin) changePermission(r *rand.Rand) (*picketv1.PermissionChange, bool) {
	name := func(kinds ...string) string { return fmt.Sprint(kinds[r.IntN(len(kinds))], ":", r.IntN(names)) }
	t := [3]string{name("doc", "folder"), "viewer", name("user", "group")}
	switch n := r.IntN(20); {
	case n == 0:
		user := name("user")
		if w.suspended[user] = r.IntN(4) == 0; w.suspended[user] {
			return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: user}}, true
		}
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Resume{Resume: user}}, true
	case n < 3:
		level := &picketv1.Level{Object: name("user", "user", "doc", "folder"), Level: new(r.Uint32N(2) * r.Uint32N(256))}
		w.levels[level.Object] = *level.Level
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: level}}, true
	case n < 4:
		t[1] = "blocked"
	case n < 9:
		t[0], t[1] = name("group"), "member"
	case n < 14:
		t[1], t[2] = "parent", name("folder")
	}
	rel := &picketv1.Relationship{Object: t[0], Relation: t[1], Subject: t[2]}
	if r.IntN(2) == 0 {
		delete(w.tuples, t)
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: rel}}, true
	}
	ok := t[1] != "parent" || !w.chain(t[2])[t[0]]
	if ok {
		maps.DeleteFunc(w.tuples, func(old [3]string, _ bool) bool { return t[1] == "parent" && old[0] == t[0] && old[1] == t[1] })
		w.tuples[t] = true
	}
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: rel}}, ok
}

func (w *twin) changeVersion(r *rand.Rand) (*wire.VersionCommand, bool) {
	id := fmt.Sprint(r.IntN(names))
	d := w.docs[id]
	var expires *int64
	if r.IntN(3) == 0 {
		expires = new(r.Int64N(4))
	}
	switch r.IntN(5) {
	case 0:
		retract := &wire.VersionCommand_Retract{Id: id}
		if r.IntN(2) == 0 {
			retract.Chunks = []uint32{r.Uint32N(chunks)}
		}
		for i := range uint32(chunks) {
			if d != nil && (retract.Chunks == nil || retract.Chunks[0] == i) {
				d.retracted[i] = true
			}
		}
		return &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{retract}}, d != nil
	case 1:
		if d != nil {
			d.expires = expires
		}
		return &wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: []string{id}, Expires: expires}}, d != nil
	}
	put := &wire.VersionCommand_Put{Id: id, Reinstate: r.IntN(2) == 0, Version: &wire.Version{Content: r.Uint64N(2), Chunks: chunks, Expires: expires}}
	ok := d == nil || put.Reinstate || !slices.Contains(d.retracted[:], true)
	if expires == nil && d != nil {
		expires = d.expires
	}
	if ok {
		w.docs[id] = &twinDoc{content: put.Version.Content, expires: expires}
	}
	return &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}}, ok
}

// memory is a store without Raft or disk.
type memory struct {
	keys     map[string][]byte
	ops      []*wire.Op
	revision uint64
}

func (m *memory) Get(key []byte) ([]byte, bool, error) {
	value, ok := m.keys[string(key)]
	return value, ok, nil
}

func (m *memory) Scan(prefix []byte, visit func(key, value []byte)) error {
	for _, key := range slices.Sorted(maps.Keys(m.keys)) {
		if strings.HasPrefix(key, string(prefix)) {
			visit([]byte(key), m.keys[key])
		}
	}
	return nil
}

func (m *memory) Memo(_ string, compute func() any) any { return compute() }

func (m *memory) HasPrefix(prefix []byte) (bool, error) {
	return slices.ContainsFunc(slices.Collect(maps.Keys(m.keys)), func(k string) bool { return strings.HasPrefix(k, string(prefix)) }), nil
}

func (m *memory) Count(prefix []byte, most int) (n int, err error) {
	err = m.Scan(prefix, func(_, _ []byte) { n++ })
	return min(n, most), err
}

// No write here is late.
func (*memory) OpensSince(*wire.Point, []byte, string) {}
func (*memory) Basis() *wire.Point                     { return nil }
func (*memory) Closes([]byte)                          {}
func (*memory) Opens([]byte, string)                   {}
func (*memory) Sets([]byte, []byte, string, bool)      {}
func (*memory) OpensAfter(uint64, string)              {}
func (*memory) Covers(*wire.Point, uint64) bool        { return true }
func (m *memory) Protocol() uint32                     { return wire.Protocol }
func (m *memory) Replaying() bool                      { return m.Revision() == 0 }

func (m *memory) Revision() uint64 { return m.revision + 1 }

func (m *memory) Set(key, value []byte) error {
	if old, ok := m.keys[string(key)]; !ok || string(old) != string(value) {
		m.keys[string(key)], m.ops = value, append(m.ops, &wire.Op{Key: key, Value: value})
	}
	return nil
}

func (m *memory) Delete(key []byte) error {
	if _, ok := m.keys[string(key)]; ok {
		delete(m.keys, string(key))
		m.ops = append(m.ops, &wire.Op{Key: key, Deleted: true})
	}
	return nil
}

func (m *memory) write(t *testing.T, machine store.Machine, cmd transport.Message, accept bool) *wire.Batch {
	body, err := cmd.MarshalVT()
	require.NoError(t, err)
	before := maps.Clone(m.keys)
	m.ops = nil
	if _, err = machine.Apply(m, body); err != nil {
		m.keys, m.ops = before, nil
	}
	require.Equal(t, accept, err == nil, "%v: %v", cmd, err)
	m.revision++
	return &wire.Batch{History: 1, After: m.revision - 1, Through: m.revision, Changes: []*wire.Change{{Revision: m.revision, Stamp: &wire.Point{}, Ops: m.ops}}}
}

func scanned(t *testing.T, stores *[2]memory) *Mirror {
	m := New()
	var scans [2]*wire.Position
	for _, s := range token.Stores {
		for _, key := range slices.Sorted(maps.Keys(stores[s].keys)) {
			require.NoError(t, m.Load(s, []*wire.Op{{Key: []byte(key), Value: stores[s].keys[key]}}))
		}
		scans[s] = &wire.Position{Point: &wire.Point{History: 1, Revision: stores[s].revision}}
	}
	m.Start(scans)
	return m
}

// TestTheRecheckMatchesANaiveTwin takes random writes through both state machines into the mirror.
func TestTheRecheckMatchesANaiveTwin(t *testing.T) {
	answers := map[bool]int{}
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := &twin{map[[3]string]bool{}, map[string]uint32{}, map[string]bool{}, map[string]*twinDoc{}, nil, nil}
		stores := [2]memory{{keys: map[string][]byte{}, revision: 1}, {keys: map[string][]byte{}, revision: 1}}
		m := scanned(t, &stores)
		for step := range 300 {
			change, accept := w.changePermission(r)
			req, err := (&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true}).MarshalVT()
			require.NoError(t, err)
			m.Offer(token.Permissions, stores[token.Permissions].write(t, permissions.Machine{}, &wire.PermissionCommand{Request: req, MayLift: true}, accept))
			cmd, accept := w.changeVersion(r)
			m.Offer(token.Versions, stores[token.Versions].write(t, versions.Machine{}, cmd, accept))
			if step == 200 {
				m = scanned(t, &stores)
			}
			user, time := fmt.Sprint(r.IntN(names+1)), r.Int64N(4)
			require.NoError(t, m.Read(token.Token{Time: time / 2}, user, func(snap *Snapshot) {
				snap.AdvanceTo(time) // as the gate does, if a later fence has come
				snap.Warm(names+1, func(n int) string { return fmt.Sprint(n) })
				for n := range names + 1 {
					doc, chunk := fmt.Sprint(n), access.Chunk{Content: r.Uint64N(2), Position: r.Uint32N(chunks + 1)}
					want := w.visible("user:"+user, doc, chunk, time)
					_, got := snap.Recheck(doc, chunk)
					require.Equal(t, want, got, "seed %d, step %d, user %s, document %s", seed, step, user, doc)
					latest, visible, ok := snap.Document(doc)
					require.Equal(t, want, ok && latest.Content == chunk.Content && chunk.Position < chunks && visible[chunk.Position])
					answers[want]++
				}
			}))
		}
	}
	require.Greater(t, min(answers[true], answers[false]), 1000)
}

func TestAMembershipEndsAsASnapshotAdvances(t *testing.T) {
	stores := [2]memory{{keys: map[string][]byte{}, revision: 1}, {keys: map[string][]byte{}, revision: 1}}
	req, err := (&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{
		{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: "doc:bid", Relation: "viewer", Subject: "group:staff"}}},
		{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{
			Object: "group:staff", Relation: "member", Subject: "user:carl", Until: &timestamppb.Timestamp{Seconds: 1},
		}}},
	}}).MarshalVT()
	require.NoError(t, err)
	stores[token.Permissions].write(t, permissions.Machine{}, &wire.PermissionCommand{Request: req}, true)
	put := &wire.VersionCommand_Put{Id: "bid", Version: &wire.Version{Chunks: 1}}
	stores[token.Versions].write(t, versions.Machine{}, &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}}, true)
	for time, want := range map[int64]bool{999_999: true, 1_000_000: false} {
		require.NoError(t, scanned(t, &stores).Read(token.Token{}, "carl", func(snap *Snapshot) {
			snap.AdvanceTo(time)
			_, got := snap.Latest("bid")
			require.Equal(t, want, got, time)
		}))
	}
}
