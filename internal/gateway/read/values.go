package read

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/gateway/write/loading"
	prints "larkmoor.example/picket/internal/text/fingerprint"
)

// valuesTimeout is how long a read waits for a document's metadata to be compared with its retracted text.
const valuesTimeout = 2 * time.Second

// CheckValues is for a version whose metadata is all withheld, since its retracted text has no marks yet. It reads that text,
// and returns what must really be withheld. If it can't, that is still all. current is false if the version has been replaced.
// retracted counts the version's retracted chunks, so that no read shares a check that began before its retraction.
func (svc *Service) CheckValues(
	ctx context.Context, id string, number uint64, retracted int, withheld prints.Values,
) (_ prints.Values, current bool) {
	if !withheld.All {
		return withheld, true
	}
	check := func(ctx context.Context) (found prints.Marks, err error) {
		err = admission.Compute(ctx, 0, func(ctx context.Context) (err error) {
			found, err = svc.compareValues(ctx, id, number)
			return err
		})
		return found, err
	}
	found, err := svc.valueChecks.do(ctx, fmt.Sprint(number, retracted, " ", id), valuesTimeout, check)
	if err == nil {
		withheld.All = false
		withheld.Exact = string(prints.Union(prints.Marks(withheld.Exact), found))
	}
	return withheld, !errors.Is(err, loading.ErrSuperseded)
}

// sharedChecks lets the reads of one version share a check. It is safe for concurrent use.
type sharedChecks struct {
	running singleflight.Group
	// contexts has those of the running checks. One may outlast its context, since marking a long text can't be interrupted.
	contexts sync.Map
}

// do waits for a check, unless that is overdue: then each read would wait out its timeout, perhaps for a minute.
func (s *sharedChecks) do(
	ctx context.Context, key string, timeout time.Duration, check func(context.Context) (prints.Marks, error),
) (prints.Marks, error) {
	if shared, isRunning := s.contexts.Load(key); isRunning && shared.(context.Context).Err() != nil {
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
		return result.Val.(prints.Marks), result.Err
	}
}
