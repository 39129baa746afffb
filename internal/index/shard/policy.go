package shard

import (
	"math"
	"runtime"
	"slices"
	"time"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/text/embed"
)

// tuning holds the sizes that steer merges. Tests shrink them.
type tuning struct {
	batchRows  int // SetVersions makes segments of about this many rows at most
	batchBytes int // and of about so much content
	tailRows   int // segments below this are always merged with each other
	saveRows   int // segments below this are recomputed at a start, not saved
	minorRows  int // merges below this never wait for a larger one
	// From this size a new segment is built on three cores: two for its vectors, and one for its sections.
	parallelRows int
	// rankingAllowance is how many times a listing's work a ranked search may have in its census (cost.go).
	rankingAllowance int
	// Each nanosecond of a hybrid search for neighbours must spare it the signs of so many rows (fusion.go).
	signsPerNanosecond int
	// From this size the engine sorts a segment into cells, at many times the cost a row.
	costlyRows int
	// Postings of largePostings bytes are never in the heap, and smaller ones take heapPostings there at most.
	largePostings, heapPostings int
	// retryPause is the first pause after a merge has failed.
	retryPause time.Duration
	// freeBytes says how much of a directory's disk segments may take.
	freeBytes func(dir string) int
	// inForce says whether the formats of a protocol may be stored yet.
	inForce func(protocol uint32) bool
	// engineFor chooses what keeps the vectors.
	engineFor func(embed.Space) vector.Engine
	// Unwanted postings wait up to so long for each byte of work that purging them takes, beyond the free ones.
	purgeWaitPerByte time.Duration
	freePurgeBytes   int
	backlog          int // entries that an index may append before it is made again
	refusals         int // a search narrows its plan after this many refusals, or more in a large segment
	mostAsked        int // the hits of one pass of a search with a cap on each document
	documents        int // it asks the whole rule about this many documents at once
	shareRows        int // a search by words of twice as many rows is split among idle cores; 0 is never
	stripedRows      int // a segment this large may be divided among replicas (stripes.go)
	graftWork        int // grafts may cost this many times what it does to order the folders again

	// A segment is merged with all smaller ones when it is no more than a ratio
	// times their sum. Each size of segment then rewrites about ratio times the
	// inflow, so the ratio is rewriteRate over the inflow, within two bounds.
	rewriteRate           float64 // rows a second
	loadRatio, quietRatio float64
	// warmBytes is the size from which postings are readied before they are searched (warm.go).
	warmBytes int
}

var defaultTuning = tuning{
	batchRows: 32 << 10, tailRows: 256, saveRows: 32 << 10, minorRows: 128 << 10, costlyRows: 1 << 20,
	backlog: 1024, refusals: 48, mostAsked: 8192, documents: 512, graftWork: 1, largePostings: 32 << 20, heapPostings: 256 << 20,
	batchBytes: 32 << 20, retryPause: 2 * time.Second, freeBytes: freeBytes, inForce: protocol.InForce, engineFor: vector.EngineFor,
	purgeWaitPerByte: time.Hour / 1e9, freePurgeBytes: 32 << 20, signsPerNanosecond: 8, shareRows: 1 << 20, stripedRows: 1 << 20,
	rewriteRate: 15000, loadRatio: 1.0 / 4, quietRatio: 32, parallelRows: leastParallelRows(), rankingAllowance: 8,
	warmBytes: 32 << 20,
}

// unlimited is the limit that no merge reaches.
const unlimited = math.MaxInt

// onDiskRows is the size from which a merge writes its vectors straight to their file.
func (t *tuning) onDiskRows() int { return max(t.minorRows, t.costlyRows/2) }

// leastParallelRows leaves a small machine's other cores to searches and merges.
func leastParallelRows() int {
	if runtime.NumCPU() < 8 {
		return math.MaxInt
	}
	return 1000
}

// ratio returns the merge ratio for the present inflow. It needs s.mu.
func (s *Shard) ratio() float64 {
	t := &s.tuning
	return max(t.loadRatio, min(t.quietRatio, t.rewriteRate/max(s.inflow.rate(), 1)))
}

// ratioFor lowers a ratio for a segment of long texts, whose rows cost several times as much to rewrite.
func (s *Shard) ratioFor(seg *segment, ratio float64) float64 {
	const usualPostings, leastShare = 200, 0.25
	share := usualPostings * float64(seg.Rows()) / float64(max(1, seg.words().size()))
	return min(ratio, max(2, s.tuning.quietRatio*max(leastShare, share)))
}

// loading reports whether rows are pouring in, or were a moment ago. It needs s.mu.
func (s *Shard) loading() bool {
	ratio := s.ratio()
	return ratio < s.tuning.quietRatio && (ratio < 4 || s.inflow.falling())
}

// mostWaiting is how many sizeable segments may wait for a load to end. A shard of 25M rows never has more.
const mostWaiting = 96

// mergeLimit bounds the rows of a merge. A costly one waits for the end of a
// load, which would undo it, unless the load goes on and on, or only replaces
// rows. It needs s.mu.
func (s *Shard) mergeLimit() int {
	if s.replacing() {
		return unlimited
	}
	if s.loading() && s.inflow.falling() {
		return s.tuning.minorRows // the load may be ending, and then one merge takes everything
	}
	if s.loading() && (len(s.segments) <= mostWaiting || s.segments[mostWaiting].liveRows < s.tuning.costlyRows/4) {
		return s.tuning.costlyRows
	}
	return unlimited
}

// replacing reports whether a third of a costly segment is dead. It needs s.mu.
func (s *Shard) replacing() bool {
	return slices.ContainsFunc(s.segments, func(seg *segment) bool {
		return !seg.loaded && seg.Rows() >= s.tuning.costlyRows && 3*seg.liveRows < 2*seg.Rows()
	})
}

// dueMerge picks idle segments to merge, of fewer than limit live rows in all, for which the disk has room.
// It needs s.mu, and s.segments in order.
func (s *Shard) dueMerge(ratio float64, limit int) []*segment {
	return s.dueMergeWithin(ratio, limit, s.room.bytes())
}

// dueMergeWithin keeps the segments that lack postings apart, since the others would lose theirs in a merge with them.
func (s *Shard) dueMergeWithin(ratio float64, limit, room int) (due []*segment) {
	loading := s.loading()
	for _, lacking := range []bool{false, true} {
		idle := slices.DeleteFunc(slices.Clone(s.segments), func(seg *segment) bool {
			return seg.busy || seg.loaded || seg.words().lacking.Load() != lacking
		})
		var smaller bulk
		for i, seg := range slices.Backward(idle) {
			all := smaller.with(seg)
			if all.rows >= limit || s.roomToMerge(all) > room {
				break
			}
			outweighed := float64(seg.liveRows) <= s.ratioFor(seg, ratio)*float64(smaller.rows)
			switch {
			case smaller.rows > 0 && (seg.liveRows < s.tuning.tailRows || outweighed),
				5*seg.liveRows < 4*seg.Rows(), seg.needsReplacing(), s.engine.IsOutdated(seg.vectors),
				!loading && seg.scattered():
				due = idle[i:]
			}
			smaller = all
		}
		if due != nil {
			break
		}
	}
	return due
}

// dueSave picks a segment to save now. It needs s.mu.
func (s *Shard) dueSave() *segment {
	if s.loading() {
		return s.unsaved(s.tuning.costlyRows / 2) // smaller ones don't last
	}
	return s.unsaved(s.tuning.saveRows)
}

// unsaved returns a segment of at least so many rows that has no file, has room for
// one, and has not failed to get one in the last minute.
func (s *Shard) unsaved(rows int) *segment {
	for _, seg := range s.segments {
		if seg.file != "" || seg.busy || seg.needsReplacing() || seg.liveRows < rows || time.Since(seg.saveFailed) < time.Minute {
			continue
		}
		needed := bulk{rows: seg.Rows()}
		if seg.words().unsaved == "" {
			needed.postings = seg.words().size()
		}
		if s.fileBytes(needed) <= s.room.free {
			return seg
		}
	}
	return nil
}

// merging reports whether substantial work is running, or will once the inflow
// stops. It needs s.mu.
func (s *Shard) merging() bool {
	rows := 0
	for _, seg := range s.segments {
		if seg.busy {
			rows += seg.liveRows
		}
	}
	for _, seg := range s.dueMerge(s.tuning.quietRatio, unlimited) {
		rows += seg.liveRows
	}
	return rows >= s.tuning.saveRows || s.unsaved(s.tuning.saveRows) != nil || s.dueRemake() != nil ||
		s.dueWarming() != nil
}

// A meter estimates events a second. Its sums decay over a half and two seconds.
type meter struct {
	fast, slow float64
	at         time.Time
}

func (m *meter) add(events int) {
	now := time.Now()
	elapsed := now.Sub(m.at).Seconds()
	m.fast = m.fast*math.Exp(-elapsed*2) + float64(events)*2
	m.slow = m.slow*math.Exp(-elapsed/2) + float64(events)/2
	m.at = now
}

func (m *meter) rate() float64 {
	m.add(0)
	return m.slow
}

func (m *meter) falling() bool { return m.rate() > 2*m.fast }

// forLongVectors adapts the sizes that steer merges to rows that cost more to merge and to keep in memory.
func (t tuning) forLongVectors() tuning {
	t.rewriteRate, t.quietRatio = t.rewriteRate/4, t.quietRatio/3
	t.costlyRows = min(t.costlyRows, 2*t.minorRows) // so that every large merge leaves its codes on disk
	return t
}
