package metadata

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func parseJSON(t *testing.T, where string) (Where, error) {
	req := &picketv1.SearchRequest{}
	require.NoError(t, protojson.Unmarshal([]byte(`{"where": {"k": `+where+`}}`), req))
	return Parse(nil, req.Where)
}

// randomNumber draws from few digits, so that many numbers are equal or differ only in their last place.
func randomNumber(r *rand.Rand) string {
	digits := func(most int) string {
		return strings.Repeat([]string{"0", "9"}[r.IntN(2)], r.IntN(2)*r.IntN(most)) + fmt.Sprint(r.IntN(3))
	}
	text := []string{"", "-", "+"}[r.IntN(3)] + digits(21)
	if r.IntN(2) == 0 {
		text += "." + digits(12)
	}
	if r.IntN(3) == 0 {
		text += fmt.Sprint("e", r.IntN(7)-3)
	}
	return text
}

func TestNumbersAreOrderedExactly(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 50_000 {
		a, b := randomNumber(r), randomNumber(r)
		exactA, _ := new(big.Rat).SetString(a)
		exactB, _ := new(big.Rat).SetString(b)
		x, y := ValueOf([]byte(a)), ValueOf([]byte(b))
		require.Equal(t, exactA.Cmp(exactB), x.spelt(0).Compare(y.spelt(0)), "%s and %s", a, b)
		require.Equal(t, a == b, x == y)
	}
}

func TestConditions(t *testing.T) {
	values := []string{
		"7", "007", "7.0", " 7 ", "-0.1", "0", "0.1", "1e3", "9007199254740992", "9007199254740993",
		"2026-02-28", "2026-03-01", "2026/3/1", "1 Mar 2026", "01.03.2026", "2026-03-01T23:59:59.999999999Z",
		"2026-03-01 12:00", "2026-03-01T00:30:00+01:00", "2026-03-01T23:30:00-01:00",
		"true", "", "seven", "1,200", "01/03/2026", "2026-02-30", "0x10", "NaN", "1" + strings.Repeat("1", MaxDigits),
	}
	firstOfMarch := []string{
		"2026-03-01", "2026/3/1", "1 Mar 2026", "01.03.2026", "2026-03-01T23:59:59.999999999Z", "2026-03-01 12:00",
	}
	for where, want := range map[string][]string{
		`{"eq": "7"}`:                                {"7"},
		`{"eq": 7}`:                                  {"7", "007", "7.0", " 7 "},
		`{"eq": true}`:                               {"true"},
		`{"one_of": ["007", 7, 7, ""]}`:              {"7", "007", "7.0", " 7 ", ""},
		`{"gt": -0.1, "lte": 0.1}`:                   {"0", "0.1"},
		`{"lt": "0"}`:                                {"-0.1"},
		`{"gte": 7, "not": {"eq": 7}}`:               {"1e3", "9007199254740992", "9007199254740993"},
		`{"gt": "9007199254740992"}`:                 {"9007199254740993"},
		`{"lt": "2026-03-01"}`:                       {"2026-02-28", "2026-03-01T00:30:00+01:00"},
		`{"gt": "2026-03-01"}`:                       {"2026-03-01T23:30:00-01:00"},
		`{"gte": "2026-03-01", "lte": "2026-03-01"}`: firstOfMarch,
		`{"gte": "2026-03-01T07:00:00-05:00", "lt": "2026-03-01T23:59:59.999999999Z"}`: {"2026-03-01 12:00"},
		`{"eq": "2026-03-01"}`: firstOfMarch,
		`{"one_of": ["2026-03-01T00:00:00Z", "2026-03-01 12:00", "1 March 2026"]}`: firstOfMarch,
		`{"eq": "2026-03-01T13:00:00+01:00"}`:                                      {"2026-03-01 12:00"},
		`{"lt": "2026-03-02", "not": {"eq": "2026-03-01"}}`:                        {"2026-02-28", "2026-03-01T00:30:00+01:00"},
		`{"exists": true}`:  values,
		`{"exists": false}`: {},
	} {
		w, err := parseJSON(t, where)
		require.NoError(t, err, where)
		got := slices.DeleteFunc(
			slices.Clone(values),
			func(v string) bool { return !w.Matches(map[string]string{"k": v}, nil) },
		)
		require.Equal(t, want, got, where)
	}
}

func TestListsAndMissingKeys(t *testing.T) {
	lists := []Lists{nil, {"k": List()}, {"k": List("1", "9")}, {"k": List("5", "x")}}
	for where, want := range map[string][]bool{
		`{"gt": 1, "lt": 9}`:          {false, false, false, true},
		`{"not": {"eq": "x"}}`:        {true, true, true, false},
		`{"exists": false}`:           {true, true, false, false},
		`{"not": {"exists": false}}`:  {false, false, true, true},
		`{"gt": 0, "not": {"eq": 9}}`: {false, false, false, true},
	} {
		w, err := parseJSON(t, where)
		require.NoError(t, err)
		for i, l := range lists {
			require.Equal(t, want[i], w.Matches(nil, l), "%s of %v", where, l)
		}
	}
}

func TestAMistypedConditionIsAnError(t *testing.T) {
	for where, cause := range map[string]string{
		`{}`:                               "is empty",
		`{"not": {}}`:                      "not: the condition is empty",
		`{"not": {"not": {"eq": 1}}}`:      "inside not",
		`{"eq": null}`:                     "null is not",
		`{"eq": [1]}`:                      "a list is not",
		`{"one_of": [{}]}`:                 "an object is not",
		`{"one_of": [], "not": {"eq": 1}}`: "one_of is empty",
		`{"eq": 1, "gt": 0}`:               "only one of",
		`{"gt": 1, "gte": 0}`:              "one of gt and gte",
		`{"gt": 5, "lte": 5}`:              "range is empty",
		`{"gt": "2026-03-01", "lte": "2026-03-01"}`:               "range is empty",
		`{"gt": 1, "lt": "2026-03-01"}`:                           "the other a date",
		`{"gt": "01/03/2026"}`:                                    `gt: "01/03/2026" is not a number`,
		`{"lte": "2026-02-30"}`:                                   "is not a number",
		`{"lt": true}`:                                            "is not a number",
		`{"eq": 9007199254740993}`:                                "put numbers in quotes",
		`{"one_of": [` + strings.Repeat("1,", MaxChoices) + `1]}`: "the limit is 1000",
	} {
		_, err := parseJSON(t, where)
		require.ErrorContains(t, err, cause, where)
	}
}

func FuzzAValueLiesInTheRangeOfItself(f *testing.F) {
	for _, text := range []string{"-1e-7999", ".5", "0000-01-01", "9999-12-31T23:59:59-23:00", "1 May 2026", "12345678"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		w, err := Parse(nil, map[string]*picketv1.Condition{"k": {Gte: Operand(text), Lte: Operand(text)}})
		if text == strings.TrimSpace(text) {
			require.Equal(t, ValueOf([]byte(text)).Ordered(), err == nil)
		}
		require.True(t, err != nil || w.Matches(map[string]string{"k": text}, nil))
	})
}
