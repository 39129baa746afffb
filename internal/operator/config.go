package operator

import (
	"context"
	"errors"
	"strings"

	"larkmoor.example/picket/internal/cluster"
)

// Edit is cluster.Edit on the session's directory. The session sees the change at once. A change that adds nodes
// is run again until the cluster has said which names are in use.
func (s *Session) Edit(ctx context.Context, change func(*cluster.Config) error) error {
	defer s.Cluster.Reload()
	return s.Await(ctx, func() (string, error) {
		err := cluster.Edit(ctx, s.Cluster.Config().Dir, sayWriter{s}, func(config *cluster.Config) error {
			s.Cluster.Reload()
			return change(config)
		})
		if errors.Is(err, cluster.ErrMayBeStale) {
			return "most of the version store's replicas, to say which names are in use", nil
		}
		return "", err
	})
}

type sayWriter struct{ session *Session }

func (w sayWriter) Write(line []byte) (int, error) {
	w.session.Say("%s", strings.TrimSpace(string(line)))
	return len(line), nil
}
