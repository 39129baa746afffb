package kernel

import "bytes"

// Probe reports whether a text has a pattern's first, middle and last bytes as far apart as the pattern has them. If not, it
// lacks the pattern, which must not be empty. It also counts the text's zeros. It may read the text up to its capacity.
//
// bytes.Contains stops at each occurrence of a pattern's first byte, which is slow where that is a common one.
func Probe(text, pattern []byte) (mayHave bool, zeros int) { return probe(text, pattern) }

func probePortable(text, pattern []byte) (mayHave bool, zeros int) {
	middle, last := len(pattern)/2, len(pattern)-1
	for at := 0; at+last < len(text) && !mayHave; at++ {
		mayHave = (text[at]^pattern[0])|(text[at+middle]^pattern[middle])|(text[at+last]^pattern[last]) == 0
	}
	return mayHave, bytes.Count(text, []byte{0})
}
