// Package spelling stores a chunk's keyword.Wording and its text together, in about the room of the wording alone.
//
// A wording has a short hash of each word, its code, and a segment's commonest word with a code is nearly always the one
// meant. So the text is the wording, a Dictionary of the segment's words, and a few bytes for what those don't tell:
//
//	row   = count:uvarint head... tail... [picks marks frame]
//	picks = size:uvarint pick...
//	marks = size:uvarint mark...
//
// Each word has a head. That is all for the segment's 126 commonest codes, and the others have a tail too (packing.go).
// A pick names a word that is not the commonest of its code, or spells one that the dictionary lacks (picks.go). A mark
// gives capitals, and what stands before a word if that is not one space (marks.go). The frame is the caller's own.
//
// A search reads only heads and tails, so no score depends on the dictionary's words. A row of zeros has no words and no
// text, and what reads a row tolerates one that is being overwritten with them. See journal/text-in-memory.md.
package spelling
