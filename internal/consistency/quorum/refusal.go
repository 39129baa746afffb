package quorum

import (
	"slices"

	"larkmoor.example/picket/internal/base/refusal"
)

// AwaitingWitnesses is the reason of a store whose majority has restarted, and has yet to hear that nothing is lost.
const AwaitingWitnesses refusal.Reason = "AWAITING_WITNESSES"

// ofWholeStore has the reasons that say why no replica of a store serves, the weightiest last.
var ofWholeStore = []refusal.Reason{AwaitingWitnesses, refusal.Held}

// Weightier returns whichever of two replicas' errors better explains the lack of a majority. If neither does, it is the later.
func Weightier(earlier, later error) error {
	if slices.Index(ofWholeStore, refusal.ReasonOf(earlier)) > slices.Index(ofWholeStore, refusal.ReasonOf(later)) {
		return earlier
	}
	return later
}

// Refusal says why the named store gave no majority. Only what follows its first colon names nodes.
func Refusal(store string, cause error) error {
	if refusal.ReasonOf(cause) == AwaitingWitnesses {
		return refusal.Unavailable(AwaitingWitnesses, "the %s has restarted, and serves nothing until other nodes "+
			"have confirmed that it has lost no write (picket status says what to do): %s", store, refusal.Message(cause))
	}
	return refusal.Unavailable(refusal.NoMajority, "no majority of the %s answered: %s", store, refusal.Message(cause))
}
