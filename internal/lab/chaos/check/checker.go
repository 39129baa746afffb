// Package check holds a record against the promises of docs/reference/consistency.md. It
// replays the acknowledged writes, by revision, in a naive model of its own, and
// shares no logic with the system that it judges, but for the formula of scores by words.
package check

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/lab/chaos/history"
)

// The promises' figures.
const (
	maxUncertainty = 500 * time.Millisecond
	normalLag      = 30 * time.Second
	requestIDLife  = time.Hour
	valuesTimeout  = 2 * time.Second
)

const (
	// oldAge is when a write stops being "new", so that no lateness excuses its absence.
	oldAge = 2 * time.Minute
	// aftermath is how long after a fault its nodes may still be starting, or avoided.
	aftermath = 10 * time.Second
	// forgetEvery is how often the model drops the past that no call can still need.
	forgetEvery = 30 * time.Second
	never       = history.Time(math.MaxInt64)
)

// Checker judges a record as it is read, keeping only the last few minutes of it.
type Checker struct {
	report  *Report
	trail   trail
	keys    keys
	cases   cases
	filings filings

	permissionLog, versionLog *log
	permissions               permissions
	versions                  versions
	answers                   map[string]answer // by request id

	calls     []*history.Event // reads, refused writes and replays that are not judged yet
	refusals  []*history.Event // the times at which a gateway had to refuse
	faults    []*history.Event // the times at which one was in force
	rotations []*history.Event // of the secret
	forgotten history.Time
	// backedUp is when the latest backup began. A restore may need the model from then on.
	backedUp history.Time
	// indexed is the wait for every replica to take in the first load, which is never late from then on.
	indexed *history.Event
}

// New returns a checker that describes the first violations of each rule to out as it finds them.
func New(out io.Writer) *Checker { return newChecker(newReport(out)) }

func newChecker(report *Report) *Checker {
	return &Checker{
		report: report, trail: newTrail(), keys: newKeys(), cases: cases{}, filings: filings{},
		permissionLog: newLog("permission"), versionLog: newLog("version"),
		permissions: permissions{}, versions: versions{byID: map[string]*document{}},
		answers: map[string]answer{}, backedUp: never,
	}
}

// Record checks a whole record.
func Record(record io.Reader, out io.Writer) (*Report, error) {
	c := New(out)
	err := history.Read(record, func(e *history.Event) error {
		c.Add(e)
		return nil
	})
	return c.Report(), err
}

// Report returns the findings so far.
func (c *Checker) Report() *Report { return c.report }

// Add takes the record's next event.
func (c *Checker) Add(e *history.Event) {
	c.report.count(e)
	switch e.Kind {
	case history.Begin, history.Fault, history.Skipped, history.Command:
	case history.Mark:
		c.advance(e.Start)
	case history.Finish:
		if e.Message == "" { // otherwise some writes' outcomes are unknown
			c.advance(never)
		}
	case history.Restart:
		c.advance(never)
		*c = *newChecker(c.report)
		c.versions.jumped = true
	case history.NoMajority, history.Skewed, history.WentBack:
		c.refusals = append(c.refusals, e)
	case history.Faulty, history.ShardOut:
		c.faults = append(c.faults, e)
	case history.TrailLost, history.CopyLost:
		c.trail.losses = append(c.trail.losses, e)
	case history.NewSecret:
		c.rotations = append(c.rotations, e)
	case history.KeyRevoked:
		c.keys.revocations[e.Key.Name] = e
	case history.Filed, history.Held, history.Releasing, history.Purged, history.KeptRead, history.DiskRead:
		c.addFiling(e)
	case history.Planned, history.Opened, history.Restricted, history.Abandoned, history.LoadBegan, history.LoadEnded:
		c.cases.apply(e)
	case history.Look:
		c.judgeLook(e)
	case history.Recovery:
		if c.indexed == nil && e.Message == "" && len(c.versionLog.waiting)+len(c.versions.all) > 0 {
			c.indexed = e
		}
		c.report.judge(Recovers, e, e.Message == "", e.Message)
	case history.Surprise:
		c.report.judge(Errors, e, false, e.Message)
	case history.Undone:
		c.report.judge(CommandsHold, e, false, e.Message)
	case history.Crash:
		c.report.judge(StaysUp, e, false, e.Message)
	default:
		c.addCall(e)
	}
}

func (c *Checker) addCall(e *history.Event) {
	switch {
	case e.Restored != nil:
	case e.Kind == history.Backup && e.Code != 0:
		return
	case e.Kind == history.Backup:
		c.backedUp = e.Start
	case e.Kind == history.KeyUsed:
		c.keys.noteMark(e)
	case e.Kind.IsQuery():
		c.noteResponse(e)
	}
	original := e.Kind.IsWrite() && !e.Replay && e.Restored == nil
	if original {
		c.rememberAnswer(e)
	}
	if original && e.Code == 0 {
		l := c.logOf(e)
		l.waiting = append(l.waiting, e)
		return
	}
	c.calls = append(c.calls, e)
}

func (c *Checker) logOf(write *history.Event) *log {
	if write.Kind == history.Permissions {
		return c.permissionLog
	}
	return c.versionLog
}

// advance replays the writes that are settled at mark, and judges the calls
// whose every possible snapshot is then in the model: those that ended before
// a replayed write of each store was sent.
func (c *Checker) advance(mark history.Time) {
	for _, l := range []*log{c.permissionLog, c.versionLog} {
		for _, write := range l.settle(mark) {
			c.replay(l, write)
		}
	}
	c.permissionLog.link(c.versionLog)
	c.versionLog.link(c.permissionLog)

	horizon := min(mark, c.permissionLog.last().sent, c.versionLog.last().sent)
	oldest := horizon
	var ready []*history.Event
	c.calls = slices.DeleteFunc(c.calls, func(e *history.Event) bool {
		if e.End < horizon || mark == never {
			ready = append(ready, e)
			return true
		}
		oldest = min(oldest, e.Start)
		return false
	})
	c.judgeAll(ready)
	if oldest.Sub(c.forgotten) > forgetEvery {
		c.forget(oldest)
	}
}

// judgeAll only reads the model, so it uses every core.
func (c *Checker) judgeAll(calls []*history.Event) {
	var group sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), 1+len(calls)/64)
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < len(calls); i += workers {
				c.judgeCall(calls[i])
			}
		})
	}
	group.Wait()
}

// forget drops what no call that starts at oldest or later needs.
func (c *Checker) forget(oldest history.Time) {
	c.forgotten = oldest
	needed := min(oldest.Add(-oldAge), c.backedUp)
	c.permissions.forget(c.permissionLog.forget(needed))
	c.versions.forget(c.versionLog.forget(needed))
	c.trail.forget(oldest.Add(-oldAge))
	c.refusals = slices.DeleteFunc(c.refusals, func(e *history.Event) bool { return e.End < oldest })
	c.faults = slices.DeleteFunc(c.faults, func(e *history.Event) bool { return e.End.Add(aftermath) < oldest })
	for id, a := range c.answers {
		if oldest.Sub(a.sent) > requestIDLife {
			delete(c.answers, id)
		}
	}
}

// respelt reports whether tokens may have changed their spelling between two times.
func (c *Checker) respelt(from, to history.Time) bool {
	// A gateway that was paused or cut off learns of a rotation late.
	return slices.ContainsFunc(c.rotations, func(e *history.Event) bool {
		return e.Start < to && e.End.Add(normalLag) > from
	})
}

// expect counts one observation of a rule. It builds the description only for a violation.
func (c *Checker) expect(rule Rule, e *history.Event, ok bool, format string, args ...any) bool {
	var description string
	if !ok {
		description = fmt.Sprintf(format, args...)
	}
	c.report.judge(rule, e, ok, description)
	return ok
}
