package record

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	pb "larkmoor.example/picket/gen/picket/v1"
)

// A judge holds a record against the model, and counts what it has looked at.
type judge struct {
	*record
	model
	observed map[string]int
	broken   map[string][]string
}

func newJudge(r *record, m model) *judge {
	return &judge{r, m, map[string]int{}, map[string][]string{}}
}

func (j *judge) expect(promise string, holds bool, format string, args ...any) bool {
	if j.observed[promise]++; !holds {
		j.broken[promise] = append(j.broken[promise], fmt.Sprintf(format, args...))
	}
	return holds
}

func (j *judge) checkAnswers() {
	last := j.model[permissions][len(j.model[permissions])-1].rules
	j.expect("6 read back", maps.Equal(last.flat(), withoutMarks(j.listed)), "the permissions differ from the acknowledged writes")
	j.checkReads()
	j.checkKeys()
	j.checkTrail()
	j.checkExplanations()
	j.checkBackups()
	j.expect("documented errors", len(j.surprises) == 0, "%d, such as %q", len(j.surprises), j.surprises[:min(5, len(j.surprises))])
}

func (j *judge) checkWrites() {
	for _, steps := range j.model {
		for i := 1; i < len(steps); i++ {
			s, before := steps[i], steps[i-1]
			j.expect("1 revisions rise", s.revision > before.revision && !s.firstSaved.Before(s.start), "revision %d of store %d", s.revision, s.store)
			for n, d := range s.put {
				j.expect("6 applied once", s.numbers[n] == s.documents[d.Id].number, "%s got version %d, not %d", d.Id, s.numbers[n], s.documents[d.Id].number)
			}
			for n, state := 0, maps.Clone(before.rules); n < len(s.changes); n++ {
				old := maps.Clone(state)
				state.apply(s.changes[n])
				j.expect("6 applied once", s.changed[n] != maps.Equal(old, state), "revision %d: changed is %v for %v", s.revision, s.changed[n], s.changes[n])
			}
		}
	}
}

func withoutMarks(listed map[string]uint32) map[string]uint32 {
	listed = maps.Clone(listed)
	maps.DeleteFunc(listed, func(fact string, _ uint32) bool { return strings.HasPrefix(fact, "group:marks ") })
	return listed
}

// checkPair judges a snapshot that was asked for at a time.
func (j *judge) checkPair(saved, closed string, at point, asked time.Time, what string) {
	lastSent, firstMissed := j.bounds(at)
	j.expect(saved, !firstMissed.Before(asked), "%s at %v lacks a write saved %v before it began", what, at.revision, asked.Sub(firstMissed))
	j.expect(closed, !firstMissed.Before(lastSent), "%s at %v has a write without an earlier one", what, at.revision)
}

func (j *judge) checkReads() {
	for _, r := range j.reads {
		for _, o := range j.outages {
			if r.start.After(o.start) && r.end.Before(o.end) {
				j.expect("4, 5 refusals", o.gateway != "" && o.gateway != r.gateway, "%s answered during %q at %v", r.gateway, o.why, r.start)
			}
		}
		if r.notFound {
			j.expect("5 GetDocument is never late", j.kept(r.user, j.savedBefore(r.start), r.end)[r.document] == nil, "%s of %s at %v", r.document, r.user, r.start)
			continue
		}
		at := j.points[r.snapshot]
		j.checkPair("1 saved", "3 the stores agree", at, r.start, r.id)
		j.expect("4 snapshot time", !at.time.Before(r.start.Truncate(time.Microsecond)), "%s began at %v, after %v", r.id, r.start, at.time)
		for _, token := range r.search.GetAtLeast() {
			floor := j.points[token]
			j.expect("2 tokens", at.revision[0] >= floor.revision[0] && at.revision[1] >= floor.revision[1] && !at.time.Before(floor.time), "%s: %v is before %v", r.id, at, floor)
		}
		j.checkResults(r, at)
		if r.search != nil && !r.partial {
			j.checkFull(r)
		}
		j.expect("7 require_complete", !r.partial || !r.search.RequireComplete, "%s is partial", r.id)
	}
}

func (j *judge) savedBefore(when time.Time) (from [2]int) {
	for store, steps := range j.model {
		for i, s := range steps {
			if s.end.Before(when) {
				from[store] = i
			}
		}
	}
	return from
}

func (j *judge) checkResults(r read, at point) {
	rules, state := j.at(at)
	principals, seen := rules.principals(r.user), map[string]bool{}
	for _, result := range r.results {
		v := state[result.DocumentId]
		allowed := rules.access(principals, result.DocumentId).allowed() && slices.Contains(v.live(at.time), result.Chunk) && v.number == result.Version
		if !j.expect("2, 4 allowed", allowed, "%s showed %s %v at %v", r.id, r.user, result, at) {
			continue
		}
		chunk := v.content.Chunks[result.Chunk]
		j.expect("2 text", result.Text == chunk.Text && result.Title == v.content.Title && result.Snapshot == r.snapshot, "%s: %v", r.id, result)
		j.expect("7 no chunk twice", !seen[chunk.Text], "%s: %v", r.id, result)
		if seen[chunk.Text] = true; r.search != nil {
			j.expect("7 score", math.Abs(cosine(chunk.Vector, r.search.Vector)-float64(result.Score)) <= 0.02, "%s: %v", r.id, result)
		}
	}
	if r.search == nil {
		j.expect("2 whole document", len(r.results) > 0 && len(r.results) == len(state[r.document].live(at.time)), "%s: %v", r.id, r.results)
	}
}

// checkFull looks for lost results. What must be indexed is the first load, and whatever the search waited for.
func (j *judge) checkFull(r read) {
	var due map[string]*version
	switch {
	case r.user == "steady":
		due = maps.Clone(j.model[versions][1].documents)
		maps.DeleteFunc(due, func(id string, _ *version) bool { return !strings.HasPrefix(id, "steady") })
	case r.search.WaitForIndex:
		from := [2]int{j.index(permissions, j.points[r.search.AtLeast[permissions]]), j.index(versions, j.points[r.search.AtLeast[versions]])}
		due = j.kept(r.user, from, r.end)
	}
	// A full answer may leave out what is no nearer than its last result. Each
	// score may be 0.02 off, and a corpus this small is searched exactly.
	worst := math.Inf(-1)
	if len(r.results) == int(r.search.Limit) {
		worst = float64(r.results[len(r.results)-1].Score) + 2*0.02
	}
	for id, v := range due {
		for _, i := range v.live(r.end) {
			found := slices.ContainsFunc(r.results, func(result *pb.Result) bool { return result.DocumentId == id && result.Chunk == i })
			j.expect("7 nothing lost", found || cosine(v.content.Chunks[i].Vector, r.search.Vector) <= worst,
				"%s at %s for %s (%d of %d results, waited: %v) lacks chunk %d of %s version %d",
				r.id, r.start.Format(time.StampMilli), r.user, len(r.results), r.search.Limit, r.search.WaitForIndex, i, id, v.number)
		}
	}
}

func cosine(a, b []float32) float64 {
	var ab, aa, bb float64
	for i := range a {
		ab, aa, bb = ab+float64(a[i]*b[i]), aa+float64(a[i]*a[i]), bb+float64(b[i]*b[i])
	}
	return ab / math.Sqrt(aa*bb)
}

func (j *judge) checkBackups() {
	for _, b := range j.backups {
		j.checkPair("backup is fresh", "backup is a closed pair", b.at, b.start, "a backup")
	}
}
