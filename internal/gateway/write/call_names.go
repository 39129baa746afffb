package write

import (
	"context"
	"crypto/sha256"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/header"
)

type callNameKey struct{}

// NameCall names a call whose message has no request id, by header.Call and by what it asks. So a header that is
// used twice can't make one write pass for the repeat of another.
func (*Service) NameCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		given := req.Header().Get(header.Call)
		if _, hasID := req.Any().(writeRequest); hasID || given == "" {
			return next(ctx, req)
		}
		asked, err := fingerprint(req.Any().(proto.Message))
		if err != nil {
			return nil, err
		}
		return next(context.WithValue(ctx, callNameKey{}, sha256.Sum256(append(asked, given...))), req)
	}
}

// standInFor returns a request whose id is that of the nth write of a named call, or else nil. A repeat of the call gets
// the same outcomes from the store, in the same order.
func standInFor(ctx context.Context, nth int) *picketv1.CreateKeyRequest {
	name, isNamed := ctx.Value(callNameKey{}).([sha256.Size]byte)
	if !isNamed {
		return nil
	}
	return &picketv1.CreateKeyRequest{RequestId: fmt.Sprintf("call %x %d", name[:16], nth)}
}
