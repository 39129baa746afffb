package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/audit/copies"
)

// verifyTrails reads all that an archive has of audit trails.
func verifyTrails(ctx context.Context, in *archive.Archive) error {
	missing, err := copies.ListExpected(ctx, in)
	if err != nil {
		return err
	}
	all, err := copies.ListArchived(ctx, in, 0)
	if err != nil {
		return err
	}
	segments := copies.ArchivedTrail{} // a chain's id is random, so no two gateways have a segment in common
	for _, object := range all {
		segments[object.Segment] = append(segments[object.Segment], object)
		delete(missing, object)
	}
	stillExpected, failure := copies.ListExpected(ctx, in)
	for object := range missing {
		if stillExpected[object] {
			return fmt.Errorf("the audit trail is not whole: %s/%s is gone", in.URL, object.Name())
		}
	}
	for segment := range segments {
		segments.Salvage(ctx, segment, func(err error) {
			if !errors.Is(err, archive.ErrMissing) { // its gateway has replaced or retired it since the listing
				failure = cmp.Or(failure, fmt.Errorf("the audit trail is not whole: %w", err))
			}
		})
	}
	return failure
}
