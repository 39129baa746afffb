package keyword

import (
	"bufio"
	"encoding/json"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"
)

// copyable has things that a person would select and search for.
var copyable = strings.Split(`CLM-2026-004417|HP-778812|AB/12/345|512(f)|4.2|ana@larkmoor.example|778812|2026-03-01|2027-02-28|`+
	`14/03/2026|01.03.2026|09:30|12,500|1,250.75|1.250,00|$980|P&I|AT&T|U.S.|I/O|Wei He|Đỗ|O'Brien|Łódź|Straße|dégâts|`+
	`subrogation|third-party|insurer's|6" pipe|1½|m²|№7|ローン|サービス|損害保険|홍수|بیمه|наводнение|बीमा`, "|")

// surroundings are what may stand on the two sides of one.
var surroundings = [][2]string{
	{" ", " "}, {" (", "). "}, {" “", "” "}, {" ‘", "’, "}, {" Ref:", "; "}, {"\n", "\n"}, {"\t", "\t"}, {" #", "! "},
	{" so—", "—and "}, {"は", "です"}, {"、", "。"}, {"：", "，"}, {" x,", ",y "}, {" [", "]* "}, {"\u200e ", "\u200f "}, {"\u00a0", "\u00a0"},
}

// respellings change how a text is encoded, and not what a reader sees in it.
var respellings = []func(*rand.Rand, string) string{
	func(_ *rand.Rand, s string) string { return s },
	func(_ *rand.Rand, s string) string { return norm.NFD.String(s) },
	func(_ *rand.Rand, s string) string { return width.Widen.String(s) },
	func(_ *rand.Rand, s string) string { return width.Narrow.String(norm.NFD.String(s)) },
	func(_ *rand.Rand, s string) string {
		return strings.NewReplacer("'", "’", `"`, "”", "-", "‑").Replace(s)
	},
	func(_ *rand.Rand, s string) string { return strings.ReplaceAll(s, "-", "–") },
	func(random *rand.Rand, s string) string {
		zero := []rune("٠۰०๐")[random.IntN(4)]
		return strings.Map(func(r rune) rune {
			if '0' <= r && r <= '9' {
				return zero + r - '0'
			}
			return r
		}, s)
	},
	func(random *rand.Rand, s string) string {
		var hidden strings.Builder
		for _, r := range s {
			if invisible := []rune("\u00ad\u200b\u200c\u200d\u2060\ufeff\u200e\u202a\ufe0f\u034f"); random.IntN(3) == 0 {
				hidden.WriteRune(invisible[random.IntN(len(invisible))])
			}
			hidden.WriteRune(r)
		}
		return hidden.String()
	},
}

func respell(random *rand.Rand, s string) string {
	return respellings[random.IntN(len(respellings))](random, s)
}

// seamMarks are the invisible characters that may stand for a space.
const seamMarks = "\u200b\u200c\u2060\ufeff"

var twoInitials = regexp.MustCompile(`^([A-Z])(\.?)([A-Z])($|[^A-Za-z])`)

// isOtherSpelling reports whether a term is that of U.K. for a query with UK, or that of UK for one with U.K.
func isOtherSpelling(term QueryTerm, query string) bool {
	for at := range query {
		if m := twoInitials.FindStringSubmatch(query[at:]); m != nil {
			other := m[1] + map[string]string{"": "."}[m[2]] + m[3]
			isWhole := func(its QueryTerm) bool { return its.Term == term.Term && !its.half }
			if slices.ContainsFunc(Parse(other).Terms, isWhole) {
				return true
			}
		}
	}
	return false
}

// requireCopyFinds requires that a chunk has every term of a query, and that a shard would find it as a gateway does.
func requireCopyFinds(t *testing.T, r *Reader, query, text string) {
	t.Helper()
	q := Parse(query)
	r.Read("", text)
	for _, term := range q.Terms {
		if term.half && isOtherSpelling(term, query) {
			continue
		}
		// A label or an ending may be written with the identifier in the query alone, and so may a seam.
		require.True(t, r.Has(term.Term) || term.half && strings.ContainsAny(query, seamMarks) || term.joined && !term.identifier && len(q.Terms) > 1,
			"%+q lacks %q of %+q", text, term.spelling, query)
	}
	_, matches := q.Scorer(q.Weigh(nil)).Score(r)
	require.True(t, matches, "%+q misses %+q", query, text)
	require.Subset(t, r.AppendWording(nil).AppendPairs(nil), q.PhrasePairs(), "%+q in %+q", query, text)
	_, places := q.Matches(r)
	require.NotEmpty(t, places, "%+q in %+q", query, text)
	require.LessOrEqual(t, places[len(places)-1].End, len([]rune(text)))
}

func TestWhateverIsCopiedFromAChunkFindsIt(t *testing.T) {
	random, r := rand.New(rand.NewPCG(5, 6)), NewReader()
	defer r.Close()
	for range 10_000 {
		var text string
		var typed, written []string
		for range 1 + random.IntN(5) {
			item, around := copyable[random.IntN(len(copyable))], surroundings[random.IntN(len(surroundings))]
			typed, written = append(typed, item), append(written, respell(random, item))
			text += "see" + around[0] + written[len(written)-1] + around[1] + "then "
		}
		i := random.IntN(len(typed))
		for _, query := range []string{written[i], typed[i], respell(random, typed[i]), text} {
			requireCopyFinds(t, r, query, text)
		}
		if !strings.Contains(typed[i], `"`) {
			requireCopyFinds(t, r, "“"+respell(random, typed[i])+"”", text)
		}
	}
}

// requireStretchesFind searches a text for some stretches of it between spaces, as they are and as phrases.
func requireStretchesFind(t *testing.T, random *rand.Rand, r *Reader, text string) {
	t.Helper()
	fields := strings.Fields(text)
	for range 3 {
		first := random.IntN(len(fields))
		query := strings.Join(fields[first:min(len(fields), first+1+random.IntN(8))], " ")
		// A line's end is lost in copying, and a lone letter may belong to an abbreviation beyond the stretch.
		if !strings.Contains(text, query) || !strings.ContainsFunc(query, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }) {
			continue
		}
		requireCopyFinds(t, r, query, text)
		if !strings.ContainsAny(query, `"“”`) {
			requireCopyFinds(t, r, `"`+query+`"`, text)
		}
	}
}

func TestWhateverIsCopiedFromARealClauseFindsIt(t *testing.T) {
	file, err := os.Open("../../../../shared/data/contracts.jsonl")
	if err != nil {
		t.Skip("the sample data is absent")
	}
	defer file.Close()
	random, r := rand.New(rand.NewPCG(7, 8)), NewReader()
	defer r.Close()
	for contracts := json.NewDecoder(bufio.NewReader(file)); contracts.More(); {
		var contract struct{ Chunks []struct{ Text string } }
		require.NoError(t, contracts.Decode(&contract))
		for _, chunk := range contract.Chunks {
			requireStretchesFind(t, random, r, chunk.Text)
		}
	}
}

func TestAMatchIsMarkedAsItWasWritten(t *testing.T) {
	requireFound(t, [][2]string{
		{"12,500", "修理費は[１２，５００]円です"}, {"ローン", "住宅[ﾛｰﾝ]の"}, {"サービス", "“ﬁ”[ｻｰﾋﾞｽ]は"},
		{"Auflage", "\ufeffDie \u200e[Auf\u200clage]\u200f gilt"}, {"kg", "5[㎏]"}, {"7", "№[7]"}, {"acme", "[Acme]™"},
		{"CLM-2026-004417", "[ＣＬＭー２０２６ー００４４１７]"}, {"1 1/2", "[1½]"},
	})
	requireMissed(t, [][2]string{{"11/2", "1½"}})
}

func TestWhatAnInvisibleCharacterOrAWideCommaPartsIsFoundBothWays(t *testing.T) {
	requireFound(t, [][2]string{
		{"بیمه", "[بیمه]\u200cنامه"}, {`"flood damage"`, "[flood\u200bdamage]"}, {"200", "100，[200]"}, {`"1 250"`, "[1\u00a0250]"},
	})
}

func TestASeamInAQueryOrATextMatchesASpaceOrNothing(t *testing.T) {
	r := NewReader()
	defer r.Close()
	for _, seam := range strings.Split(seamMarks, "") {
		for _, halves := range [][2]string{{"بیمه", "نامه"}, {"می", "شود"}, {"flood", "damage"}, {"with", "out"}, {"claim", "2026"}, {"th", "e"}} {
			for _, gaps := range [][2]string{{seam, " "}, {seam, ""}, {seam, seam}, {" ", seam}, {"", seam}} {
				typed, written := halves[0]+gaps[0]+halves[1], halves[0]+gaps[1]+halves[1]
				requireFound(t, [][2]string{{`"` + typed + `"`, "see [" + written + "] now"}, {`"see ` + typed + ` now"`, "[see " + written + " now]"}})
				r.Read("", "see "+written+" now")
				for _, query := range []string{typed, `"` + typed + `"`, `"see ` + typed + ` now" "now"`} {
					q := Parse(query)
					points, _ := q.Scorer(q.Weigh(nil)).Score(r)
					inShard := DecodeScorer(q.Encode(q.Weigh(nil)))
					decodedPoints, matches := inShard.Score(r)
					require.True(t, matches, "%+q misses %+q", query, written)
					require.Equal(t, points, decodedPoints)
					require.Subset(t, r.AppendWording(nil).AppendPairs(nil), inShard.PhrasePairs())
				}
			}
		}
		for _, whole := range []string{"flooddamage", "flood damage"} {
			require.Greater(t, scoreOf("flood"+seam+"damage", whole+" and more"), scoreOf("flood"+seam+"damage", "flood"))
		}
		requireMissed(t, [][2]string{
			{`"flood` + seam + `damage"`, "damage by flood"}, {`"big flood` + seam + `damage"`, "flood damage"},
			{"CLM-2026-00" + seam + "4417", "CLM-2026-00 and 4417"},
		})
	}
}

func TestAnEscapedAmpersandIsOne(t *testing.T) {
	requireFound(t, [][2]string{
		{"P&I", "[P&amp;I], [P &amp; I] and P&amp;C"}, {"P&amp;I", "[P&I], an amp"}, {"AT&T", "[AT&amp;T]"}, {"T&C", "[T &amp; Cs]"},
		{`"Smith & Sons"`, "[Smith &amp; Sons]"}, {"amp", "13 [amp]; R&amp;D, guitar&[amp]"},
	})
}

func TestSmallLettersAroundASlashMayBeAChoice(t *testing.T) {
	requireFound(t, [][2]string{{"x/y", "[x/y], [x] or [y]"}, {"x/y/z", "[z]"}, {"y", "x/[y]"}})
	requireMissed(t, [][2]string{{`"x/y"`, "y"}})
	require.Greater(t, scoreOf("x/y", "the x/y ratio"), scoreOf("x/y", "x y"))
}

func TestAnIdentifierIsFoundWithoutItsLabelOrEnding(t *testing.T) {
	for _, id := range []string{"CLM-2026-004417", "HP-778812", "ana@larkmoor.example", "AB/12/345"} {
		for _, around := range [][2]string{{"Ref:", ""}, {"ID:No:", ""}, {"scans/", ".pdf"}, {"https://dms.example/claims/", "/view"}} {
			if id != "AB/12/345" || around[1] != "/view" {
				requireFound(t, [][2]string{{around[0] + id + around[1], "See [" + id + "] now"}})
			}
		}
	}
	requireFound(t, [][2]string{
		{"No.HP-778812", "[HP-778812]"}, {"Ref:778812", "[778812]"}, {"Art.4.2", "Art. [4.2]"}, {"Art.5", "[Art]. [5]"},
		{"Ref2:HP-778812", "[HP-778812]"}, {"HP-778812-related", "[HP-778812]"}, {"HP-778812_scan01.pdf", "[HP-778812]"},
		{"HP-778812/HP-778813", "[HP-778813], [HP-778812]"}, {"dms.example/2026/HP-778812", "[HP-778812]"},
		{"Ref-CLM-2026-004417", "[CLM-2026-004417]"},
		{"claim-CLM-2026-004417", "[CLM-2026-004417]"}, {`"Ref:HP-778812 is"`, "[Ref: HP-778812 is]"},
		{"2026-03-01–2027-02-28", "[2026-03-01] to [2027-02-28]"}, {"2027-02-28", "2026-03-01-[2027-02-28]"},
	})
	requireMissed(t, [][2]string{
		{"HP-778812", "MP-778812"}, {"HP/778812", "MP/778812"}, {"MOTOR-2026-004417", "HOME-2026-004417"},
		{"MOTOR/2026/004417", "HOME/2026/004417"}, {"POL-2026-MOTOR", "POL-2026-HOME"}, {"CLM-2026-004417-A", "CLM-2026-004417-B"},
		{"Ref:CLM-2026-004417", "Ref:CLM-2026-004418"}, {"A.4.2", "B.4.2"}, {"COVID-19", "19"}, {"4.2(a)", "4.2(b)"},
	})
}

func TestALabelIsKnownWhicheverMarkFollowsIt(t *testing.T) {
	for _, mark := range strings.Fields("- _ / . :") {
		requireFound(t, [][2]string{
			{"Policy" + mark + "778812", "[778812]"}, {"ref" + mark + "778812", "[778812]"}, {"ID" + mark + "HP-778812", "[HP-778812]"},
			{"Clause" + mark + "4.2", "[4.2]"},
		})
	}
	requireFound(t, [][2]string{{"s.512(f)", "section [512(f)]"}, {"HP-778812(open)", "[HP-778812]"}})
	requireMissed(t, [][2]string{{"REF-2026-17", "CLM-2026-17"}, {"S.512(f)", "512(f)"}, {"77881(iii)", "77881(ii)"}})
}

func TestEachEndOfARangeIsWholeInQueriesAndTexts(t *testing.T) {
	for _, ends := range [][2]string{
		{"2026-03-01", "2027-02-28"}, {"01/03/2026", "28/02/2027"}, {"01.03.2026", "28.02.2027"}, {"01-Mar-2026", "28-Feb-2027"},
		{"09:00", "17:30"}, {"4.2", "4.7"}, {"1,000", "5,000"},
	} {
		for _, mark := range strings.Fields("- / – ― －") {
			period := ends[0] + mark + ends[1]
			requireFound(t, [][2]string{{period, "from [" + ends[0] + "] to [" + ends[1] + "]"}})
			for _, end := range ends {
				require.Greater(t, scoreOf(end, period), scoreOf(end, end+strings.Repeat(" and more", 20)), period)
			}
		}
	}
	requireFound(t, [][2]string{{"2026–2027", "[2026] and [2027]"}})
	requireMissed(t, [][2]string{{"1234-5678-9012-3456", "1234-5678-0000-0000"}, {"555-1234", "555"}})
}

func TestOtherEncodingsOfAWordFindIt(t *testing.T) {
	requireFound(t, [][2]string{
		{"ガスパイプ", "[カ゛スハ゜イフ゜]"}, {"بیمه", "[بيمه]"}, {"03-1234-5678", "[０３―１２３４―５６７８]"}, {"damage", "flood\ufeff[damage]"},
	})
}

func TestAnAbbreviationKeepsItsLetters(t *testing.T) {
	requireFound(t, [][2]string{
		{"R&D", "[R and D], and not R or D"}, {"P and I", "[P&I]"}, {"Q&A", "[Q&As]"}, {"T&Cs", "[T&C]"}, {"S&P", "Ana's and P's [S&P]"},
	})
	requireFound(t, [][2]string{{"P&I", "[P&I], [p & i] and P&C"}, {"U.S.", "[U.S]., [U. S]. and U.K."}, {"I&A", "[I&A]"}, {"I/O", "[I/O] or O"}})
	requireFound(t, [][2]string{{"Johnson&Johnson", "[Johnson] and [Johnson]"}})
}

func TestOnlyAMarkBeforeAWordOpensAPhrase(t *testing.T) {
	for query, phrase := range map[string]bool{
		`6” pipe or 8” drain`: false, `6″ or 8″`: false, `6 " pipe or 8 " drain`: false, `½” or ¾” bolts`: false,
		`the end.” The “Company`: false, `“flood”`: true, `„Flut“`: true, `" flood "`: true, `他说“洪水”`: true, `＂flood＂`: true,
		`6 ”pipe or 8 ”drain`: false, `form 6 "section 8" notice`: true, `Home » Claims » Flood`: false, `»Flut«`: true, `洪水」と「保険`: false,
	} {
		require.Equal(t, phrase, Parse(query).HasPhrases(), query)
	}
}

func TestOperatorsAreReported(t *testing.T) {
	for query, operators := range map[string]string{
		"insurance NOT liability": "NOT", `"a b" OR "c d"`: "OR", `flood -"storm surge" +roof`: `-"…" +roof`, "ＡＮＤ": "AND",
		"(flood OR subsid*) -cargo title:endorsement": "OR subsid* -cargo title:endorsement",
		`"a b" or "c d"`: "or", `"a"OR"b"`: `"…"OR"b"`, "flood –roof NOT(x) a|b": "–roof NOT(x a|b", `CLM-2026-* "a b"~3 w/5`: `CLM-2026-* "…"~3 w/5`,
		`"shall NOT pay"`: "", "flood and not fire - or 5": "", "Ref:CLM-2026-1 third-party 09:30 https://a.example": "",
	} {
		require.Equal(t, operators, strings.Join(Operators(query), " "), query)
	}
}
