package gateway

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/wire"
)

const (
	markEvery = 250 * time.Millisecond
	markBatch = 256
	// A document whose text can't be read is tried ever less often, since its shard may be away for long.
	longestMarkPause = 10 * time.Second
)

// markRetracted pays debts. It marks the text that its retraction couldn't: the index was slow or down,
// the retraction was large, or an earlier release wrote it. Gateways may race.
func (g *gateway) markRetracted(ctx context.Context) {
	type attempts struct{ first, next time.Time }
	tried := map[string]attempts{}
	clock.Every(ctx, markEvery, func() {
		m, err := g.follower.Mirror()
		if err != nil {
			return
		}
		var due []string
		earlier, now := tried, time.Now()
		tried = map[string]attempts{}
		for _, id := range m.Unmarked() {
			a, known := earlier[id]
			if !known {
				a.first = now
			}
			if !now.Before(a.next) {
				due, a.next = append(due, id), now.Add(min(now.Sub(a.first)/2, longestMarkPause))
			}
			tried[id] = a
		}
		for ; len(due) > 0 && ctx.Err() == nil; due = due[min(markBatch, len(due)):] {
			g.markDocuments(ctx, due[:min(markBatch, len(due))])
		}
	})
}

func (g *gateway) markDocuments(ctx context.Context, ids []string) {
	patience, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	notes := g.loading().MarkRetracted(patience, ids, nil)
	if len(notes) == 0 {
		return
	}
	if _, err := g.ownWrite().commit(ctx, &wire.VersionCommand{Notes: notes}, &wire.VersionResult{}); err != nil {
		g.Log.Debug("marking retracted text will be tried again", "cause", err)
	}
}
