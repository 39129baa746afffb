package confine

import (
	"bytes"
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// Premises are the records by which a request lies inside its key's folders. Much time may pass before it is written,
// so they are compared again: by the permission store as it applies the write, or else by Confirm.
type Premises []*wire.RawWrite_Entry

type premisesKey struct{}

// Into returns a context for PremisesOf.
func (p Premises) Into(ctx context.Context) context.Context {
	if len(p) == 0 {
		return ctx
	}
	return context.WithValue(ctx, premisesKey{}, p)
}

// PremisesOf returns those of a request, which has none unless its key is confined to folders.
func PremisesOf(ctx context.Context) Premises {
	p, _ := ctx.Value(premisesKey{}).(Premises)
	return p
}

// Confirm refuses a write to the version store if any of the records has changed.
func (p Premises) Confirm(ctx context.Context, cluster *view.View) error {
	wanted := make([][]byte, len(p))
	for i, premise := range p {
		wanted[i] = premise.Key
	}
	now, err := readPremises(ctx, wanted, cluster)
	for i := range now {
		if !bytes.Equal(now[i].Expected, p[i].Expected) {
			return permissions.ErrMovedMeanwhile()
		}
	}
	return err
}

// readPremises returns one for each key, in order.
func readPremises(ctx context.Context, wanted [][]byte, cluster *view.View) (Premises, error) {
	found, err := cluster.GetLatest(ctx, token.Permissions, &wire.GetRequest{Keys: wanted})
	if err != nil {
		return nil, err
	}
	values, p := map[string][]byte{}, make(Premises, len(wanted))
	for _, op := range found {
		values[string(op.Key)] = op.Value
	}
	for i, key := range wanted {
		p[i] = &wire.RawWrite_Entry{Key: key, Expected: values[string(key)]}
	}
	return p, nil
}
