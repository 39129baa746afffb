package fingerprint

// A digest can only be met exactly, so a search hashes each way in which a passage might be the marked one. In a table of
// small numbers, or in text that repeats itself, those are too many. The work is counted in bytes that are hashed.
// What is past the budget is unknown: its chunks are held back, but its marks don't count as found, since finding lifts them.
const (
	// passageBudget is for one mark at one position.
	passageBudget = 32 << 20
	// A document has documentBudget, and budgetPerByte for each byte of its text.
	documentBudget = 512 << 20
	budgetPerByte  = 1 << 10
)

// A budget is shared by the searches of all readings of one document.
type budget struct{ left int }

func newBudget(size int) *budget { return &budget{left: documentBudget + budgetPerByte*size} }

// affords takes a cost from the budget. If that is spent, it holds back the passage instead.
func (f *finder) affords(cost int, passage span) bool {
	if f.left -= cost; f.left < 0 {
		f.hitChunks(passage.start, passage.end)
	}
	return f.left >= 0
}

// skippingCost is that of trying a passage of some length without each choice of up to most of its numbers.
// It stops counting once that is past passageBudget.
func skippingCost(numbers, most, length int) (cost int) {
	choices := 1
	for k := 1; k <= most && cost <= passageBudget; k++ {
		choices = choices * (numbers - k + 1) / k
		cost += choices * length
	}
	return cost
}
