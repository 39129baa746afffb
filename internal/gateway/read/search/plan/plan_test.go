package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A script has the faults that each action finds, each time that it is taken. After those it finds none.
type script map[Action][]Faults

func (sc script) play(s State) string {
	var trace []string
	for action := s.Next(0); action != Return; {
		var found Faults
		if left := sc[action]; len(left) > 0 {
			found, sc[action] = left[0], left[1:]
		}
		trace, action = append(trace, action.String()), s.Next(found)
	}
	return strings.ReplaceAll(strings.Join(trace, " "), "Recheck Open Confirm Count MergeLate Answer", "…")
}

func TestScripts(t *testing.T) {
	for want, sc := range map[string]script{
		"Begin …":                                             {},
		"Begin Recheck TopUp …":                               {Recheck: {CutOff | Ahead}},
		"Begin Recheck Refence Recheck TopUp …":               {Recheck: {Unsure | CutOff, CutOff}},
		"Begin Recheck Ask Recheck Weigh …":                   {Recheck: {NewHints | StaleWeights, StaleWeights}},
		"Begin Recheck TopUpSamples …":                        {Recheck: {ShortSamples | StaleWeights}},
		"Begin Recheck AwaitShards Ask …":                     {Recheck: {Behind | CutOff}},
		"Begin Recheck Open RefenceForText …":                 {Open: {Outdated, Outdated}},
		"Begin Recheck Open Confirm TopUp …":                  {Confirm: {CutOff}},
		"Begin Recheck Open Confirm Count List …":             {Count: {Unlisted}},
		"Begin … Reparse Ask …":                               {Answer: {StaleSettings | Suspects}},
		"Begin … Survey RecheckSurvey GiveUp":                 {Answer: {Suspects}, RecheckSurvey: {Unsurveyed}},
		"Begin … Survey RecheckSurvey Choose ReturnToTyped …": {Answer: {Suspects}, Choose: {NoTypo}},

		"Begin … Survey RecheckSurvey Choose Respell Choose …":                 {Answer: {Suspects}, Choose: {Unconfirmed}},
		"Begin … Survey RecheckSurvey Choose Respell Choose … Uncorrect Ask …": {Answer: {Suspects, NoTypo}, Choose: {Unconfirmed}},
	} {
		require.Equal(t, want, sc.play(State{}))
	}
}

func TestALaterPageGoesOnWithTheWordsThatItCanConfirm(t *testing.T) {
	sc := script{RecheckSurvey: {Unsurveyed}, Choose: {Unconfirmed}}
	require.Equal(t, "Begin RecheckSurvey Choose Respell Choose …", sc.play(State{KeepsCorrections: true}))
}

// Hidden chunks cause only these faults, so however many there are, they must leave the whole budget.
func TestHiddenChunksSpendNothing(t *testing.T) {
	s := State{}
	hidden := slices.Repeat([]Faults{ShortSamples | StaleWeights, Unsure, CutOff, Ahead}, 100)
	trace := script{Recheck: slices.Concat(hidden, []Faults{StaleWeights}, slices.Repeat([]Faults{NewHints}, Budget+1))}.play(s)
	require.Equal(t, Budget, strings.Count(trace, "Ask "))
	require.NotContains(t, trace, "AskUnweighed")
}

func TestStaleWeightsAreNeverAnswered(t *testing.T) {
	trace := script{Recheck: slices.Repeat([]Faults{StaleWeights}, Budget+2)}.play(State{})
	require.Equal(t, "Begin "+strings.Repeat("Recheck Weigh ", 1+Budget)+"Recheck AskUnweighed …", trace)
}

// Whatever keeps changing, a search ends, and nothing is answered but by the steps that follow one recheck.
func TestOneBudgetEndsEverySearch(t *testing.T) {
	paid := map[Action][]Faults{
		Recheck: {Behind, NewHints, NewExempt}, Open: {Misled, Outdated}, Count: {NewHints},
		Answer: {StaleSettings, Doubted}, RecheckSurvey: {NewHints, Behind, Suspects}, Choose: {NoTypo},
	}
	for seed := range uint64(2000) {
		random, s := rand.New(rand.NewPCG(seed, 1)), State{KeepsCorrections: seed%2 == 0}
		var trace []Action
		for action := s.Next(0); action != Return; {
			var found Faults
			if faults := paid[action]; len(faults) > 0 && random.IntN(4) > 0 && !slices.Contains(trace, Uncorrect) {
				found = faults[random.IntN(len(faults))]
			}
			if trace = append(trace, action); action == Answer {
				require.Equal(t, []Action{Recheck, Open, Confirm, Count, MergeLate, Answer}, trace[len(trace)-6:])
			}
			require.Less(t, len(trace), 20*Budget, "%v", trace)
			action = s.Next(found)
		}
	}
}

func TestEveryActionHasItsName(t *testing.T) {
	require.Len(t, names, int(Return)+1)
	require.Equal(t, "Recheck Survey Return", fmt.Sprint(Recheck, Survey, Return))
}
