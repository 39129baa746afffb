package gate

import "context"

type confinementKey struct{}

// Confine returns a context whose reads see only what lies below some folders at each of their snapshots. To such a read
// any other document is one that its user may not see, so no count, score, correction or error depends on it.
func Confine(ctx context.Context, folders []string) context.Context {
	return context.WithValue(ctx, confinementKey{}, folders)
}

// confinementOf returns nil if the context has none.
func confinementOf(ctx context.Context) []string {
	folders, _ := ctx.Value(confinementKey{}).([]string)
	return folders
}
