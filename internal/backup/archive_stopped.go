package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

// A cluster that has stopped keeping its archive looks for no fence there. It says so by an empty object in
// stoppedFolder, named for its history. An entry of the log would not do, since a gateway may still add one after it.
const (
	stoppedFolder = "stopped"
	stoppedName   = stoppedFolder + "/%016x"
)

// tellOfStop leaves the mark. A cluster that was released before it was there has taken this one for fenced, so then
// this one is. It is brief, since a cluster whose archive is lost must be able to stop it.
func tellOfStop(ctx context.Context, s *operator.Session, author string, settings *archive.Settings) error {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	at, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	log, err := openSealed(ctx, s, settings.Access)
	if err != nil {
		return err
	}
	if err := log.Put(ctx, fmt.Sprintf(stoppedName, at.History), nil); err != nil && !errors.Is(err, archive.ErrExists) {
		return err
	}
	if kept, err := readJSON[archive.Settings](ctx, s, keys.ArchiveKey); err != nil {
		return err
	} else if kept != nil && kept.URL == settings.URL { // it has been started again meanwhile
		return log.unmarkStopped(ctx, at.History)
	}
	head, err := log.end(ctx, nil)
	if err != nil {
		return err
	}
	untold, err := readRecord(ctx, s, token.Versions, keys.ArchiveUntoldKey)
	if err != nil || untold != string(jsonEntry(nil, settings).Value) {
		return err
	}
	if head.Cluster != 0 && !token.SameOrigin(head.Cluster, at.History) {
		if err := shut(ctx, s, fenced); err != nil {
			return err
		}
	}
	_, err = s.Write(ctx, token.Versions, operator.Write{Author: author, Entries: swap(keys.ArchiveUntoldKey, untold, "")})
	return err
}

// tellStoppedArchive finishes what picket archive stop could not, whenever that archive can be reached again.
// A gateway that is starting gives it a moment, in case there is a fence.
func (a *Agent) tellStoppedArchive(ctx context.Context, record []byte, isStarting bool) {
	settings := new(archive.Settings)
	if json.Unmarshal(record, settings) != nil || !a.isTelling.CompareAndSwap(false, true) {
		return
	}
	telling, done := context.WithTimeout(ctx, lookPatience)
	go func() { // a lost mount may hang
		defer done()
		defer a.isTelling.Store(false)
		s := operator.NewSession(a.Cluster, a.Keys, io.Discard)
		defer s.Close()
		_ = tellOfStop(ctx, s, a.Name, settings) // the record stays, so it is tried again
	}()
	if isStarting {
		<-telling.Done()
	}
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
