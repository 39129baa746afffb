package search

import (
	"context"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
)

// A verdict is the outcome of rechecking all the candidates at one snapshot.
type verdict struct {
	// reweigh says that the snapshot gives the terms other weights than the candidates were scored with.
	reweigh  bool
	snapshot token.Token
	hints    mirror.Hints
	winners  []*fanout.Candidate
	versions []mirror.Version
	// context has each winner's, if any was asked for. neighbours lists those of its chunks that are not winners.
	context    [][]*fanout.Candidate
	neighbours []*fanout.Candidate
	// minScore is the score to beat, and dropped says that some candidate above it failed.
	minScore float32
	dropped  bool
}

// recheck is the only way to a result: it takes the best candidates that one snapshot allows.
func (s *search) recheck(ctx context.Context) (*verdict, error) {
	v := &verdict{
		minScore: fanout.NoMinScore,
		winners:  make([]*fanout.Candidate, 0, s.limit), versions: make([]mirror.Version, 0, s.limit),
	}
	ranking := s.found.Rank()
	next, quota := ranking.Take(s.limit), s.newQuota()
	return v, s.Host.AtSnapshot(ctx, s.bound, s.user, func(snap *mirror.Snapshot) {
		v.snapshot, v.hints = snap.Token, snap.Hints()
		v.reweigh = s.weightsAreStale(snap, v.hints)
		for ; len(next) > 0; next = ranking.Take(s.limit - len(v.winners)) {
			snap.Warm(len(next), func(i int) string { return next[i].Doc })
			for _, c := range next {
				version, ok := snap.Recheck(c.Doc, access.Chunk{Content: c.ID, Position: c.Chunk})
				switch {
				case !ok || !s.isWithin(snap, c.Doc) || s.page.shown[idOf(c)]:
					v.dropped = true
					s.drop(snap, c)
				case s.keywords.dropIfTitleIsStale(snap, c, version):
				case quota.take(c):
					v.winners, v.versions = append(v.winners, c), append(v.versions, version)
				}
			}
		}
		s.recheckNeighbours(snap, v)
		if len(v.winners) == s.limit {
			v.minScore = v.winners[s.limit-1].Score
		}
	})
}

// drop tells a candidate's shard as much as the snapshot knows of why it failed.
func (s *search) drop(snap *mirror.Snapshot, c *fanout.Candidate) {
	if !s.refenced {
		return // its shard may be ahead of this snapshot, not behind
	}
	s.metrics.dropped.Inc()
	if latest, ok := snap.Latest(c.Doc); ok && latest.Content == c.ID && s.isWithin(snap, c.Doc) {
		s.dropChunk(c)
		return
	}
	dropDocument(snap, c)
}

// dropDocument sets a candidate's document aside, and its folder too if the user has lost that.
func dropDocument(snap *mirror.Snapshot, c *fanout.Candidate) {
	c.DropDocument()
	if folder, closed := snap.ClosedFolder(c.Doc); closed {
		c.CloseFolder(folder)
	}
}

// dropChunk sets a candidate aside, though the other chunks of its document may yet win.
func (s *search) dropChunk(c *fanout.Candidate) {
	c.DropChunk()
	if s.maxPerDocument > 0 {
		c.ReopenDocument()
	}
}
