package importer_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/wire"
)

// A move takes several writes to two stores. These tests put a person's restriction between every two of them, and cut the
// move off after every later one. The judge knows nothing of those steps: if Ben was refused the text while its old id
// still served it, he never reads it.

// Ben and Cy read the folder deal, and the open one, in which the new ids lie. The host is only Cy's.
const stepRows = "folder:top,viewer,user:cy\nfolder:deal,parent,folder:top\nfolder:deal,viewer,group:temps\ngroup:temps,member,user:ben\n" +
	"group:staff,member,user:cy\nuser:cy,level,3\nfolder:open,viewer,user:ben\nfolder:open,viewer,user:cy\n" +
	"doc:a,parent,folder:deal\ndoc:host,viewer,user:cy\ndoc:shared,parent,folder:open\n"

var stepMoves = map[string][]record{
	"rename": {{id: "b", text: list("secret", "rest"), from: list("a"), day: 1}},
	"split":  {{id: "b", text: list("secret"), from: list("a"), day: 1}, {id: "a", text: list("rest"), from: list("a"), day: 1}},
	"chain":  {{id: "b", text: list("secret"), from: list("a"), day: 1}, {id: "c", text: list("secret"), from: list("b"), day: 2}},
	"merge":  {{id: "shared", text: list("public", "secret"), from: list("a", "shared"), day: 1}},
	"host":   {{id: "host", text: list("own", "secret"), from: list("a", "host"), day: 1}},
}

func (s *site) writeByHand(change *picketv1.PermissionChange) {
	_, err := s.permissions.WritePermissions(s.t.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true})
	require.NoError(s.t, err)
}

// stepRestrictions keep Ben from what is in a folder. Each takes that, and the one above it.
var stepRestrictions = map[string]func(s *site, folder, above string){
	"wall":        func(s *site, folder, _ string) { s.relate(folder, "blocked", "user:ben") },
	"wall above":  func(s *site, _, above string) { s.relate(above, "blocked", "group:temps") },
	"own wall":    func(s *site, _, _ string) { s.relate("doc:a", "blocked", "user:ben") },
	"requirement": func(s *site, folder, _ string) { s.relate(folder, "requires", "group:staff") },
	"revocation":  func(s *site, folder, _ string) { s.unrelate(folder, "viewer", "group:temps") },
	"level": func(s *site, _, above string) {
		s.writeByHand(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: above, Level: new(uint32(3))}}})
	},
	"end": func(s *site, folder, _ string) {
		s.writeByHand(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{
			Object: folder, Relation: "viewer", Subject: "group:temps", Until: &timestamppb.Timestamp{Seconds: 1e9},
		}}})
	},
}

func newStepSite(t *testing.T, rows string) *site {
	s := newSite(t)
	s.Carry = s.permissions.WritePermissions
	s.importRecords(stepRows+rows, record{id: "a", text: list("secret", "rest")}, record{id: "host", text: list("own")}, record{id: "shared", text: list("public")})
	return s
}

// secretsOf returns the ids under which a user reads the paragraph that moves.
func (s *site) secretsOf(user string) (ids []string) {
	afterEnds := token.Token{Time: time.Now().UnixMicro()}
	require.NoError(s.t, s.mirrored().Read(afterEnds, user, func(snap *mirror.Snapshot) {
		for _, paragraph := range s.paragraphs() {
			id, isSecret := strings.CutSuffix(paragraph, " secret")
			if _, reads := snap.Latest(id); isSecret && reads {
				ids = append(ids, id)
			}
		}
	}))
	return ids
}

func (s *site) sendBy(way string, lines []record) error {
	switch way {
	case "import":
		return s.tryRecords(lines...)
	case "files":
		_, err := s.try(importer.Options{}, "top")
		return err
	}
	return (&naiveFeed{site: s}).putInBatches(lines, len(lines))
}

// beforeEachWrite calls a function with the number of each write of a load, and fails the write if that does.
func (s *site) beforeEachWrite(before func(write int) error, load func() error) (wasCut bool) {
	writes := 0
	s.BeforeCommit = func() error {
		writes++
		return before(writes)
	}
	s.Carry = func(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		if err := s.BeforeCommit(); err != nil {
			return nil, err
		}
		return s.permissions.WritePermissions(ctx, req)
	}
	s.beforeWrite = s.BeforeCommit
	err := load()
	if s.BeforeCommit, s.beforeWrite, s.Carry = nil, nil, s.permissions.WritePermissions; err != nil {
		require.ErrorContains(s.t, err, errInterrupted.Error())
	}
	return err != nil
}

func failFrom(cut int) func(write int) error {
	return func(write int) error {
		if write >= cut {
			return errInterrupted
		}
		return nil
	}
}

// withoutMoves is the next night of a feed that names each move only once.
func withoutMoves(lines []record) []record {
	last := lines[len(lines)-1]
	if last.id == "a" {
		last = lines[0]
	}
	return []record{{id: last.id, text: last.text}}
}

func eachStepMove(t *testing.T, run func(t *testing.T, way string, lines []record)) {
	for _, way := range list("put", "import") {
		for _, shape := range slices.Sorted(maps.Keys(stepMoves)) {
			t.Run(way+" "+shape, func(t *testing.T) {
				t.Parallel()
				run(t, way, stepMoves[shape])
			})
		}
	}
}

// A stepHistory has a person act before one of a move's writes. The move is cut off before the same write or a later one, or never.
type stepHistory struct {
	way, oldID string
	lines      []record
	act        func(*site)
	actAt, cut int
	// isRepeated says that the feed then sends the move again. Otherwise it sends only the text.
	isRepeated bool
	// isOnePut says that one put takes the text from the old id and gives it to the new. The last copy follows that put,
	// so only a load that gets as far as that, or is cut off before the put, is judged, and only at its end.
	isOnePut bool
}

// run reports whether the person acted while the old id served the text, and whether the move was cut off.
func (h stepHistory) run(s *site, user string) (wasInTime, wasCut bool) {
	requireKeptOut := func() {
		if wasInTime {
			require.Empty(s.t, s.secretsOf(user), "%+v", h)
		}
	}
	wasCut = s.beforeEachWrite(func(write int) error {
		if !h.isOnePut {
			requireKeptOut()
		}
		if write == h.actAt {
			h.act(s)
			wasInTime = slices.Contains(s.secretsOf("cy"), h.oldID)
		}
		if h.cut != 0 && write >= h.cut {
			return errInterrupted
		}
		return nil
	}, func() error { return s.sendBy(h.way, h.lines) })
	if h.isOnePut && wasCut && !slices.Contains(s.secretsOf("cy"), h.oldID) {
		return wasInTime, wasCut
	}
	switch hasEnded := s.live()["a"] == nil; {
	case wasCut && (h.isRepeated || !hasEnded):
		require.NoError(s.t, s.sendBy(h.way, h.lines))
	case wasCut:
		require.NoError(s.t, s.sendBy(h.way, withoutMoves(h.lines)))
	}
	requireKeptOut()
	return wasInTime, wasCut
}

// eachStepHistory tries every write before which the person is in time, and every cut from there on.
func eachStepHistory(t *testing.T, h stepHistory, run func(stepHistory) (wasInTime, wasCut bool)) {
	for h.actAt = 1; ; h.actAt++ {
		h.cut = 0
		if wasInTime, _ := run(h); !wasInTime {
			require.Greater(t, h.actAt, 1, "the person was never in time")
			return
		}
		wasCut := true
		for h.cut = h.actAt; wasCut; h.cut++ {
			h.isRepeated = true
			if _, wasCut = run(h); wasCut && h.way != "files" {
				h.isRepeated = false
				run(h)
			}
		}
	}
}

func TestARestrictionFromBeforeAMoveTookEffectFollowsIt(t *testing.T) {
	eachStepMove(t, func(t *testing.T, way string, lines []record) {
		for name, restrict := range stepRestrictions {
			t.Run(name, func(t *testing.T) {
				act := func(s *site) { restrict(s, "folder:deal", "folder:top") }
				eachStepHistory(t, stepHistory{way: way, oldID: "a", lines: lines, act: act}, func(h stepHistory) (bool, bool) {
					s := newStepSite(t, "doc:b,parent,folder:open\ndoc:c,parent,folder:open\n")
					wasInTime, wasCut := h.run(s, "ben")
					isListed := slices.Contains(slices.Concat(slices.Collect(maps.Values(s.heldByGiver()))...), "doc:shared")
					require.Equal(t, !isListed, len(s.secretsOf("cy")) == 1, "only a merge closes it to Cy: %+v", h)
					return wasInTime, wasCut
				})
			})
		}
	})
}

// Con is given the host while it has only its own text, and has never been able to read the other.
func TestAGrantFromBeforeAMergeTookEffectIsCompared(t *testing.T) {
	for _, way := range list("put", "import") {
		grant := func(s *site) { s.relate("doc:host", "viewer", "user:con") }
		eachStepHistory(t, stepHistory{way: way, oldID: "a", lines: stepMoves["host"], act: grant}, func(h stepHistory) (bool, bool) {
			return h.run(newStepSite(t, ""), "con")
		})
	}
}

// The feed gives up its move. An unrelated document later takes the new id, and a person files the old one elsewhere.
func TestAMoveThatNeverTookEffectLeavesNoGrant(t *testing.T) {
	for _, way := range list("put", "import") {
		for cut := 1; ; cut++ {
			s := newStepSite(t, "")
			s.beforeEachWrite(failFrom(cut), func() error { return s.sendBy(way, stepMoves["rename"]) })
			if s.live()["a"] == nil {
				require.Greater(t, cut, 1)
				break
			}
			s.putRecords(record{id: "b", text: list("unrelated")})
			require.False(t, s.reads("cy", "b"), fmt.Sprint(way, cut))
			s.relate("doc:a", "parent", "folder:open")
			require.False(t, s.reads("cy", "b"), fmt.Sprint(way, cut))
		}
	}
}

// The gateway copies the restrictions for a key that may not.
func TestAKeyForDocumentsAloneLoadsAFeedsMove(t *testing.T) {
	for _, shape := range list("rename", "host") {
		s, lines := newStepSite(t, "doc:b,parent,folder:open\ndoc:host,viewer,user:ben\n"), stepMoves[shape]
		s.relate("folder:deal", "blocked", "user:ben")
		s.documentsOnly = true
		require.NoError(t, s.tryRecords(lines...))
		require.Equal(t, list(lines[0].id), s.secretsOf("cy"))
		require.Empty(t, s.secretsOf("ben"))
	}
}

// A claim is renumbered on a night when its file can't be read. The next night's export has the text, and may repeat the move.
func TestALineWithoutTextStillMakesItsMove(t *testing.T) {
	const move = `"moved_from": ["a"], "moved_at": "2026-01-01"`
	for _, body := range list(`"text": ""`, `"file": "absent.md"`) {
		for _, repeated := range list("", move+",") {
			s := newSite(t)
			s.Carry = s.permissions.WritePermissions
			s.importRecords(stepRows + "doc:b,parent,folder:open\n")
			s.mustPipe(rowOf("a"), rowOf("deleted"), rowOf("kept"))
			s.relate("folder:deal", "blocked", "user:ben")
			_, _ = s.pipe(importer.SyncOptions{}, fmt.Sprintf(`{"id": "b", %s, %s}`, move, body), rowOf("kept")) // it fails for the file, once all else is done
			s.serves("kept kept")
			s.mustPipe(fmt.Sprintf(`{"id": "b", %s "text": %q}`, repeated, prose("secret")), rowOf("kept"))
			require.Equal(t, list("b"), s.secretsOf("cy"))
			require.Empty(t, s.secretsOf("ben"))
		}
	}
}

// A claim is split, and its rest is then edited. The edit comes first, and its feed never sends it again.
func TestALateSplitLeavesItsNewerRestInService(t *testing.T) {
	line := func(r record, sourceVersion uint64) *picketv1.Document {
		doc := r.document()
		doc.SourceVersion = &sourceVersion
		return doc
	}
	for _, way := range list("put", "import") {
		s := newSite(t)
		s.Carry = s.permissions.WritePermissions
		send := func(docs ...*picketv1.Document) {
			if way == "put" {
				_, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: docs, Load: &picketv1.Load{}})
				require.NoError(t, err)
				return
			}
			var lines []string
			for _, doc := range docs {
				encoded, err := protojson.Marshal(doc)
				require.NoError(t, err)
				lines = append(lines, string(encoded)+"\n")
			}
			s.loadLines(lines...)
		}
		send(line(record{id: "a", text: list("secret", "rest")}, 1))
		send(line(record{id: "a", text: list("edited")}, 3))
		send(line(stepMoves["split"][0], 2), line(stepMoves["split"][1], 2))
		s.serves("a edited", "b secret")
		s.relate("doc:a", "blocked", "user:ben")
		require.Empty(t, s.closings()["b"], way)
	}
}

// A merge is cut off at any write before its text. Con is then given the host, which has only its own text still.
func TestAGrantBetweenAFailedMergeAndItsTextIsCompared(t *testing.T) {
	lines := stepMoves["host"]
	for _, way := range list("put", "import") {
		for _, next := range [][]record{lines, withoutMoves(lines)} {
			for cut := 1; ; cut++ {
				s := newStepSite(t, "")
				s.beforeEachWrite(failFrom(cut), func() error { return s.sendBy(way, lines) })
				if slices.Contains(s.paragraphs(), "host secret") {
					break
				} else if s.live()["a"] != nil {
					continue
				}
				s.relate("doc:host", "viewer", "user:con")
				require.NoError(t, s.sendBy(way, next))
				require.Equal(t, list("host"), s.secretsOf("cy"))
				require.Empty(t, s.secretsOf("con"), "%s, cut at %d", way, cut)
			}
		}
	}
}

// A rename into a folder with one more reader is sent twice. One request ends between two of the other's reads.
func TestARenameThatOvertakesItsRepeatIsNoMerge(t *testing.T) {
	for overtakeAt, wasOvertaken := 1, true; wasOvertaken; overtakeAt++ {
		s, lines := newStepSite(t, "doc:b,parent,folder:open\nfolder:open,viewer,user:bo\n"), stepMoves["rename"]
		reads := 0
		s.Backend = watchedBackend{s.Backend, func() {
			if reads++; reads == overtakeAt {
				require.NoError(t, s.sendBy("put", lines))
			}
		}}
		require.NoError(t, s.sendBy("put", lines))
		wasOvertaken, reads = reads >= overtakeAt, overtakeAt
		require.Equal(t, list("b"), s.secretsOf("cy"), "at read %d", overtakeAt)
	}
}

// A watchedBackend calls a function before each read of the version store.
type watchedBackend struct {
	loading.Backend
	before func()
}

func (b watchedBackend) Read(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	b.before()
	return b.Backend.Read(ctx, req)
}
