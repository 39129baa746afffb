package gateway

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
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
	arrived, err := w.Stores[token.Versions].PointAt(ctx, w.arrival.landed, w.command.Basis.GetRevision())
	if err != nil {
		return err
	}
	found, err := loadBackend{w.gateway}.readAt(ctx, req, basis)
	for _, op := range found.GetOps() {
		id, v := string(keys.Name(op.Key)), &wire.Version{}
		if err := v.UnmarshalVT(op.Value); err != nil {
			return err
		}
		l := liftings[id]
		postpones := l.namesExpiry && keys.Postpones(v.Expires, l.expires)
		dated := max(v.ExpiryWritten, v.Written) // a put may bring a date, and keeps no earlier ExpiryWritten
		if postpones && dated > arrived.GetRevision() || l.reinstates && v.RetractedAt > arrived.GetRevision() {
			return refusal.Unavailable(refusal.CatchingUp,
				"%q has been retracted, or given an earlier expiry, since the write arrived: send it again to lift that", id)
		}
	}
	return err
}
