package write

import (
	"context"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/gateway/write/questions"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// questionsBackend implements questions.Backend.
type questionsBackend struct {
	*export.Service
	svc *Service
}

func (b questionsBackend) Scan(ctx context.Context, of token.Store, buckets keys.Set, visit func(*wire.Op) error) error {
	fence, err := b.svc.Follower.Fence(ctx, of)
	if err != nil {
		return err
	}
	req := &wire.ScanRequest{Buckets: buckets, AtLeast: fence.Revision}
	_, err = b.svc.Stores[of].Scan(ctx, req, func(_ *wire.Position, ops []*wire.Op) error {
		for _, op := range ops {
			if err := visit(op); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func (b questionsBackend) Get(ctx context.Context, of token.Store, req *wire.GetRequest) ([]*wire.Op, error) {
	return b.svc.GetLatest(ctx, of, req)
}

func (b questionsBackend) Ask(
	ctx context.Context, req *picketv1.AskRequest, cmd *wire.VersionCommand,
) (string, *wire.VersionResult, error) {
	w, err := b.svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return "", nil, err
	}
	w.command.Bulk = len(cmd.Suspicions) >= bulkItems
	result := &wire.VersionResult{}
	saved, err := w.commit(ctx, cmd, result)
	return saved, result, err
}

func (b questionsBackend) Answer(
	ctx context.Context, to token.Store, req *picketv1.AnswerQuestionRequest, answer *wire.Answer,
) (string, error) {
	if req.RequestId != "" { // no id may be used in both stores
		req = proto.CloneOf(req)
		req.RequestId += " in the " + to.String()
	}
	w, err := b.svc.newWrite(ctx, to, req)
	if err != nil {
		return "", err
	}
	w.command.Source = keys.ReviewSource
	if to == token.Versions {
		return w.commit(ctx, &wire.VersionCommand{Answer: answer}, &wire.VersionResult{})
	}
	return w.commit(ctx, &wire.PermissionCommand{Answer: answer, MayLift: b.MayLift(ctx)}, &wire.PermissionResult{})
}

func (b questionsBackend) Restrict(ctx context.Context, copies []*picketv1.CopyRestrictions) error {
	return new(copyWrites).write(ctx, b.svc, keys.DefaultSource, feedmoves.Writes(copies))
}

func (b questionsBackend) Swap(ctx context.Context, key, old, value []byte) {
	b.svc.SwapControl(ctx, token.Versions, key, old, value)
}

func (questionsBackend) Caller(ctx context.Context) string { return credential.Of(ctx).Name }

func (questionsBackend) MayLift(ctx context.Context) bool {
	return credential.Of(ctx).Has(credential.Lift)
}

// Questions returns the service of the review queue.
func (svc *Service) Questions(exports *export.Service) questions.Service {
	return questions.Service{Backend: questionsBackend{exports, svc}}
}
