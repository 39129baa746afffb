package client

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/header"
)

func clientOptions(config Config) connect.ClientOption {
	// Compressing an answer would cost a gateway more than finding it.
	options := []connect.ClientOption{
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithCodec(codec{}),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(snapshotOnce)),
	}
	if config.JSON {
		options = append(options, connect.WithProtoJSON())
	}
	if config.GRPC {
		options = append(options, connect.WithGRPC())
	}
	return connect.WithClientOptions(options...)
}

// snapshotOnce has a search's snapshot sent once, and gives it to each result.
func snapshotOnce(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if _, ok := req.Any().(*picketv1.SearchRequest); !ok {
			return next(ctx, req)
		}
		req.Header().Set(header.SnapshotOnce, "1")
		resp, err := next(ctx, req)
		if err != nil {
			return nil, err
		}
		found := resp.Any().(*picketv1.SearchResponse)
		for _, r := range found.Results {
			r.Snapshot = cmp.Or(r.Snapshot, found.Snapshot)
		}
		return resp, nil
	}
}

// codec is binary protobuf, by generated code where a message has it.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(message any) ([]byte, error) {
	if fast, ok := message.(interface{ MarshalVT() ([]byte, error) }); ok {
		return fast.MarshalVT()
	}
	return proto.Marshal(message.(proto.Message))
}

func (codec) Unmarshal(data []byte, message any) error {
	if fast, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		return fast.UnmarshalVT(data)
	}
	return proto.Unmarshal(data, message.(proto.Message))
}
