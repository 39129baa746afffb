package write

import (
	"context"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A lifting is what a write would do to a document's retractions and expiry.
type lifting struct {
	reinstates, namesExpiry bool
	expires                 *int64
}

// liftingsOf leaves out loads, which lift only what their own tokens and dates allow.
func liftingsOf(cmd *wire.VersionCommand) map[string]lifting {
	liftings := map[string]lifting{}
	for _, id := range cmd.GetExpire().GetIds() {
		liftings[id] = lifting{namesExpiry: true, expires: cmd.Expire.Expires}
	}
	for _, put := range cmd.GetPuts() {
		if put.Version == nil || put.WholeRecord {
			continue
		}
		l := lifting{put.Reinstate, put.NeverExpires || put.Version.Expires != nil, put.Version.Expires}
		if l.reinstates || l.namesExpiry {
			liftings[put.Id] = l
		}
	}
	return liftings
}

// refuseToLift returns an error if a newer basis would let a bare write lift an expiry or a retraction that was made
// after it arrived. Its caller may have gone by then, however soon that was.
func (w *write) refuseToLift(ctx context.Context, basis token.Point) error {
	liftings, req := liftingsOf(w.versions), &wire.GetRequest{}
	for id := range liftings {
		req.Keys = append(req.Keys, keys.VersionKey(id))
	}
	if len(req.Keys) == 0 {
		return nil
	}
	found, err := loadBackend{w.Service}.readAt(ctx, req, basis)
	if err != nil {
		return err
	}
	lifted, latest := "", uint64(0)
	for _, op := range found.GetOps() {
		id, v := string(keys.Name(op.Key)), &wire.Version{}
		if err := v.UnmarshalVT(op.Value); err != nil {
			return err
		}
		if closed := liftings[id].undoes(v); closed > latest {
			lifted, latest = id, closed
		}
	}
	if lifted == "" { // dating the write may wait for a replica that hangs
		return nil
	}
	arrived, err := w.Stores[token.Versions].PointAt(ctx, w.arrival.landed, latest-1)
	if err != nil || arrived.GetRevision() >= latest {
		return err
	}
	return refusal.Unavailable(refusal.CatchingUp,
		"%q has been retracted, or given an earlier expiry, since the write arrived: send it again to lift that", lifted)
}

// undoes returns the revision of the latest restriction that it would lift from a record, or 0.
func (l lifting) undoes(v *wire.Version) (revision uint64) {
	if l.namesExpiry && keys.Postpones(v.Expires, l.expires) {
		revision = max(v.ExpiryWritten, v.Written) // a put may bring a date, and keeps no earlier ExpiryWritten
	}
	if l.reinstates {
		revision = max(revision, v.RetractedAt)
	}
	return revision
}
