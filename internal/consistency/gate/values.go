package gate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// valuesTimeout is how long a read waits for a document's metadata to be compared with its retracted text.
const valuesTimeout = 2 * time.Second

// comparedAtOnce bounds the documents that one call of CompareAll has in memory.
const comparedAtOnce = 32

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
		_, keys := p.Size()
		if earlier, isKnown := (*s.compared)[comparisonKey(p.key.Doc, &p.version)]; isKnown && keys > 0 {
			if !earlier.narrow(&p.version) {
				replaced.Store(true)
			}
		} else if keys > 0 {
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
	return !v.WithheldValues.All || g.compareValues(ctx, id, v).narrow(v)
}

// A comparison has the values of a version that repeat its retracted text, or the reason why they aren't known.
type comparison struct {
	found fingerprint.Marks
	err   error
}

// comparisons has those of one read's call of CompareAll, by comparisonKey.
type comparisons map[string]comparison

// comparisonKey counts the retracted chunks, so that no read shares a check that began before its retraction.
func comparisonKey(id string, v *mirror.Version) string {
	return fmt.Sprint(v.Number, len(v.RetractedChunks), " ", id)
}

func (g *Gate) compareValues(ctx context.Context, id string, v *mirror.Version) (c comparison) {
	if c.err = ctx.Err(); c.err != nil {
		return c
	}
	number := v.Number
	c.found, c.err = g.checks.do(ctx, comparisonKey(id, v), valuesTimeout, func(ctx context.Context) (found fingerprint.Marks, err error) {
		admission.Spend(ctx, 1)
		err = admission.Compute(ctx, 0, func(ctx context.Context) (err error) {
			found, err = g.compare(ctx, id, number)
			return err
		})
		return found, err
	})
	return c
}

// narrow leaves withheld only what must be, if that is known. It reports false if the version has been replaced.
func (c comparison) narrow(v *mirror.Version) (current bool) {
	if withheld := &v.WithheldValues; c.err == nil {
		withheld.All = false
		withheld.Exact = string(fingerprint.Union(fingerprint.Marks(withheld.Exact), c.found))
	}
	return !errors.Is(c.err, ErrReplaced)
}

// An Unchecked is a document whose values are yet to be compared with its retracted text.
type Unchecked struct {
	id      string
	version mirror.Version
}

// Unchecked returns up to so many of those that are wanted, and that the user may see. It passes over any that have changed after
// a revision of the version store.
func (s *Snapshot) Unchecked(since uint64, most int, isWanted func(doc string) bool) (docs []Unchecked) {
	for doc := range s.state.InDoubt(since) {
		if latest, ok := s.state.Latest(doc); ok && isWanted(doc) {
			docs = append(docs, Unchecked{doc, latest})
		}
		if len(docs) == most {
			break
		}
	}
	return docs
}

// StillUnchecked keeps those of some earlier snapshot's that are so at this one, and have not changed.
func (s *Snapshot) StillUnchecked(docs []Unchecked) []Unchecked {
	return slices.DeleteFunc(docs, func(d Unchecked) bool {
		latest, ok := s.state.Latest(d.id)
		return !ok || !latest.WithheldValues.All || latest.ValuesChanged != d.version.ValuesChanged
	})
}

// CompareAll compares some documents' values, and reports whether it could. It gives up once one has failed. Each outcome
// stands for the rest of the read, so CheckValues neither waits nor fails because a shard has proposed one of them.
func (s *Snapshot) CompareAll(ctx context.Context, docs []Unchecked) (decided bool) {
	if len(docs) == 0 {
		return true
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(comparedAtOnce)
	made := make([]comparison, len(docs))
	for i, d := range docs {
		group.Go(func() error {
			if made[i] = s.gate.compareValues(ctx, d.id, &d.version); errors.Is(made[i].err, ErrReplaced) {
				return nil
			}
			return made[i].err
		})
	}
	decided, *s.compared = group.Wait() == nil, make(comparisons, len(docs))
	for i, d := range docs {
		(*s.compared)[comparisonKey(d.id, &d.version)] = made[i]
	}
	return decided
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
