package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// nights is how many exports a feed makes before another takes its place, which keeps its files small.
const nights = 10

// A feed is a source system whose state on each night is known in advance, so that any night's files can be made again.
type feed interface {
	// write makes the files of a night. It returns the command that loads them, and what they say of each case.
	write(r *rand.Rand, night int, cut bool) (name string, args []string, rows []history.Case, err error)
	// meddle restricts a case by hand, while the files of a night may be loading.
	meddle(r *rand.Rand, night int)
	cases() []*testCase
}

// LoadFiles runs a feed of permissions and a feed of documents, night after night, until they or ctx end.
func (l *Load) LoadFiles(ctx context.Context, r *rand.Rand, picket command.Runner) error {
	dir := feedsDir(picket)
	var errs [2]error
	var group sync.WaitGroup
	for i, f := range []feed{l.newExport(r, dir), l.newFolder(r, dir)} {
		r := fork(r)
		group.Go(func() { errs[i] = l.runFeed(ctx, r, picket, f) })
	}
	group.Wait()
	return errors.Join(errs[:]...)
}

func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(r.Uint64(), 0)) }

// runFeed loads each night's files, and often after them those of an earlier night, or some that are cut short.
func (l *Load) runFeed(ctx context.Context, r *rand.Rand, picket command.Runner, f feed) error {
	for night := range nights {
		if err := l.loadNight(r, picket, f, night, false, true); err != nil {
			return err
		}
		var err error
		switch turn := r.IntN(3); {
		case turn == 0 || night == 1: // however short the run, it has a stale file
			err = l.loadNight(r, picket, f, max(0, night-1-r.IntN(2)), false, false)
		case turn == 1:
			err = l.loadNight(r, picket, f, night, true, false)
		}
		if err != nil || !clock.Sleep(ctx, 500*time.Millisecond) && night > 0 {
			return err
		}
	}
	return nil
}

// loadNight runs one load, while somebody restricts by hand and readers try their luck.
// An honest load has to succeed in the end, with no help but answers to its questions. Any other may be refused.
func (l *Load) loadNight(r *rand.Rand, picket command.Runner, f feed, night int, cut, honest bool) error {
	name, args, rows, err := f.write(r, night, cut)
	if err != nil {
		return err
	}
	l.note(history.LoadBegan, history.Outcome{Message: name}, rows...)
	var meanwhile sync.WaitGroup
	person := fork(r)
	meanwhile.Go(func() {
		clock.Sleep(l.ctx, time.Duration(person.IntN(120))*time.Millisecond)
		f.meddle(person, night)
	})
	meanwhile.Go(func() { l.lookAt(f.cases()) })

	if honest {
		err = picket.Insist(l.ctx, r, nil, name, args...)
	} else {
		err = picket.Fumble(l.ctx, r, name, args...)
	}
	meanwhile.Wait()
	if files, asks := f.(*folder); asks && honest && err == nil {
		var released bool
		if released, err = files.review(r, picket, night); released { // text that was held back comes with the next import
			err = picket.Insist(l.ctx, r, nil, name, args...)
		}
	}
	ended := history.Outcome{Message: name}
	if err != nil {
		ended.Code = connect.CodeUnknown
	}
	l.note(history.LoadEnded, ended, rows...)
	if honest {
		l.lookAt(f.cases())
		return err
	}
	for _, c := range f.cases() { // the next night would cover up whatever this load has opened
		if err := l.repeatUntil(func() bool { return l.look(c) }); err != nil {
			return err
		}
	}
	return nil
}

// lookAt looks at each case, and stops when the cluster doesn't answer.
func (l *Load) lookAt(cases []*testCase) {
	for _, i := range rand.Perm(len(cases)) {
		if !l.look(cases[i]) {
			return
		}
	}
}

// A stay is the nights on which a row or a file is there.
type stay struct{ from, until int }

// randomStay is for the nth case of a feed. Two arrive each night, and about half of all leave again.
func randomStay(r *rand.Rand, n int) stay {
	from := max(0, n/2-3)
	return stay{from, from + 1 + r.IntN(nights)}
}

func (s stay) covers(night int) bool { return s.from <= night && night < s.until }

// casesInFeed gives each night two arrivals, beside those that are there from the start.
const casesInFeed = 2 * (nights + 3)
