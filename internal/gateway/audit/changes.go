package audit

import (
	"cmp"
	"context"
	"encoding/base64"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// A page ends with the first write that takes it past either of these.
const changesAPage, changesTimeout = 1000, 2 * time.Second

// ListChanges implements picketv1connect.AuditServiceHandler. It merges both stores' history by time.
func (s *Service) ListChanges(ctx context.Context, req *picketv1.ListChangesRequest) (*picketv1.ListChangesResponse, error) {
	return s.listChanges(ctx, req, changesAPage, func(of token.Store) keys.Set { return bucketsNaming(of, req.Name) })
}

// replacedFilesMemory is how long a file of permissions stays stale once it is replaced.
const replacedFilesMemory = 30 * 24 * time.Hour

// ListChangesAcrossUpgrade implements picketv1connect.AuditServiceHandler. Its caller may lack the scope audit.
func (s *Service) ListChangesAcrossUpgrade(
	ctx context.Context, req *picketv1.ListChangesAcrossUpgradeRequest,
) (*picketv1.ListChangesResponse, error) {
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	list := func(pageToken string, most int) (*picketv1.ListChangesResponse, error) {
		recent := &picketv1.ListChangesRequest{From: timestamppb.New(time.Now().Add(-replacedFilesMemory)), PageToken: pageToken}
		return s.listChanges(ctx, recent, most, func(of token.Store) keys.Set {
			if of == token.Versions {
				return nil
			}
			return past.RuleBuckets(of)
		})
	}
	first, err := list("", 1)
	for err == nil && len(first.Changes) == 0 && first.NextPageToken != "" {
		first, err = list(first.NextPageToken, 1)
	}
	if err != nil || len(first.Changes) == 0 || first.Changes[0].Source != "" {
		return &picketv1.ListChangesResponse{}, err
	}
	page, err := list(req.PageToken, changesAPage)
	for _, change := range page.GetChanges() {
		change.Time, change.Author = nil, ""
	}
	return &picketv1.ListChangesResponse{Changes: page.GetChanges(), NextPageToken: page.GetNextPageToken()}, err
}

func (s *Service) listChanges(
	ctx context.Context, req *picketv1.ListChangesRequest, most int, buckets func(token.Store) keys.Set,
) (*picketv1.ListChangesResponse, error) {
	from, to, err := timeRange(req.From, req.To)
	if err = cmp.Or(err, validate.Known(req)); err != nil {
		return nil, err
	}
	if err := s.scanning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.scanning.Release(1)
	resp := &picketv1.ListChangesResponse{}
	at, err := s.changesCursor(ctx, req.PageToken, from, resp)
	if err != nil {
		return nil, err
	}
	departed, err := s.readDepartedFrom(ctx, trail.Token(at.End), req.Name)
	if err != nil {
		return nil, err
	}
	ofDocument, err := s.lineageOfName(ctx, trail.Token(at.End), req.Name)
	if err != nil {
		return nil, err
	}
	var feeds [2]*changeFeed
	for _, of := range token.Stores {
		feeds[of] = &changeFeed{
			log: s.logNaming(of, trail.Token(at.End), ofDocument.ids(), departed.owners()...), buckets: buckets(of),
			after: at.After[of], last: trail.Token(at.End).Pair[of].Revision, until: to,
		}
		for _, id := range ofDocument.ids() {
			feeds[of].buckets.Add(keys.Partition(id))
		}
	}
	if len(departed) > 0 {
		feeds[token.Permissions].buckets.Add(keys.Principals)
	}
	for _, of := range token.Stores {
		if req.PageToken != "" || feeds[of].buckets == nil {
			continue
		}
		gaps, err := s.gapsWithin(ctx, of, trail.Token(at.End), from, to)
		if err != nil {
			return nil, err
		}
		for _, gap := range gaps {
			resp.Lost = append(resp.Lost, &picketv1.LostTime{
				Store: of.String(), From: timestamppb.New(time.UnixMicro(gap.From)), To: timestamppb.New(time.UnixMicro(gap.To)),
			})
		}
	}
	resp.Snapshot = s.Tokens.Encode(trail.Token(at.End))
	for began := time.Now(); len(resp.Changes) < most && time.Since(began) < changesTimeout; {
		of, change, ended, err := earlierOf(ctx, feeds)
		if err != nil || ended {
			return resp, err
		}
		if change == nil || change.Time < from {
			continue
		}
		found, err := describeChange(of, change)
		if err != nil {
			return nil, err
		}
		resp.Changes = append(resp.Changes, slices.DeleteFunc(found, func(c *picketv1.RecordedChange) bool {
			return !concerns(c, req.Name) && !ofDocument.hasRow(c) && !departed.isLiftedBy(change, c)
		})...)
	}
	at.After = []uint64{feeds[0].position(), feeds[1].position()}
	encoded, err := at.MarshalVT()
	resp.NextPageToken = base64.RawURLEncoding.EncodeToString(encoded)
	return resp, err
}

// concerns holds for every row if there is no name.
func concerns(c *picketv1.RecordedChange, name string) bool {
	return name == "" || c.Object == name || c.Subject == name || leaves(c, name)
}

func (s *Service) logOf(of token.Store, at token.Token) past.Log {
	return past.Log{Client: s.Stores[of], History: at.Pair[of].History, Retry: past.Once}
}

// gapsWithin returns the times in a range whose changes a store has lost.
func (s *Service) gapsWithin(ctx context.Context, of token.Store, at token.Token, from, to int64) (gaps []keys.Gap, _ error) {
	found, err := s.Stores[of].Get(ctx, &wire.GetRequest{Prefixes: [][]byte{keys.GapsPrefix}, AtLeast: at.Pair[of].Revision})
	for _, op := range found.GetOps() {
		if gap := keys.ParseGap(op.Key); from < gap.To && gap.From < to {
			gaps = append(gaps, gap)
		}
	}
	return gaps, err
}

// changesCursor reads a page token, or else begins at a time. It notes if the history before that is gone.
func (s *Service) changesCursor(
	ctx context.Context, pageToken string, from int64, resp *picketv1.ListChangesResponse,
) (*wire.ChangesCursor, error) {
	now, err := s.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	at := &wire.ChangesCursor{}
	if pageToken != "" {
		encoded, err := base64.RawURLEncoding.DecodeString(pageToken)
		if err != nil || at.UnmarshalVT(encoded) != nil || len(at.After) != len(token.Stores) ||
			!now.Pair.Covers(trail.Token(at.End).Pair) || trail.Token(at.End).Time > now.Time+time.Second.Microseconds() {
			return nil, refusal.Invalid("page_token is damaged, or from before a restore")
		}
		return at, nil
	}
	at.End = trail.Moment(now)
	for _, of := range token.Stores {
		after, keptSince, err := s.revisionBefore(ctx, of, now, from)
		if err != nil {
			return nil, err
		}
		if at.After = append(at.After, after); from < keptSince && keptSince > resp.KeptSince.AsTime().UnixMicro() {
			resp.KeptSince = timestamppb.New(time.UnixMicro(keptSince))
		}
	}
	return at, nil
}

// revisionBefore returns one after which lie all of a store's changes since a time, and when its kept history begins.
func (s *Service) revisionBefore(
	ctx context.Context, of token.Store, now token.Token, micros int64,
) (revision uint64, keptSince int64, _ error) {
	log, last := s.logOf(of, now), now.Pair[of].Revision
	at, err := log.Position(ctx, last)
	if err != nil {
		return 0, 0, err
	}
	anchors, err := trail.ReadAnchors(ctx, s.Stores[token.Versions])
	if err != nil {
		return 0, 0, err
	}
	if keptSince, err = log.KeptSince(ctx, at, anchors.Restored, s.Clock.Now()); err != nil {
		return 0, 0, err
	}
	err = log.FromOldest(ctx, at, func(keptAfter uint64) (err error) {
		revision, err = log.RevisionAt(ctx, past.Span{First: keptAfter, Last: last}, micros)
		return err
	})
	// Until its release, a restored cluster's history is not that of the cluster that served.
	return revision, max(keptSince, anchors.Released), err
}

// snapshotAt returns each store's last revision that was proposed by a time.
func (s *Service) snapshotAt(ctx context.Context, when time.Time) (token.Token, error) {
	at, err := s.Snapshot(ctx)
	if err != nil {
		return at, err
	}
	micros := when.UnixMicro()
	if micros > at.Time {
		return at, refusal.Invalid("the time %s has not come yet", when.Format(time.RFC3339))
	}
	for _, of := range token.Stores {
		after, keptSince, err := s.revisionBefore(ctx, of, at, micros)
		if err != nil || micros < keptSince {
			return at, cmp.Or(err, past.ErrGone)
		}
		if gaps, err := s.gapsWithin(ctx, of, at, micros, micros); err != nil {
			return at, err
		} else if len(gaps) > 0 {
			return at, refusal.New(connect.CodeFailedPrecondition, refusal.HistoryGone, "the %s went back, and lost the changes made %s", of, gaps[0])
		}
		feed := &changeFeed{log: s.logOf(of, at), buckets: past.RuleBuckets(of), after: after, last: at.Pair[of].Revision, until: micros}
		for err == nil && !feed.ended() {
			feed.read = nil
			err = feed.fill(ctx)
		}
		if err != nil {
			return at, err
		}
		at.Pair[of].Revision = feed.last
	}
	at.Time = micros
	return at, nil
}

// bucketsNaming returns where a store keeps what is said of a name.
func bucketsNaming(of token.Store, name string) keys.Set {
	buckets := past.RuleBuckets(of)
	switch doc, isDocument := strings.CutPrefix(name, "doc:"); {
	case isDocument:
		buckets = keys.NewSet(keys.Partition(doc))
	case strings.HasPrefix(name, "folder:") && of == token.Versions:
		return keys.NewSet(keys.Roots, keys.Questions)
	case name != "" && of == token.Versions:
		return nil
	}
	if of == token.Versions {
		buckets.Add(keys.Retention)
		buckets.Add(keys.Roots)
		buckets.Add(keys.Questions)
		return buckets
	}
	buckets.Add(keys.Pinned)
	if name == "" {
		buckets.Add(keys.Control) // for the synonyms
	}
	return buckets
}

// A changeFeed reads one store's changes in some buckets, up to a revision and a time.
type changeFeed struct {
	log         past.Log
	buckets     keys.Set
	after, last uint64
	until       int64
	// read has the changes that have not been taken yet. They go up to after.
	read []*wire.Change
}

func (f *changeFeed) ended() bool { return f.buckets == nil || f.after >= f.last }

func (f *changeFeed) position() uint64 {
	if len(f.read) > 0 {
		return f.read[0].Revision - 1
	}
	return f.after
}

// fill reads a page, which may have nothing in the feed's buckets.
func (f *changeFeed) fill(ctx context.Context) (err error) {
	if len(f.read) > 0 || f.ended() {
		return nil
	}
	if f.read, f.after, err = f.log.Page(ctx, f.after, f.buckets, true); err != nil {
		return err
	}
	if i := slices.IndexFunc(f.read, func(c *wire.Change) bool { return c.Revision > f.last || c.Time > f.until }); i >= 0 {
		f.last, f.read = min(f.last, f.read[i].Revision-1), f.read[:i]
	}
	return nil
}

// earlierOf takes the next change of either feed. It returns nil while a feed has yet to find its next.
func earlierOf(ctx context.Context, feeds [2]*changeFeed) (of token.Store, _ *wire.Change, ended bool, _ error) {
	earliest := int64(math.MaxInt64)
	ended = true
	for store, f := range feeds {
		if err := f.fill(ctx); err != nil || len(f.read) == 0 && !f.ended() {
			return 0, nil, false, err
		}
		if len(f.read) > 0 && f.read[0].Time < earliest {
			of, earliest, ended = token.Store(store), f.read[0].Time, false
		}
	}
	if ended {
		return 0, nil, true, nil
	}
	change := feeds[of].read[0]
	feeds[of].read = feeds[of].read[1:]
	return of, change, false, nil
}
