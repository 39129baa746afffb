package backup

import (
	"context"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// pinLife is how long a killed backup keeps content from being reclaimed. A
// pin that ran out early would fail the backup, and could not make it wrong.
const pinLife = 10 * time.Minute

// pin keeps all that is live from now on in the index, until unpin. A node that
// is about to delete on an earlier revision's word has only what was dead then.
// The pin is named for the backup's place, so that a second run takes over that of one which was killed.
func pin(ctx context.Context, s *operator.Session, dir string) (unpin func(), err error) {
	host, path, err := placeOfBackup(dir)
	if err != nil {
		return nil, err
	}
	key := keys.Under(keys.PinPrefix, host+":"+path)
	renew := func(ctx context.Context, also ...*wire.RawWrite_Entry) error {
		entry := &wire.RawWrite_Entry{Key: key, Value: keys.PinValue(time.Now().Add(pinLife))}
		_, err := s.Write(ctx, token.Versions, operator.Write{Entries: append(also, entry)})
		return err
	}
	expired, err := expiredPins(ctx, s)
	if err == nil {
		err = renew(ctx, expired...)
	}
	if err != nil {
		return nil, err
	}
	renewing, stop := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for clock.Sleep(renewing, pinLife/10) {
			_ = renew(renewing) // there are nine more chances
		}
	})
	return func() {
		stop()
		renewer.Wait()
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		if _, err := s.Write(brief, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{{Key: key, Delete: true}}}); err != nil {
			s.Say("Index nodes will reclaim no space for up to %v, since the backup's pin could not be removed: %v", pinLife, err)
		}
	}, nil
}

func expiredPins(ctx context.Context, s *operator.Session) (deletions []*wire.RawWrite_Entry, err error) {
	pins, err := s.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.PinPrefix}})
	for key, value := range pins.Values {
		if time.Now().After(keys.ParsePin(value)) {
			deletions = append(deletions, &wire.RawWrite_Entry{Key: []byte(key), Delete: true})
		}
	}
	return deletions, err
}
