package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/dates"
)

func TestATimeOfDayNeedsAZone(t *testing.T) {
	for _, spelling := range []string{
		"2030-12-31 17:00", "2030-12-31T17:00:00", "31.12.2030 00:00", "12/31/2030 5:00 PM",
	} {
		_, err := readAll(JSONLines(write(t, t.TempDir(), "d.jsonl", `{"id": "a", "expires_at": "`+spelling+`"}`), Options{}))
		require.ErrorContains(t, err, "d.jsonl:1: expires_at 2030-12-31")
		require.ErrorContains(t, err, "--zone")
	}
	for _, c := range []struct{ zone, spelling, want, refusal string }{
		{zone: "Europe/Berlin", spelling: "2030-12-31 17:00", want: "2030-12-31T16:00:00Z"},
		{zone: "Europe/Berlin", spelling: "2030-07-01 17:00", want: "2030-07-01T15:00:00Z"},
		{zone: "Europe/Berlin", spelling: "2030-12-31", want: "2030-12-30T23:00:00Z"},
		{zone: "Europe/Berlin", spelling: "2030-12-31 17:00 UTC", want: "2030-12-31T17:00:00Z"},
		{zone: "Europe/Berlin", spelling: "2030-12-31 17:00-05:00", want: "2030-12-31T22:00:00Z"},
		{zone: "Europe/Berlin", spelling: "2030-03-31 03:00", want: "2030-03-31T01:00:00Z"},
		{zone: "Europe/Berlin", spelling: "2030-03-31 02:30", refusal: "doesn't exist"},
		{zone: "Europe/Berlin", spelling: "2030-10-27 02:30", refusal: "02:30:00+02:00 or 2030-10-27T02:30:00+01:00"},
		{zone: "America/Sao_Paulo", spelling: "2018-11-04", want: "2018-11-04T03:00:00Z"},
		{zone: "+05:30", spelling: "2030-12-31 17:00", want: "2030-12-31T11:30:00Z"},
	} {
		zone, err := dates.ParseZone(c.zone)
		require.NoError(t, err)
		at, err := dates.Parse(c.spelling, zone)
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, c.want, at.UTC().Format(time.RFC3339), c)
	}
	for _, name := range []string{"", "Berlin"} {
		_, err := dates.ParseZone(name)
		require.ErrorContains(t, err, "Europe/Berlin")
	}
}

func TestAnINT96ThatHasAZoneIsNotShiftedByTheOperators(t *testing.T) {
	newYork, err := dates.ParseZone("America/New_York")
	require.NoError(t, err)
	for _, zone := range []*time.Location{nil, newYork} {
		items, err := readAll(Parquet("testdata/zoned-int96.parquet", Options{Zone: zone}))
		require.NoError(t, err)
		require.EqualValues(t, 1893499200, items[0].GetExpiresAt().GetSeconds())
	}
}
