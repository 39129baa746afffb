package client

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

func clientOptions(config Config) connect.ClientOption {
	// Compressing an answer would cost a gateway more than finding it.
	options := []connect.ClientOption{connect.WithAcceptCompression("gzip", nil, nil), connect.WithCodec(codec{})}
	if config.JSON {
		options = append(options, connect.WithProtoJSON())
	}
	if config.GRPC {
		options = append(options, connect.WithGRPC())
	}
	return connect.WithClientOptions(options...)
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
