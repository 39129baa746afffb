package view

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
)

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
