package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/apijson"
	"larkmoor.example/picket/internal/schema/validate"
)

const (
	// A request of up to unchargedParts needs no room in its lane.
	unchargedParts = lanes.Uncounted / 2
)

// A codec is one of Connect's, with three differences. An unknown field, in JSON or in a write, is
// an error, since a misspelt "expiresAt" must not mean "never". Its errors
// are refusals like any other. And it counts a request's parts before it decodes them.
type codec struct {
	name      string
	marshal   func([]byte, proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
	count     func([]byte, protoreflect.MessageDescriptor) validate.Census
	outline   func([]byte) *picketv1.PutDocumentsRequest
}

var codecs = []*codec{
	{"proto", appendBinary, unmarshalBinary, validate.CountBinary, outlineBinary},
	{"json", protojson.MarshalOptions{}.MarshalAppend, apijson.Unmarshal, apijson.Count, outlineJSON},
	{"json; charset=utf-8", protojson.MarshalOptions{}.MarshalAppend, apijson.Unmarshal, apijson.Count, outlineJSON},
}

func withCodecs() connect.HandlerOption {
	var options []connect.HandlerOption
	for _, c := range codecs {
		options = append(options, connect.WithCodec(c))
	}
	return connect.WithHandlerOptions(options...)
}

// unmarshalBinary leaves no unknown field in a request that it accepts.
func unmarshalBinary(data []byte, m proto.Message) error {
	of := m.ProtoReflect().Descriptor()
	lenient := calls.IgnoresUnknownFields(of)
	if err := (proto.UnmarshalOptions{DiscardUnknown: lenient}).Unmarshal(data, m); err != nil {
		return cmp.Or(validate.BinaryUTF8(data, of), err)
	}
	if lenient {
		return nil
	}
	return validate.AllKnown(m.ProtoReflect())
}

// appendBinary spares a search's results the reflection that each one's metadata would cost.
func appendBinary(b []byte, m proto.Message) ([]byte, error) {
	found, ok := m.(*picketv1.SearchResponse)
	if !ok {
		return proto.MarshalOptions{}.MarshalAppend(b, m)
	}
	size := found.SizeVT()
	b = slices.Grow(b, size)[:len(b)+size]
	_, err := found.MarshalToSizedBufferVT(b)
	return b, err
}

func (c *codec) Name() string { return c.name }

func (c *codec) Marshal(v any) ([]byte, error) { return c.MarshalAppend(nil, v) }

// MarshalAppend lets Connect reuse its buffers.
func (c *codec) MarshalAppend(b []byte, v any) ([]byte, error) {
	return c.marshal(b, v.(proto.Message))
}

// Unmarshal has no context, so it leaves word for refuseUnparsed in fields that no message has.
const (
	// causeField says why the request is refused.
	causeField = protowire.MaxValidNumber - iota
	// putOffField has the position of a request's codec. The request's bytes follow.
	putOffField
)

// Unmarshal never fails, because Connect would answer by itself, with no reason. If the request
// is bad, or isn't small, it leaves the message empty, and refuseUnparsed does the rest.
func (c *codec) Unmarshal(data []byte, v any) error {
	m := v.(proto.Message)
	var word []byte
	if len(data) > lanes.Uncounted {
		word = protowire.AppendVarint(protowire.AppendTag(nil, putOffField, protowire.VarintType), uint64(slices.Index(codecs, c)))
		word = slices.Concat(word, data)
	} else if err := c.unmarshal(data, m); err != nil {
		word = protowire.AppendString(protowire.AppendTag(nil, causeField, protowire.BytesType), whyUnparsed(err))
	} else {
		return nil
	}
	proto.Reset(m)
	m.ProtoReflect().SetUnknown(word)
	return nil
}

func whyUnparsed(cause error) string {
	return fmt.Sprintf("the request can't be parsed: %.300s", cause)
}

// refuseUnparsed must come before all that reads a request.
func refuseUnparsed(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		decode := func(ctx context.Context) error { return finishDecoding(ctx, req.Any().(proto.Message)) }
		if err := lanes.DecodeInTurn(ctx, req.Spec().Procedure, decode); err != nil {
			return nil, err
		}
		return next(ctx, req)
	}
}

// finishDecoding decodes a request of many parts only if its lane has room for them.
func finishDecoding(ctx context.Context, m proto.Message) error {
	word := m.ProtoReflect().GetUnknown()
	switch number, _, n := protowire.ConsumeTag(word); number {
	case causeField:
		cause, _ := protowire.ConsumeString(word[n:])
		return refusal.Invalid("%s", cause)
	case putOffField:
		proto.Reset(m)
		c, data := codecs[word[n]], word[n+1:]
		census := c.count(data, m.ProtoReflect().Descriptor())
		if census.Err != nil {
			return refusal.Invalid("%s", whyUnparsed(census.Err))
		}
		if census.Parts > unchargedParts {
			if err := admission.ChargeParts(ctx, census.Parts); err != nil {
				return err
			}
		}
		if err := c.unmarshal(data, m); err != nil {
			return refusal.Invalid("%s", whyUnparsed(err))
		}
	}
	return nil
}

// refuseUndecoded refuses a large put that can't be served soon, before the work of decoding it.
func (g *gateway) refuseUndecoded(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if put, ok := req.Any().(*picketv1.PutDocumentsRequest); ok {
			if err := g.writes.RefuseUnread(ctx, func() *picketv1.PutDocumentsRequest { return outlineOf(put) }); err != nil {
				return nil, err
			}
		}
		return next(ctx, req)
	}
}

// outlineOf returns nil unless Unmarshal has put the request off.
func outlineOf(put *picketv1.PutDocumentsRequest) *picketv1.PutDocumentsRequest {
	word := put.ProtoReflect().GetUnknown()
	if number, _, n := protowire.ConsumeTag(word); number == putOffField {
		return codecs[word[n]].outline(word[n+1:])
	}
	return nil
}
