package audit

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/rule"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// Explain implements picketv1connect.AuditServiceHandler.
func (s *Service) Explain(ctx context.Context, req *picketv1.ExplainRequest) (*picketv1.ExplainResponse, error) {
	if err := cmp.Or(
		validate.Known(req),
		validate.ID("user", req.User),
		validate.ID("document_id", req.DocumentId),
	); err != nil {
		return nil, err
	}
	at, err := s.snapshotOf(ctx, req)
	if err != nil {
		return nil, err
	}
	if err := s.explaining.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.explaining.Release(1)
	for {
		resp, err := s.explainAt(ctx, req, at)
		if !errors.Is(err, past.ErrIndexReplaced) {
			return resp, err
		}
	}
}

func (s *Service) explainAt(
	ctx context.Context, req *picketv1.ExplainRequest, at token.Token,
) (*picketv1.ExplainResponse, error) {
	doc, p, v := req.DocumentId, at.Pair[token.Permissions].Revision, at.Pair[token.Versions].Revision
	versions, err := s.reader(ctx, token.Versions, at, [][]byte{keys.VersionKey(doc)}).Versions(ctx, []string{doc}, past.Span{First: v, Last: v})
	if err != nil {
		return nil, err
	}
	names := append(versions.PresentIDs(), "doc:"+doc)
	var documents [][]byte
	for _, name := range names {
		documents = append(documents, keys.FactPrefix(name))
	}
	objects, err := s.reader(ctx, token.Permissions, at, documents, keys.Folders, keys.Principals).
		Objects(ctx, append(names, "user:"+req.User), past.Span{First: p, Last: p})
	if err != nil {
		return nil, err
	}
	var asker rule.Asker
	asker.Become(objects, p, at.Time, req.User)
	verdict := asker.Judge(doc, versions.At(doc, v))
	resp := verdict.Explain()
	resp.Snapshot, resp.SnapshotTime = s.Tokens.Encode(at), timestamppb.New(time.UnixMicro(at.Time))
	return resp, s.sayEarlierIDs(ctx, at, doc, resp)
}

func (s *Service) snapshotOf(ctx context.Context, req *picketv1.ExplainRequest) (token.Token, error) {
	switch {
	case req.Time != nil && (req.Snapshot != "" || !req.Time.IsValid()):
		return token.Token{}, refusal.Invalid("give a valid time or a snapshot, not both")
	case req.Time != nil:
		return s.snapshotAt(ctx, req.Time.AsTime())
	case req.Snapshot == "":
		return s.Snapshot(ctx)
	}
	at, err := s.Tokens.Decode(req.Snapshot)
	if err == nil && at.Time == 0 {
		err = refusal.New(
			connect.CodeInvalidArgument,
			refusal.BadToken,
			"that is a write's token, which names one store only: give the snapshot of a response",
		)
	}
	if err == nil && at.Pair[token.Permissions].History == 0 { // an export's
		then, err := s.snapshotAt(ctx, time.UnixMicro(at.Time))
		at.Pair[token.Permissions] = then.Pair[token.Permissions]
		return at, err
	}
	return at, err
}

// keepIndexes keeps the indexes of both stores' history, and of this gateway's trail, until ctx ends.
func (s *Service) keepIndexes(ctx context.Context) {
	historyKeep := func() time.Duration { return s.Cluster.Config().Settings.HistoryKeep }
	var keepers sync.WaitGroup
	for of, index := range s.indexes {
		keepers.Go(func() { index.Keep(ctx, s.Stores[of], historyKeep) })
	}
	keepers.Go(func() { s.shown.Keep(ctx, s.keeper.Dir(s.Node.Name)) })
	<-ctx.Done()
	ended := make(chan struct{})
	go func() {
		keepers.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(2 * time.Second): // a failing disk must not keep the gateway from stopping
	}
}

// reader reads one document's keys, and any in the other buckets.
func (s *Service) reader(ctx context.Context, of token.Store, at token.Token, documents [][]byte, others ...keys.Bucket) *past.Reader {
	log := s.logOf(of, at)
	isWanted := map[string]bool{}
	for _, owner := range documents {
		isWanted[string(owner)], others = true, append(others, keys.BucketOf(owner))
	}
	keep := func(owner []byte) bool {
		return keys.BucketOf(owner) >= keys.Partitions || isWanted[string(owner)]
	}
	return s.indexes[of].Reader(
		ctx,
		log,
		at.Pair[of].Revision,
		keys.NewSet(others...),
		keep,
	)
}
