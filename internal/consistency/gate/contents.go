package gate

import "context"

// EachIn is [mirror.Snapshot.EachIn] for all documents. It goes through several snapshots, and allows nothing.
func (r *Read) EachIn(ctx context.Context, folders []string, visit func(doc, folder string)) error {
	for part, parts := 0, 1; part < parts; part++ {
		err := r.At(ctx, func(snap *Snapshot) {
			parts = snap.state.DocumentParts()
			snap.state.EachIn(part, folders, visit)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
