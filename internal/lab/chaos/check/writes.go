package check

import (
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// answer is what a request id got the first time. The messages are hashed, the response without its token.
type answer struct {
	sent                     history.Time
	request, response, token uint64
	point                    history.Point
	code                     connect.Code
}

func answerOf(e *history.Event, response proto.Message) answer {
	fields := response.ProtoReflect()
	token := fields.Descriptor().Fields().ByName("token")
	a := answer{sent: e.Start, request: xxhash.Sum64(e.Request), point: e.Point, code: e.Code}
	a.token = xxhash.Sum64String(fields.Get(token).String())
	fields.Clear(token)
	rest, _ := proto.Marshal(response) // it has just been unmarshalled
	a.response = xxhash.Sum64(rest)
	return a
}

func requestID(request proto.Message) string {
	return request.(interface{ GetRequestId() string }).GetRequestId()
}

// messages decodes a call, and reports a record that can't be decoded.
func (c *Checker) messages(e *history.Event) (request, response proto.Message, ok bool) {
	request, response, err := e.Messages()
	if err != nil || request == nil {
		return nil, nil, c.expect(Errors, e, false, "the record holds an unreadable call: %v", err)
	}
	return request, response, true
}

func (c *Checker) rememberAnswer(e *history.Event) {
	if request, response, ok := c.messages(e); ok {
		c.answers[requestID(request)] = answerOf(e, response)
	}
}

func (c *Checker) refusalsOf(e *history.Event, request proto.Message, revision uint64) []connect.Code {
	if req, ok := request.(*picketv1.WritePermissionsRequest); ok {
		return c.permissions.refusals(req, revision)
	}
	return c.versions.refusals(request, e.Presented, revision)
}

// replay applies an acknowledged write to the model, and checks its answer.
func (c *Checker) replay(l *log, e *history.Event) {
	request, response, ok := c.messages(e)
	revision, last := revisionOf(e), *l.last()
	if !ok || !c.expect(Rising, e, revision > last.revision, "%s revision %d was given out twice or late: the store had reached %d", l.name, revision, last.revision) {
		return
	}
	if e.End < last.sent {
		c.expect(Rising, e, false, "%s revision %d was acknowledged before a lower one was sent at %v", l.name, revision, last.sent)
	}
	l.append(e)
	c.judgeCodes(e)
	codes := c.refusalsOf(e, request, revision)
	c.expect(Preconditions, e, len(codes) == 0, "accepted as revision %d, but should have failed with %v", revision, codes)

	switch req := request.(type) {
	case *picketv1.WritePermissionsRequest:
		c.judgeChanged(e, req, response.(*picketv1.WritePermissionsResponse).GetChanged(), c.permissions.apply(req, revision))
	case *picketv1.PutDocumentsRequest:
		got := response.(*picketv1.PutDocumentsResponse).GetVersions()
		want := c.versions.put(req, got, revision, c.permissions)
		c.expect(Numbers, e, slices.Equal(got, want), "revision %d, starting with %q, made versions %v, not %v", revision, req.GetDocuments()[0].GetId(), got, want)
	case *picketv1.RetractDocumentsRequest:
		c.versions.retract(req, revision)
	case *picketv1.SetExpiryRequest:
		c.versions.setExpiry(req, revision)
	}
}

func (c *Checker) judgeChanged(e *history.Event, req *picketv1.WritePermissionsRequest, got, want []bool) {
	if len(got) != len(want) {
		c.expect(Changed, e, false, "%d changes got %d answers", len(want), len(got))
		return
	}
	for i, change := range req.GetChanges() {
		c.expect(orReadBack(Changed, PermissionsKept, e), e, got[i] == want[i], "revision %d says changed=%v of %v", revisionOf(e), got[i], change)
	}
}

// orReadBack counts what the final read-back observes under the promise of durability.
func orReadBack(usual, readBack Rule, e *history.Event) Rule {
	if e.ReadBack {
		return readBack
	}
	return usual
}

// judgeRefusedWrite looks for a moment of the call at which the refusal was due.
func (c *Checker) judgeRefusedWrite(e *history.Event, request proto.Message) {
	during := c.logOf(e).during(e)
	due := c.mayLackFingerprints(e, request, during.hi)
	for revision := during.lo; revision <= during.hi && !due; revision++ {
		due = slices.Contains(c.refusalsOf(e, request, revision), e.Code)
	}
	c.expect(Preconditions, e, due, "refused with %v (%s), for which revisions %d to %d give no cause", e.Code, e.Message, during.lo, during.hi)
}

// mayLackFingerprints reports whether a put may have been refused because a recent retraction's text couldn't be read yet.
func (c *Checker) mayLackFingerprints(e *history.Event, request proto.Message, revision uint64) bool {
	put, _ := request.(*picketv1.PutDocumentsRequest)
	old := c.versionLog.ackedBefore(e.Start.Add(-oldAge))
	return e.Code == connect.CodeFailedPrecondition && slices.ContainsFunc(put.GetDocuments(), func(d *picketv1.Document) bool {
		s := c.versions.at(d.GetId(), revision)
		return s != nil && s.retractedAt > old && !d.GetReinstate()
	})
}

func (c *Checker) judgeReplay(e *history.Event, request, response proto.Message) {
	id, again := requestID(request), answerOf(e, response)
	first, known := c.answers[id]
	switch {
	case !known:
		c.expect(Replays, e, false, "the record lacks the first use of request id %s", id)
	case first.request != again.request:
		c.expect(Replays, e, e.Code == connect.CodeInvalidArgument, "request id %s with another body got code %d", id, e.Code)
	default:
		sameToken := first.point == again.point && first.token == again.token
		c.expect(Replays, e, first.code == again.code && first.response == again.response && sameToken,
			"request id %s, first sent at %v and answered with code %d, got another answer: code %d, revision %d %s", id, first.sent, first.code, e.Code, revisionOf(e), e.Message)
	}
}

// needsFinalize reports whether a gateway may refuse the call until it has heard that an upgrade is final.
func needsFinalize(e *history.Event) bool {
	request, _, _ := e.Messages()
	req, isSearch := request.(*picketv1.SearchRequest)
	return isSearch && (isListed(req) || req.GetCount() || len(req.GetFacets()) > 0 || req.GetPreferRecent() != nil)
}

// judgeCodes checks that a well-formed call failed only in the ways that the API names.
func (c *Checker) judgeCodes(e *history.Event) {
	for _, o := range append(slices.Clip(e.Retried), e.Outcome) {
		if o.Code == 0 || o.Reason == history.NoAnswer {
			continue
		}
		ok := o.Code == connect.CodeUnavailable || o.Code == connect.CodeResourceExhausted
		ok = ok && o.Reason != "" ||
			o.Code == connect.CodeDeadlineExceeded || // the client's own deadline, noticed by the gateway
			o.Known() && e.Kind.IsWrite() ||
			o.Code == connect.CodeNotFound && e.Kind == history.Get ||
			o.Code == connect.CodeFailedPrecondition && strings.Contains(o.Message, "upgrade finalize") && needsFinalize(e) ||
			o.Code == connect.CodeAborted && e.Kind == history.List ||
			o.Code == connect.CodeFailedPrecondition && o.Reason == "HISTORY_GONE" && e.Kind == history.Explain && c.pastHistory(e)
		c.expect(Errors, e, ok, "%s answered %v, reason %q: %s", o.Gateway, o.Code, o.Reason, o.Message)
	}
}
