package importer

import (
	"context"
	"crypto/rand"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Confirm saves a root as it is, which closes its files to late puts.
func (c catalog) Confirm(ctx context.Context, root *picketv1.Root) error {
	_, err := patiently(ctx, c.cluster.SaveRoots, &picketv1.SaveRootsRequest{
		Changes: []*picketv1.SaveRootsRequest_Change{{Root: root, Expected: root}}, RequestId: rand.Text(),
	})
	if c.confirmedRoots[root.GetName()] = err == nil; isConflict(err) {
		return nil // another import has saved it since this one began, which closes as much
	}
	return err
}
