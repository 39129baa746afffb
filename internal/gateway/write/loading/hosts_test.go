package loading_test

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// longRecords is a store whose answers have room for one record.
type longRecords struct {
	loading.Backend
	read int
}

func (b *longRecords) Read(_ context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	if len(req.GetKeys()) > 1 {
		return nil, refusal.Overloaded("ask for less")
	}
	b.read++
	return &wire.GetResponse{}, nil
}

func TestLongRecordsStopNoRetraction(t *testing.T) {
	store := &longRecords{}
	asked := []*picketv1.Retraction{{DocumentId: "a"}, {DocumentId: "b"}, {DocumentId: "c"}}
	_, err := loading.Service{Backend: store}.RetractionsOfParts(t.Context(), &picketv1.RetractDocumentsRequest{Retractions: asked})
	require.NoError(t, err)
	require.Equal(t, len(asked), store.read)
}

// doubtedPart is a store whose upgrade couldn't tell whether "host" has its second chunk from the deleted file "old".
type doubtedPart struct{ loading.Backend }

func (doubtedPart) Content(context.Context, string, *wire.Version) (*picketv1.Document, error) {
	return document("host", fire, flood), nil
}

func (doubtedPart) Read(_ context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	resp := &wire.GetResponse{}
	offer := func(key []byte, record interface{ MarshalVT() ([]byte, error) }) {
		if slices.ContainsFunc(slices.Concat(req.Keys, req.Prefixes), func(asked []byte) bool { return bytes.HasPrefix(key, asked) }) {
			value, _ := record.MarshalVT()
			resp.Ops = append(resp.Ops, &wire.Op{Key: key, Value: value})
		}
	}
	_, given := fingerprint.Outline(document("", flood).Chunks)
	link := &wire.MoveRecord{Kind: wire.MoveRecord_KIND_PART, Last: 1, First: 1, Doubted: true}
	transfers := []*wire.Transfer{{To: "host", Passages: given}}
	offer(keys.VersionKey("old"), &wire.Version{Number: 1, Retracted: true, Withdrawn: true, Transfers: transfers})
	offer(keys.VersionKey("host"), &wire.Version{Number: 1})
	offer(keys.LinkKeys("old", "host", link)[0], link)
	return resp, nil
}

func TestARetractionAsksAboutADoubtedPart(t *testing.T) {
	s := loading.Service{Backend: doubtedPart{}}
	req := &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{{DocumentId: "old"}}}
	_, err := s.RetractionsOfParts(t.Context(), req)
	require.ErrorContains(t, err, `"host" took text from "old" or from another file`)

	req.Also = []string{"host"}
	implied, err := s.RetractionsOfParts(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, implied[0].Chunks)

	req.Also, req.Spare = nil, req.Also
	implied, err = s.RetractionsOfParts(t.Context(), req)
	require.NoError(t, err)
	require.Empty(t, implied)
}
