package view

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
)

func (v *View) CallEndpoint(
	ctx context.Context, lane *admission.Lane, timeout time.Duration, texts []string,
) ([][]float32, error) {
	place, err := lane.Open(credential.Of(ctx).Name)
	if err != nil {
		return nil, err
	}
	defer place.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return v.Endpoint.Vectors(ctx, texts)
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
