// Package plan decides what a search does next. It does no I/O, and knows no clock, shard or document: the search carries out
// an Action, says which Faults that has shown, and is given the next. So every round of every kind of search is chosen here.
//
// A search that meets no fault goes
//
//	Begin, Recheck, Open, Confirm, Count, MergeLate, Answer, Return
//
// and only Begin waits for the index. Whatever mends a fault leads back to Recheck, since an answer is judged at one snapshot.
// A word that may be a typo adds
//
//	Survey, RecheckSurvey, Choose, Respell, Choose
//
// after the Answer as typed, and then the same again from Recheck. There, Survey and Respell each wait for the index once.
// If there is nothing to correct, ReturnToTyped takes the place of Respell, and doesn't wait.
//
// # Why it ends
//
// Starting again is paid for from one budget. The other ways back are free, since to count them would let hidden chunks make
// an answer partial. Each of those drops a candidate, takes a fence for a new reply, reads a witness, or makes a call that
// package fanout has allowed.
package plan

// Budget is how often a search may start again, when what it has told the shards keeps changing.
const Budget = 12

// A State is one search's place in the plan. The zero State is that of a new one.
type State struct {
	// KeepsCorrections says that an earlier page has corrected the text, so that it is never answered as typed.
	KeepsCorrections bool

	hasBegun bool
	last     Action
	spent    int
	// guessed says that the weights are from samples that had not been rechecked. To put those right is free.
	guessed bool
	// refencedForText says that the present wording has had its one newer snapshot for text that was missing or wrong.
	refencedForText bool
}

// MayStartAgain reports whether some of the budget is left.
func (s *State) MayStartAgain() bool { return s.spent < Budget }

// MayRefenceForText reports whether Outdated would be met with a newer snapshot.
func (s *State) MayRefenceForText() bool { return !s.refencedForText }

// Next returns the action to take, given what the last one found.
func (s *State) Next(found Faults) Action {
	if s.hasBegun {
		s.last = s.after(s.last, found)
	}
	s.hasBegun = true
	switch s.last {
	case Begin, Ask:
		s.guessed = true
	case Weigh:
		s.guessed = false
	case RefenceForText:
		s.refencedForText = true
	case Reparse, Respell, Uncorrect:
		s.guessed, s.refencedForText = true, false
	default:
	}
	return s.last
}

func (s *State) spend() bool {
	if !s.MayStartAgain() {
		return false
	}
	s.spent++
	return true
}

func (s *State) after(last Action, found Faults) Action {
	switch last {
	case Begin:
		return s.ifKeepsCorrections(RecheckSurvey, Recheck)
	case Reparse:
		return s.ifKeepsCorrections(Survey, Ask)
	case AwaitShards, Uncorrect:
		return Ask
	case Recheck:
		return s.afterRecheck(found)
	case Open:
		return s.afterOpen(found)
	case Confirm, Count, MergeLate:
		return s.afterText(last, found)
	case Answer:
		return s.afterAnswer(found)
	case Survey, TopUpSurvey, CatchUpWithSurvey:
		return RecheckSurvey
	case RecheckSurvey:
		return s.afterSurvey(found)
	case AwaitSurveyed:
		if found.has(Unsurveyed) {
			return s.ifKeepsCorrections(Choose, GiveUp)
		}
		return Survey
	case Respell:
		return Choose
	case Choose:
		return s.afterChoice(found)
	case GiveUp, Return:
		return Return
	default: // it has brought new candidates, or a newer snapshot
		return Recheck
	}
}

func (s *State) ifKeepsCorrections(then, otherwise Action) Action {
	if s.KeepsCorrections {
		return then
	}
	return otherwise
}

func (s *State) afterRecheck(found Faults) Action {
	switch {
	case found.has(Behind) && s.spend():
		return AwaitShards
	case found.has(NewHints) && s.spend():
		return Ask
	case found.has(ShortSamples) && !found.has(NewHints):
		return TopUpSamples
	case found.has(StaleWeights) && !found.has(NewHints) && (s.guessed || s.spend()):
		return Weigh
	case found.has(StaleWeights): // whatever is spent, since the scores depend on what the user may no longer see
		return AskUnweighed
	case found.has(NewExempt) && s.spend():
		return AskAgain
	case found.has(Unsure):
		return Refence
	case found.has(CutOff):
		return TopUp
	case found.has(Ahead):
		return CatchUp
	}
	return Open
}

func (s *State) afterOpen(found Faults) Action {
	switch {
	case found.has(Changed):
		return Recheck
	case found.has(Outdated) && s.MayRefenceForText():
		return RefenceForText
	case found.has(Misled) && s.spend():
		return AskByText
	}
	return Confirm
}

// afterText follows the steps that finish a verdict whose winners are open.
func (s *State) afterText(last Action, found Faults) Action {
	switch {
	case found.has(Changed):
		return Recheck
	case found.has(CutOff):
		return TopUp
	case found.has(Unlisted), found.has(NewHints) && s.spend():
		return List
	}
	return last + 1
}

func (s *State) afterAnswer(found Faults) Action {
	switch {
	case found.has(StaleSettings) && s.spend():
		return Reparse
	case found.has(Suspects), found.has(Doubted) && s.spend():
		return Survey
	case found.has(NoTypo) && s.spend():
		return Uncorrect
	case found.has(Doubted | Unsurveyed | NoTypo):
		return s.ifKeepsCorrections(Uncorrect, GiveUp)
	}
	return Return
}

func (s *State) afterSurvey(found Faults) Action {
	switch {
	case found.has(Ahead):
		return CatchUpWithSurvey
	case found.has(ShortSamples):
		return TopUpSurvey
	case found.has(NewHints|Suspects) && s.spend():
		return Survey
	case found.has(Behind) && s.spend():
		return AwaitSurveyed
	case found != 0:
		return s.ifKeepsCorrections(Choose, GiveUp)
	}
	return Choose
}

func (s *State) afterChoice(found Faults) Action {
	switch {
	case found.has(Unconfirmed):
		return Respell
	case found.has(Unsurveyed):
		return GiveUp
	case found.has(NoTypo):
		return ReturnToTyped
	}
	return Recheck
}
