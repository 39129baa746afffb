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
