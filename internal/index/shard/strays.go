package shard

import (
	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// strays has a copy of the signs of a segment's rows that lie far from those of their folders' neighbours, since they have
// moved. It belongs to one map of the folders, and spares a search by vector a run for each. See journal/strays.md.
type strays struct {
	outline *access.Outline
	signs   *nearest.Bundle
}

// straysOf returns nil if the segment is small, its engine has no bundles, or so much has moved that it is due for a merge.
func (s *Shard) straysOf(seg *segment, byFolder *access.FolderMap) *strays {
	const mostShare, alwaysRows = 16, 1 << 16
	vectors, ok := seg.vectors.(*nearest.Segment)
	if !ok || seg.Rows() < s.tuning.minorRows {
		return nil
	}
	outline, runs := byFolder.Outline(min(strayRun, uint32(s.tuning.minorRows/8)))
	if nearest.CountRows(runs) > max(alwaysRows, seg.Rows()/mostShare) {
		return nil
	}
	signs, err := vectors.Bundle(runs)
	if err != nil {
		s.log.Warn("cannot copy the rows that have moved, so searches will be slower", "error", err)
		return nil
	}
	return &strays{outline, signs}
}

// strayRun is the length from which a run of folders is left where it is.
const strayRun = 128
