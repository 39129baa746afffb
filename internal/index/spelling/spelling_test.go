package spelling

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/keyword"
)

// A stored is some texts, with their wordings and their rows.
type stored struct {
	texts      []string
	wordings   []keyword.Wording
	rows       []Row
	dictionary *Dictionary
	merged     bool
}

// withRoom gives a row the capacity that it has in an index.
func withRoom(row []byte) Row { return append(slices.Clone(row), make([]byte, 200)...)[:len(row)] }

func build(texts ...string) *stored {
	s, r := &stored{texts: texts}, keyword.NewReader()
	defer r.Close()
	var b Builder
	b.Reset()
	for i, text := range texts {
		r.Read("A Title", text)
		s.wordings = append(s.wordings, r.AppendWording(nil))
		b.Add(text, r.AppendWritten(nil), fmt.Append(nil, "frame ", len(texts[i])))
	}
	ends := []int{0}
	body, d := b.Finish(nil, func(row uint32) keyword.Wording { return s.wordings[row] }, func(size int) { ends = append(ends, size) })
	for i := range texts {
		s.rows = append(s.rows, withRoom(body[ends[i]:ends[i+1]]))
	}
	s.dictionary = d
	return s
}

// merge keeps the texts that are wanted, and chooses its words as if it had so many rows.
func merge(rows int, wanted func(text string) bool, inputs ...*stored) *stored {
	var dictionaries []*Dictionary
	for _, in := range inputs {
		dictionaries = append(dictionaries, in.dictionary)
	}
	var r Reader
	s, m := &stored{}, NewMerger(dictionaries, rows, func(input int, entry uint32) (uint32, bool) {
		in := inputs[input]
		for row := in.dictionary.Entries[entry].Row; int(row) < len(in.rows); row++ { // the first with the word, or row 0
			if wanted(in.texts[row]) && (row == in.dictionary.Entries[entry].Row && !in.merged || r.Has(in.dictionary, in.rows[row], entry)) {
				return 0, true
			}
		}
		return 0, false
	})
	for i, in := range inputs {
		for j, text := range in.texts {
			if wanted(text) {
				s.rows = append(s.rows, withRoom(m.AppendRow(nil, i, in.rows[j])))
				s.texts, s.wordings = append(s.texts, text), append(s.wordings, in.wordings[j])
			}
		}
	}
	s.dictionary, s.merged = m.Finish(), true
	return s
}

func all(string) bool { return true }

func (s *stored) check(t *testing.T) {
	t.Helper()
	var r Reader
	var room []byte
	for i, row := range s.rows {
		wording, _ := s.dictionary.Wording(row, &room)
		require.Equal(t, s.wordings[i], wording)
		require.Equal(t, row.Heads(), s.dictionary.AppendHeads(nil, wording))
		require.Equal(t, fmt.Sprint("frame ", len(s.texts[i])), string(row.Frame()))
		require.True(t, r.Read(s.dictionary, row))
		text, ok := r.AppendText(nil, s.dictionary)
		require.True(t, ok)
		require.Equal(t, s.texts[i], string(text))
	}
}

var awkward = []string{
	"", " ", "...", "\x00", "\xff\xfe", "a\xc3", "\xe2\x80 word \x80", "The", " the", "the ", "THE  The tHe A I", "McDonald's NASA-led iPhone",
	"$1,250.00 GBP1,250 1 250 2026-03-14T09:30 RefCLM-2026-004417 a.b@c.example", "insur-\nance third-\r\nparty m² 10² 1½ №7 ㈱ ﬁrst ﷺ",
	"Ärger ÄRGER ärger İstanbul ſ K Ǆ e\u0301 é \u0301", "保険金の請求は、三十日以内。ｶﾞｷﾞ 한국어 ไทย", "soft\u00adhyphen zero\u200bwidth \ufeffmark “quoted” it’s",
	"R&amp;D AT&T U.S.A. ٣٤٥ 😀", "pneumonoultramicroscopicsilicovolcanoconiosis Fifteenletters1 SIXTEENLETTERS12",
	"PAGE 4 OF THE POLICY,     a       Table      \n    x;   ", strings.Repeat("word ", 300) + "End" + strings.Repeat("=", 300),
}

func FuzzAnyTextComesBackByteForByte(f *testing.F) {
	for i, text := range awkward {
		f.Add(text, awkward[(i+7)%len(awkward)])
	}
	f.Fuzz(func(t *testing.T, a, b string) {
		first, second := build(a, b+a), build(b, a+" "+b)
		first.check(t)
		merge(4, all, first, second).check(t)
		merge(1<<20, all, second, first).check(t)
	})
}

func TestMixedTextsComeBackThroughMergesOfEverySize(t *testing.T) {
	random, joined := rand.New(rand.NewPCG(1, 1)), strings.Join(awkward, " ")
	merged := build()
	for round := range 15 {
		texts := make([]string, 40)
		for i := range texts {
			for range random.IntN(20) {
				texts[i] += joined[random.IntN(600):][:random.IntN(30)] + separators[random.IntN(len(separators))]
			}
		}
		merged = merge(1<<random.IntN(20), func(text string) bool { return (len(text)+round)%5 > 0 }, merged, build(texts...))
		merged.check(t)
	}
}

func TestMoreWordsThanADictionaryTakesAreSpeltInTheirRows(t *testing.T) {
	texts := make([]string, mostWords/1000+20)
	for i := range texts {
		var text []byte
		for j := range 1000 {
			text = fmt.Appendf(text, "X%d ", 1000*i+j)
		}
		texts[i] = string(text)
	}
	full := build(texts...)
	require.Len(t, full.dictionary.Entries, mostWords)
	merged := merge(1, all, build(awkward...), full)
	require.Len(t, merged.dictionary.Entries, mostWords)
	merged.check(t)
}

func TestAMergeKeepsNoWordOrCodeOfTheRowsThatItDrops(t *testing.T) {
	secret := strings.Repeat("quillfeather ", 9)
	before := build("larkspur grows", secret+"larkspur")
	has := func(s *stored) (word, code bool) {
		return slices.ContainsFunc(s.dictionary.Entries, func(e Entry) bool { return bytes.Contains(e.spelt[:], []byte("quill")) }),
			s.dictionary.AppendHeads(nil, before.wordings[1])[3] < longHead
	}
	word, code := has(before)
	require.True(t, word && code)
	word, code = has(merge(1, func(text string) bool { return !strings.Contains(text, secret) }, before))
	require.False(t, word || code)
}

// An erasure overwrites a row while searches may be reading it, and in any order.
func TestARowThatIsPartlyZerosIsReadWithoutAPanic(t *testing.T) {
	s, random := build(awkward...), rand.New(rand.NewPCG(1, 1))
	var r Reader
	var room []byte
	for range 20_000 {
		row := s.rows[random.IntN(len(s.rows))]
		row = append(slices.Clone(row), make([]byte, 4096)...)[:len(row)]
		start := random.IntN(len(row))
		clear(row[start:][:random.IntN(len(row)-start+1)])
		require.NotPanics(t, func() {
			s.dictionary.Wording(row, &room)
			row.Frame()
			if r.Read(s.dictionary, row) {
				r.AppendText(nil, s.dictionary)
			}
		})
	}
	require.False(t, r.Read(s.dictionary, withRoom(make([]byte, 50))))
}
