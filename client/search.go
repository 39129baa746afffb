package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/text/metadata"
)

// Pages yields the pages of a search until there are no more, or one fails. Each has a snapshot of its own.
func (c *Client) Pages(ctx context.Context, req *picketv1.SearchRequest) iter.Seq2[*picketv1.SearchResponse, error] {
	return func(yield func(*picketv1.SearchResponse, error) bool) {
		for next := req; ; {
			page, err := c.Search(ctx, next)
			// While part of the index is down, every page is partial and has a token, even an empty one.
			if !yield(page, err) || page.GetNextPageToken() == "" || len(page.GetResults()) == 0 {
				return
			}
			next = proto.CloneOf(req)
			next.PageToken = page.GetNextPageToken()
		}
	}
}

// isHeeded reports whether a search was ordered and counted as it asked. An older gateway ignores those fields.
func isHeeded(req *picketv1.SearchRequest, resp *picketv1.SearchResponse) bool {
	counts := req.GetCount() || len(req.GetFacets()) > 0
	return req.GetDryRun() ||
		resp.GetSort() == req.GetSort() && resp.GetPreferredRecent() == (req.GetPreferRecent() != nil) && (!counts || resp.Total != nil)
}

func errUnheeded() error {
	return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "the gateway's release can't sort, count or prefer recent documents: upgrade the cluster")
}

// Where is the type of SearchRequest.Where:
//
//	Where: client.Where{"amount": client.Between(1000, 5000), "status": client.Not(client.OneOf("closed", "void"))}
type Where = map[string]*picketv1.Condition

// An Operand is what metadata can be compared with. A string at the end of a range must spell a number or a date.
type Operand interface {
	string | bool | int | int64 | uint64 | float64 | time.Time
}

// Equal holds for the same text or, given a number, for any spelling of it.
func Equal[T Operand](x T) *picketv1.Condition { return &picketv1.Condition{Eq: valueOf(x)} }

// OneOf is Equal for any of its operands.
func OneOf[T Operand](choices ...T) *picketv1.Condition {
	return &picketv1.Condition{OneOf: List(choices...)}
}

// Between holds from first to last, with both.
func Between[T Operand](first, last T) *picketv1.Condition {
	return &picketv1.Condition{Gte: valueOf(first), Lte: valueOf(last)}
}

// AtLeast holds from x up.
func AtLeast[T Operand](x T) *picketv1.Condition { return &picketv1.Condition{Gte: valueOf(x)} }

// AtMost holds up to x.
func AtMost[T Operand](x T) *picketv1.Condition { return &picketv1.Condition{Lte: valueOf(x)} }

// Above holds for what is more, or later, than x.
func Above[T Operand](x T) *picketv1.Condition { return &picketv1.Condition{Gt: valueOf(x)} }

// Below holds for what is less, or earlier, than x.
func Below[T Operand](x T) *picketv1.Condition { return &picketv1.Condition{Lt: valueOf(x)} }

// Not holds where a condition doesn't, and so also for documents without the key.
func Not(c *picketv1.Condition) *picketv1.Condition { return &picketv1.Condition{Not: c} }

// Lists is the type of Document.MetadataLists.
type Lists = metadata.Lists

// List returns a value for Lists.
func List[T Operand](items ...T) *structpb.ListValue {
	list := &structpb.ListValue{Values: make([]*structpb.Value, len(items))}
	for i, item := range items {
		list.Values[i] = valueOf(item)
	}
	return list
}

// Items returns the items of a list in a result's or a document's MetadataLists.
func Items(list *structpb.ListValue) []string { return metadata.Items(list) }

func valueOf[T Operand](operand T) *structpb.Value {
	switch x := any(operand).(type) {
	case string:
		return structpb.NewStringValue(x)
	case bool:
		return structpb.NewBoolValue(x)
	case float64:
		return structpb.NewNumberValue(x)
	case time.Time:
		return structpb.NewStringValue(x.Format(time.RFC3339Nano))
	}
	return metadata.Operand(fmt.Sprint(operand)) // an integer
}
