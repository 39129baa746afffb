package history

import (
	"cmp"
	"math"
	"sync"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// corrections has, by document, the earliest that it may have been wholly retracted, and the latest that it may have been reinstated.
type corrections struct {
	mu                    sync.Mutex
	retracted, reinstated map[string]Time
}

func (c *corrections) add(e *Event) {
	isUncertain := !e.Known() || len(e.Retried) > 0
	if e.Kind != Put && e.Kind != Retract || e.Restored != nil || e.Code != 0 && !isUncertain {
		return
	}
	request, _, _ := e.Messages() // the checker reports one that is damaged
	c.mu.Lock()
	defer c.mu.Unlock()
	switch req := request.(type) {
	case *picketv1.RetractDocumentsRequest:
		for _, r := range req.Retractions {
			if len(r.Chunks) == 0 {
				c.retracted[r.DocumentId] = min(cmp.Or(c.retracted[r.DocumentId], e.Start), e.Start)
			}
		}
	case *picketv1.PutDocumentsRequest:
		end := e.End
		if !e.Known() {
			end = math.MaxInt64 // it may have been applied at any time since
		}
		for _, d := range req.Documents {
			if d.Reinstate {
				c.reinstated[d.Id] = max(c.reinstated[d.Id], end)
			}
		}
	}
}

// WasCorrected reports whether the calls so far may have wholly retracted a document, and then put it with reinstate
// no earlier than a time.
func (r *Recorder) WasCorrected(id string, since Time) bool {
	c := &r.corrections
	c.mu.Lock()
	defer c.mu.Unlock()
	retracted, ok := c.retracted[id]
	return ok && retracted < c.reinstated[id] && since <= c.reinstated[id]
}
