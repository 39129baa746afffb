package read

import (
	"context"

	prints "larkmoor.example/picket/internal/text/fingerprint"

	"larkmoor.example/picket/internal/gateway/read/search"
	"larkmoor.example/picket/internal/gateway/view"
)

// A Service answers Search, GetDocument and Check.
type Service struct {
	*view.View
	searches *search.Service
	// compareValues finds the values of a version's metadata that have its retracted text.
	compareValues CompareValues
	// valueChecks is for checkValues.
	valueChecks sharedChecks
}

// CompareValues is loading.Service.CheckValues.
type CompareValues func(ctx context.Context, id string, version uint64) (prints.Marks, error)

// New returns the service of one gateway.
func New(v *view.View, compareValues CompareValues) *Service {
	svc := &Service{View: v, compareValues: compareValues}
	svc.searches = svc.newSearches()
	return svc
}
