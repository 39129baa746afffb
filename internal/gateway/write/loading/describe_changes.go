package loading

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A cursor names one change in the version store's history. A revision alone would not do: when every node goes back
// together, the store keeps its history's name and uses the same revisions again. It can't use the same time again.
type cursor struct {
	at   token.Point
	time int64
}

const (
	cursorSeparator = "@"
	// changedDocuments and followedBatches bound the work of one response.
	changedDocuments = 10_000
	followedBatches  = 32
	// followWait is how long a replica that is behind the fence gets to catch up, in milliseconds.
	followWait = 200
)

func (s Service) encodeCursor(c cursor) string {
	return s.Backend.Token(c.at) + cursorSeparator + strconv.FormatInt(c.time, 10)
}

func (s Service) parseCursor(text string) (c cursor, ok bool) {
	signed, time, _ := strings.Cut(text, cursorSeparator)
	var err error
	if c.time, err = strconv.ParseInt(time, 10, 64); err == nil && signed != "" {
		c.at, err = s.Backend.Point(signed)
	}
	return c, err == nil && c.at.Revision > 0
}

// describeChanges takes only ids from the history, and gives their records as they are now. So it shows nothing that
// has been purged or retracted since, and a record that is newer than the cursor merely comes again next time.
func (s Service) describeChanges(ctx context.Context, since string) (*picketv1.DescribeDocumentsResponse, error) {
	roots, err := s.Backend.Read(ctx, &wire.GetRequest{Prefixes: [][]byte{keys.Roots.Key("")}})
	if err != nil {
		return nil, err
	}
	isRoot := map[string]bool{}
	for _, op := range roots.GetOps() {
		isRoot[string(keys.Name(op.GetKey()))] = true
	}
	fence := token.PointOf(roots.GetPosition().GetPoint())
	last, ok := s.parseCursor(since)
	if !ok || last.at.History != fence.History || last.at.Revision > fence.Revision {
		return s.startOver(ctx, roots.GetPosition())
	}
	if s.lacksContent(ctx) { // a file that the caller remembers as loaded may have to be sent again
		return s.startOver(ctx, roots.GetPosition())
	}

	changed, isConfirmed := map[string]bool{}, false
	through := last.at.Revision - 1 // the cursor's own change is read again, to confirm it
	for batches := 0; through < fence.Revision && len(changed) < changedDocuments && batches < followedBatches; batches++ {
		batch, err := s.follow(ctx, token.Point{History: fence.History, Revision: through}, keys.Through(keys.Partitions-1))
		if err != nil || batch.GetGone() { // a listing needs no history, and reports whatever else is wrong
			return s.startOver(ctx, roots.GetPosition())
		}
		for _, change := range batch.GetChanges() {
			if !isConfirmed {
				if change.GetRevision() != last.at.Revision || change.GetTime() != last.time {
					return s.startOver(ctx, roots.GetPosition())
				}
				isConfirmed = true
				continue
			}
			last.at.Revision, last.time = change.GetRevision(), change.GetTime()
			for _, op := range change.GetOps() {
				id := string(keys.Name(op.GetKey()))
				if root, _, _ := strings.Cut(id, "/"); isRoot[root] && !keys.IsCopy(id) {
					changed[id] = true
				}
			}
		}
		through = batch.GetThrough()
	}
	if !isConfirmed {
		return s.startOver(ctx, roots.GetPosition())
	}

	resp := &picketv1.DescribeDocumentsResponse{Cursor: s.encodeCursor(last), More: through < fence.Revision}
	ids := slices.Sorted(maps.Keys(changed))
	if len(ids) == 0 {
		return resp, nil
	}
	found, err := s.readDocuments(ctx, ids)
	if err != nil {
		return nil, err
	} else if found.at.History != fence.History {
		return s.startOver(ctx, &wire.Position{Point: found.at.Wire()})
	}
	for _, id := range ids {
		if v := found.of[id]; v != nil {
			resp.Documents = append(resp.Documents, describe(id, v))
		} else {
			resp.RemovedIds = append(resp.RemovedIds, id)
		}
	}
	return resp, nil
}

func (s Service) lacksContent(ctx context.Context) bool {
	return s.LacksContent != nil && s.LacksContent(ctx)
}

func (s Service) follow(ctx context.Context, after token.Point, buckets keys.Set) (*wire.Batch, error) {
	batch, err := s.Backend.Follow(ctx, &wire.FollowRequest{After: after.Wire(), Buckets: buckets, Audit: true, WaitMs: followWait})
	if err != nil {
		return nil, fmt.Errorf("the version store's changes: %w", err)
	}
	return batch, nil
}

// startOver gives the cursor of a recent change. Any will do that comes before the caller's listing. If the history
// has none, the cursor is empty, and the caller lists again next time.
func (s Service) startOver(ctx context.Context, now *wire.Position) (*picketv1.DescribeDocumentsResponse, error) {
	resp, fence := &picketv1.DescribeDocumentsResponse{StartOver: true}, token.PointOf(now.GetPoint())
	kept := fence.Revision - min(now.GetKeptAfter(), fence.Revision)
	for back := uint64(1); kept > 0; back *= 8 { // not every revision is a change
		batch, err := s.follow(ctx, token.Point{History: fence.History, Revision: fence.Revision - min(back, kept)}, keys.NewSet())
		if changes := batch.GetChanges(); len(changes) > 0 {
			last := changes[len(changes)-1]
			resp.Cursor = s.encodeCursor(cursor{token.Point{History: fence.History, Revision: last.GetRevision()}, last.GetTime()})
		}
		if resp.Cursor != "" || err != nil || batch.GetGone() || back >= kept {
			break
		}
	}
	return resp, ctx.Err()
}
