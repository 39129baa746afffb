package check

import (
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// judgeRestored holds a call to a restored cluster against the model of the old one.
func (c *Checker) judgeRestored(e *history.Event, request, response proto.Message) {
	switch {
	case !e.Restored.Released:
		c.judgeHeld(e, response)
		return
	case len(e.Presented) > 0:
		c.expect(RestoreTokens, e, e.Code == connect.CodeInvalidArgument,
			"an old token got code %d: %s", e.Code, e.Message)
		return
	case e.Code != 0:
		c.judgeCodes(e)
		return
	}
	switch resp := response.(type) {
	case *picketv1.ListPermissionsResponse:
		rows, _ := listedRows(resp)
		c.judgeRows(RestoreEqual, e, rows, e.Restored.Backup.Permissions)
	case *picketv1.FetchDocumentsResponse:
		for _, stored := range resp.GetDocuments() {
			s := c.versions.at(stored.GetId(), e.Restored.Backup.Versions)
			c.expect(RestoreEqual, e, s.equals(stored),
				"the backup's revision has version %d, and not %v", s.number(), stored)
		}
	case *picketv1.SearchResponse:
		c.judgeRestoredSearch(e, request.(*picketv1.SearchRequest), resp)
	case *picketv1.PutDocumentsResponse:
		for i, d := range request.(*picketv1.PutDocumentsRequest).GetDocuments() {
			used := c.versions.at(d.GetId(), c.versionLog.sentBefore(e.Start)).number()
			c.expect(RestoreNumbers, e, i < len(resp.GetVersions()) && resp.GetVersions()[i] > used,
				"the old cluster gave %s version %d; it is document %d of a put that made %v",
				d.GetId(), used, i, resp.GetVersions())
		}
	}
}

// judgeHeld allows an empty answer, which the new cluster gives before the restore begins.
func (c *Checker) judgeHeld(e *history.Event, response proto.Message) {
	c.judgeCodes(e)
	found, _ := response.(*picketv1.SearchResponse)
	shown := len(found.GetResults()) > 0 || e.Kind == history.Get && e.Code == 0
	fetched, _ := response.(*picketv1.FetchDocumentsResponse)
	for _, stored := range fetched.GetDocuments() {
		shown = shown || len(stored.GetContent().GetChunks()) > 0
	}
	c.expect(RestoreHeld, e, !shown, "it answered %v", response)
}

// judgeRestoredSearch checks that each result is allowed in the backup or, after
// a catch-up, in the last state of each store that survived. What stayed visible from the one
// to the other must be there.
func (c *Checker) judgeRestoredSearch(e *history.Event, req *picketv1.SearchRequest, resp *picketv1.SearchResponse) {
	backup, rule := e.Restored.Backup, RestoreEqual
	last := backup
	if e.Restored.CaughtUp.Permissions {
		rule, last.Permissions = CatchesUp, c.permissionLog.sentBefore(e.Start)
	}
	if e.Restored.CaughtUp.Versions {
		rule, last.Versions = CatchesUp, c.versionLog.sentBefore(e.Start)
	}
	atLast := *e
	atLast.Point.Permissions, atLast.Point.Versions = last.Permissions, last.Versions
	s := c.newSearch(&atLast, req)
	visible := map[string]chunk{} // by text, which is unique
	for _, c := range s.visible() {
		visible[c.version.Chunks[c.position].GetText()] = c
	}
	for _, r := range resp.GetResults() {
		found, allowed := visible[r.GetText()]
		same := allowed && found.version.GetId() == r.GetDocumentId() && found.version.number == r.GetVersion() &&
			found.document.states.at(atLast.Point.Versions).mayBeTitled(r.GetTitle())
		c.expect(rule, &atLast, same, "%s may not see this there, or got it twice: %v", req.GetUser(), r)
		delete(visible, r.GetText())
	}
	if len(resp.GetResults()) == int(req.GetLimit()) {
		return
	}
	owed := newView(c.permissions.find("user:"+req.GetUser()),
		span{backup.Permissions, last.Permissions}, span{backup.Versions, last.Versions}, e.Point.Time)
	maps.DeleteFunc(visible, func(_ string, c chunk) bool { return !owed.sees(c.document, c.version, c.position) })
	c.expect(rule, &atLast, len(visible) == 0,
		"%s lacks %d chunks: %q", req.GetUser(), len(visible), slices.Collect(maps.Keys(visible)))
}

// equals reports whether a stored document is in this state. Expiries are kept to the microsecond.
func (s *state) equals(stored *picketv1.StoredDocument) bool {
	if s == nil {
		return stored.GetVersion() == 0
	}
	var got, want []string
	for _, chunk := range stored.GetContent().GetChunks() {
		if chunk.GetText() != "" {
			got = append(got, chunk.GetText())
		}
	}
	for i, chunk := range s.version.Chunks {
		if !s.withdrawn(i) {
			want = append(want, chunk.GetText())
		}
	}
	return stored.GetVersion() == s.number() && timeOf(stored.GetExpiresAt())/1000 == s.expires/1000 &&
		slices.Equal(got, want)
}
