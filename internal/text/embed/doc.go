// Package embed describes a cluster's vectors, and turns text into them.
//
// # The built-in embedding
//
//  1. Case, accents, ligatures, full-width forms and soft hyphens are folded away.
//  2. Runs of letters and digits are words, and the commonest English endings are stripped from them. Chinese,
//     Japanese, Korean, Thai, Lao, Khmer and Burmese give each character and each adjacent pair.
//  3. Each distinct term counts once. The 64 bits of its XXH3 hash are the signs of a ±1 vector.
//  4. The vectors are added with the weights below, and the sum is scaled to unit length.
//
// A text with no terms, such as "?!", is hashed whole.
//
//	a stop word (words/stop.txt)                         1
//	a common English or contract word (common.txt)       20
//	any other word                                       10 for each letter of its stem, up to 60
//	one character, or a pair, of the scripts in step 2   20, or 50
//
// These vectors are not stored, but computed again when an index is rebuilt. So the rules and both word lists are a
// stored format, which TestVectorsNeverChange pins.
package embed
