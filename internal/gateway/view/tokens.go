package view

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
)

// Presented joins the tokens that a request brings.
func (v *View) Presented(texts []string) (all token.Token, err error) {
	for _, text := range texts {
		t, err := v.Tokens.Decode(text)
		if err != nil {
			return all, err
		}
		var ok bool
		if all, ok = all.Join(t); !ok {
			return all, errOtherHistory()
		}
	}
	return all, nil
}

func errOtherHistory() error {
	return refusal.New(connect.CodeInvalidArgument, refusal.BadToken, "a token in at_least is of another history: another cluster's, or from before a restore")
}

// DecodeToken implements picketv1connect.TokenServiceHandler.
func (v *View) DecodeToken(_ context.Context, req *picketv1.DecodeTokenRequest) (*picketv1.DecodeTokenResponse, error) {
	t, err := v.Tokens.Decode(req.Token)
	if err != nil {
		return nil, err
	}
	resp := &picketv1.DecodeTokenResponse{PermissionRevision: t.Pair[token.Permissions].Revision, VersionRevision: t.Pair[token.Versions].Revision}
	if t.Time != 0 {
		resp.Time = Timestamp(t.Time)
	}
	return resp, nil
}

// Timestamp converts a time as the stores keep it.
func Timestamp(micros int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMicro(micros)) }
