package keyword

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

// marked returns the text with brackets around its matches, or "" if the chunk doesn't match.
func marked(query, title, text string) string {
	q, r := Parse(query), NewReader()
	defer r.Close()
	r.Read(title, text)
	if _, ok := q.Scorer(q.Weigh(nil)).Score(r); !ok {
		return ""
	}
	mark := func(s string, matches []Match) string {
		runes := []rune(s)
		for _, m := range slices.Backward(matches) {
			runes = slices.Insert(slices.Insert(runes, m.End, ']'), m.Start, '[')
		}
		return string(runes)
	}
	inTitle, inText := q.Matches(r)
	return strings.TrimPrefix(mark(title, inTitle)+"|"+mark(text, inText), "|")
}

func TestWhatMatches(t *testing.T) {
	unmark := strings.NewReplacer("[", "", "]", "")
	for _, c := range [][2]string{
		{"flooding exclusions", "The [flood] [exclusion] applies"},
		{"the flood", "the [flood]"},
		{"to be", "[To] [be] or not"},
		{"IT policy", "Ask [IT] first"},
		{"degats STRASSE fire", "é [Dégâts] an der [Straße], [ﬁre]"},
		{"dégâts", "[de\u0301ga\u0302ts]"},
		{"insurance", "[in\u00adsurance]"},
		{"FCPA", "the Act (“[ＦＣＰＡ]”)"},
		{"third party", "[third]-[party] claims"},
		{"30-day", "within [30] [days]"},
		{"insurer's", "the [insurer]’s duty"},
		{"clm-2026-004417", "see [CLM-2026-004417]."},
		{"CLM-2026-004417", "[CLM\u20112026\u2011004417]"},
		{"CLM-2026-004417", "scans/[CLM-2026-004417]_report.pdf"},
		{"CLM-2026-004417", "No.[CLM-2026-004417], a [CLM-2026-004417]-related loss"},
		{"004417", "CLM-2026-[004417]"},
		{"512(f)", "17 U.S.C. § [512(f)], and [512(f)](1)"},
		{"4.2", "clause [4.2](a)"},
		{"$1,000", "$[1,000]"},
		{"ana@larkmoor.example", "mailto:[ana@larkmoor.example]"},
		{`"change of control"`, "of a [Change of\nControl], or a change"},
		{`“insurer's duty” breach`, "[breach] of the [insurer’s duty]"},
		{`"to be or not to be"`, "[to be, or not to be]"},
		{`"section 512(f)"`, "under [section 512(f)]"},
		{`"flood damage`, "[damage] by [flood]"},
		{`6" pipe or 8" valve`, "a [valve]"},
		{"洪水", "この[洪水]による損害"},
		{"水", "洪[水]"},
		{"「損害保険」", "[損害保険]の"},
		{"ガス", "[ｶﾞｽ]"},
		{"홍수", "[홍수]가"},
		{"наводнение", "[НАВОДНЕНИЕ]"},
	} {
		require.Equal(t, c[1], marked(c[0], "", unmark.Replace(c[1])), c[0])
	}
	require.Equal(t, "[Travel policy]|Book early", marked(`"travel policy"`, "Travel policy", "Book early"))
}

func TestWhatDoesNotMatch(t *testing.T) {
	for _, c := range [][2]string{
		{"the xyzzy", "the flood"},
		{"?!", "?!"},
		{`""`, "flood"},
		{"CLM-2026-004417", "CLM-2026-004418 CLM-2025-004417 CLM-2026-0044170 CLM 2026 004417"},
		{"512(f)", "512(g), 1512(f), 512 and (f)"},
		{"4.2", "1.4.2 and 4-2"},
		{`"flood exclusion"`, "flooding exclusions, and an exclusion: flood"},
		{`"change of control"`, "change in control of"},
		{`"flood exclusion" fire`, "fire"},
		{`"flood" "fire"`, "flood"},
		{"洪水", "水と洪"},
	} {
		require.Empty(t, marked(c[0], "", c[1]), c[0])
	}
	require.Empty(t, marked(`"travel book"`, "Travel", "Book early"), "a phrase doesn't run from title to text")
}

func TestALongQueryKeepsItsPhrasesAndIdentifiers(t *testing.T) {
	var text strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&text, "w%c%c%cq ", 'a'+i%26, 'a'+i/26%26, 'a'+i/676)
	}
	require.Len(t, Parse(text.String()).Terms, MaxTerms)
	require.Equal(t, "[CLM-2026-004417]", marked(text.String()+"CLM-2026-004417", "", "CLM-2026-004417"))
	require.NotEmpty(t, marked(`"`+text.String()+`"`, "", text.String()))
	require.Empty(t, marked(`"`+text.String()+`end"`, "", text.String()))
}

// A failure here means that saved postings would no longer match their queries. Raise the version of their format.
func TestTermsNeverChange(t *testing.T) {
	r := NewReader()
	defer r.Close()
	r.Read("Generously", "The skies, dying news and communities of CLM-2026-004417.pdf, 512(f)(1), Straße, 洪水による "+
		"Łódź, œuvre, كِتَاب, $1,250.00, No.HP-\n778812², insur-\nance of 50 m², 損\n害")
	sum := uint64(LotOf("doc", 1))
	for term, one := range r.Terms {
		sum = mix(sum^uint64(term)) + uint64(one.Posting())
	}
	sum += xxh3.Hash(r.AppendWording(nil))
	require.Equal(t, "883213b2dc4f85bf", fmt.Sprintf("%x", sum))
}

func TestSamplesEstimateCounts(t *testing.T) {
	for _, count := range []int{5, 100, 20_000} {
		var squares float64
		const trials = 50
		for trial := range trials {
			lots := make([]Lot, count)
			for i := range lots {
				lots[i] = LotOf(fmt.Sprint(trial, "/", i/7), uint32(i%7))
			}
			slices.Sort(lots)
			s := Sample{Full: SampleSize}
			for _, lot := range lots[:min(count, SampleSize)] {
				s.Add(lot, 1)
			}
			squares += math.Pow(math.Log(s.count()/float64(count)), 2)
		}
		require.Less(t, math.Sqrt(squares/trials), 0.25, count)
	}
}

// scoreOf scores a text, with every word of the query weighing the same.
func scoreOf(query, text string) Points {
	q, r := Parse(query), NewReader()
	defer r.Close()
	r.Read("", text)
	points, _ := q.Scorer(q.Weigh(nil)).Score(r)
	return points
}

func TestTheWordsOfAShortQueryEarnByStandingTogether(t *testing.T) {
	require.Greater(t, scoreOf("Ana Reyes", "Ben called Ana Reyes"), scoreOf("Ana Reyes", "Ana called Ben Reyes"))
	require.Greater(t, scoreOf("changing control", "big change of control"), scoreOf("changing control", "change of big control"))
}

func TestBoundsHoldForEveryLength(t *testing.T) {
	random, q := rand.New(rand.NewPCG(1, 2)), Parse("flood CLM-2026-004417")
	for range 20_000 {
		s := q.Scorer(Weights{byte(1 + random.IntN(255)), byte(1 + random.IntN(255)), byte(1 + random.IntN(255))})
		postings := []Posting{Posting(random.IntN(Postings)), Posting(random.IntN(Postings))}
		usual, length := Length(random.Uint32()), Length(random.Uint32())
		sum, _ := s.Add(postings, length)
		bound := float32(s.AtMost(0, postings[0], usual)+s.AtMost(1, postings[1], usual)) * s.Stretch(usual, min(usual, length))
		require.LessOrEqual(t, float32(sum.AtMost()), bound)
	}
}

func TestALongQueryIsCutToItsWeightiestWords(t *testing.T) {
	words := []string{`"first phrase"`, "CLM-2026-004417", "misspelt"}
	for i := range 20 {
		words = append(words, fmt.Sprintf("w%cq", 'a'+i))
	}
	q := Parse(strings.Join(words, " "))
	// The phrase's words and the identifier are the commonest, and each later word is rarer than the one before.
	counts := []int{31, 31, 31, 31, 0}
	for i := range 20 {
		counts = append(counts, 25-i)
	}
	// Large samples have these counts exactly. Those that a gateway draws for so many terms estimate most of them.
	for _, samples := range [][]Sample{slices.Repeat([]Sample{{Full: SampleSize}}, len(q.Sampled())), NewSamples(len(q.Sampled()))} {
		for i, count := range counts {
			for n := range min(count, samples[i].Full) {
				samples[i].Add(math.MaxUint64/Lot(count+1)*Lot(n+1), 20)
			}
		}
		var cut []int
		for i, weight := range q.Weigh(samples)[1:] {
			if weight == 0 {
				cut = append(cut, i)
			}
		}
		require.Equal(t, []int{4, 5, 6, 7}, cut)
	}

	q = Parse(strings.Join(words[3:3+KeptTerms], " "))
	require.NotContains(t, q.Weigh(nil), byte(0))
}

func TestAWordingHasEveryPhraseOfItsText(t *testing.T) {
	r := NewReader()
	defer r.Close()
	text := strings.Fields("If there is a change of control, the insurer's duty under 512(f) ends with 洪水")
	r.Read("Travel policy", strings.Join(text, " "))
	wording := r.AppendWording(nil)
	for first := range text {
		for end := first + 1; end <= len(text); end++ {
			require.True(t, Parse(`"`+strings.Join(text[first:end], " ")+`"`).MayHavePhrases(wording))
		}
	}
	for _, absent := range []string{`"changes of control"`, `"change in control"`, `"policy if"`, `"of the"`} {
		require.False(t, Parse(absent).MayHavePhrases(wording), absent)
	}
}

func FuzzMatchesLieInTheText(f *testing.F) {
	f.Add(`"a(1) b" 洪水 c`, "a(1) b\u0301 \xff洪水")
	f.Fuzz(func(t *testing.T, query, text string) {
		q, r := Parse(query), NewReader()
		defer r.Close()
		r.Read(text, text)
		points, _ := q.Scorer(q.Weigh(nil)).Score(r)
		require.Less(t, points.Score(), float32(1))
		_, matches := q.Matches(r)
		end := -1
		for _, m := range matches {
			require.True(t, end < m.Start && m.Start < m.End && m.End <= len([]rune(text)), "%v", matches)
			end = m.End
		}
	})
}
