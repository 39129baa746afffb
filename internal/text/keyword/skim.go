package keyword

// A Skimmer reads chunks for one query, so that they can be scored and their matches found. Most of a chunk's words have
// nothing to do with the query, and looking up their stems costs a cache miss each. So it only counts the plain words that
// begin unlike any term.
//
// Any word or phrase that it finds is there, and it misses next to none. But about one score in a hundred is not the one
// that Reader.Read gives, since there the hashes of other words pass for two terms that stand together. So a caller who
// expects another score must read the chunk.
type Skimmer struct {
	// thirds has a bit for each third letter that a term's words may have, by a hash of their first two.
	thirds [256]uint32
}

// NewSkimmer returns a skimmer for a query that came from Parse, or for its scorer's. That of a query with operators
// is nil, and reads every word.
func NewSkimmer(q *Query) *Skimmer {
	if q.Condition != nil {
		return nil
	}
	s := &Skimmer{}
	for _, t := range q.Terms {
		s.want(stemOf(fold(t.spelling)))
		for _, stop := range [...]byte{t.typed.before, t.typed.after} {
			if stop != 0 {
				s.want(stopList[stop-1])
			}
		}
	}
	return s
}

// want makes the skimmer read the words with a stem. Stemming keeps the beginning of a word, up to the stem's last letter.
func (s *Skimmer) want(stem string) {
	pair, third := initialsOf(spellingOf(stem))
	if len(stem) <= 3 {
		third = ^uint32(0)
	}
	s.thirds[pair] |= third
}

// Read is Reader.Read for the skimmer's query.
func (s *Skimmer) Read(r *Reader, title, text string) { r.read(title, text, s) }

// spellingOf returns the first three bytes of a word, in the order of a shortWord.
func spellingOf(word string) (spelling uint64) {
	for i := range min(len(word), 3) {
		spelling |= uint64(word[i]) << (8 * i)
	}
	return spelling
}

// initialsOf returns a word's place in Skimmer.thirds, and its bit. It ignores case, and takes a second letter y for i,
// since "dying" has the stem of "die".
func initialsOf(spelling uint64) (pair uint8, third uint32) {
	first, second := uint8(spelling%32), uint8(spelling>>8%32)
	if second == 'y'%32 {
		second = 'i' % 32
	}
	return first*37 + second, 1 << (spelling >> 16 % 32)
}

func (s *Skimmer) wants(spelling uint64) bool {
	pair, third := initialsOf(spelling)
	return s.thirds[pair]&third != 0
}

// unread is the meaning of a stretch of words that were skipped.
var unread = meaning{letters: 1, code: code{stem: firstHashByte, form: firstHashByte}}

// skip passes over the words from a place in a text that can be neither a term nor part of one: the short words that
// stand alone and begin otherwise. It returns where the last of them ends, and how many there are.
func (s *Skimmer) skip(before []word, text string, at int) (end, count int) {
	if len(before) == 0 || at < 2 || text[at-1] != ' ' || text[at-2] <= ' ' {
		return 0, 0
	}
	// Stop words don't part two terms, so what follows a term must be known.
	if last := &before[len(before)-1]; last.stop || s.wants(spellingOf(text[last.start:last.end])) {
		return 0, 0
	}
	for at+shortWordBytes+len(", ") <= len(text) {
		spelling, length := readShort(text[at:])
		after := at + length
		if text[after] == ',' || text[after] == '.' {
			after++
		}
		if byte(spelling.first) < 'a' || text[after] != ' ' || s.wants(spelling.first) || startsWithSum(text[at:after]) {
			break
		}
		end, count, at = at+length, count+1, after+1
	}
	return end, count
}
