package plan

// An Action is one step of a search.
type Action uint8

// These get candidates.
const (
	// Begin asks the index while the fence is on its way: for samples and candidates, or else for a survey of the kept corrections.
	Begin Action = iota
	// Ask starts again with the samples, and the user's hints as they now are.
	Ask
	// Weigh asks for candidates by the weights of the rechecked samples.
	Weigh
	// AskUnweighed asks by weights that depend on no document, and so can't go stale. The answer is then partial.
	AskUnweighed
	// AskAgain keeps the weights, and AskByText also has the shards confirm phrases from their text.
	AskAgain
	AskByText
	// TopUpSamples and TopUp go back to the shards whose lists ended too soon.
	TopUpSamples
	TopUp
	// List asks for the documents to count.
	List
	// AwaitShards waits until the shards have indexed the labels that they lacked.
	AwaitShards
	// Refence and RefenceForText take a newer fence. CatchUp only waits for the mirror to reach the shards.
	Refence
	RefenceForText
	CatchUp

	// These judge the candidates, in this order.

	// Recheck takes a snapshot, and the best candidates that it allows.
	Recheck
	// Open gets the winners' text, and Confirm drops those that it has shown to be wrong.
	Open
	Confirm
	// Count settles the total and the facets, if any are wanted.
	Count
	// MergeLate places the documents that were patched after their shards had answered.
	MergeLate
	// Answer makes a response.
	Answer

	// These change the wording.

	// Reparse goes back to the text as typed, with the cluster's present synonyms and settings.
	Reparse
	// Survey asks every shard which of the suspects, and of the words one slip from them, the user may see.
	Survey
	// These four are to a survey what Recheck, TopUp, CatchUp and AwaitShards are to the candidates.
	RecheckSurvey
	TopUpSurvey
	CatchUpWithSurvey
	AwaitSurveyed
	// Choose picks the corrections, and guesses the spellings that no witness has shown yet.
	Choose
	// Respell asks for candidates by those, and meanwhile reads the witnesses.
	Respell
	// Uncorrect does without corrections. A first page then looks for typos afresh.
	Uncorrect
	// ReturnToTyped takes up the candidates as typed again, to judge them at a snapshot that is no older than the survey's.
	ReturnToTyped

	// These end it.

	// GiveUp takes the response that was made as typed, and marks it as partial.
	GiveUp
	Return
)

var names = [...]string{
	"Begin", "Ask", "Weigh", "AskUnweighed", "AskAgain", "AskByText", "TopUpSamples", "TopUp", "List", "AwaitShards",
	"Refence", "RefenceForText", "CatchUp", "Recheck", "Open", "Confirm", "Count", "MergeLate", "Answer", "Reparse",
	"Survey", "RecheckSurvey", "TopUpSurvey", "CatchUpWithSurvey", "AwaitSurveyed", "Choose", "Respell", "Uncorrect",
	"ReturnToTyped", "GiveUp", "Return",
}

func (a Action) String() string { return names[a] }

// Faults is a set of the reasons why a search can't simply go on.
type Faults uint32

const (
	// Behind says that some shard answered without a label that the snapshot has.
	Behind Faults = 1 << iota
	// Ahead says that some shard knows of changes that the snapshot lacks, and so may have left out what that allows.
	Ahead
	// Unsure says that some candidate can't be dropped for good, since its shard may be ahead.
	Unsure
	// NewHints says that the user's groups or level are not those that the shards were told.
	NewHints
	// NewExempt says that more is withheld than they were told.
	NewExempt
	// ShortSamples says that some shard may have more of the samples.
	ShortSamples
	// CutOff says that some shard may have a better candidate.
	CutOff
	// StaleWeights says that the snapshot doesn't give the weights that the candidates were scored with, if there are any.
	StaleWeights
	// Changed says that the candidates are no longer those that were rechecked.
	Changed
	// Outdated says that a newer snapshot may explain text that is missing or wrong.
	Outdated
	// Misled says that a winner lacks the phrase or the prefix that it was found by.
	Misled
	// Unlisted says that the documents to count have not been asked for by the present words.
	Unlisted
	// StaleSettings says that the synonyms or the least similarity have changed since the query was parsed.
	StaleSettings
	// Suspects says that some words may be typos, and that their neighbours have not been surveyed.
	Suspects
	// Unsurveyed says that some shard could not tell which words the user may see.
	Unsurveyed
	// Unconfirmed says that the choice of corrections rests on a guess, or has not been searched for.
	Unconfirmed
	// Doubted says that what the corrections, or the lack of any, rest on has changed since the survey.
	Doubted
	// NoTypo says that there is nothing to correct after all.
	NoTypo
)

// has reports whether the set has any of some faults.
func (f Faults) has(some Faults) bool { return f&some != 0 }

// If returns the faults if a condition holds, and otherwise none.
func (f Faults) If(condition bool) Faults {
	if condition {
		return f
	}
	return 0
}
