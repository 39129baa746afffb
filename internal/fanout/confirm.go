package fanout

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// confirmTimeout is how long a replica has to say what it holds, before the content is sent again instead.
const confirmTimeout = time.Second

// Confirm makes sure that a majority of one shard holds each blob, and stages again those that it doesn't. shards
// says where each was staged.
//
// It must come between a commit and its acknowledgment. Index nodes repair only committed content, so a disk that
// is replaced before the commit loses its copy for good, while one that is replaced afterwards gets it back.
func (x *Index) Confirm(
	ctx context.Context, l *Layout, history, epoch uint64, blobs []content.Blob, shards []int,
) error {
	group, ctx := errgroup.WithContext(ctx)
	for number, staged := range groupByShard(blobs, shards) {
		group.Go(func() error {
			if x.shard(number).majorityHolds(staged) {
				return nil
			}
			_, err := x.Stage(ctx, l, history, epoch, staged)
			return err
		})
	}
	return group.Wait()
}

// IsConfirmed reports whether Confirm would find nothing to stage.
func (x *Index) IsConfirmed(blobs []content.Blob, shards []int) bool {
	for number, staged := range groupByShard(blobs, shards) {
		if !x.shard(number).majorityHolds(staged) {
			return false
		}
	}
	return true
}

func groupByShard(blobs []content.Blob, shards []int) map[int][]content.Blob {
	byShard := map[int][]content.Blob{}
	for i, blob := range blobs {
		byShard[shards[i]] = append(byShard[shards[i]], blob)
	}
	return byShard
}

// majorityHolds reports whether a majority of the voters each say that they have all the blobs.
func (s *shard) majorityHolds(blobs []content.Blob) bool {
	req := &wire.HoldsRequest{Slots: make([]*wire.Slot, len(blobs))}
	for i, blob := range blobs {
		key := blob.Key()
		req.Slots[i] = &wire.Slot{Document: keys.Hash(key.Doc), Content: key.ID}
	}
	body, answers := encode(req), make(chan bool, len(s.voters))
	for _, r := range s.voters {
		// On the stage's connection, the call carries TCP's acknowledgment of its reply. But it waits behind no content.
		via := stageRoute
		if r.routes[stageRoute].inFlight.Load() > 0 {
			via = lightRoute
		}
		r.send(via, wire.MethodHolds, body, confirmTimeout, func(resp []byte, err error) {
			answers <- err == nil && countHeld(resp) == len(blobs)
		})
	}
	look := time.NewTicker(lastChance)
	defer look.Stop()
	for holders, owed := 0, len(s.voters); holders < s.majority(); {
		select {
		case holds := <-answers:
			owed--
			if holds {
				holders++
			} else if holders+owed < s.majority() {
				return false
			}
		case <-look.C:
			if !s.hasMajority() {
				return false
			}
		}
	}
	return true
}

func countHeld(resp []byte) (n int) {
	var reply wire.HoldsResponse
	if reply.UnmarshalVT(resp) != nil {
		return 0
	}
	for _, held := range reply.Held {
		if held {
			n++
		}
	}
	return n
}
