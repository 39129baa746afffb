package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A slowFile takes a while over each sync, which covers only what was written before it.
type slowFile struct {
	crashableFile
	takes time.Duration
}

func (f *slowFile) Sync() error {
	covered := f.written
	time.Sleep(f.takes)
	f.synced = covered
	return nil
}

func TestAnAcknowledgmentWaitsForTheWitnessFileUnlessItsDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, file := &Witness{changed: make(chan struct{}, 1)}, &slowFile{takes: time.Millisecond}
		go w.keepIn(t.Context(), file, time.Hour, func(error) {})
		see := func() {
			_, hear := w.Attest(&wire.PollRequest{})
			hear(&wire.PollResponse{Point: &wire.Point{History: 1, Revision: w.Seen().GetRevision() + 1}, PointTerm: 1})
			synctest.Wait()
		}
		for changes := 1; changes <= 3; changes++ {
			for range changes { // the later ones come during a sync, or the pause after it
				see()
			}
			w.awaitSync()
			require.Equal(t, encodeWitness(w.Seen()), file.synced)
		}

		file.takes = time.Minute
		see()
		began := time.Now()
		w.awaitSync()
		require.Equal(t, syncTimeout, time.Since(began))
		file.takes = 0
		time.Sleep(time.Minute)
	})
}
