package ignored

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var now = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

func mayEnd(heading, cell string) bool { return Find([]string{heading}, heading).MayEnd(cell, now) }

func TestADateMayBeAnEndUnderAnyHeading(t *testing.T) {
	dates := []string{
		"2020-01-31", "2020-01-31T10:00:00+01:00", "2020/1/31 10:00", "2020-01", "31.01.2020", "31.1.20", "1/31/2020 5:00 PM", "01/2020", "31-JAN-20",
		"31 January 2020", "31. März 2020", "31 de enero de 2020", "Jan 31, 2020", "January 31st, 2020", "Fri, 31 Jan 2020 10:00:00 GMT",
		"2020年1月31日", "20200131", "20200131100000.0Z", "1580464800", "1580464800000", "1580464800.5", "bis 31.01.2020", "43861", "43861.5",
	}
	for _, cell := range dates {
		for _, heading := range []string{"gültig_bis", "date_fin", "有効期限", "leaving", "x", "", "exp", "grant_end", "address"} {
			require.True(t, mayEnd(heading, cell), "%s: %s", heading, cell)
			require.False(t, Find([]string{heading + NoEnd}, heading).MayEnd(cell, now), "%s: %s", heading, cell)
		}
		for _, heading := range []string{"created_at", "LastModified", "updatedAt", "granted on", "valid_from", "createdat"} {
			require.False(t, mayEnd(heading, cell), "%s: %s", heading, cell)
		}
	}
}

func TestADateInProseMayBeAnEndWhateverTheHeading(t *testing.T) {
	for _, date := range []string{"2020-01-31", "31.01.2020", "31.1.20", "1/31/2020", "31 January 2020", "Jan 31, 2020", "March 2020", "2020年1月31日"} {
		for _, around := range [][2]string{{"contractor, only until ", ""}, {"ends on ", "."}, {"cover (to ", "); ask Bo"}, {strings.Repeat("and so ", 30), " at noon"}} {
			for _, heading := range []string{"note", "approved_by", "ticket_id"} {
				cell := around[0] + date + around[1]
				require.True(t, mayEnd(heading, cell), "%s: %s", heading, cell)
				require.False(t, Find([]string{heading + NoEnd}, heading).MayEnd(cell, now), "%s: %s", heading, cell)
			}
		}
	}
}

func TestAStartThatIsToComeIsNotPassedOver(t *testing.T) {
	require.True(t, mayEnd("valid_from", "2027-02-01"))
	require.True(t, mayEnd("start", "1/2/2028"))
	require.True(t, mayEnd("start", "46419"))
	require.False(t, mayEnd("created_at", "2027-01-09T01:00:00+13:00"))
}

func TestOtherValuesArePassedOver(t *testing.T) {
	for _, cell := range []string{"", "ana", "17", "0.25", "1.2.3", "10.0.0.12", "INC-2020-1234", "1234-5678", "approved by Bo", "ticket 123456", "9999-12-31"} {
		require.False(t, mayEnd("note", cell), cell)
	}
	require.False(t, mayEnd("employee_id", "1580464800"))
	require.False(t, mayEnd("employee_id", "43861"))
	require.False(t, mayEnd("to", "ana1@larkmoor.example"))
}

func TestAPastDatePassesOnlyIfAllOfItsHeadingIsKnown(t *testing.T) {
	for heading, mayEnd := range map[string]bool{
		"inactive_since": true, "no_access_from": true, "removal_approved": true, "deletionTimestamp": true, "gesperrt_since": true,
		"last_valid_timestamp": true, "last_day_timestamp": true, "_fivetran_synced": false,
		"member_since": false, "valid_from": false, "lastModifiedDateTime": false, "etl_loaded_at": false, "whenCreated": false,
	} {
		column := Find([]string{heading}, heading)
		require.Equal(t, mayEnd, column.MayEnd("2020-03-01", now), heading)
		require.Equal(t, mayEnd, column.MayQualify("2020-03-01"), heading)
	}
}
