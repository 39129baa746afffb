package gate

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// The stores have one document, and these revisions.
const (
	granted   = 1 // Ana may see it
	retracted = 2 // its chunk 1 is retracted, and not yet marked
	revoked   = 3 // Ana may not see it
)

const remark = "The claimant admitted starting the fire."

var (
	secret = []byte("a secret for tests")
	sealer = content.NewSealer(secret)
	claim  = &picketv1.Document{
		Id: "claim", Title: remark, Metadata: map[string]string{"summary": remark},
		Chunks: []*picketv1.Chunk{{Text: "The roof burned.", Metadata: map[string]string{"next": remark}}, {Text: remark}},
	}
	latest, superseded = sealer.Encode(7, claim), sealer.Encode(6, claim)
)

// lazyStores is a Source whose mirror moves only when it is waited for.
type lazyStores struct {
	t                      *testing.T
	acknowledged, mirrored uint64
	moving                 sync.Mutex // CatchUp waits in a second goroutine, which may outlast it
}

func pairAt(revision uint64) token.Pair {
	return token.Pair{{History: 1, Revision: revision}, {History: 2, Revision: revision}}
}

func (s *lazyStores) BeginFence() PendingFence {
	f := fence.Fence{Pair: pairAt(s.acknowledged), Time: 1}
	return func(context.Context, token.Pair) (fence.Fence, error) { return f, nil }
}

func (s *lazyStores) AwaitMirror(_ context.Context, pair token.Pair) {
	s.moving.Lock()
	defer s.moving.Unlock()
	s.mirrored = min(s.acknowledged, max(s.mirrored, pair[0].Revision))
}

func (s *lazyStores) AtSnapshot(ctx context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error {
	s.AwaitMirror(ctx, bound.Pair)
	s.moving.Lock()
	defer s.moving.Unlock()
	m, at, version := mirror.New(), pairAt(s.mirrored), &wire.Version{Number: 2, Content: latest.Key().ID, Chunks: 2}
	if s.mirrored >= retracted {
		version.RetractedChunks = []uint32{1}
	}
	if s.mirrored < revoked {
		require.NoError(s.t, m.Load(token.Permissions, []*wire.Op{{Key: keys.FactKey("doc:claim", keys.Viewer, "user:ana")}}))
	}
	record, err := version.MarshalVT()
	require.NoError(s.t, err)
	require.NoError(s.t, m.Load(token.Versions, []*wire.Op{{Key: keys.VersionKey("claim"), Value: record}}))
	m.Start([2]*wire.Position{{Point: at[0].Wire()}, {Point: at[1].Wire()}})
	return m.Read(bound, user, read)
}

// unfenced is a Source with its protection off: its fences cover only what the mirror has.
type unfenced struct{ *lazyStores }

func (s unfenced) BeginFence() PendingFence {
	s.moving.Lock()
	defer s.moving.Unlock()
	f := fence.Fence{Pair: pairAt(s.mirrored), Time: 1}
	return func(context.Context, token.Pair) (fence.Fence, error) { return f, nil }
}

func storesAt(t *testing.T, revision uint64) *lazyStores {
	return &lazyStores{t: t, acknowledged: revision, mirrored: granted}
}

func readAsAna(t *testing.T, source Source) *Read {
	failToCompare := func(context.Context, string, uint64) (fingerprint.Marks, error) { return nil, errors.New("no index") }
	r, err := New(source, token.NewCodec(secret), failToCompare).Begin(t.Context(), "ana", nil)
	require.NoError(t, err)
	return r
}

func textOf(t *testing.T, blob content.Blob, chunk uint32) *Text {
	var text Text
	require.True(t, text.Verify(sealer, &Label{}, blob.Key(), chunk, blob.AppendPassage(nil, int(chunk))))
	return &text
}

// search answers as if the index had proposed chunk 0, with chunk 1 as its context.
func search(t *testing.T, r *Read) []*picketv1.Result {
	var resp *picketv1.SearchResponse
	require.NoError(t, r.At(t.Context(), func(snap *Snapshot) {
		var passages []Passage
		if p, ok := snap.Admit(latest.Key(), 0, textOf(t, latest, 0)); ok {
			p.AdmitContext(1, func() *Text { return textOf(t, latest, 1) })
			passages = append(passages, p)
		}
		var err error
		resp, err = snap.Respond(passages)
		require.NoError(t, err)
	}))
	return resp.Results
}

func fetcherOf(blob content.Blob) Fetcher {
	return func(context.Context, content.Key, int, []uint32) (Content, error) {
		return VerifyContent(sealer, blob.Key(), blob)
	}
}

func TestNoReadMissesARevocationUnlessItsFenceIsOff(t *testing.T) {
	shows := map[string]func(*Read) bool{
		"search": func(r *Read) bool { return len(search(t, r)) > 0 },
		"get": func(r *Read) bool {
			_, err := r.Document(t.Context(), "claim", fetcherOf(latest))
			return err == nil
		},
		"check": func(r *Read) bool {
			resp, err := r.Check(t.Context(), []*picketv1.Citation{{DocumentId: "claim", Version: 2}})
			require.NoError(t, err)
			return resp.Allowed[0]
		},
	}
	for call, shows := range shows {
		require.True(t, shows(readAsAna(t, storesAt(t, granted))), call)
		require.False(t, shows(readAsAna(t, storesAt(t, revoked))), call)
		require.True(t, shows(readAsAna(t, unfenced{storesAt(t, revoked)})), "%s should leak without a fence", call)
	}
}

func TestRetractedTextIsInNoPartOfAResponse(t *testing.T) {
	for revision, copies := range map[uint64]int{granted: 4, retracted: 0} {
		results := search(t, readAsAna(t, storesAt(t, revision)))
		require.Len(t, results, 1)
		doc, err := readAsAna(t, storesAt(t, revision)).Document(t.Context(), "claim", fetcherOf(latest))
		require.NoError(t, err)
		for _, response := range []string{results[0].String(), doc.String()} {
			require.Contains(t, response, "The roof burned.")
			require.Equal(t, copies, strings.Count(response, remark), response)
		}
	}
}

func TestOnlyTheTextOfTheAdmittedChunkIsShown(t *testing.T) {
	r := readAsAna(t, storesAt(t, retracted))
	require.NoError(t, r.At(t.Context(), func(snap *Snapshot) {
		for _, text := range []*Text{nil, {}, textOf(t, latest, 1), textOf(t, superseded, 0)} {
			p, ok := snap.Admit(latest.Key(), 0, text)
			require.True(t, ok)
			title, words := p.Words()
			require.Empty(t, title+words)
			_, err := snap.Respond([]Passage{p})
			require.ErrorIs(t, err, errNotAdmitted)
		}
	}))
	_, err := r.Document(t.Context(), "claim", fetcherOf(superseded))
	require.ErrorIs(t, err, content.ErrBadSeal)
}

func TestAResponseHasOneSnapshot(t *testing.T) {
	stores := storesAt(t, granted)
	r := readAsAna(t, stores)
	var earlier Passage
	require.NoError(t, r.At(t.Context(), func(snap *Snapshot) { earlier, _ = snap.Admit(latest.Key(), 0, textOf(t, latest, 0)) }))
	require.True(t, earlier.IsOpen())
	stores.acknowledged = revoked
	r.BeginFence()
	require.NoError(t, r.At(t.Context(), func(snap *Snapshot) {
		for _, p := range []Passage{earlier, {}} {
			_, err := snap.Respond([]Passage{p})
			require.ErrorIs(t, err, errNotAdmitted)
		}
	}))
}

func TestNoOtherPackageCanMakeOrOpenTheGatesTypes(t *testing.T) {
	for _, value := range []any{&Gate{}, &Read{}, &Snapshot{}, &Passage{}, &Label{}, &Text{}, &Content{}, &Export{}} {
		for _, field := range reflect.VisibleFields(reflect.TypeOf(value).Elem()) {
			require.False(t, field.IsExported(), "%T has %s", value, field.Name)
		}
	}
}

func TestACopyThatLacksItsLabelForNowCannotBePut(t *testing.T) {
	for _, revision := range []uint64{granted, retracted} {
		got, err := readAsAna(t, storesAt(t, revision)).Document(t.Context(), "claim", fetcherOf(latest))
		require.NoError(t, err)
		got.Document.Chunks = got.Document.Chunks[:1]
		err = validate.PutDocuments(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{got.Document}}, 0)
		require.Equal(t, revision == retracted, err != nil, err)
	}
}
