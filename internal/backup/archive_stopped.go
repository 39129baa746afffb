package backup

import (
	"context"
	"errors"
	"fmt"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
)

// A cluster that has stopped keeping its archive looks for no fence there. It says so by an empty object in
// stoppedFolder, named for its history. An entry of the log would not do, since a gateway may still add one after it.
const (
	stoppedFolder = "stopped"
	stoppedName   = stoppedFolder + "/%016x"
)

// markStopped is brief, since a cluster whose archive is lost must be able to stop it.
func markStopped(ctx context.Context, s *operator.Session, settings *archive.Settings, cluster uint64) error {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	log, err := openSealed(ctx, s, settings.Access)
	if err != nil {
		return err
	}
	if err := log.Put(ctx, fmt.Sprintf(stoppedName, cluster), nil); !errors.Is(err, archive.ErrExists) {
		return err
	}
	return nil
}

// isStopMarkOf holds for any history of the cluster.
func isStopMarkOf(name string, cluster uint64) bool {
	var history uint64
	_, err := fmt.Sscanf(name, stoppedName, &history)
	return err == nil && token.SameOrigin(history, cluster)
}

func (l archiveLog) unmarkStopped(ctx context.Context, cluster uint64) error {
	marks, err := l.List(ctx, stoppedFolder, "")
	for _, name := range marks {
		if isStopMarkOf(name, cluster) {
			err = errors.Join(err, l.Delete(ctx, name))
		}
	}
	return err
}
