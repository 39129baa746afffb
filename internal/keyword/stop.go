package keyword

import "strings"

// stopWords are left out of a query that has other words, except in its phrases. They are those that only make a
// question a sentence. Words such as "before", "without" and "not" are kept, since clauses turn on them.
// Each has its byte in a Wording, so a change needs a new version of the postings' format.
var stopWords = func() map[string]uint8 {
	codes := map[string]uint8{}
	for word := range strings.FieldsSeq(`a an the and or but if so than then that this these those there
		am is are was were be been being do does did has have had can could may might must shall should will would
		i me my we us our you your he him his she her it its they them their s t
		what when where which who whom whose why how about as at by for from in into of on to with`) {
		codes[word] = uint8(1 + len(codes))
	}
	return codes
}()
