package keyword

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireFound takes queries, each with a text that has brackets around what the query should match.
func requireFound(t *testing.T, cases [][2]string) {
	t.Helper()
	unmark := strings.NewReplacer("[", "", "]", "")
	for _, c := range cases {
		if got := marked(c[0], "", unmark.Replace(c[1])); got != c[1] {
			t.Errorf("%q marks %q, and not %q", c[0], got, c[1])
		}
	}
}

func requireMissed(t *testing.T, cases [][2]string) {
	t.Helper()
	for _, c := range cases {
		if got := marked(c[0], "", c[1]); got != "" {
			t.Errorf("%q marks %q", c[0], got)
		}
	}
}

func TestAnAmountIsFoundHoweverItIsWritten(t *testing.T) {
	for _, spellings := range [][]string{
		{"1250", "1,250", "1,250.00", "1250.00", "1'250", "1\u202f250", "1.250,00", "1\u00a0250,00"},
		{"1250.75", "1,250.75", "1.250,75"},
		{"1250000", "1,250,000", "12,50,000", "1,250,000.00"},
		{"50", "50.00"},
	} {
		for _, typed := range spellings {
			for _, written := range spellings {
				requireFound(t, [][2]string{
					{"$" + typed, "We paid £[" + written + "]."},
					{`"paid ` + typed + ` on"`, "We [paid $" + written + " on] Monday"},
				})
			}
		}
	}
	requireFound(t, [][2]string{{"2000", "1,000-[2,000]"}, {"1250", "Rs.[1,250]/-"}, {"1250", "[1,250]kg"}, {"100", "ana,250,[100]"}})
	requireMissed(t, [][2]string{
		{"1,250", "11,250 1,250,000 1.250 1, 250 12,50"}, {"250", "1,250"}, {"4.1", "4.10"}, {"1,250.75", "1,250.00"},
		{"192.168.100.200", "192168100200"}, {"1.00.2", "1.2"},
	})
	require.Zero(t, Parse("$1,250,000 or 12,500.75").Identifiers())
}

func TestAnIdentifierIsFoundBesideOtherMarks(t *testing.T) {
	for _, id := range []string{"CLM-2026-004417", "HP-123", "A1-77", "AB/12/345", "ana@larkmoor.example"} {
		for _, before := range []string{"", "No.", "1.", "7,", "ref:", "12/", "#", "policy-", "¹", "Nº", "(", "洪"} {
			for _, after := range []string{"", ".It", ".1", ".v2.gz", ",250", ",250.00", "/2", "_1", "(a)", "²", ".³", "—a", "'s", "*", "水"} {
				longer := slices.Contains([]string{"No.", "1.", "policy-"}, before) || after == ".It" || after == ".v2.gz"
				if strings.Contains(id, "@") && longer { // it is another address
					requireMissed(t, [][2]string{{id, before + id + after}})
					continue
				}
				requireFound(t, [][2]string{{id, before + "[" + id + "]" + after}})
			}
		}
	}
	requireFound(t, [][2]string{
		{"4.2", "Art.[4.2], s.[4.2].a and [4.2]-4.5"},
		{"2026-03-01", "[2026-03-01]/2026-04-01"},
		{"CLM-2026-004417", "[CLM-\u200b2026-\u2060004417]"},
	})
}

func TestAFootnotesMarkHidesNothing(t *testing.T) {
	requireFound(t, [][2]string{
		{"subsidence", "[subsidence]¹, [subsidence]¹²˒³ [subsidence]ᵃ ⁴[Subsidence]"},
		{"subsidence¹", "[subsidence]"},
		{`"exclude subsidence and heave"`, "We [exclude² subsidence,³ and heave]⁴"},
		{`"clause 12 applies"`, "[clause 12³ applies]"},
		{"1250", "$[1,250.00]²"},
		{"洪水", "[洪水]¹"},
		{"m2", "50 [m²]"},
		{"m²", "[m2] and [m²], but not m or m³"},
		{`"50 m2 of land"`, "[50 m² of land]¹"},
		{"kg/m³", "[kg/m3], [kg/m³]"},
		{"10²", "[10²], but not 10, 102 or 10³"},
		{"1st", "[1ˢᵗ]"},
		{"CO2", "[CO₂]"},
	})
	requireMissed(t, [][2]string{{"102", "10²"}, {"CLM-2026-0044172", "CLM-2026-004417²"}})
}

func TestALinesEndHidesNothing(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", " \n  ", "\n\t", "\n "} {
		requireFound(t, [][2]string{
			{"洪水", "保[洪" + end + "水]造"},
			{"「承保洪水造成」", "不[承保洪" + end + "水造成]的"},
			{`"홍수` + end + `피해"`, "[홍수 피해]"},
			{"CLM-2026-004417", "[CLM-" + end + "2026-" + end + "004417]"},
			{"CLM-" + end + "2026-004417", "[CLM-2026-004417]"},
			{"AB-CD-1234", "[AB-" + end + "CD-1234]"},
			{"insured", "[insur-" + end + "ance], [insur\u00ad" + end + "ance]"},
			{`"flood insurance ends"`, "[flood insur-" + end + "ance ends]"},
			{`"flood insur-` + end + `ance"`, "[flood insurance]"},
			{`"a third-party claim"`, "[a third-" + end + "party claim]"},
		})
	}
	requireFound(t, [][2]string{{"洪水", "[洪 水]"}})
	requireMissed(t, [][2]string{
		{"洪水", "洪\n\n水 洪。\n水 洪\t水"}, {"4.2", "clause 4.\n2 floods"}, {"HP-778812", "HP\n- 778812 HP-\n\n778812"},
		{"premium", "prem\nium prem-ium"},
	})
}

func TestAccentsOfEveryKindAreIgnored(t *testing.T) {
	for _, c := range [][2]string{
		{"Lodz", "Łódź"}, {"soren", "SØREN"}, {"Da", "Đà"}, {"DİYARBAKIR", "Diyarbakır"}, {"oeuvre", "Œuvre"},
		{"Aero", "Ærø"}, {"Thordur", "Þórður"}, {"Hamrun", "Ħamrun"}, {"Hawaii", "Hawaiʻi"}, {"2026", "٢٠٢٦"},
		{"كتاب", "كِتَابُ"}, {"التامين", "ٱلتَّأْمِيـن"}, {"בטוח", "בִּטּוּחַ"},
	} {
		requireFound(t, [][2]string{{c[0], "[" + c[1] + "]"}, {`"` + c[1] + `"`, "[" + c[0] + "]"}})
	}
	requireMissed(t, [][2]string{{"カ", "ガ"}, {"कल", "कुल"}})
}

func TestAStopWordCountsWhereItNamesSomething(t *testing.T) {
	for query, terms := range map[string]int{
		"renewal in May": 2, "renewal in may": 2, "May renewals": 2, "may 2026": 2, "RENEWAL IN MAY": 2, "May to June": 2,
		"Will Reyes": 2, "contest the will": 2, "Last Will": 2, "Schedule A": 2, "Part I limits": 3, "call Minh Do today": 4,
		"Wei He": 2, "He, Wei": 2, "An He": 2, "So Yeon Kim": 3, "WEI HE": 2, "minh đỗ": 2, "S-corp": 2, "Do I pay": 1, "He left": 1,
		"May I renew?": 1, "Will the insurer pay": 2, "the insurer may pay": 2, "Floods. The limit": 2, "Can I renew": 1,
		"when should I renew": 1, "Change Of Control": 2, "WHAT IS THE LIMIT": 1, "flood AND fire": 2,
	} {
		require.Len(t, Parse(query).Terms, terms, query)
	}
}

// Postings and wordings must agree with the text on this, or a shard would pass over the chunk.
func TestAnyTextFindsItself(t *testing.T) {
	parts := strings.Split("flood|m|May|the|CLM|1|250|00|2026|洪|水|Łó|²|ᵃ|-|-\n|\n| | |,|.|/|(|'|\u00ad|\u200b", "|")
	random, r := rand.New(rand.NewPCG(1, 2)), NewReader()
	defer r.Close()
	for range 30_000 {
		text := ""
		for range 1 + random.IntN(10) {
			text += parts[random.IntN(len(parts))]
		}
		if r.Read("", text); len(r.ofText.words) > 0 {
			require.NotEmpty(t, marked(text, "", text), "%q", text)
			require.NotEmpty(t, marked(`"`+text+`"`, "", "see "+text+"; below"), "%q", text)
		}
	}
}
