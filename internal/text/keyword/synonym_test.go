package keyword

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func expanded(t *testing.T, text string) (*Query, []Expansion) {
	thesaurus := NewThesaurus()
	for _, rule := range []string{
		"car,vehicle,motor car", "TP,third party", "third,3rd", "IT,information technology", "P&I,protection and indemnity", "洪水,水灾",
		"United Kingdom,UK", "Europe,E.U.", "homeowners,HO-3,home@larkmoor.example",
	} {
		for typed := range strings.SplitSeq(rule, ",") {
			thesaurus.Add(typed, strings.Split(rule, ","))
		}
	}
	for i := range 20 {
		thesaurus.Add("many", []string{fmt.Sprint("w", i)})
	}
	expr, _, err := ParseOperators(text)
	require.NoError(t, err)
	q := Parse(text)
	if expr != nil {
		q, err = expr.Query(Parse)
		require.NoError(t, err)
		text = expr.Sought()
	}
	return q, thesaurus.Expand(q, text)
}

// ranked returns the texts that match, best first, by the scorer that a shard makes when it weighs the query itself.
func ranked(t *testing.T, q *Query, texts []string) (found []string) {
	sent := DecodeUnweighed(q.EncodeUnweighed())
	require.Equal(t, q.Encode(q.Weigh(nil)), sent.Encode(sent.Weigh(nil)))
	scorer, points, r := DecodeScorer(sent.Encode(sent.Weigh(nil))), map[string]Points{}, NewReader()
	defer r.Close()
	for _, text := range slices.Backward(texts) {
		r.Read("", text)
		if earned, matches := scorer.Score(r); matches {
			points[text], found = earned, append(found, text)
		}
	}
	slices.SortStableFunc(found, func(a, b string) int { return int(points[b] - points[a]) })
	return found
}

func TestSynonymsMatchBelowWhatWasTyped(t *testing.T) {
	// Each query has the texts that it finds in order, a bar, and some that it doesn't.
	for text, cases := range map[string]string{
		"cars":                   "the old car was sold for scrap,vehicles vehicles|motor,cart",
		"car flood":              "car in a flood,vehicle in a flood,a flood,a vehicle|fire",
		"tp":                     "TP cover,a third-party claim|the third of May,a party,party third",
		"third-party":            "a third party,TP|3rd",
		"P&I":                    "P&I club,Protection and Indemnity|indemnity and protection",
		"IT policy":              "IT policy,policy,information technology|technology",
		"is it covered":          "covered|information technology",
		"information technology": "information technology|it rained",
		"洪水":                     "洪水,水灾|水",
		`"car"`:                  "car|vehicle",
		`"burst pipe" car`:       "burst pipe and car,burst pipe and vehicle,burst pipe and wall|car,vehicle",
		"CAR-2026-004417":        "CAR-2026-004417|vehicle",
		"tp AND car":             "car of TP,vehicle of TP,vehicle of a third party|third vehicle party,TP,vehicle",
		"United Kingdom":         "United Kingdom,in the UK,in the U.K. alone|in the US",
		"Europe":                 "Europe,the E.U.,in all of the EU|E and U",
		"flood -car":             "flood and vehicle|flood and car",
	} {
		q, _ := expanded(t, text)
		want, _, _ := strings.Cut(cases, "|")
		require.Equal(t, strings.Split(want, ","), ranked(t, q, strings.Split(strings.Replace(cases, "|", ",", 1), ",")), text)
	}
}

// A shard looks for only such terms among the identifiers of metadata, and the gateway's score counts them all.
func TestASynonymThatIsACodeIsSoughtInMetadata(t *testing.T) {
	q, _ := expanded(t, "homeowners")
	sent := DecodeUnweighed(q.EncodeUnweighed())
	for _, code := range []string{"HO-3", "home@larkmoor.example"} {
		at := sent.find(Parse(code).Terms[0].Term)
		require.GreaterOrEqual(t, at, 0, code)
		require.True(t, sent.Terms[at].MayBeInValues(), code)
	}
}

func TestSynonymsAreBoundedAndNeedNoSamples(t *testing.T) {
	q, added := expanded(t, "many")
	require.Len(t, q.Terms, 1+MaxSynonymTerms)
	require.Equal(t, 20-MaxSynonymTerms, added[0].LeftOut)
	require.Nil(t, q.Sampled())
	require.NotContains(t, q.Weigh(nil), byte(0))

	var filler []string
	for i := range KeptTerms {
		filler = append(filler, fmt.Sprint("x", i))
	}
	q, added = expanded(t, "car tp "+strings.Join(filler, " "))
	require.Equal(t, []Expansion{{"car", []string{"vehicle"}, 1}, {"tp", nil, 1}}, added)
	require.NotEmpty(t, ranked(t, q, []string{"vehicle"}))
	q, _ = expanded(t, strings.Join(filler, " ")+" car")
	require.Empty(t, ranked(t, q, []string{"car", "vehicle"}), "a synonym is cut with its word")
}
