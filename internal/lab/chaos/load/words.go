package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
)

// addWords gives one search by a vector in five some text: in its place or beside it, and in any mode.
func (l *Load) addWords(r *rand.Rand, req *picketv1.SearchRequest) {
	if r.IntN(5) == 0 {
		l.setWords(r, req)
	}
}

// setWords draws on the chunks' positions, of which the first eight are ever rarer, and the rest are very rare.
func (l *Load) setWords(r *rand.Rand, req *picketv1.SearchRequest) {
	first, second, common := r.IntN(12), r.IntN(100), r.IntN(8)
	req.Text = oneOf(r, []string{
		"clauses", fmt.Sprint(second), "xyzzy plugh",
		fmt.Sprint("edition ", first, " or ", second), fmt.Sprint("clause ", common), fmt.Sprint(common, first, second),
		fmt.Sprintf(`"clause %d"`, first), fmt.Sprintf(`"%d of edition"`, common), fmt.Sprintf(`"edition %d"`, common),
		fmt.Sprintf(`"of edition" %d %d`, common, first),
	})
	req.Mode = picketv1.SearchMode(r.IntN(len(picketv1.SearchMode_name)))
	needsVector := req.Mode == picketv1.SearchMode_SEARCH_MODE_VECTOR && !l.config.Space.IsHashed()
	if r.IntN(2) == 0 && !needsVector {
		req.Vector = nil
	}
}

// searchFreshWords waits for the latest writes, which leaves the checker little doubt about the words' weights.
func (l *Load) searchFreshWords(r *rand.Rand, f *file, user string) {
	req := l.searchNear(r, f, user)
	req.WaitForIndex = true
	l.setWords(r, req)
	l.addOptions(r, req, f)
	l.ask(req, "", l.lastPermissions.Load(), l.lastVersions.Load())
}

// leastWeighings is how many full answers of weighAfterRevoking every run has.
const leastWeighings = 15

// weighAfterRevoking has a user with two documents lose one, again and again, and search the other at once. A shard
// that lags still counts both. With so few documents, the checker can judge every such search.
func (l *Load) weighAfterRevoking(ctx context.Context) {
	r, user := l.random(101, 0), l.name("weigher", 0)
	kept := &file{id: l.name("weighed", 0), centre: oneOf(r, l.files).centre}
	lent := &file{id: l.name("weighed", 1), centre: kept.centre}
	loan := relate("doc:"+lent.id, "viewer", "user:"+user)
	l.permit(add(relate("doc:"+kept.id, "viewer", "user:"+user)))
	l.put(l.version(r, kept), l.version(r, lent))
	search := func(limit uint32) *picketv1.SearchRequest {
		return &picketv1.SearchRequest{
			User: user, Text: fmt.Sprint("clause 0 ", 1+r.IntN(9)), Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD, Limit: limit,
		}
	}
	full := 0
	for l.permit(add(loan)); clock.Sleep(ctx, 100*time.Millisecond); l.permit(add(loan)) {
		l.permit(remove(loan))
		l.ask(search(0), "")
		best, _ := l.ask(search(1), "").response.(*picketv1.SearchResponse)
		if len(best.GetResults()) > 0 && !best.GetPartial() {
			full++
		}
	}
	// A slow machine gets few rounds into the load's time, so it makes up the rest.
	for ; full < leastWeighings && l.ctx.Err() == nil; full++ {
		_ = l.repeatUntil(func() bool { // it fails only if the run has been abandoned
			req := search(1)
			req.WaitForIndex, req.RequireComplete = true, true
			return l.ask(req, "", l.lastPermissions.Load(), l.lastVersions.Load()).Known()
		})
	}
}
