package spelling

// A Merger makes rows of several dictionaries into rows of one.
type Merger struct {
	inputs     []input
	dictionary *Dictionary
	packings   *packings
	reader     Reader
	picker     picker
}

type input struct {
	*Dictionary
	// places has that of each entry's word in the merged dictionary.
	places []place
	// demoted says of each bucket whether its first word is not the first of its new one. Few are.
	demoted []bool
}

// NewMerger begins a merge that will have so many rows. witness returns a merged row that has the word of an input's entry,
// if any does.
func NewMerger(dictionaries []*Dictionary, rows int, witness func(input int, entry uint32) (row uint32, found bool)) *Merger {
	m, most := &Merger{}, 0
	for _, d := range dictionaries {
		most = max(most, len(d.Entries))
	}
	c := census{entries: make([]Entry, 0, min(most+most/2, mostWords))}
	c.reset(cap(c.entries))
	for number, d := range dictionaries {
		in := input{d, make([]place, len(d.Entries)), make([]bool, len(d.Starts)-1)}
		for i := range d.Entries {
			in.places[i] = nowhere
			e := &d.Entries[i]
			if e.IsBlank() {
				continue
			}
			if row, found := witness(number, uint32(i)); found {
				w := e.word()
				in.places[i].entry = c.add(&w, row, e.count) // its number in the census, for now
			}
		}
		m.inputs = append(m.inputs, in)
	}
	var places []place
	m.dictionary, places = c.dictionary(rows)
	m.packings = m.dictionary.packings()
	for _, in := range m.inputs {
		for i, at := range in.places {
			if at != nowhere {
				in.places[i] = places[at.entry]
			}
		}
		for bucket := range in.demoted {
			first := in.Starts[bucket]
			in.demoted[bucket] = first < in.Starts[bucket+1] && in.places[first].rank > 0
		}
	}
	return m
}

// AppendRow appends a row of an input.
func (m *Merger) AppendRow(to []byte, from int, row Row) []byte {
	in := &m.inputs[from]
	codes, picks, hasText := m.reader.cut(in.Dictionary, row)
	if len(m.reader.codes) > 0 {
		to = m.packings.appendPacked(to, m.reader.codes)
	}
	if !hasText {
		return to
	}
	m.picker.reset()
	next, picks := cutPick(picks, -1)
	for i, code := range codes {
		if i != next.word && !in.demoted[bucketOf(code, len(in.demoted))] {
			continue
		}
		p := pick{}
		if i == next.word {
			p = next
			next, picks = cutPick(picks, i)
		}
		if p.isLiteral {
			m.picker.literal(i, p.literal)
		} else {
			entry := in.firstOf(code) + p.rank
			m.picker.place(i, in.places[entry], &in.Entries[entry])
		}
	}
	return append(appendSized(to, m.picker.picks), m.reader.rest...)
}

// Finish returns the dictionary of the merged rows.
func (m *Merger) Finish() *Dictionary {
	m.packings.release(m.dictionary)
	return m.dictionary
}
