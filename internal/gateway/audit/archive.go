package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/space"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// archiveEvery bounds how much of a trail is lost with its site.
	archiveEvery = 5 * time.Second
	// relistEvery is how often the archive's files are listed again, and the old ones deleted, at the least.
	relistEvery = 6 * time.Hour
	// Archived files leave the nodes early once less than one in roomyShare of the gateway's disk is free.
	roomyShare = 4
)

// An archiver copies this gateway's trail to the cluster's archive, and then takes its older files off the nodes.
// It copies the trails of removed gateways too.
// Nothing waits for it: while the archive takes no more, the trail stays on the nodes.
type archiver struct {
	*Service
	// record is the encoding of settings. The rest is set from the archive's listing, which was made at listed.
	record   []byte
	settings archive.Settings
	in       *archive.Archive
	has      copies.ArchivedTrail
	listed   time.Time
	// sent has the length of each unfinished segment's pieces.
	sent map[trail.Segment]int64
	// settled has the gateways that had been removed by that listing, and says whether the archive has a whole trail.
	settled map[string]bool
}

func (s *Service) keepArchived(ctx context.Context) {
	a := &archiver{Service: s}
	for clock.Sleep(ctx, archiveEvery) {
		err := a.pass(ctx)
		if old := s.archiveFailure.Swap(&err); err != nil && (old == nil || *old == nil) && ctx.Err() == nil {
			s.Log.Warn("archiving the audit trail will be tried again", "cause", err)
		}
	}
}

// ArchiveFailure says why the trail isn't reaching the cluster's archive, or is nil.
func (s *Service) ArchiveFailure() error {
	if err := s.archiveFailure.Load(); err != nil {
		return *err
	}
	return nil
}

func (a *archiver) pass(ctx context.Context) error {
	found, _ := a.Stores[token.Versions].Get(ctx, &wire.GetRequest{Keys: [][]byte{keys.ArchiveKey}})
	if len(found.GetOps()) == 0 || a.chain.Load() == nil { // status tells of a store that doesn't answer
		return nil
	}
	anchors, err := trail.ReadAnchors(ctx, a.Stores[token.Versions])
	if err != nil {
		return err
	}
	if record := found.Ops[0].Value; !bytes.Equal(record, a.record) || time.Since(a.listed) > min(relistEvery, a.Cluster.Config().Settings.HistoryKeep/16) {
		if err := a.list(ctx, record, anchors); err != nil {
			return err
		}
	}
	dir := a.keeper.Dir(a.Node.Name)
	sizes, err := dir.List()
	if err != nil {
		return err
	}
	own := anchors.Chains(a.Node.Name, maps.Keys(sizes), 0, 0)
	movable, err := a.sendChains(ctx, anchors, own, func(_ context.Context, s trail.Segment) ([]byte, error) {
		data, _, err := dir.ReadAt(s, 0, math.MaxInt64)
		return data, err
	})
	return cmp.Or(err, a.takeOffNodes(ctx, movable), a.sendRemoved(ctx, anchors))
}

type segmentReader func(context.Context, trail.Segment) ([]byte, error)

// sendChains returns the segments that may leave the nodes once the archive has them.
func (a *archiver) sendChains(ctx context.Context, anchors *trail.Anchors, chains []*trail.Chain, read segmentReader) (movable []trail.Segment, err error) {
	for _, c := range chains {
		if c.Latest == nil {
			continue
		}
		_, segments := c.SplitAged(anchors.Position.KeptAfter)
		for i, s := range segments {
			// The last segment with an anchored entry stays on the nodes, which settle how its chain ends.
			last, isFinished := c.Latest.Number, c.Ended()
			if i+1 < len(segments) {
				last, isFinished = segments[i+1].Before, true
			}
			if err == nil {
				object := copies.Archived{In: a.in, Cluster: anchors.Position.Point.History, Gateway: c.Gateway, Segment: s}
				err = a.send(ctx, object, read, isFinished, last)
			}
			if last < c.Latest.Number {
				movable = append(movable, s)
			}
		}
	}
	return movable, err
}

// sendRemoved reads those gateways' trails from the nodes that keep them. Every gateway does, and the first to put an object wins.
func (a *archiver) sendRemoved(ctx context.Context, anchors *trail.Anchors) error {
	for _, gateway := range anchors.Gateways(nil) {
		if isSettled, isListed := a.settled[gateway]; !isListed && a.Cluster.Config().IsRetired(gateway) {
			a.listed = time.Time{} // so that the next pass knows the pieces that it has sent itself
			continue
		} else if !isListed || isSettled {
			continue
		}
		survey := a.nodes.Survey(ctx, gateway)
		chains := survey.Chains(anchors)
		if _, err := a.sendChains(ctx, anchors, chains, survey.Read); err != nil {
			return err
		}
		a.settled[gateway] = len(survey.Silent) == 0 && !slices.ContainsFunc(chains, func(c *trail.Chain) bool {
			_, segments := c.SplitAged(anchors.Position.KeptAfter)
			return slices.ContainsFunc(segments, func(s trail.Segment) bool {
				_, isDone := a.has.Finished(s)
				return !isDone
			})
		})
	}
	return nil
}

// list opens the archive, and deletes the files that have outlived the stores' history.
func (a *archiver) list(ctx context.Context, record []byte, anchors *trail.Anchors) error {
	secrets, err := a.Cluster.Config().GatewaySecrets()
	if err = cmp.Or(err, json.Unmarshal(record, &a.settings)); err != nil {
		return err
	}
	if a.in, err = archive.OpenSealed(ctx, a.settings.Access, secrets); err != nil {
		return err
	}
	all, err := copies.ListArchived(ctx, a.in, 0)
	if err != nil {
		return err
	}
	expected, err := copies.ListExpected(ctx, a.in)
	if err != nil {
		return err
	}
	for _, object := range all { // release 0.3.0 listed none, and a gateway may have stopped in between
		if object.End != 0 && object.Gateway == a.Node.Name && !expected[object] {
			_ = object.Enlist(ctx) // a full archive must still have old files deleted, and the next listing tries again
		}
	}
	for _, old := range agedIn(slices.AppendSeq(slices.Clip(all), maps.Keys(expected)), anchors) {
		if err := old.Retire(ctx); err != nil {
			return err
		}
	}
	a.has = copies.TrailOf(all, anchors.Position.Point.History, a.Node.Name)
	a.settled = map[string]bool{}
	for _, gateway := range anchors.Gateways(nil) {
		if a.Cluster.Config().IsRetired(gateway) {
			a.settled[gateway] = false
			maps.Copy(a.has, copies.TrailOf(all, anchors.Position.Point.History, gateway))
		}
	}
	a.record, a.listed, a.sent = record, time.Now(), map[trail.Segment]int64{}
	return nil
}

// agedIn returns only this cluster's files. An earlier one may have had to keep its trail for longer than this one knows.
func agedIn(all []copies.Archived, anchors *trail.Anchors) (aged []copies.Archived) {
	at := anchors.Position
	for _, gateway := range gatewaysOf(all) {
		own := copies.TrailOf(all, at.Point.History, gateway)
		for _, c := range anchors.Chains(gateway, maps.Keys(own), 0, 0) {
			segments, _ := c.SplitAged(at.KeptAfter)
			for _, s := range segments {
				aged = append(aged, own[s]...)
			}
		}
	}
	return aged
}

// send archives a segment that is finished and reaches its last entry, and otherwise the piece that it has gained.
func (a *archiver) send(ctx context.Context, object copies.Archived, read segmentReader, isFinished bool, last uint64) error {
	s := object.Segment
	if _, isDone := a.has.Finished(s); isDone {
		return nil
	}
	data, err := read(ctx, s)
	if err != nil {
		return err
	}
	if isFinished {
		// One that is damaged or short waits until it has been mended from its other copy.
		if summary, whole, _ := trail.Summarize(s, data, func(trail.Frame) error { return nil }); whole && summary.Number == last {
			object.End = max(summary.Newest, s.Newest)
			return a.sendWhole(ctx, object, data)
		}
	}
	return a.sendPiece(ctx, object, data)
}

func (a *archiver) sendWhole(ctx context.Context, object copies.Archived, data []byte) error {
	err := a.in.Put(ctx, object.Name(), data)
	if errors.Is(err, archive.ErrExists) { // the pieces go only if what is there can be read
		_, err = a.in.Get(ctx, object.Name())
	}
	if errors.Is(err, archive.ErrDamaged) {
		return errors.Join(err, a.in.Delete(ctx, object.Name()))
	} else if err != nil {
		return err
	}
	if err := object.Enlist(ctx); err != nil {
		return err
	}
	for _, piece := range a.has[object.Segment] {
		if err := a.in.Delete(ctx, piece.Name()); err != nil {
			return err
		}
	}
	a.has[object.Segment] = []copies.Archived{object}
	delete(a.sent, object.Segment)
	return nil
}

func (a *archiver) sendPiece(ctx context.Context, piece copies.Archived, data []byte) error {
	s := piece.Segment
	if pieces := a.has[s]; len(pieces) > 0 && a.sent[s] == 0 { // only its content says how long the last one is
		last := pieces[len(pieces)-1]
		sent, err := a.in.Get(ctx, last.Name())
		if err != nil {
			return err
		}
		a.sent[s] = last.Offset + int64(len(sent))
	}
	piece.Offset = a.sent[s]
	end := trail.SoundUntil(data, piece.Offset)
	if end == piece.Offset {
		return nil
	}
	switch err := a.in.Put(ctx, piece.Name(), data[piece.Offset:end]); {
	case errors.Is(err, archive.ErrExists): // an attempt that seemed to fail sent less
		end = 0
	case err != nil:
		return err
	}
	a.has[s], a.sent[s] = append(a.has[s], piece), end
	return nil
}

// takeOffNodes deletes those of the segments that the archive has had for long enough, or all if the disk is filling.
func (a *archiver) takeOffNodes(ctx context.Context, segments []trail.Segment) error {
	dir := a.keeper.Dir(a.Node.Name)
	horizon := a.Clock.Now().Add(-a.settings.LocalTrail).UnixMicro()
	if usage, err := space.In(dir.FS, dir.Path); err == nil && usage.AvailBytes < usage.TotalBytes/roomyShare {
		horizon = math.MaxInt64
	}
	var due []trail.Segment
	for _, s := range segments {
		object, ok := a.has.Finished(s)
		if !ok || object.End > horizon {
			continue
		}
		// It is about to be the only copy, so it is read back first.
		if _, err := a.has.Read(ctx, s); errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrMissing) {
			delete(a.has, s)
			return errors.Join(err, a.in.Delete(ctx, object.Name()))
		} else if err != nil {
			return err
		}
		due = append(due, s)
	}
	if len(due) == 0 {
		return nil
	}
	return a.nodes.Survey(ctx, a.Node.Name).Prune(ctx, due)
}
