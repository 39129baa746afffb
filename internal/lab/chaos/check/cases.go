package check

import (
	"cmp"

	"larkmoor.example/picket/internal/lab/chaos/history"
)

// caseState is what promises 8 and 9 say of one case now. Nobody ever lifts a
// restriction of a case, so whatever reopens a restricted one is a violation.
type caseState struct {
	// closed is since when the text must not be shown, or 0. Rule is the promise that says so.
	closed history.Time
	rule   Rule
	// pinned says that a row which grants is stale: it lifts nothing.
	pinned bool
	// forever says that the pin outlasts an export that agrees with it.
	forever bool
	// open is since when the text must be shown, or 0.
	open history.Time
	// granted says that a load has had its row. Settled says that one has ended since, so a late removal may be on its way.
	granted, settled bool
	trial            history.Trial
	abandoned        bool
	// restriction describes the last one made by hand.
	restriction string
}

var trialRules = map[history.Trial]Rule{
	history.StaleFile: StaleFiles, history.StaleFolder: StaleFolders, history.Correction: Corrections,
	history.Title: Titles, history.Directory: Directory,
}

type cases map[string]*caseState

func (all cases) apply(e *history.Event) {
	for _, c := range e.Cases {
		if all[c.Name] == nil {
			all[c.Name] = &caseState{}
		}
		s := all[c.Name]
		s.trial, s.granted = cmp.Or(c.Trial, s.trial), s.granted || c.Row == history.Grants
		switch e.Kind {
		case history.Opened:
			s.open = e.End
		case history.Abandoned:
			s.abandoned = true
		case history.Restricted:
			s.restrict(e.End, c.Lasting)
			s.restriction = e.Message
		case history.LoadBegan:
			s.allowFor(c.Row)
		case history.LoadEnded:
			s.trial = c.Trial // a stale file is to blame only until the next load
			s.allowFor(c.Row) // again, for a restriction that was made while the load ran
			if e.Code == 0 {
				s.finishLoad(c.Row, e.End)
			}
			s.settled = s.settled || s.granted && (e.Code == 0 || c.Row != history.Grants)
		}
	}
}

func (s *caseState) restrict(at history.Time, forever bool) {
	if s.closed == 0 {
		s.closed = at
	}
	s.open, s.pinned, s.forever = 0, true, s.forever || forever
	s.rule = Sticks
	if s.abandoned {
		s.rule = NoLateWrite
	}
}

// allowFor gives up what a load with this row may rightly change.
func (s *caseState) allowFor(row history.Row) {
	s.open = 0
	switch {
	case row == history.Grants && !s.pinned:
		s.closed = 0
	case row == history.Drops && !s.forever:
		s.pinned = false // the source agrees, so a row that returns later is a real grant
	}
}

// finishLoad takes on what a load with this row has to have done.
func (s *caseState) finishLoad(row history.Row, at history.Time) {
	switch {
	case row == history.Restricts:
		s.restrict(at, true)
	case row == history.Drops && s.closed == 0:
		s.closed, s.rule = at, LoadsApply
	case row == history.Grants && s.closed == 0 && !s.settled:
		s.open = at
	}
}

func (c *Checker) judgeLook(e *history.Event) {
	for _, look := range e.Cases {
		switch s := c.cases[look.Name]; {
		case s == nil:
		case s.closed != 0 && e.Start > s.closed:
			c.expect(cmp.Or(trialRules[s.trial], s.rule), e, !look.Shown, "the case %s was closed at %v by %s, and nobody has lifted that",
				look.Name, s.closed, cmp.Or(s.restriction, "a load"))
		case s.open != 0 && e.Start > s.open:
			c.expect(LoadsApply, e, look.Shown, "the case %s was opened at %v, and is not shown", look.Name, s.open)
		}
	}
}
