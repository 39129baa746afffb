package keyword

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/metadata"
)

func compiled(t *testing.T, text string) *Query {
	t.Helper()
	e, _, err := ParseOperators(text)
	require.NoError(t, err)
	if e == nil {
		return Parse(text)
	}
	q, err := e.Query(Parse)
	require.NoError(t, err)
	return q
}

func TestOperatorsAreParsed(t *testing.T) {
	for text, want := range map[string]string{
		"(flood OR subsid*) -cargo title:endorsement claimant:Kowalski": "(flood OR subsid*) AND NOT cargo AND title:endorsement AND claimant:Kowalski",

		"burst pipe -kitchen":              "(burst OR pipe) AND NOT kitchen",
		"water damage OR flood":            "water AND (damage OR flood)",
		"a1 AND b1 OR c1 AND NOT d1":       "(a1 AND b1) OR (c1 AND NOT d1)",
		"flood OR storm NOT cargo":         "(flood OR storm) AND NOT cargo",
		"flood subsid*":                    "flood OR subsid*",
		`"storm surge" roof -"act of God"`: `("storm surge" roof) AND NOT "act of God"`,
		`what is the "a b" OR "c d"`:       `"a b" OR "c d"`,
		"-(cargo OR hull), flood":          "flood AND NOT (cargo OR hull)",
		"flood NOT(cargo hull)":            "flood AND NOT (cargo OR hull)",
		"(512(f) OR (a)(1)) AND notice":    "(512(f) OR (a)(1)) AND notice",
		"Title:(flood storm*) -title:old":  "(title:flood OR title:storm*) AND NOT title:old",
		`line:(marine motor) by:"A B"`:     `(line:marine OR line:motor) AND by:"A B"`,
		"policy:POL-7 Ref:CLM-2026-1":      "Ref:CLM-2026-1 AND policy:POL-7",
		"CLM-1 OR CLM-2 NOT CLM-3":         "(CLM-1 OR CLM-2) AND NOT CLM-3",
		"GDPR AND HIPAA":                   "GDPR AND HIPAA",
		"flood NOT GDPR":                   "flood AND NOT GDPR",
		"洪水　ＡＮＤ　地震":                        "洪水 AND 地震",
		"SHALL NOT BE LIABLE -cargo":       "(SHALL OR not OR BE OR LIABLE) AND NOT cargo",
		"cover -third-party 洪水 OR 保险公司":    `cover AND NOT "third-party" AND (洪水 OR "保险公司")`,
		"-cargo": "NOT cargo",

		"flood -grade:A- -grade:B+": "flood AND NOT grade:A- AND NOT grade:B+",
		"flood -Rating:BBB- roof":   "(flood OR roof) AND NOT Rating:BBB-",
	} {
		e, unread, err := ParseOperators(text)
		require.NoError(t, err)
		require.NotNil(t, e, text)
		require.Equal(t, want, e.String())
		require.Empty(t, unread.Words, text)
	}
}

func TestWhatIsNoOperatorIsSearchedAsWords(t *testing.T) {
	for text, want := range map[string]Unread{
		"SHALL NOT BE LIABLE": {}, "The Company SHALL NOT BE LIABLE FOR LOSS OR DAMAGE (DIRECT AND INDIRECT).": {},
		"Ref:CLM-2026-004417": {}, "ref:CLM-2026-004417": {}, "Policy:778812": {}, "RE:flood": {Words: []string{"RE:flood"}}, "Note: see clause 4 (a) - or -5": {Words: []string{"-5"}},
		`"water damag*"`: {Words: []string{"damag*"}}, `"water damag"*`: {Words: []string{`"…"*`}}, "(flood)-cargo": {Words: []string{"flood)-cargo"}},
		"freezer -18°C -5mm UTC -05:00": {Words: []string{"-18°C", "-5mm", "-05:00"}},
		"amount:>100 price:$1,200":      {Words: []string{"amount:>100", "price:$1,200"}},
		"third-party 09:30 https://a.example fe80::1 aa:bb:cc mailto:ana@a.example": {}, "Smith -and- Jones": {Words: []string{"-and-"}}, `"shall NOT pay"`: {},

		"flood is NOT covered": {Words: []string{"NOT"}}, "GOODS NOT COVERED": {Words: []string{"NOT"}}, "NOT NEGOTIABLE": {Words: []string{"NOT"}},
		"-Note:- flood": {Words: []string{"-Note:-"}},

		"ab* CLM-2026-* flood~": {Words: []string{"ab*", "CLM-2026-*", "flood~"}},

		"(flood OR storm": {Cause: errUnpaired}, "flood OR storm)": {Cause: errUnpaired}, "flood AND": {Cause: errDangling},
		"OR flood": {Cause: errDangling}, "flood -()": {Cause: errDangling}, strings.Repeat("the premium ", 30) + "is due* Note:see": {Cause: errPasted},
	} {
		e, unread, err := ParseOperators(text)
		require.NoError(t, err)
		require.Nil(t, e, text)
		if require.Equal(t, want.Cause, unread.Cause, text); want.Cause == nil {
			require.ElementsMatch(t, want.Words, unread.Words, text)
		}
	}
	e, unread, _ := ParseOperators("claimant:Kow* ab* -cargo")
	require.NotNil(t, e)
	require.Equal(t, []string{"Kow*", "ab*"}, unread.Words)
}

func TestOperatorsPastALimitAreRefused(t *testing.T) {
	for text, named := range map[string]string{
		strings.Repeat("(", 50_000) + "a OR b":  "16 deep",
		strings.Repeat("NOT ", 17) + "flood":    "16 deep",
		strings.Repeat("flood OR ", 64) + "a":   "64 terms",
		strings.Repeat("? OR ", 5000) + "a":     "64 terms",
		`k:"` + strings.Repeat("a ", 65) + `b"`: "64 terms",
		"aaa* bbb* ccc* ddd* -eee*":             "4 prefixes",
	} {
		e, _, err := ParseOperators(text)
		if err == nil {
			_, err = e.Query(Parse)
		}
		require.ErrorContains(t, err, named)
	}
}

func TestAnyJumbleOfOperatorsReachesAShardIntact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{" ", " ", " ", "(", ")", `"`, "-", "*", ":", " AND ", " OR ", "NOT ", "title:", "k:", "flood", "the", "Łódź", "洪", "4.2", "ʻ", "\u200b", "\xff"}
	r := NewReader()
	defer r.Close()
	r.Read("Łódź", "the flood 4.2")
	for range 20_000 {
		var text string
		for range 1 + random.IntN(12) {
			text += pieces[random.IntN(len(pieces))]
		}
		q := compiled(t, text)
		want, _ := q.Scorer(q.Weigh(nil)).Score(r)
		got, _ := DecodeScorer(q.Encode(q.Weigh(nil))).Score(r)
		require.Equal(t, want, got, text)
		require.Equal(t, q.Encode(q.Weigh(nil)), DecodeUnweighed(q.EncodeUnweighed()).Encode(q.Weigh(nil)), text)
	}
}

func TestWhatOperatorsAndMetadataMatch(t *testing.T) {
	r := NewReader()
	defer r.Close()
	r.Read("Endorsement 7", "The insurer pays for sub-\nsidence in Łódź, and for storm surges.")
	r.WithValues(r.ReadValues(map[string]string{
		"claimant": "Jan Kowalski-Nowak", "policy": "POL-778812", "number": "55443322", "status": "open", "amount": "1200.50",
		"opened": "2026-03-14T09:30:00Z", "note": "burst pipe in the kitchen", "mail": "ana@larkmoor.example", "Line": "Marine",
		"subject": "Invoice -4417", "source": "scans/CLM-2026-004417.pdf",
	}, metadata.Lists{"agents": metadata.List("Ana Diaz", "Wei He")}))
	matches := func(text string) bool {
		q := compiled(t, text)
		_, matches := DecodeScorer(q.Encode(q.Weigh(nil))).Score(r)
		return matches
	}
	for _, text := range []string{
		"subsid*", "lod*", "insure*", "kowal*", "title:endors*", "title:endorsements", "-cargo", `"storm surges" OR x`, `storm -"storm surge"`,
		"kowalski", `"Jan Kowalski"`, "diaz", "POL-778812", "Ref:POL-778812", `"pol-778812"`, "55443322", "CLM-2026-004417", "ana@larkmoor.example",
		"claimant:nowak", "Claimant:Jan", `claimant:"jan kowalski"`, "policy:pol-778812", "status:Open", "amount:1200.5", "opened:2026-03-14",
		"subject:4417", "subject:-4417", "note:kitchen", `agents:"Wei He"`, "Line:marine", "status:(open closed)", "nothing:x OR storm",
	} {
		require.True(t, matches(text), text)
	}
	for _, text := range []string{
		"insura*", "title:storm", "title:kowalski", "title:kowal*", "storm -kowalski", "storm AND cargo", "kitchen", "open", "2026-03-14", "1200.50",
		`"Diaz Wei"`, `agents:"Ana He"`, "claimant:diaz", "claimant:storm", "line:marine", "storm -status:open", "policy:POL-77881",
	} {
		require.False(t, matches(text), text)
	}
	_, inText := compiled(t, `(lod* OR "storm surges") -title:pays`).Matches(r)
	require.Equal(t, []Match{{37, 41}, {51, 63}}, inText)
}

// A shard takes a covered term's postings for the prefix's, so no form of that term may lack the prefix.
func TestAPrefixCoversOnlyTermsWhoseEveryFormHasIt(t *testing.T) {
	byTerm := map[Term][]Word{}
	r := NewReader()
	defer r.Close()
	for root := range strings.FieldsSeq("insur subsid hop dy ly sk possib nob ab relat real depend happ sing ug agree general commun sensit condit") {
		for ending := range strings.FieldsSeq("a e ed ing ping s es ies ied y ly le ility ilities ence ency ance ation ational ization ivity iness ate al ous") {
			r.Read("", root+ending)
			for _, w := range r.AppendWords(nil, nil, func(uint64) bool { return true }) {
				byTerm[w.Term] = append(byTerm[w.Term], w)
			}
		}
	}
	covered := 0
	for _, forms := range byTerm {
		for _, w := range forms {
			spelt := strings.TrimRight(string(w.head[:]), "\x00")
			for end := shortestPrefix; end <= len(spelt); end++ {
				c := newPrefix(spelt[:end], false)
				for _, other := range forms {
					if c.Covers(&w) {
						covered++
						require.True(t, c.MayBegin(&other) && c.Covers(&other), "%s* and %s", c.Prefix, other.head)
					}
				}
			}
		}
	}
	require.Greater(t, covered, 1000)
}
