package read

import (
	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/gateway/read/search"
	"larkmoor.example/picket/internal/gateway/view"
)

// A Service answers Search, GetDocument and Check.
type Service struct {
	*view.View
	searches *search.Service
	slow     slowLog
}

// New returns the service of one gateway.
func New(v *view.View) *Service {
	svc := &Service{View: v, slow: slowLog{limiter: rate.NewLimiter(slowPerSecond, slowBurst)}}
	svc.searches = svc.newSearches()
	return svc
}
