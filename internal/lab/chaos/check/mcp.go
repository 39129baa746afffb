package check

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// judgeTool holds each passage that an MCP tool gave, or allowed, to the rule at the snapshot that came with it.
func (c *Checker) judgeTool(e *history.Event, user string, resp *picketv1.SearchResponse) {
	c.judgeMustRefuse(e)
	if !c.expect(Tools, e, resp.GetSnapshot() != "", "%s answered without a snapshot", e.Message) || !c.judgeSnapshot(e) {
		return
	}
	view := c.snapshotView(e, user)
	for _, r := range resp.GetResults() {
		s, position := c.judgeAllowed(e, view, user, r.GetDocumentId(), r.GetVersion()), int(r.GetChunk())
		if s == nil {
			continue
		}
		if position >= len(s.version.Chunks) || s.withdrawn(position) {
			c.expect(Allowed, e, false, "%s gave a chunk that is retracted or does not exist: %v", e.Message, r)
			continue
		}
		faithful := r.GetText() == s.version.Chunks[position].GetText() && s.mayBeTitled(r.GetTitle())
		if e.Message == "check" { // it has no text
			faithful = true
		}
		c.expect(Tools, e, faithful && r.GetSnapshot() == resp.GetSnapshot(), "wrong text, title or token in %v", r)
	}
}
