package check

import (
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

func (c *Checker) judgeCall(e *history.Event) {
	switch e.Kind {
	case history.KeyUsed:
		c.judgeKeyUse(e)
	case history.Backup:
		c.judgePair(e, BackupFresh, BackupFresh)
	case history.Verify:
		c.judgeVerification(e)
	default:
		c.judgeMessages(e)
	}
}

func (c *Checker) judgeMessages(e *history.Event) {
	request, response, ok := c.messages(e)
	if !ok {
		return
	}
	if e.Restored != nil {
		c.judgeRestored(e, request, response)
		return
	}
	c.judgeCodes(e)
	switch {
	case e.Replay:
		c.judgeReplay(e, request, response)
	case e.Kind.IsWrite():
		c.judgeRefusedWrite(e, request)
	case e.Kind.IsQuery():
		c.judgeQuery(e, request, response)
	case e.Kind == history.Fetch:
		c.judgeMustRefuse(e)
	case e.Code != 0:
	case e.Kind == history.Tool:
		c.judgeTool(e, request.(*picketv1.SearchRequest).GetUser(), response.(*picketv1.SearchResponse))
	case e.Kind == history.Explain:
		c.judgeExplanation(e, request.(*picketv1.ExplainRequest), response.(*picketv1.ExplainResponse))
	case e.Kind == history.WhoSaw:
		c.judgeWhoSaw(e, request.(*picketv1.WhoSawRequest), response.(*picketv1.WhoSawResponse))
	case e.Kind == history.List:
		c.judgeList(e, response.(*picketv1.ListPermissionsResponse))
	}
}

func (c *Checker) judgeQuery(e *history.Event, request, response proto.Message) {
	c.judgeMustRefuse(e)
	if e.Code == 0 && !c.judgeSnapshot(e) {
		return
	}
	switch req := request.(type) {
	case *picketv1.SearchRequest:
		if e.Code == 0 {
			c.judgeSearch(e, req, response.(*picketv1.SearchResponse))
		}
	case *picketv1.CheckRequest:
		if e.Code == 0 {
			c.judgeCitations(e, req, response.(*picketv1.CheckResponse))
		}
	case *picketv1.GetDocumentRequest:
		switch e.Code {
		case 0:
			c.judgeDocument(e, req, response.(*picketv1.GetDocumentResponse))
		case connect.CodeNotFound:
			c.judgeNotFound(e, req)
		}
	}
}

// judgeMustRefuse checks a query that began and ended while its gateway could not validate.
func (c *Checker) judgeMustRefuse(e *history.Event) {
	for _, window := range c.refusals {
		elsewhere := window.Gateway != "" && window.Gateway != e.Gateway
		if elsewhere || e.Start < window.Start || e.End > window.End || e.Reason == history.NoAnswer {
			continue
		}
		if e.Kind == history.Fetch && window.Kind != history.WentBack {
			continue // it needs neither a clock nor both stores
		}
		rule := RefusesMinority
		switch window.Kind {
		case history.Skewed:
			rule = RefusesSkew
		case history.WentBack:
			rule = RefusesLoss
		}
		c.expect(rule, e, !e.Known(), "answered during: %s", window.Message)
	}
}

// judgePair checks that a call's two revisions are new enough, and agree.
func (c *Checker) judgePair(e *history.Event, fresh, agree Rule) {
	at := e.Point
	p, v := c.permissionLog.ackedBefore(e.Start), c.versionLog.ackedBefore(e.Start)
	c.expect(fresh, e, at.Permissions >= p && at.Versions >= v,
		"revisions (%d, %d) were acknowledged before it started", p, v)

	lastP, lastV := c.permissionLog.upTo(at.Permissions), c.versionLog.upTo(at.Versions)
	c.expect(agree, e, at.Versions >= lastP.needs && at.Permissions >= lastV.needs,
		"torn: its permissions were sent after version revision %d was acknowledged, and its versions after permission revision %d", lastP.needs, lastV.needs)
	c.expect(Rising, e, max(lastP.sent, lastV.sent) < e.End, "its revisions were given to a write sent later, at %v", max(lastP.sent, lastV.sent))
}

// remembers reports whether the model still holds the state at a point.
func (c *Checker) remembers(at history.Point) bool {
	return at.Permissions >= c.permissionLog.entries[0].revision && at.Versions >= c.versionLog.entries[0].revision
}

// judgeSnapshot checks where a response's snapshot lies. It returns false if
// the snapshot is so old that the model has forgotten it.
func (c *Checker) judgeSnapshot(e *history.Event) bool {
	at := e.Point
	c.judgePair(e, Fresh, Agree)
	slack := c.report.terms.ClockSlack + time.Microsecond // a token's time is in microseconds
	c.expect(SnapshotTime, e, at.Time >= e.Start.Add(-slack) && at.Time <= c.latestTime(e), "its time is %v after its true start", at.Time.Sub(e.Start))
	for _, token := range e.Presented {
		c.expect(Tokens, e, at.Permissions >= token.Permissions && at.Versions >= token.Versions, "it presented %v", token)
		if token.Time != 0 {
			c.expect(SnapshotTime, e, at.Time >= token.Time, "it presented %v", token)
		}
	}
	return c.remembers(at)
}

// latestTime is the latest that a call's snapshot time can be: the interval
// that it comes from holds a true clock, and is at most 500 ms wide.
func (c *Checker) latestTime(e *history.Event) history.Time {
	return e.End.Add(maxUncertainty + c.report.terms.ClockSlack)
}

func (c *Checker) snapshotView(e *history.Event, user string) *view {
	return newView(c.permissions.find("user:"+user), at(e.Point.Permissions), at(e.Point.Versions), e.Point.Time)
}

// judgeAllowed checks that a user may see a version at the snapshot, and
// returns the document's state if so.
func (c *Checker) judgeAllowed(e *history.Event, v *view, user, id string, number uint64) *state {
	s := c.versions.at(id, e.Point.Versions)
	var why string
	switch {
	case s == nil:
		why = "it does not exist"
	case s.number() != number:
		why = "that is not its latest version"
	case s.retracted:
		why = "it is retracted"
	default:
		why = v.forbids(c.versions.byID[id])
	}
	if !c.expect(Allowed, e, why == "", "%s got version %d of %s, but %s", user, number, id, why) {
		return nil
	}
	if s.expires != 0 {
		c.expect(Unexpired, e, !s.expired(e.Point.Time), "%s expired at %v", id, s.expires)
	}
	return s
}

func (c *Checker) judgeDocument(e *history.Event, req *picketv1.GetDocumentRequest, resp *picketv1.GetDocumentResponse) {
	id, got := req.GetDocumentId(), resp.GetDocument()
	s := c.judgeAllowed(e, c.snapshotView(e, req.GetUser()), req.GetUser(), id, resp.GetVersion())
	if s == nil {
		return
	}
	same := got.GetId() == id && s.mayBeTitled(got.GetTitle()) &&
		c.mayHaveValues(e, s, got.GetMetadata(), s.version.GetMetadata()) && len(got.GetChunks()) == len(s.version.Chunks) &&
		c.mayHaveLists(e, s, got.GetMetadataLists())
	if e.ReadBack && s.mustBeTitled() {
		same = same && got.GetTitle() == s.version.GetTitle()
	}
	for i, chunk := range got.GetChunks() {
		if s.withdrawn(i) {
			c.expect(Allowed, e, chunk.GetText() == "" && len(chunk.GetVector())+len(chunk.GetMetadata()) == 0,
				"chunk %d of %s is retracted", i, id)
		} else {
			same = same && chunk.GetText() == s.version.Chunks[i].GetText() &&
				c.mayHaveValues(e, s, chunk.GetMetadata(), s.version.Chunks[i].GetMetadata())
		}
	}
	c.expect(orReadBack(Text, DocumentsKept, e), e, same, "this is not version %d of %s: %v", s.number(), id, got)
}

// judgeNotFound has no snapshot to go by, so it asks whether the document was
// visible at every snapshot that the call could have had.
func (c *Checker) judgeNotFound(e *history.Event, req *picketv1.GetDocumentRequest) {
	v := newView(c.permissions.find("user:"+req.GetUser()), c.permissionLog.during(e), c.versionLog.during(e), c.latestTime(e))
	d := c.versions.byID[req.GetDocumentId()]
	visible := d != nil && v.forbids(d) == "" && d.states.always(v.versions, func(s *state) bool {
		return s != nil && !s.expired(v.time) && s.hasText()
	})
	c.expect(orReadBack(NeverLate, DocumentsKept, e), e, !visible,
		"not_found, but %s may see %s throughout permissions %v and versions %v", req.GetUser(), req.GetDocumentId(), v.permissions, v.versions)
}
