// Package inverted leads from each term to the rows of one segment that have it. Rows are in access order, so a
// search reads only the stretches of each list that lie in the user's runs. Package keyword makes the terms and scores.
//
// Nothing is packed, so nothing is decoded, and a list is entered at any row in one or two cache misses. That matters
// more than size, since many of a user's runs are one document long. A posting has four bits, and a list takes one
// of three forms, by its count and the segment's rows:
//
//	entry    = term:8 size:uvarint count:uvarint (dense | windowed | plain)
//	dense    = the posting of every row, as kernel.Nibbles
//	windowed = start:4 for each window of 4,096 rows, and one for the end; then (row in its window, posting):2...
//	plain    = (row, posting):4...
//
// Entries are in the order of their terms, which are hashes, and a directory gives the first entry of each range of
// terms. Before the entries lie each row's keyword.Wording with its text (rows.go), and then its pairs of words (pairs.go).
// Further arrays have each row's length and lot, and where it ends. The last have the rows' different words: folded, for
// prefixes (vocabulary.go), and as the texts spell them.
//
// An index never changes, except that Erase blanks rows in place.
package inverted
