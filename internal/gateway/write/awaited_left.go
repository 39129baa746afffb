package write

import (
	"context"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An id that a file has left stands for that file until another takes it, and another may have in the gap.
// So in a restored cluster on hold, a restriction of such an id is taken as one of an unknown document: it is noted, and the release waits for it.

// hadLeftBeforeGap relies on this: no restored record has a revision. A store that has lost writes is left to its release,
// which finds the lost retractions by the other nodes' evidence.
func (svc *Service) hadLeftBeforeGap(record *wire.Version) bool {
	m, err := svc.Follower.Mirror()
	hasLeft := record.Origin == wire.Version_ORIGIN_FILE && record.Withdrawn && record.MovedTo != "" && record.Written == 0
	return hasLeft && err == nil && m.Control(token.Permissions, keys.HoldKey) != nil
}

// readRestricted returns the records of the documents that a request restricts, by id.
func (svc *Service) readRestricted(ctx context.Context, req writeRequest) (map[string]*wire.Version, error) {
	read := &wire.GetRequest{}
	for _, r := range restrictionsIn(req) {
		read.Keys = append(read.Keys, keys.VersionKey(r.Document))
	}
	found, err := svc.GetLatest(ctx, token.Versions, read)
	records := map[string]*wire.Version{}
	for _, op := range found {
		record := &wire.Version{}
		if err := record.UnmarshalVT(op.Value); err != nil {
			return nil, err
		}
		records[string(keys.Name(op.Key))] = record
	}
	return records, err
}

// refuseLeftIDs comes before a write to the version store. A catch-up knows which file it means.
func (svc *Service) refuseLeftIDs(ctx context.Context, req writeRequest) error {
	if !svc.mayHaveNotes() || len(restrictionsIn(req)) == 0 || strings.HasPrefix(req.GetRequestId(), keys.CatchUpRequest) {
		return nil
	}
	records, err := svc.readRestricted(ctx, req)
	var left []string
	for _, r := range restrictionsIn(req) {
		if record := records[r.Document]; record != nil && svc.hadLeftBeforeGap(record) {
			left = append(left, strconv.Quote(r.Document)+" became "+strconv.Quote(record.MovedTo))
		}
	}
	if len(left) == 0 {
		return err
	}
	return svc.noteIfAwaited(ctx, req, refusal.New(connect.CodeNotFound, refusal.Unknown,
		"%s before this cluster's gap, in which another file may have taken the old name: name the file that you mean by its present one", refusal.List(left)))
}
