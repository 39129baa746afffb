package client

import (
	"errors"
	"net/http"
	"time"

	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
)

// leastRebasing is how long a write is repeated with a newer basis, even if RetryFor is shorter.
const leastRebasing = 10 * time.Second

var errOvertaken = errors.New("other writes to the same things kept getting in first")

// request returns the request for the next attempt. Every copy of a write gets its basis
// here, while the caller is waiting, so no copy knows of what was written afterwards.
func (c *call) request() *http.Request {
	if !c.isWrite {
		return c.req
	}
	basis := header.NoBasis
	if known := c.basis.Load(); known != nil {
		basis = *known
	}
	req := c.req.Clone(c.req.Context())
	req.Header.Set(header.Basis, basis)
	return req
}

// learnBasis keeps the basis that a response brings, and reports whether the write must be repeated with it.
func (c *call) learnBasis(resp *http.Response) (again bool) {
	basis := field(resp, header.Basis)
	if basis == "" {
		return false
	}
	c.basis.Store(&basis)
	return field(resp, refusal.Header) == string(refusal.StaleBasis)
}
