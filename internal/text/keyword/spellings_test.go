package keyword

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongQueryKeepsEveryKindOfIdentifier(t *testing.T) {
	var words strings.Builder
	for i := range 2 * MaxTerms {
		fmt.Fprintf(&words, "w%c%c%cq ", 'a'+i%26, 'a'+i/26%26, 'a'+i/676)
	}
	for _, id := range []string{"12(b)", "4.2.1", "HO-3", "ana@larkmoor.example", "A/7", "9:30", "X512"} {
		require.Equal(t, "["+id+"]", marked(words.String()+id, "", id))
	}
}

func TestAnAddressMatchesOnlyItself(t *testing.T) {
	var addresses []string
	for _, mailbox := range []string{"ana", "jo.ana", "mary-ana", "jo_ana", "jo+ana", "d'ana", "ana.jo", "ana+7", "7.ana"} {
		for _, domain := range []string{"larkmoor", "larkmoor.example", "larkmoor.example.org", "larkmoor.example-2.org"} {
			addresses = append(addresses, mailbox+"@"+domain)
		}
	}
	for _, typed := range addresses {
		for _, written := range addresses {
			for _, around := range [][2]string{{"", ""}, {"Write to '", "'."}, {"mailto:", "/2"}, {"bo@x.example/", ":cy@x.example"}} {
				if typed == written {
					requireFound(t, [][2]string{{typed, around[0] + "[" + written + "]" + around[1]}})
				} else {
					requireMissed(t, [][2]string{{typed, around[0] + written + around[1]}})
				}
			}
		}
	}
}

func TestAnIdentifierOfAnyLengthIsFoundInANameOrALink(t *testing.T) {
	for parts := 1; parts <= 20; parts++ {
		code, address := "LKM"+strings.Repeat("-A1", parts), strings.Repeat("jo.", parts)+"ana@larkmoor.example"
		requireMissed(t, [][2]string{{address, "mailto:" + address + "-2"}})
		for id, longer := range map[string]string{code: code + "-2", address: address + "-2.org"} {
			for _, around := range [][2]string{{"", ".pdf"}, {"mailto:", ""}, {"dms/plans/", ".tar.gz/view"}} {
				requireFound(t, [][2]string{{id, around[0] + "[" + id + "]" + around[1]}})
				require.Less(t, scoreOf(id, around[0]+longer+around[1]), scoreOf(id, id+strings.Repeat(" and more", 500)), id)
				if id == address {
					requireMissed(t, [][2]string{{id, around[0] + longer + around[1]}})
				}
			}
		}
	}
}

func TestALongIdentifierIsFoundBeforeWhateverAShortOneIs(t *testing.T) {
	for parts := 1; parts <= 20; parts++ {
		id := "LKM" + strings.Repeat("-A1", parts)
		for _, ending := range []string{".dwg", "(1).pdf", "_signed.pdf", "_signed(2).tar.gz"} {
			requireFound(t, [][2]string{{id, "[" + id + "]" + ending}})
		}
	}
}

func TestASumsTenthsAndAListsItemsAreFound(t *testing.T) {
	requireFound(t, [][2]string{
		{"$1,250.5", "We paid $[1,250.50]."}, {"1250.50", "[1,250.5] or [1.250,50]"}, {"12.5", "£[12.50] or [12.50] €"},
		{`"paid $1,250.5 for"`, "We [paid $1,250.50 for] it"}, {"$12.50", "[12.50]"},
		{"4.1", "(1) € [4.10]"}, {"4.1", "Fee (2025) $ [4.10]"}, {"4.1", "Price [4.10] € (2025)"},
		{"$12.5", "$ 10.25 $ [12.50] $ [12.50]"}, {"17.3", "[17.30] € 1,019.25 €"},
		{"101", "pages [101],102"}, {"103", "pages 101,102,[103]."}, {"101,102", "[101102] [101,102]"},
		{`"pages 101, 102 of"`, "[pages 101,102 of]"},
	})
	requireMissed(t, [][2]string{
		{"5", "$1,250.50"}, {"50", "$1,250.5"}, {"1,250.5", "1,250.05 1,250.55"}, {"1910.1", "1910.10"}, {"4.1", "4.10 $5"},
		{"4.1", "500 € 600 € 4.10 Flood"}, {"4.1", "Clause 4.10 € 500 € 1,000"},
		{"100", "100,000 $100,200 100,200.75 1,100"}, {"101,102", "101 102"},
	})
}

func TestEveryPriceOfARowIsFoundWhateverItsLabel(t *testing.T) {
	for _, label := range []string{"", "Spring", "Q1", "FY25", "Dividend 2025", "Week 7"} {
		requireFound(t, [][2]string{
			{"12.5", label + " $ [12.50] $ [12.50] $ [12.50]"}, {"12.5", "[12.50] € [12.50] € [12.50] € " + label},
		})
	}
	requireFound(t, [][2]string{{"12.5", "Q1 $ [12.50]"}, {"12.5", "[12.50] € [12.50] € 2025"}})
	requireMissed(t, [][2]string{{"4.1", "500.25 € 600.25 € 4.10 Flood"}, {"4.1", "4.10 € 500.25 € 600.25"}, {"4.1", "5€ 4.10 $5"}})
}

func TestAPhraseMayChangeItsReadingAtAnyWord(t *testing.T) {
	// Each is a text, and the ways to type it.
	places := [][]string{
		{"third-\nparty", "third-party", "thirdparty"}, {"insur-\nance", "insurance", "insur ance"}, {"m²", "m", "m2"},
		{"$1,250.50", "1250.5", "1,250.50"}, {"pp. 101,102", "pp 101102", "pp 101, 102"}, {"of", "of"}, {"flood", "flood"},
	}
	random, r := rand.New(rand.NewPCG(1, 2)), NewReader()
	defer r.Close()
	for range 5000 {
		var written, typed []string
		for range 1 + random.IntN(6) {
			place := places[random.IntN(len(places))]
			written, typed = append(written, place[0]), append(typed, place[1+random.IntN(len(place)-1)])
		}
		text, query := "see "+strings.Join(written, " ")+" below", `"`+strings.Join(typed, " ")+`"`
		require.Contains(t, marked(query, "", text), "[", "%q in %q", query, text)
		r.Read("", text)
		require.Subset(t, r.AppendWording(nil).AppendPairs(nil), Parse(query).PhrasePairs(), "%q in %q", query, text)
	}
	requireMissed(t, [][2]string{{`"third insurance"`, "third-\nparty insur-\nance"}, {`"insurance ance"`, "insur-\nance"}})
}

func TestADumpIsOneIdentifier(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), NewReader()
	defer r.Close()
	for _, mark := range strings.Split(":/_.-(", "") {
		for _, size := range []int{15, 16, 1000} {
			bytes := make([]string, size)
			for i := range bytes {
				bytes[i] = fmt.Sprintf("%02x", random.IntN(256))
			}
			dump := strings.Join(bytes, mark)
			r.Read("", dump)
			require.Len(t, r.ofText.occurrences, size+1, dump)
			require.NotEmpty(t, marked(dump, "", dump))
		}
	}
	requireFound(t, [][2]string{
		{"12:30", "[12:30]:45"},
		{"covid-19", "what-a-year-of-[covid-19]-has-done-to-the-price-of-a-roof"},
		{"AB/12/345", "srv/files/claims/open/north/2026/03/01/motor/scans/[AB/12/345]/front"},
		{"2026-03-01", strings.Repeat("2026-01-01/", 20) + "[2026-03-01]"},
	})
}

func TestAShardFusesIdentifiersAsItsGatewayDoes(t *testing.T) {
	q := Parse("flood CLM-2026-004417 12(b)")
	weights := q.Weigh(nil)
	require.InDelta(t, q.Scorer(weights).Fuse(1000, 0.7), DecodeScorer(q.Encode(weights)).Fuse(1000, 0.7), 0)
}
