package backup

import (
	"context"
	"errors"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// author is the name under which a restore and a catch-up write, in the stores' history.
const author = "restore"

var errOvertaken = errors.New("another command has changed the same records meanwhile")

// A gate is the value of keys.RestoringKey. While a store has one it refuses clients' writes,
// and only then may its records be overwritten. Each such write expects the gate, so one
// from a command that was paused, or run twice, changes nothing once the work is finished.
type gate string

func (g gate) write(ctx context.Context, s *operator.Session, to token.Store, w operator.Write) error {
	w.Entries = append(swap(keys.RestoringKey, string(g), string(g)), w.Entries...)
	_, err := write(ctx, s, to, w)
	return err
}

// open is for the last of the gate's writes.
func (gate) open() *wire.RawWrite_Entry {
	return &wire.RawWrite_Entry{Key: keys.RestoringKey, Delete: true}
}

func swap(key []byte, old, value string) []*wire.RawWrite_Entry {
	return operator.Swap(key, []byte(old), []byte(value)).Entries
}

func write(ctx context.Context, s *operator.Session, to token.Store, w operator.Write) (*wire.Point, error) {
	w.Author = author
	at, err := s.Write(ctx, to, w)
	if operator.Changed(err) {
		err = errOvertaken
	}
	return at, err
}

// readRecord returns "" for an absent record.
func readRecord(ctx context.Context, s recordSource, of token.Store, key []byte) (string, error) {
	found, err := s.Read(ctx, of, &wire.GetRequest{Keys: [][]byte{key}})
	return string(found.Values[string(key)]), err
}
