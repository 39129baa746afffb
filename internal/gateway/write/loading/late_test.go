package loading_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func inYear(year int) *timestamppb.Timestamp {
	return timestamppb.New(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC))
}

// now returns the store's present point, and its token.
func (f feed) now() (*wire.Point, string) {
	roots, err := f.ListRoots(f.t.Context(), &picketv1.ListRootsRequest{})
	require.NoError(f.t, err)
	at, err := f.Backend.Point(roots.Token)
	require.NoError(f.t, err)
	return at.Wire(), roots.Token
}

// A lateCopy is a write whose caller has given up.
type lateCopy struct {
	doc   string
	basis *wire.Point
	send  func() error
	// writes is how many puts and loads of the document had been acknowledged by then.
	writes int
}

// abandon returns a write that would change a document, whatever has been stored.
func (f feed) abandon(r *rand.Rand, id string, step int) lateCopy {
	late := lateCopy{doc: id}
	basis, token := f.now()
	req := loadOf("feed", document(id, fmt.Sprintf("Abandoned wording number %d.", step)))
	req.Documents[0].SourceVersion = new(uint64(1000 + step))
	version := f.stored(id).Version
	late.basis, late.send = basis, func() error {
		_, err := f.PutDocuments(f.t.Context(), req)
		return err
	}
	switch r.IntN(5) {
	case 0:
		req.Load = nil
	case 1:
		late.basis, req.Documents[0].BasedOn = nil, token
	case 2:
		late.send = func() error { return f.SetExpiry(id, nil) }
	case 3:
		late.send = func() error {
			file := &picketv1.WithdrawFilesRequest_File{DocumentId: id, Version: version}
			_, err := f.WithdrawFiles(f.t.Context(), &picketv1.WithdrawFilesRequest{Files: []*picketv1.WithdrawFilesRequest_File{file}})
			return err
		}
	}
	return late
}

// The twin only counts each document's acknowledged puts and loads, and keeps their answers. It doesn't know which of
// them changed anything.
func TestEveryAcknowledgedPutOvertakesLateCopiesAndKeepsItsAnswer(t *testing.T) {
	type answered struct {
		req  *picketv1.PutDocumentsRequest
		resp *picketv1.PutDocumentsResponse
	}
	for seed := range uint64(40) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 0))
		ids, writes := []string{"a", "b", "c"}, map[string]int{}
		var answers []answered
		var pending []lateCopy
		put := func(id string, step int) {
			doc := document(id, flood, []string{fire, fire, fire, theft}[r.IntN(4)])
			doc.ExpiresAt, doc.SourceVersion = inYear(2040), new(uint64(step/10))
			req := loadOf("feed", doc)
			req.RequestId, req.Load.OnlyExpiries = fmt.Sprint(id, step), step > 0 && r.IntN(6) == 0
			if r.IntN(4) == 0 {
				req.Load, doc.Reinstate = nil, true
			}
			answers = append(answers, answered{req, f.send(proto.CloneOf(req))})
			writes[id]++
		}
		for _, id := range ids {
			put(id, 0)
		}
		for step := 1; step < 60; step++ {
			switch id := ids[r.IntN(len(ids))]; r.IntN(6) {
			case 0, 1:
				put(id, step)
			case 2:
				late := f.abandon(r, id, step)
				late.writes = writes[id]
				pending = append(pending, late)
			case 3:
				if r.IntN(4) == 0 {
					require.NoError(t, f.Retract(id, 1))
				}
			case 4:
				first := answers[r.IntN(len(answers))]
				before := f.stored(first.req.Documents[0].Id)
				again := f.send(proto.CloneOf(first.req))
				require.True(t, proto.Equal(first.resp, again), "seed %d: %v, and then %v", seed, first.resp, again)
				require.True(t, proto.Equal(before, f.stored(before.Id)), "seed %d", seed)
			case 5:
				for _, late := range pending {
					if writes[late.doc] == late.writes {
						continue
					}
					before := f.stored(late.doc)
					f.Basis = late.basis
					err := late.send()
					f.Basis = nil
					require.True(t, proto.Equal(before, f.stored(late.doc)), "seed %d, step %d: %v became %v (%v)", seed, step, before, f.stored(late.doc), err)
				}
			}
		}
	}
}

func TestAConfirmationOvertakesNoWriteToAnotherDocumentOrSentLater(t *testing.T) {
	for seed := range uint64(20) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 0))
		a, b := document("a", flood), document("b", fire)
		a.ExpiresAt = inYear(2040)
		f.send(loadOf("feed", a, b))
		f.load(a)
		before, write := f.stored("a"), f.abandon(r, "a", 1)
		f.load(b)
		f.Basis = write.basis
		require.NoError(t, write.send())
		require.False(t, proto.Equal(before, f.stored("a")))
	}
}

func TestAnUnchangedDocumentMustMeetItsConditions(t *testing.T) {
	f := newFeed(t)
	first := f.send(loadOf("feed", document("terms", flood))).Token
	second := f.send(loadOf("feed", document("terms", fire))).Token
	try := func(expected *uint64, basedOn string, rerunnable bool) error {
		req := loadOf("feed", document("terms", fire), document("annex", theft))
		req.Documents[0].ExpectedVersion, req.Documents[0].BasedOn, req.Load.Rerunnable = expected, basedOn, rerunnable
		_, err := f.PutDocuments(t.Context(), req)
		return err
	}
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(try(new(uint64(1)), "", false)))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(try(nil, first, false)))
	require.Zero(t, f.RecordSize("annex"))
	require.NoError(t, try(new(uint64(2)), second, false))
	require.NoError(t, try(new(uint64(2)), second, false))
	require.NoError(t, try(new(uint64(1)), first, true))
}
