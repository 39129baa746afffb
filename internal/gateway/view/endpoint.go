package view

import (
	"context"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
)

// CallEndpoint makes a request's call to the embedding endpoint, with a place in a lane.
func CallEndpoint[Asked, Answer any](
	ctx context.Context, lane *admission.Lane, call func(context.Context, Asked) (Answer, error), asked Asked,
) (none Answer, _ error) {
	place, err := lane.Open(credential.Of(ctx).Name)
	if err != nil {
		return none, err
	}
	defer place.Close()
	return call(ctx, asked)
}

// WatchEndpoint looks for the end of the endpoint's outages, if there is one, until ctx ends.
func (v *View) WatchEndpoint(ctx context.Context) {
	if v.Endpoint != nil {
		v.Endpoint.Watch(ctx)
	}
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
