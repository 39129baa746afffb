package fingerprint

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// chunks splits at each "|".
func chunks(text string) (all []*picketv1.Chunk) {
	for text := range strings.SplitSeq(text, "|") {
		all = append(all, &picketv1.Chunk{Text: text})
	}
	return all
}

func TestMarksFindRetractedTextInAnyShape(t *testing.T) {
	const clause = "We never pay for flood damage in the café's cellar."
	for name, c := range map[string]struct {
		retracted, kept, later string
		want                   []uint32
	}{
		"the same":           {clause, "", "fire|" + clause + "|hail", []uint32{1}},
		"white space":        {clause, "", "We  never pay\r\nfor flood\u00a0damage in the café's cellar.", []uint32{0}},
		"Markdown":           {clause, "", "> We **never** pay for _flood_ damage in the cafe\u0301’s CELLAR", []uint32{0}},
		"joined":             {clause, "", "Fire is covered. " + clause + " So is hail.", []uint32{0}},
		"cut inside a word":  {clause, "", "fire|We never pay for flo|od damage in the café's cellar.|hail", []uint32{1, 2}},
		"cut off":            {clause, "", "fire|We never pay for flood damage in th", []uint32{1}},
		"corrected":          {clause, "", "We never pay for flood damage in the café's garden.", nil},
		"shortened":          {clause, "", "We never pay for flood damage.", nil},
		"one of two":         {"# Water\n\nPipes are covered. " + clause, "", "# Water\n\nTanks too.|" + clause, []uint32{1}},
		"a sentence in use":  {"See the schedule. " + clause, "Fire. See the schedule.", "Hail. See the schedule.", nil},
		"a longer number":    {"excess 100", "", "excess 1000|excess 100,000|excess 100.5|excess 100. 5 days", []uint32{3}},
		"a longer word":      {"lawful", "", "unlawful|lawful act", []uint32{1}},
		"words still in use": {"flood", "flood cover", "flood cover|Flood", []uint32{1}},
		"no spaces":          {"洪水は補償しません", "", "火災は補償します洪水は補|償しませんが|雹", []uint32{0, 1}},
		"only punctuation":   {"***", "", "---|***|a", []uint32{1}},
		"another currency":   {"the excess is €100", "", "the excess is £100", nil},
	} {
		t.Run(name, func(t *testing.T) {
			positions, _ := Mark(chunks(c.retracted), chunks(c.kept)).Find(chunks(c.later))
			require.Equal(t, c.want, positions)
		})
	}
}

func TestACorrectedNumberIsNewText(t *testing.T) {
	isHeld := func(retracted, later string) bool {
		for _, form := range []string{"The limit is %s a claim.", "%s is the limit for each claim.", "Limit: %s"} {
			marks := Mark(chunks(fmt.Sprintf(form, retracted)), nil)
			if positions, _ := marks.Find(chunks(fmt.Sprintf(form, later))); len(positions) > 0 {
				return true
			}
		}
		return false
	}
	for _, pair := range [][2]string{
		{"15%", "1.5%"}, {"100.00", "10,000"}, {"5", "-5"}, {"5", "−5"}, {"€5", "€-5"}, {"5", ".5"},
		{"12,5", "1,25"},
	} {
		require.False(t, isHeld(pair[0], pair[1]) || isHeld(pair[1], pair[0]), pair)
	}
	for _, pair := range [][2]string{
		{"EUR 1,5", "EUR 1.5"}, {"10,000.50", "10.000,50"}, {"10,000", "10 000"}, {"10,000", "10000"}, {"-5", "−5"},
		{"10-20", "10 –20"},
	} {
		require.True(t, isHeld(pair[0], pair[1]) && isHeld(pair[1], pair[0]), pair)
	}
}

func TestPassagesAreTheSentencesInAnyLayout(t *testing.T) {
	_, want := Outline(chunks("# Water damage guide|Pipes are covered up to 1.5 m.|Floods are never covered!|Hi."))
	_, got := Outline(chunks("Water damage guide\r\n\r\n*Floods* are never\ncovered. Pipes are covered up to 1.5 m"))
	require.Len(t, want, 3)
	require.Equal(t, want, got)
	require.Equal(t, "1338938a", hex.EncodeToString(Record(chunks("The flood exclusion applies."))[sketchSize:]))
}

func TestFindLeavesTheMarksThatItMissed(t *testing.T) {
	vector := &picketv1.Chunk{Vector: []float32{1, 2}}
	marks := Union(Mark(chunks("the first clause"), nil), Mark(append(chunks("the second clause"), vector), nil))
	_, absent := marks.Find(chunks("the first clause"))
	positions, _ := absent.Find(
		append(chunks("the first clause|the second clause"), &picketv1.Chunk{Vector: []float32{2, 1}}, vector),
	)
	require.Equal(t, []uint32{1, 3}, positions)
}

func TestLikeness(t *testing.T) {
	words := func(from, to int) Sketch {
		var text strings.Builder
		for i := from; i < to; i++ {
			fmt.Fprintf(&text, "word%d ", i)
		}
		return ParseSketch(SketchOf(chunks(text.String())).Bytes())
	}
	require.InDelta(t, 1, SketchOf(chunks("One two.|Three")).Likeness(SketchOf(chunks("one|two three"))), 0)
	require.InDelta(t, 0.8, words(0, 900).Likeness(words(100, 1000)), 0.19)
	require.Less(t, words(0, 500).Likeness(words(500, 1000)), 0.1)
	require.Zero(t, Sketch{}.Likeness(Sketch{}))
}

func TestTheStoredFormatsStayTheSame(t *testing.T) {
	doc := &picketv1.Document{
		Title:    "t",
		Metadata: map[string]string{"k": "v"},
		Chunks:   chunks("The flood exclusion applies."),
	}
	require.Equal(t, "c82cf95a688d6742c1665cb9c5cadf24", hex.EncodeToString(Digest(doc)))
	earlier, err := hex.DecodeString("00001838938a002d88efc99300bc1a5e00001838938a012d88efc99300bc1a5e")
	require.NoError(t, err)
	require.Equal(t, Marks(earlier), markAsEarlier("The flood exclusion applies."))
	positions, absent := Marks(earlier).Find(doc.Chunks)
	require.Equal(t, []uint32{0}, positions)
	require.Empty(t, absent)
	require.Equal(
		t,
		"00001838938a032d88efc99300bc1a5e00001838938a042d88efc99300bc1a5e",
		hex.EncodeToString(Mark(doc.Chunks, nil)),
	)
	require.Equal(
		t,
		"2d88efc99300bc1a5e52b1f3162816b700000000000000383e0000000000006100000000000000000000000000940000",
		hex.EncodeToString(SketchOf(doc.Chunks).Bytes()),
	)
}
