package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A cluster that has stopped keeping its archive looks for no fence there. It says so by an empty object in
// stoppedFolder, named for its history. An entry of the log would not do, since a gateway may still add one after it.
const (
	stoppedFolder = "stopped"
	stoppedName   = stoppedFolder + "/%016x"
)

func untoldKey(settings *archive.Settings) []byte {
	return keys.Under(keys.ArchiveUntoldPrefix, settings.URL+settings.Endpoint)
}

// untoldEntries returns the deletions of the records by which the gateways would tell an archive of a stop that is now undone.
// Another server's archive with the same URL must still be told.
func (l archiveLog) untoldEntries(ctx context.Context, s *operator.Session) (entries []*wire.RawWrite_Entry, _ error) {
	secrets, _, err := s.Secrets(ctx)
	if err != nil {
		return nil, err
	}
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.Under(keys.ArchiveUntoldPrefix, l.URL)}})
	for key, value := range found.Values {
		var stopped archive.Settings
		if json.Unmarshal(value, &stopped) != nil || stopped.URL != l.URL {
			continue
		}
		access, _ := archive.Unseal(stopped.Access, secrets) // one that can't be opened can't be told either
		if cmp.Or(access.Endpoint, l.Endpoint) == l.Endpoint {
			entries = append(entries, deletion([]byte(key)).Entries...)
		}
	}
	return entries, err
}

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
	} else if kept != nil && kept.URL == log.URL && cmp.Or(kept.Endpoint, log.Endpoint) == log.Endpoint { // it has been started again meanwhile
		return log.unmarkStopped(ctx, at.History)
	}
	head, err := log.end(ctx, nil)
	if err != nil {
		return err
	}
	untold, err := readRecord(ctx, s, token.Versions, untoldKey(settings))
	if err != nil || untold != string(jsonEntry(nil, settings).Value) {
		return err
	}
	if head.Cluster != 0 && !token.SameOrigin(head.Cluster, at.History) {
		if err := shut(ctx, s, fenced); err != nil {
			return err
		}
	}
	_, err = s.Write(ctx, token.Versions, operator.Write{Author: author, Entries: swap(untoldKey(settings), untold, "")})
	return err
}

// tellStoppedArchives finishes what picket archive stop could not, whenever each archive can be reached again.
// A gateway that is starting gives them a moment, in case there is a fence. It returns the records of other kinds.
func (a *Agent) tellStoppedArchives(ctx context.Context, records []*wire.Op, isStarting bool) (others []*wire.Op) {
	var attempts []<-chan struct{}
	for _, record := range records {
		if !bytes.HasPrefix(record.Key, keys.ArchiveUntoldPrefix) {
			others = append(others, record)
		} else if settings := new(archive.Settings); json.Unmarshal(record.Value, settings) == nil {
			attempts = append(attempts, a.startTelling(ctx, settings))
		}
	}
	if isStarting {
		for _, ended := range attempts {
			<-ended
		}
	}
	return others
}

// startTelling returns a channel that is closed once the attempt is no longer worth waiting for.
func (a *Agent) startTelling(ctx context.Context, settings *archive.Settings) <-chan struct{} {
	telling, done := context.WithTimeout(ctx, lookPatience)
	go func() { // a lost mount may hang
		defer done()
		if _, isBusy := a.beingTold.LoadOrStore(string(untoldKey(settings)), true); isBusy {
			return
		}
		defer a.beingTold.Delete(string(untoldKey(settings)))
		s := operator.NewSession(a.Cluster, a.Keys, io.Discard)
		defer s.Close()
		_ = tellOfStop(ctx, s, a.Name, settings) // the record stays, so it is tried again
	}()
	return telling.Done()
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
