package gate

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// valuesTimeout is how long a read waits for a document's metadata to be compared with its retracted text.
const valuesTimeout = 2 * time.Second

// CheckValues narrows what is withheld from the passages whose metadata is all in doubt. It reports false if it finds
// that one of their versions has been replaced. A caller that leaves it out shows less, never more.
func (s *Snapshot) CheckValues(ctx context.Context, passages []Passage) (current bool) {
	var (
		group    sync.WaitGroup
		replaced atomic.Bool
	)
	for i := range passages {
		p := &passages[i]
		if !p.version.WithheldValues.All {
			continue
		}
		p.wasUnchecked = true
		if _, keys := p.Size(); keys > 0 {
			group.Go(func() {
				if !s.gate.checkValues(ctx, p.key.Doc, &p.version) {
					replaced.Store(true)
				}
			})
		}
	}
	group.Wait()
	return !replaced.Load()
}

// checkValues is for a version whose metadata is all withheld, since its retracted text has no marks yet. It has that text
// read, and leaves withheld only what must be. If it can't, that is still all. It reports false if the version has been replaced.
func (g *Gate) checkValues(ctx context.Context, id string, v *mirror.Version) (current bool) {
	withheld, number := &v.WithheldValues, v.Number
	if !withheld.All {
		return true
	}
	check := func(ctx context.Context) (found fingerprint.Marks, err error) {
		err = admission.Compute(ctx, 0, func(ctx context.Context) (err error) {
			found, err = g.compare(ctx, id, number)
			return err
		})
		return found, err
	}
	// The key counts the retracted chunks, so that no read shares a check that began before its retraction.
	found, err := g.checks.do(ctx, fmt.Sprint(number, len(v.RetractedChunks), " ", id), valuesTimeout, check)
	if err == nil {
		withheld.All = false
		withheld.Exact = string(fingerprint.Union(fingerprint.Marks(withheld.Exact), found))
	}
	return !errors.Is(err, ErrReplaced)
}

// sharedChecks lets the reads of one version share a check. It is safe for concurrent use.
type sharedChecks struct {
	running singleflight.Group
	// contexts has those of the running checks. One may outlast its context, since marking a long text can't be interrupted.
	contexts sync.Map
}

// do waits for a check, unless that is overdue: then each read would wait out its timeout, perhaps for a minute.
func (s *sharedChecks) do(
	ctx context.Context, key string, timeout time.Duration, check func(context.Context) (fingerprint.Marks, error),
) (fingerprint.Marks, error) {
	// A check that has just finished is cancelled, which is not overdue.
	if shared, isRunning := s.contexts.Load(key); isRunning && errors.Is(shared.(context.Context).Err(), context.DeadlineExceeded) {
		return nil, context.DeadlineExceeded
	}
	brief, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	checked := s.running.DoChan(key, func() (any, error) {
		shared, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		s.contexts.Store(key, shared)
		defer s.contexts.Delete(key)
		return check(shared)
	})
	select {
	case <-brief.Done():
		return nil, brief.Err()
	case result := <-checked:
		return result.Val.(fingerprint.Marks), result.Err
	}
}
