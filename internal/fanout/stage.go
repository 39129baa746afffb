package fanout

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// stageBytes keeps a call well within a frame, unless one blob is larger.
	stageBytes   = 64 << 20
	stageTimeout = 30 * time.Second
	// standInAfter is how long a shard that answers probes may take over a stage before another is asked too.
	standInAfter = 5 * time.Second
)

// Stage makes each blob durable on a majority of one shard's voters, and
// returns that shard for each: its home, or another that stood in. The epoch
// is the version store's, in the given history.
func (x *Index) Stage(
	ctx context.Context, l *Layout, history, epoch uint64, blobs []content.Blob,
) (shards []int, err error) {
	byHome := map[int][]int{}
	for i, b := range blobs {
		home := l.Home(b.Key().Doc)
		byHome[home] = append(byHome[home], i)
	}
	shards = make([]int, len(blobs))
	group, ctx := errgroup.WithContext(ctx)
	for home, members := range byHome {
		group.Go(func() error {
			for len(members) > 0 {
				req, size := &wire.StageRequest{History: history, Epoch: epoch}, 0
				for _, i := range members {
					if size += len(blobs[i]); size > stageBytes && len(req.Blobs) > 0 {
						break
					}
					req.Blobs = append(req.Blobs, blobs[i])
				}
				holder, err := x.stage(ctx, l, home, req)
				if err != nil {
					return err
				}
				for _, i := range members[:len(req.Blobs)] {
					shards[i] = holder
				}
				members = members[len(req.Blobs):]
			}
			return nil
		})
	}
	return shards, group.Wait()
}

// A staging is one request's progress on one shard.
type staging struct {
	shard          *shard
	synced, failed int
	began          time.Time
}

func (s *staging) lost() bool { return len(s.shard.voters)-s.failed < s.shard.majority() }

func (s *staging) doubtful() bool {
	return s.lost() || !s.shard.hasMajority() || time.Since(s.began) > standInAfter
}

type stageReply struct {
	staging *staging
	err     error
}

func (x *Index) stage(ctx context.Context, l *Layout, home int, req *wire.StageRequest) (int, error) {
	body, err := req.MarshalVT()
	if err != nil {
		return 0, err
	}
	untried, room := l.standIns(home), 0
	for _, s := range untried {
		room += len(s.voters)
	}
	replies := make(chan stageReply, room)
	look := time.NewTicker(lastChance)
	defer look.Stop()
	var begun []*staging
	for cause := errSilent; ; {
		if len(untried) > 0 && (len(begun) == 0 || begun[len(begun)-1].doubtful()) {
			begun, untried = append(begun, beginStaging(untried[0], body, replies)), untried[1:]
		} else if !slices.ContainsFunc(begun, func(s *staging) bool { return !s.lost() }) {
			return 0, refusal.Unavailable(refusal.NoMajority,
				"no shard could save the content on a majority: %s", refusal.Message(cause))
		}
		select {
		case r := <-replies:
			if r.err != nil {
				r.staging.failed, cause = r.staging.failed+1, r.err
			} else if r.staging.synced++; r.staging.synced == r.staging.shard.majority() {
				return r.staging.shard.number, nil
			}
			if r.staging.lost() && refusal.ReasonOf(r.err) == refusal.Overload {
				return 0, r.err // a stand-in would only spread the overload
			}
		case <-look.C:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func beginStaging(s *shard, body []byte, replies chan<- stageReply) *staging {
	st := &staging{shard: s, began: time.Now()}
	for _, r := range s.voters {
		route := &r.routes[stageRoute]
		route.inFlight.Add(1)
		r.send(stageRoute, wire.MethodStage, body, stageTimeout, func(_ []byte, err error) {
			route.inFlight.Add(-1)
			replies <- stageReply{st, err}
		})
	}
	return st
}

// standIns lists the shards from home onward, those without a majority up last.
func (l *Layout) standIns(home int) []*shard {
	at := slices.IndexFunc(l.shards, func(s *shard) bool { return s.number == home })
	var up, down []*shard
	for _, s := range slices.Concat(l.shards[at:], l.shards[:at]) {
		if s.hasMajority() {
			up = append(up, s)
		} else {
			down = append(down, s)
		}
	}
	return append(up, down...)
}
