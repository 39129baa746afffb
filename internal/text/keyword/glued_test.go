package keyword

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASumIsFoundAfterItsCodeAndADateBeforeItsTime(t *testing.T) {
	for _, written := range []string{"1250", "1,250", "1,250.00", "1'250", "1.250,00"} {
		requireFound(t, [][2]string{
			{"1250", "We paid GBP[" + written + "] for it"}, {"$1,250", "(EUR[" + written + "])"},
			{`"paid GBP 1,250 for"`, "We [paid GBP" + written + " for] it"},
		})
		q, r := Parse("1250"), NewReader()
		NewSkimmer(q).Read(r, "", "We have paid GBP"+written+" for the roof of the house, as was agreed")
		require.True(t, r.Has(q.Terms[0].Term), written)
		r.Close()
	}
	requireFound(t, [][2]string{
		{"1250.75", "USD[1,250.75] or EUR[1.250,75]"}, {"GBP1250", "[GBP1250]"},
		{"2026-03-14", "[2026-03-14]T09:30:00Z"}, {"2026-03-14", "at [2026-03-14]T09:30:00.120-05:00."},
		{"2026-03-14T09:30:00Z", "[2026-03-14T09:30:00Z]"}, {`"2026-03-14 09:30"`, "[2026-03-14T09:30]"},
	})
	requireMissed(t, [][2]string{
		{"1250", "CLM1250 GBP1250X GBP11,250 GBP1,250,000"}, {"2026-03-14", "2026-03-15T14:00 2026-03-14TX09"},
		{"2026-03-14T09:30:00Z", "2026-03-14T10:30:00Z"},
	})
}

func TestAnIdentifierThatStartsLikeASumStaysWhole(t *testing.T) {
	requireMissed(t, [][2]string{
		{"2026-0041", "SAR2026-0041"}, {"2026-0041", "SAR2026\u20110041"}, {"2026/41", "SAR2026/41"}, {"1250-B", "CAD1250-B"},
		{"1250", "INV-USD1250-7"}, {"1250", "INV-USD1250, paid"}, {"100@larkmoor.example", "USD100@larkmoor.example"},
		{"1.4.2", "CAD1.4.2"},
	})
	requireFound(t, [][2]string{
		{"100", "USD[100]-USD200"}, {"200", "USD100-USD[200]"}, {"950", "GBP[950]/month."}, {"950", "Total:GBP[950]."},
		{"12.75", "USD[12.75]"}, {"SAR2026-0041", "[SAR2026-0041]"},
	})
}

func TestAQuerysSumInGroupsIsTakenFromItsCode(t *testing.T) {
	for _, sum := range []string{"1,250", "1,250.75", "1'250", "1.250,75", "125,000,000"} {
		for _, text := range []string{"We paid GBP" + sum + " for it", "We paid GBP " + sum + " for it", "£" + sum, "250 or 1"} {
			for _, quote := range []string{"", `"`} {
				require.Equal(t, marked(quote+"GBP "+sum+quote, "", text), marked(quote+"GBP"+sum+quote, "", text), text)
			}
		}
	}
	for _, text := range []string{
		"GBP1,250", "GBP1,250.00", "EUR1.250", "EUR1.250,00", "USD1,000-USD2,000", "INV-USD1,250-7", "GBP1,250/month", "CAD1.250.3",
		"SAR101,102", "SAR2026,104", "INR1,25,000", "GBP1,250k", "CHF1 250", "CHF1\u00a0250", "USD1.250@larkmoor.example",
	} {
		require.NotEmpty(t, marked(text, "", "See "+text+" here"), text)
		require.NotEmpty(t, marked(`"see `+text+` here"`, "", "See "+text+" here"), text)
	}
	requireMissed(t, [][2]string{{"SAR2026", "SAR of 2026"}, {"SAR2026-0041", "SAR 2026"}, {"CAD100", "CAD 7 or 100"}})
}

func TestASumInGroupsIsFoundWhateverTheCaseOfItsCode(t *testing.T) {
	sums := []string{"EUR1,250", "Eur1,250", "eur1,250"}
	for _, query := range sums {
		for _, text := range sums {
			require.NotEmpty(t, marked(query, "", "We paid "+text+" for it"), "%s in %s", query, text)
			require.NotEmpty(t, marked(`"paid `+query+` for"`, "", "We paid "+text+" for it"), "%s in %s", query, text)
		}
	}
}

func TestWordsThatRunTogetherAreFoundApart(t *testing.T) {
	r := NewReader()
	defer r.Close()
	for pair, want := range map[[2]string]bool{
		{"RefCLM-2026-031177", "CLM-2026-031177"}: true, {"Policy55443322", "55443322"}: true, {"InvoiceHP/778812", "HP/778812"}: true,
		{"Email.ines@harbour.example", "ines@harbour.example"}: true, {"U.S.", "US"}: true, {"UK", "U.K."}: true, {"E.U.", "EU rules"}: true,
		{"ReefCLM-2026-031177", "CLM-2026-031177"}: false, {"jo.ines@harbour.example", "ines@harbour.example"}: false, {"us", "U.S."}: false,
	} {
		r.Read("", "See "+pair[0]+" for the cargo.")
		q := Parse(pair[1])
		_, matches := q.Scorer(q.Weigh(nil)).Score(r)
		require.Equal(t, want, matches, pair)
	}
}
