package loading_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/loading"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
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
