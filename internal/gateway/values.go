package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	prints "larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/gateway/loading"
)

// valuesTimeout is how long a read waits for a document's metadata to be compared with its retracted text.
const valuesTimeout = 2 * time.Second

// checkValues is for a version whose metadata is all withheld, since its retracted text has no marks yet. It reads that text,
// and returns what must really be withheld. If it can't, that is still all. current is false if the version has been replaced.
// retracted counts the version's retracted chunks, so that no read shares a check that began before its retraction.
func (g *gateway) checkValues(
	ctx context.Context, id string, number uint64, retracted int, withheld prints.Values,
) (_ prints.Values, current bool) {
	if !withheld.All {
		return withheld, true
	}
	brief, cancel := context.WithTimeout(ctx, valuesTimeout)
	defer cancel()
	checked := g.valueChecks.DoChan(fmt.Sprint(number, retracted, " ", id), func() (any, error) {
		shared, cancel := context.WithTimeout(context.WithoutCancel(ctx), valuesTimeout)
		defer cancel()
		return g.loading().CheckValues(shared, id, number)
	})
	select {
	case <-brief.Done():
		return withheld, true
	case result := <-checked:
		if result.Err == nil {
			withheld.All = false
			withheld.Exact = string(prints.Union(prints.Marks(withheld.Exact), result.Val.(prints.Marks)))
		}
		return withheld, !errors.Is(result.Err, loading.ErrSuperseded)
	}
}
