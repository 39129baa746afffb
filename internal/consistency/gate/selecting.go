package gate

import "context"

type selectingKey struct{}

// ForSelecting returns a context whose probes and exports go on while the cluster is on hold. It is for choosing the
// documents that are to be retracted before a release, so its caller must return ids and no text. No user's read goes on.
func ForSelecting(ctx context.Context) context.Context {
	return context.WithValue(ctx, selectingKey{}, true)
}

func isSelecting(ctx context.Context) bool { return ctx.Value(selectingKey{}) != nil }
