package extract

// A Reading reads one workbook, presentation or message, with whatever is attached to that.
//
// Retracted text is known by its wording, and release 0.4.0 worded some of these files otherwise. So a file that differs is
// read a second time as it was then, and a load looks for retracted text in both.
type Reading struct {
	// AsBefore asks for the wording of release 0.4.0.
	AsBefore bool
	// Differs is set once that wording may be another than today's.
	Differs bool
}

// mends reports whether to read in today's way something that release 0.4.0 misread.
func (r *Reading) mends() bool {
	r.Differs = true
	return !r.AsBefore
}

// either chooses between two wordings of the same thing.
func (r *Reading) either(before, today string) string {
	if before != today && r.mends() {
		return today
	}
	return before
}
