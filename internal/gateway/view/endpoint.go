package view

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
)

// CallEndpoint makes a request's call to the embedding endpoint, with a place in a lane.
func CallEndpoint[Asked, Answer any](
	ctx context.Context, lane *admission.Lane, timeout time.Duration, call func(context.Context, Asked) (Answer, error), asked Asked,
) (none Answer, _ error) {
	place, err := lane.Open(credential.Of(ctx).Name)
	if err != nil {
		return none, err
	}
	defer place.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, asked)
}

// ReportEndpoint warns, since searches by keyword or with a vector go on without it.
func (v *View) ReportEndpoint(status *wire.NodeStatus) {
	if v.Endpoint == nil {
		return
	}
	if problem := v.Endpoint.Problem(); problem != "" {
		status.Warnings = append(status.Warnings, problem)
	}
}
