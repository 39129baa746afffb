package check

import (
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const (
	// rangeMargin keeps clear of the ends of an audit's range, which gateways read on their own clocks.
	rangeMargin = time.Second
	// gapOutlasts is how long after a lost disk's return the gap that is reported for it may end.
	gapOutlasts = 3 * time.Second
)

// answered is a query's answer as its client saw it.
type answered struct {
	id, gateway, caller, user, snapshot string
	start, end                          history.Time
}

// showing is the part of an answer that came from one document.
type showing struct {
	*answered
	version uint64
	chunks  []uint32
}

// trail is the model of the audit trails.
type trail struct {
	answers  map[string]*answered           // by id
	showings map[string]map[string]*showing // by document, and then by id
	// perSecond counts the answers that began and ended in each second. It is never forgotten.
	perSecond map[[2]int64]int64
	losses    []*history.Event
	// chains has those that the answers' ids name, and lastAnswer when each gateway last answered.
	chains     map[string]bool
	lastAnswer map[string]history.Time
}

func newTrail() trail {
	return trail{
		answers: map[string]*answered{}, showings: map[string]map[string]*showing{}, perSecond: map[[2]int64]int64{},
		chains: map[string]bool{}, lastAnswer: map[string]history.Time{},
	}
}

func (c *Checker) noteResponse(e *history.Event) {
	if e.Code != 0 {
		return
	}
	request, response, ok := c.messages(e)
	if !ok || !c.expect(TrailTrue, e, e.ResponseID != "" && c.trail.answers[e.ResponseID] == nil,
		"its id %q is not its own", e.ResponseID) {
		return
	}
	gateway, _, _ := strings.Cut(e.Gateway, " ") // a replaced gateway has a remark after its name
	a := &answered{
		id: e.ResponseID, gateway: gateway, caller: e.Caller, start: e.Start, end: e.End,
		user:     request.(interface{ GetUser() string }).GetUser(),
		snapshot: response.(interface{ GetSnapshot() string }).GetSnapshot(),
	}
	c.trail.answers[a.id] = a
	if len(c.report.terms.Faults) == 0 {
		c.trail.noteRestart(a)
	}
	c.trail.perSecond[[2]int64{e.Start.Std().Unix(), e.End.Std().Unix()}]++
	switch resp := response.(type) {
	case *picketv1.SearchResponse:
		for _, r := range resp.GetResults() {
			c.trail.show(a, r.GetDocumentId(), r.GetVersion(), r.GetChunk())
			for _, near := range r.GetContext() {
				c.trail.show(a, r.GetDocumentId(), r.GetVersion(), near.GetChunk())
			}
		}
	case *picketv1.CheckResponse:
		for i, cited := range request.(*picketv1.CheckRequest).GetCitations() {
			if i < len(resp.GetAllowed()) && resp.GetAllowed()[i] {
				c.trail.show(a, cited.GetDocumentId(), cited.GetVersion(), cited.GetChunk())
			}
		}
	case *picketv1.GetDocumentResponse:
		for i, chunk := range resp.GetDocument().GetChunks() {
			if chunk.GetText() != "" {
				c.trail.show(a, resp.GetDocument().GetId(), resp.GetVersion(), uint32(i))
			}
		}
	}
}

// noteRestart is for runs whose faults are made by hand, and so are not in the record. An id is GATEWAY/CHAIN/NUMBER,
// and each start of a gateway begins a new chain. Only a gateway that has started again can have lost its disk.
func (t *trail) noteRestart(a *answered) {
	chain := path.Dir(a.id)
	last, answeredBefore := t.lastAnswer[a.gateway]
	if answeredBefore && !t.chains[chain] {
		t.losses = append(t.losses, &history.Event{Kind: history.TrailLost, Start: last, End: a.end})
	}
	t.chains[chain], t.lastAnswer[a.gateway] = true, max(last, a.end)
}

func (t *trail) show(a *answered, document string, version uint64, chunk uint32) {
	if t.showings[document] == nil {
		t.showings[document] = map[string]*showing{}
	}
	of := t.showings[document]
	if of[a.id] == nil {
		of[a.id] = &showing{answered: a, version: version}
	}
	of[a.id].chunks = append(of[a.id].chunks, chunk)
}

func (t *trail) forget(before history.Time) {
	maps.DeleteFunc(t.answers, func(_ string, a *answered) bool { return a.end < before })
	for _, of := range t.showings {
		maps.DeleteFunc(of, func(_ string, s *showing) bool { return s.end < before })
	}
}

// lossesSince returns the disks that were lost after a time, or so shortly before that a gap may reach past it.
func (t *trail) lossesSince(from history.Time) []*history.Event {
	return slices.DeleteFunc(slices.Clone(t.losses), func(loss *history.Event) bool {
		return loss.End.Add(gapOutlasts) < from
	})
}

// agedOut reports whether a time may have been beyond the kept history when a call ended.
func (c *Checker) agedOut(e *history.Event, t history.Time) bool {
	return e.End.Add(rangeMargin).Sub(t) > c.report.terms.HistoryKeep
}

// mayHaveGap reports whether the cluster may rightly say that it lacks some of the trails from a time on.
func (c *Checker) mayHaveGap(e *history.Event, from history.Time) bool {
	return c.agedOut(e, from) || slices.ContainsFunc(c.trail.lossesSince(from), func(loss *history.Event) bool {
		return loss.Kind == history.TrailLost
	})
}

func (c *Checker) judgeWhoSaw(e *history.Event, req *picketv1.WhoSawRequest, resp *picketv1.WhoSawResponse) {
	shown, listed := c.trail.showings[req.GetDocumentId()], map[string]bool{}
	for _, s := range resp.GetShowings() {
		listed[s.GetResponseId()] = true
		if c.trail.answers[s.GetResponseId()] == nil {
			continue // it never reached its client, or is not a query of the company's
		}
		got := shown[s.GetResponseId()]
		same := got != nil && s.GetGateway() == got.gateway && s.GetCaller() == got.caller && s.GetUser() == got.user &&
			(s.GetSnapshot() == got.snapshot || c.respelt(got.start, e.End)) &&
			s.GetVersion() == got.version && sameSet(s.GetChunks(), got.chunks)
		c.expect(TrailTrue, e, same, "it lists %v for %s, but the client got %+v", s, req.GetDocumentId(), got)
	}

	from, vouched := timeOf(req.GetFrom()), len(resp.GetProblems()) == 0
	if e.ReadBack && !c.mayHaveGap(e, from) {
		c.expect(VerifyQuiet, e, vouched, "a healed cluster that lost no trail has the problems %v", resp.GetProblems())
	}
	if resp.GetMore() {
		return
	}
	for id, s := range shown {
		switch {
		case s.start < from.Add(rangeMargin) || s.end > e.Start:
		case vouched:
			c.expect(InTrail, e, listed[id], "it has no problem, and lacks %s, in which %s showed %s to %s at %v",
				id, s.gateway, req.GetDocumentId(), s.user, s.end)
		case e.ReadBack && c.hadCopy(e, s):
			c.expect(TrailSurvives, e, listed[id],
				"it lacks %s, which %s sent at %v: %v", id, s.gateway, s.end, resp.GetProblems())
		}
	}
}

// hadCopy reports whether an entry must have a copy left: at most one disk was lost since.
func (c *Checker) hadCopy(asked *history.Event, s *showing) bool {
	return !c.agedOut(asked, s.start) && len(c.trail.lossesSince(s.start)) <= 1
}

func (c *Checker) judgeVerification(e *history.Event) {
	v := e.Verification
	var responses int64
	for seconds, n := range c.trail.perSecond {
		if seconds[0] > v.From.Add(rangeMargin).Std().Unix() && seconds[1] < v.To.Add(-rangeMargin).Std().Unix() {
			responses += n
		}
	}
	c.expect(VerifySees, e, !v.Passed || v.Responses >= responses,
		"it passed on %d responses from %v to %v, but clients got at least %d", v.Responses, v.From, v.To, responses)

	explained := map[string]bool{"unread": !e.ReadBack, "gap": c.mayHaveGap(e, v.From), "aged": c.agedOut(e, v.From)}
	// It may have seen nothing because of what else it found.
	explained["empty"] = responses == 0 || len(v.Findings) > 1
	alarms := slices.DeleteFunc(slices.Clone(v.Findings), func(f history.Finding) bool { return explained[f.Kind] })
	c.expect(VerifyQuiet, e, len(alarms) == 0 && (v.Passed || len(v.Findings) > 0),
		"from %v, it found %v", v.From, alarms)
}
