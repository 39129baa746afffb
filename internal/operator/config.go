package operator

import (
	"context"
	"strings"

	"larkmoor.example/picket/internal/cluster"
)

// Edit is cluster.Edit on the session's directory. The session sees the change at once.
func (s *Session) Edit(ctx context.Context, change func(*cluster.Config) error) error {
	defer s.Cluster.Reload()
	return cluster.Edit(ctx, s.Cluster.Config().Dir, sayWriter{s}, func(config *cluster.Config) error {
		s.Cluster.Reload()
		return change(config)
	})
}

type sayWriter struct{ session *Session }

func (w sayWriter) Write(line []byte) (int, error) {
	w.session.Say("%s", strings.TrimSpace(string(line)))
	return len(line), nil
}
