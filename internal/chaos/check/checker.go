// Package check holds a record against the promises of docs/consistency.md. It
// replays the acknowledged writes, by revision, in a naive model of its own, and
// shares no logic with the system that it judges.
package check

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/chaos/history"
)

// The promises' figures.
const (
	maxUncertainty = 500 * time.Millisecond
	normalLag      = 30 * time.Second
	requestIDLife  = time.Hour
)

const (
	// oldAge is when a write stops being "new", so that no lateness excuses its absence.
	oldAge = 2 * time.Minute
	// forgetEvery is how often the model drops the past that no call can still need.
	forgetEvery = 30 * time.Second
	never       = history.Time(math.MaxInt64)
)

// Checker judges a record as it is read, keeping only the last few minutes of it.
type Checker struct {
	report *Report

	permissionLog, versionLog *log
	permissions               permissions
	versions                  versions
	answers                   map[string]answer // by request id

	calls     []*history.Event // reads, refused writes and replays that are not judged yet
	refusals  []*history.Event // the times at which a gateway had to refuse
	forgotten history.Time
}

// New returns a checker that describes the first violations of each rule to out as it finds them.
func New(out io.Writer) *Checker {
	return &Checker{
		report:        newReport(out),
		permissionLog: newLog("permission"), versionLog: newLog("version"),
		permissions: permissions{}, versions: versions{byID: map[string]*document{}},
		answers: map[string]answer{},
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
	case history.Begin, history.Fault:
	case history.Mark:
		c.advance(e.Start)
	case history.Finish:
		if e.Message == "" { // otherwise some writes' outcomes are unknown
			c.advance(never)
		}
	case history.NoMajority, history.Skewed:
		c.refusals = append(c.refusals, e)
	case history.Recovery:
		c.report.judge(Recovers, e, e.Message == "", e.Message)
	case history.Crash:
		c.report.judge(StaysUp, e, false, e.Message)
	default:
		c.addCall(e)
	}
}

func (c *Checker) addCall(e *history.Event) {
	original := e.Kind.IsWrite() && !e.Replay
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
	c.permissions.forget(c.permissionLog.forget(oldest.Add(-oldAge)))
	c.versions.forget(c.versionLog.forget(oldest.Add(-oldAge)))
	c.refusals = slices.DeleteFunc(c.refusals, func(e *history.Event) bool { return e.End < oldest })
	for id, a := range c.answers {
		if oldest.Sub(a.sent) > requestIDLife {
			delete(c.answers, id)
		}
	}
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
