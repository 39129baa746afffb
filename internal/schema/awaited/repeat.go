package awaited

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An API is a gateway, or its client.
type API interface {
	Hold(context.Context, *picketv1.HoldRequest) (*picketv1.HoldResponse, error)
	SetExpiry(context.Context, *picketv1.SetExpiryRequest) (*picketv1.SetExpiryResponse, error)
	RetractDocuments(context.Context, *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error)
	Purge(context.Context, *picketv1.PurgeRequest) (*picketv1.PurgeReceipt, error)
}

// Repeat makes the restriction of one document again, given that document's stored record. It opens nothing, whatever has
// been closed since the restriction was noted.
func (r Restriction) Repeat(ctx context.Context, api API, record []byte) (err error) {
	var now wire.Version
	if err := now.UnmarshalVT(record); err != nil {
		return err
	}
	switch r.Kind {
	case Hold:
		_, err = api.Hold(ctx, &picketv1.HoldRequest{DocumentId: r.Document, Reason: r.Reason})
	case Expiry:
		if now.Expires != nil && *now.Expires < r.Expires.UnixMicro() { // it becomes the person's, so that no load postpones it
			r.Expires = time.UnixMicro(*now.Expires)
		}
		_, err = api.SetExpiry(ctx, &picketv1.SetExpiryRequest{DocumentIds: []string{r.Document}, ExpiresAt: timestamppb.New(r.Expires)})
	case Retraction:
		retraction := &picketv1.Retraction{DocumentId: r.Document}
		if len(r.Chunks) > 0 && (now.Withdrawn || !keys.WhollyRetracted(&now)) { // positions belong to one version
			retraction.Chunks, retraction.ExpectedVersion = r.Chunks, r.Version
		}
		_, err = api.RetractDocuments(ctx, &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{retraction}, Also: r.Also, Spare: r.Spare})
	case Purge:
		_, err = api.Purge(ctx, &picketv1.PurgeRequest{DocumentId: r.Document, Also: r.Also, Spare: r.Spare})
	default:
		err = fmt.Errorf("a restriction of the kind %q is not of one document", r.Kind)
	}
	return err
}
