package mirror

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const testProgram = 7

func fieldsOf[T any]() (names []string) {
	for field := range reflect.TypeFor[T]().Fields() {
		names = append(names, field.Name)
	}
	return names
}

func requireNoPointers(t *testing.T, of reflect.Type) {
	switch kind := of.Kind(); kind {
	case reflect.Struct:
		for field := range of.Fields() {
			requireNoPointers(t, field.Type)
		}
	case reflect.Array:
		requireNoPointers(t, of.Elem())
	default:
		require.LessOrEqual(t, kind, reflect.Uint64, "rows are saved as bytes, so none may have a %v", of)
	}
}

func requireExported(t *testing.T, of reflect.Type, except ...string) {
	switch of.Kind() {
	case reflect.Struct:
		for field := range of.Fields() {
			require.True(t, field.IsExported() || slices.Contains(except, field.Name), "gob would leave out %v.%s", of, field.Name)
			if !slices.Contains(except, field.Name) {
				requireExported(t, field.Type)
			}
		}
	case reflect.Map, reflect.Slice, reflect.Array, reflect.Pointer:
		requireExported(t, of.Elem())
	default:
	}
}

// Before a new field is listed here, checkpoint.go and save.go must keep it, or a resumed mirror must derive it.
func TestEveryFieldIsSavedOrDerived(t *testing.T) {
	s := newState(1)
	var others []string
	for field := range reflect.TypeFor[state]().Fields() {
		if !reflect.PointerTo(field.Type).Implements(reflect.TypeFor[anyTable]()) {
			others = append(others, field.Name)
			continue
		}
		isIt := func(t anyTable) bool {
			return reflect.ValueOf(t).Pointer() == reflect.ValueOf(s).Pointer()+field.Offset
		}
		require.True(t, slices.ContainsFunc(s.tables(), isIt), "state.tables lacks %s", field.Name)
		setsOf, _ := field.Type.FieldByName("setsOf")
		requireNoPointers(t, setsOf.Type.In(0).Elem())
	}
	expect := func(found []string, saved, derived string) {
		require.ElementsMatch(t, strings.Fields(saved+" "+derived), found)
	}
	expect(others, "retractions departures", "applying hold loss scratch departing frozenLulls")
	expect(fieldsOf[table[rule]](), "shards seed", "bits setsOf scratch loaded checkpoints")
	expect(fieldsOf[shard[rule]](), "entries names sets references inUse", "slots free changes mu lull warmth")
	expect(fieldsOf[entry[rule]](), "row name", "")
	expect(fieldsOf[sets](), "arena wide", "garbage")
	expect(fieldsOf[access.Subjects](), "Members", "Positions")
	expect(fieldsOf[retractions](), "Chunks Titles PresentIDs ValuesChanged Unmarked Relabellings", "shared resaves")
	requireExported(t, reflect.TypeFor[retractions](), "shared", "resaves")
	require.EqualValues(t, 32, unsafe.Sizeof(entry[document]{}), "docs/reference/sizing.md counts on this")
}

// A history is both stores' changes, and a mirror that follows them.
type history struct {
	t       *testing.T
	shapes  *shapes
	live    *Mirror
	changes [2][]*wire.Change
	values  [2]map[string][]byte
}

func newHistory(t *testing.T, seed uint64) *history {
	s := seeded().state
	w := &shapes{
		users: crowded(&s.principals, "user:", 4), groups: crowded(&s.principals, "group:", 4*narrow),
		folders: typed("folder:", crowded(&s.folders, "", 24)), docs: typed("doc:", crowded(&s.documents, "", 30)),
	}
	w.begin(seed)
	return &history{t: t, shapes: w, live: started(seeded()), values: [2]map[string][]byte{{}, {}}}
}

func (h *history) write(s token.Store, ops ...*wire.Op) {
	write(h.t, h.live, s, ops...)
	h.changes[s] = append(h.changes[s], &wire.Change{Revision: h.seen(s).Revision, Ops: ops})
	for _, op := range ops {
		if h.values[s][string(op.Key)] = op.Value; op.Deleted {
			delete(h.values[s], string(op.Key))
		}
	}
}

// step changes both stores. Now and then it deletes most records, so that documents' ids are reused.
func (h *history) step() {
	w, r := h.shapes, h.shapes.r
	h.write(token.Permissions, w.change()...)
	small := func() uint32 { return []uint32{1, 2, 3, 3, 3, 255, 256, 60_000}[r.IntN(8)] }
	deletes := r.IntN(6) == 0
	h.write(token.Versions, opsOf(r.IntN(2*len(w.docs)), func(int) *wire.Op {
		v := &wire.Version{
			Number: uint64(small()), Content: r.Uint64(), Chunks: small(), Shard: small(), Retracted: r.IntN(8) == 0,
			Written: h.seen(token.Versions).Revision + 1, Origin: wire.Version_Origin(r.IntN(3)),
		}
		if r.IntN(4) == 0 {
			v.Expires = new(r.Int64N(3))
		}
		if r.IntN(4) == 0 {
			v.RetractedChunks, v.Marked = []uint32{r.Uint32N(3)}, r.Uint32N(2)
			v.TitleCheck = &wire.TitleCheck{RetractedChunks: r.Uint32N(2), Retracted: r.IntN(2) == 0}
		}
		op := version(strings.TrimPrefix(w.pick(w.docs), "doc:"), v)
		if deletes {
			return deleted(op)
		}
		return op
	})...)
}

func (h *history) seen(s token.Store) *wire.Point {
	return &wire.Point{History: 1, Revision: h.live.Progress().Received[s].Revision, Term: 3}
}

func (h *history) positions() (at [2]*wire.Position) {
	for _, s := range token.Stores {
		at[s] = &wire.Position{Point: h.live.Progress().Received[s].Wire()}
	}
	return at
}

func (h *history) scan() *Mirror {
	m := New()
	for _, s := range token.Stores {
		for key, value := range h.values[s] {
			require.NoError(h.t, m.Load(s, []*wire.Op{{Key: []byte(key), Value: value}}))
		}
	}
	m.Start(h.positions())
	return m
}

// busyFile lets the stores change between the parts of a save.
type busyFile struct {
	bytes.Buffer
	meanwhile func()
}

func (f *busyFile) Write(data []byte) (int, error) {
	f.meanwhile()
	return f.Buffer.Write(data)
}

func (h *history) save(meanwhile func()) []byte {
	file := &busyFile{meanwhile: meanwhile}
	require.NoError(h.t, h.live.Save(file, testProgram, func(s token.Store) *wire.Point {
		meanwhile() // before the first part too
		return h.seen(s)
	}))
	return file.Bytes()
}

// resume is given all of the changes that there are, even past its goals.
func (h *history) resume(file []byte, goals [2]*wire.Position, control ...*wire.Op) (*Mirror, error) {
	saved, err := OpenSaved(bytes.NewReader(file), int64(len(file)), testProgram)
	if err != nil {
		return nil, err
	}
	replay, err := saved.Replay(goals)
	if err != nil {
		return nil, err
	}
	for _, s := range token.Stores {
		if req := replay.Next(s); req != nil {
			after := req.After.Revision
			batch := &wire.Batch{History: 1, After: after, Through: h.seen(s).Revision, Changes: h.changes[s][after-1:]}
			require.NoError(h.t, replay.Apply(s, batch))
		}
	}
	return replay.Start([2][]*wire.Op{token.Permissions: control})
}

// describe returns all that a mirror tells of the history's names, and the references that it counts.
func (h *history) describe(m *Mirror) (lines []string) {
	say := func(values ...any) { lines = append(lines, fmt.Sprintf("%+v", values)) }
	for _, user := range h.shapes.users {
		require.NoError(h.t, m.Read(token.Token{}, strings.TrimPrefix(user, "user:"), func(snap *Snapshot) {
			say(snap.Token, slices.Sorted(slices.Values(snap.ValuesWithheldSince(math.MaxUint64))))
			for _, hint := range snap.Hints().Principals {
				say(user, string(hint))
			}
			for _, doc := range h.shapes.docs {
				latest, chain := snap.load(strings.TrimPrefix(doc, "doc:"))
				latest.ValuesChanged = 0 // a mirror that saw the change itself knows a later revision than a scan does
				d, _ := m.state.documents.row(m.state.document(strings.TrimPrefix(doc, "doc:")))
				say(user, doc, latest, chain, string(m.state.folders.name(id(d.parent))))
			}
		}))
	}
	say(m.rows(), slices.Sorted(slices.Values(m.Unmarked())))
	m.state.principals.each(func(i id, _ *principal, _ *sets) {
		s, position := m.state.principals.locate(i)
		say(string(s.name(position)), s.referencesTo(position))
	})
	m.state.folders.each(func(i id, _ *rule, _ *sets) {
		s, position := m.state.folders.locate(i)
		say(string(s.name(position)), s.referencesTo(position))
	})
	slices.Sort(lines)
	return lines
}

func TestAResumedMirrorMatchesAScannedOne(t *testing.T) {
	for seed := range uint64(8) {
		h := newHistory(t, 3*seed)
		someSteps := func() {
			for range h.shapes.r.IntN(3) {
				h.step()
			}
		}
		for range 4 {
			someSteps()
			atSave, thenWanted := h.positions(), h.describe(h.scan())
			file := h.save(someSteps)
			then, err := h.resume(file, atSave)
			require.NoError(t, err)
			require.Equal(t, thenWanted, h.describe(then), "seed %d: the file is not of one snapshot", seed)

			h.live, err = h.resume(file, h.positions())
			require.NoError(t, err)
			require.Equal(t, h.describe(h.scan()), h.describe(h.live), "seed %d", seed)
		}
	}
}

func TestACheckpointOutlastsChangesAndReusedIDs(t *testing.T) {
	for seed := range uint64(20) {
		h := newHistory(t, seed)
		for range 10 {
			h.step()
		}
		then := h.scan()
		wanted := h.describe(then)
		c, err := h.live.checkpoint(token.Pair{})
		require.NoError(t, err)
		for range seed {
			h.step()
		}
		then.state, err = c.copyState(t.Context())
		require.NoError(t, err)
		require.Equal(t, wanted, h.describe(then), "seed %d", seed)
	}
}

func TestAFreezeOfOneDocumentHasAllOfThatOne(t *testing.T) {
	h := smallHistory(t)
	h.write(token.Versions, put("other"), version("d", &wire.Version{Number: 1000, Chunks: 1}))
	frozen, err := h.live.Freeze(t.Context(), token.Token{}, "d")
	require.NoError(t, err)
	users, err := frozen.WhoCan(t.Context(), "d")
	require.NoError(t, err)
	require.Equal(t, []string{"ana"}, users)
	require.Equal(t, 1, frozen.state.documents.rows())
}

func TestEveryRecordIsReadAsItWasWritten(t *testing.T) {
	h := newHistory(t, 1)
	for range 100 {
		h.step()
		for _, doc := range h.shapes.docs {
			doc, v, want := strings.TrimPrefix(doc, "doc:"), &wire.Version{}, access.Version{}
			if value, ok := h.values[token.Versions][string(keys.VersionKey(doc))]; ok {
				require.NoError(t, v.UnmarshalVT(value))
				want = access.Version{
					Number: v.Number, Content: v.Content, Expires: access.Never, Chunks: v.Chunks,
					Retracted: v.Retracted, RetractedChunks: v.RetractedChunks,
				}
			}
			if v.Expires != nil {
				want.Expires = *v.Expires
			}
			got, _ := h.live.state.snapshot(token.Token{}, "").load(doc)
			require.Equal(t, want, got.Version)
			require.EqualValues(t, v.Shard, got.Shard)
		}
	}
	h.write(token.Versions, opsOf(len(h.shapes.docs), func(i int) *wire.Op { return deleted(put(strings.TrimPrefix(h.shapes.docs[i], "doc:"))) })...)
	require.Zero(t, h.live.state.spilled.rows())
}

func smallHistory(t *testing.T) *history {
	h := newHistory(t, 1)
	h.write(token.Permissions, edge("folder:f", keys.Viewer, "user:ana"), parent("doc:d", "f"))
	h.write(token.Versions, version("d", &wire.Version{Number: 1, Chunks: 2, RetractedChunks: []uint32{1}}))
	return h
}

func TestAFileThatIsCutDamagedOrAnotherProgramsIsRefused(t *testing.T) {
	h := smallHistory(t)
	file := h.save(func() {})
	for at := range file {
		damaged := bytes.Clone(file)
		damaged[at] ^= 1 << (at % 8)
		for _, bad := range [][]byte{damaged, file[:at], file[at+1:]} {
			_, err := h.resume(bad, h.positions())
			require.Error(t, err, "byte %d of %d", at, len(file))
		}
	}
	_, err := OpenSaved(bytes.NewReader(file), int64(len(file)), testProgram+1)
	require.ErrorContains(t, err, "another build")
}

func TestAFileIsOfUseOnlyToItsOwnHistory(t *testing.T) {
	h := smallHistory(t)
	file := h.save(func() {})
	saved, err := OpenSaved(bytes.NewReader(file), int64(len(file)), testProgram)
	require.NoError(t, err)
	at := func(history, revision, keptAfter uint64) *wire.Position {
		return &wire.Position{Point: &wire.Point{History: history, Revision: revision}, KeptAfter: keptAfter}
	}
	for _, useless := range []*wire.Position{at(2, 9, 0), at(1, 1, 0), at(1, 9, 3), at(1, 2*leastReplayed, 0)} {
		_, err := saved.Proof(token.Versions, useless)
		require.Error(t, err, useless)
	}
	proof, err := saved.Proof(token.Versions, at(1, 9, 2))
	require.NoError(t, err)
	require.Equal(t, h.seen(token.Versions).String(), proof.String())

	replay, err := saved.Replay([2]*wire.Position{at(1, 9, 0), at(1, 9, 0)})
	require.NoError(t, err)
	for _, batch := range []*wire.Batch{{History: 1, After: 2, Gone: true}, {History: 2, After: 2, Through: 9}, {History: 1, After: 3, Through: 9}} {
		require.ErrorIs(t, replay.Apply(token.Versions, batch), fence.ErrGone)
	}
	_, err = replay.Start([2][]*wire.Op{})
	require.ErrorIs(t, err, ErrBehind)
}

func TestNothingIsSavedThatTheStoresCouldNotConfirm(t *testing.T) {
	h := smallHistory(t)
	for _, seen := range []*wire.Point{nil, {History: 1, Revision: 2}, {History: 1, Revision: 1, Term: 3}, {History: 2, Revision: 2, Term: 3}} {
		require.ErrorIs(t, h.live.Save(new(bytes.Buffer), testProgram, func(token.Store) *wire.Point { return seen }), ErrBehind)
	}
	require.Empty(t, h.live.state.documents.checkpoints)
}

func TestAFileHasNoControlRecordsAndNoNamesThatAreGone(t *testing.T) {
	h := smallHistory(t)
	key := &wire.Op{Key: keys.Control.Key("a-credential"), Value: []byte("its-digest")}
	h.write(token.Permissions, key, edge("folder:f", keys.Viewer, "user:leaver"))
	h.write(token.Permissions, deleted(edge("folder:f", keys.Viewer, "user:leaver")))
	file := h.save(func() {})
	require.Contains(t, string(file), "user:ana")
	for _, absent := range []string{"a-credential", "its-digest", "leaver"} {
		require.NotContains(t, string(file), absent)
	}
	m, err := h.resume(file, h.positions(), &wire.Op{Key: keys.HoldKey, Value: []byte("a restore")})
	require.NoError(t, err)
	require.Equal(t, []string{string(keys.HoldKey)}, slices.Collect(maps.Keys(m.control[token.Permissions])))
	require.ErrorContains(t, m.Read(token.Token{}, "ana", func(*Snapshot) {}), "a restore")
}

func TestAResumedMirrorServesNoOldIDOfAnEarlierRelease(t *testing.T) {
	h := newHistory(t, 1)
	record, _ := (&wire.Version{Number: 1, Chunks: 1, PresentIds: []string{"new"}}).MarshalVT()
	h.write(token.Versions, &wire.Op{Key: keys.VersionKey("old"), Value: record})
	resumed, err := h.resume(h.save(func() {}), h.positions())
	require.NoError(t, err)
	i := resumed.state.document("old")
	d, _ := resumed.state.documents.row(i)
	require.True(t, resumed.state.servedVersion(i, d).Retracted)
}

func TestEachFieldOfAPartitionIsSavedThoughItIsTheOnlyOne(t *testing.T) {
	for field := range reflect.TypeFor[retractions]().Fields() {
		if !field.IsExported() {
			continue
		}
		h := newHistory(t, 1)
		h.live.state.retractions[0] = retractions{}
		saved := reflect.ValueOf(&h.live.state.retractions[0]).Elem().FieldByIndex(field.Index)
		fillIn(saved)
		resumed, err := h.resume(h.save(func() {}), h.positions())
		require.NoError(t, err)
		require.Equal(t, saved.Interface(), reflect.ValueOf(resumed.state.retractions[0]).FieldByIndex(field.Index).Interface(), field.Name)
	}
}

// fillIn leaves no part of a value zero.
func fillIn(v reflect.Value) reflect.Value {
	one := func(of reflect.Type) reflect.Value { return fillIn(reflect.New(of).Elem()) }
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fillIn(v.Field(i))
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(one(v.Type().Key()), one(v.Type().Elem()))
	case reflect.Slice:
		v.Set(reflect.Append(v, one(v.Type().Elem())))
	case reflect.String:
		v.SetString("x")
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
	return v
}
