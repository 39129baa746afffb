package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// The kinds of pasting. All of it goes through the same key as the timed searches, and is reported apart from them.
const (
	// PasteOneUser has one member of staff paste 500 common words, pastesASecond times a second.
	PasteOneUser = "one-user"
	// PasteAnyone makes one search in pasteEvery, whoever's it is, a paste of 30 very common words.
	PasteAnyone = "anyone"
	// PasteCostliest has one auditor try each of the costliest kinds of query in turn, one at a time.
	PasteCostliest = "costliest"

	pastesASecond, pasteEvery = 30, 100
)

// PasteKinds lists what Options.Paste may have.
var PasteKinds = []string{PasteOneUser, PasteAnyone, PasteCostliest}

// areTyped reports whether the searches are the typed workload's own. By vector, its corpus gets plain ones.
func (o *Options) areTyped(corpus larkmoor.Config) bool {
	return corpus.Typed && o.Op == "search" && o.By != model.ByVector
}

func (r *run) isTyped() bool { return r.areTyped(r.world.Config) }

// ValidateFor names the flag that doesn't suit a corpus.
func (o *Options) ValidateFor(corpus larkmoor.Config) error {
	switch typed := o.areTyped(corpus); {
	case len(o.Paste) > 0 && !typed:
		return errors.New("--paste needs --workload typed, and searches by text or both")
	case o.SearchBox && (!typed || o.By != model.ByText):
		return errors.New("--search-box needs --workload typed, and searches by text")
	case typed && len(o.Filter)+len(o.Ranges) > 0:
		return errors.New("--filter and --range don't go with typed searches, which bring their own")
	}
	return nil
}

func (r *run) pastes(kind string) bool { return slices.Contains(r.Paste, kind) }

// rarestAsker is the user of a kind who searches least, and so the one who pastes.
func (r *run) rarestAsker(kind larkmoor.Kind) uint32 {
	users := r.world.UsersOf(kind)
	return users[len(users)-1]
}

// isPaster reports whether a user is busy pasting. Such a user may be refused, so asks nothing that is timed.
func (r *run) isPaster(user uint32) bool {
	return r.pastes(PasteOneUser) && user == r.rarestAsker(larkmoor.Staff) ||
		r.pastes(PasteCostliest) && user == r.rarestAsker(larkmoor.Auditor)
}

// kindOf returns the kind of a typed search.
func (r *run) kindOf(q *model.Question) larkmoor.QueryKind {
	if r.pastes(PasteAnyone) && q.Number%pasteEvery == 1 {
		return larkmoor.ShortPaste
	}
	return r.world.TypedQuery(q.Run, q.Number).Kind
}

func (r *run) paste(user uint32, kind larkmoor.QueryKind, limit int) model.Question {
	return model.Question{Op: model.Search, Kind: kind, User: user, Run: r.id, Number: r.questions.Add(1), Limit: limit}
}

func (r *run) pasteAsOneUser(ctx, more context.Context) {
	r.untilStopped(pasteStream, pastesASecond).run(more, func(due time.Time) func() {
		return func() { r.ask(ctx, r.paste(r.rarestAsker(larkmoor.Staff), larkmoor.LongPaste, r.Limit), due) }
	})
}

func (r *run) pasteCostliest(ctx, more context.Context) {
	// The pause keeps quick answers from becoming a flood.
	const atMostEvery = 100 * time.Millisecond
	for {
		for kind := larkmoor.CommonestWords; kind < larkmoor.QueryKinds; kind++ {
			for _, limit := range []int{r.Limit, model.HeavyLimit} {
				due := time.Now()
				r.ask(ctx, r.paste(r.rarestAsker(larkmoor.Auditor), kind, limit), due)
				if !sleepUntil(more, due.Add(atMostEvery)) {
					return
				}
			}
		}
	}
}

// secondPages holds the searches whose users want a second page. Each takes the place of a new search, so that the
// rate stays as it was given.
type secondPages struct {
	mu      sync.Mutex
	waiting []model.Question
	tokens  sync.Map // by Question.Number
}

func (p *secondPages) add(first model.Question, token string) {
	p.tokens.Store(first.Number, token)
	first.SecondPage = true
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, first)
}

func (p *secondPages) next() (q model.Question, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ok = len(p.waiting) > 0; ok {
		q, p.waiting = p.waiting[0], p.waiting[1:]
	}
	return q, ok
}

// takeToken returns the token of a question from next.
func (p *secondPages) takeToken(q *model.Question) string {
	token, _ := p.tokens.LoadAndDelete(q.Number)
	return token.(string)
}

// A QueryReport sums up the searches of one kind, or with one option.
type QueryReport struct {
	Name string `json:"name"`
	Latency
	// Rejected counts those that were refused as past a stated limit. Latency leaves them out only for pastes.
	Rejected int `json:"rejected,omitempty"`
}

// A queryTable gathers searches into named rows.
type queryTable struct {
	names    []string
	times    map[string][]time.Duration
	rejected map[string]int
}

func (t *queryTable) add(name string, a *model.Answer) {
	if t.times == nil {
		t.times, t.rejected = map[string][]time.Duration{}, map[string]int{}
	}
	if !slices.Contains(t.names, name) {
		t.names = append(t.names, name)
	}
	if a.Rejected {
		t.rejected[name]++
	}
	if !a.Rejected || !a.Kind.IsNoise() {
		t.times[name] = append(t.times[name], waitOf(a))
	}
}

func (t *queryTable) rows() (rows []QueryReport) {
	for _, name := range t.names {
		rows = append(rows, QueryReport{Name: name, Latency: summarise(t.times[name]), Rejected: t.rejected[name]})
	}
	return rows
}

// reportQueries sums up a stage's typed searches by their kinds and options, and its pastes.
func (r *run) reportQueries(s *Stage) {
	searches := r.answersDue(s.Start, s.End, func(a *model.Answer) bool { return a.Op == model.Search })
	slices.SortStableFunc(searches, func(a, b *model.Answer) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), a.Limit-b.Limit) })
	var kinds, options, pastes queryTable
	terms := r.terms()
	for _, a := range searches {
		if name := a.Kind.String(); a.IsHeavy() {
			pastes.add(name+", with every option", a)
		} else if a.Kind.IsNoise() {
			pastes.add(name, a)
		} else {
			kinds.add(name, a)
			for _, option := range optionsOf(a, terms.Query(r.world, &a.Question), r.world.Users[a.User].Kind == larkmoor.Auditor) {
				options.add(option, a)
			}
		}
	}
	slices.Sort(options.names)
	s.Queries, s.Pastes = append(kinds.rows(), options.rows()...), pastes.rows()
}

func optionsOf(a *model.Answer, q larkmoor.TypedQuery, isAuditor bool) (names []string) {
	for name, has := range map[string]bool{
		"any, with a filter": q.Filter != nil, "any, with a range": q.Ranges != nil, "any, with context": q.Context > 0,
		"any, with max_per_document": q.MaxPerDocument > 0, "any, second page": a.SecondPage, "any, limit 100": a.Limit == wideLimit,
		"any, with a count and facets": q.Counted, "any, sorted": q.Sorted, "any, with a typo": q.Mistyped,
		"any, with a stranger's word": q.HasStranger, "any, with operators": q.HasOperators, "auditor's, with operators": q.HasOperators && isAuditor,
		"auditor's, with a typo":             q.Mistyped && isAuditor,
		"auditor's, with a count and facets": q.Counted && isAuditor, "auditor's, sorted": q.Sorted && isAuditor,
	} {
		if has {
			names = append(names, name)
		}
	}
	return names
}

func printQueries(w io.Writer, title string, rows []QueryReport) {
	if len(rows) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s\t%s\tpast a limit\n", title, latencyHeadings)
	for _, row := range rows {
		fmt.Fprintf(w, "%s\t%s\t%d\n", row.Name, row.columns(), row.Rejected)
	}
}
