package permissions_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

const month = 31 * 24 * time.Hour

// drops are the ways in which a feed may do without a row that a person has closed.
var drops = []struct {
	row, byHand, drop string
	// isSaidOnce says that the feed needn't repeat it.
	isSaidOnce bool
}{
	{"group:g,member,user:a", "-group:g,member,user:a", "-group:g,member,user:a", true},
	{"group:g,member,user:a", "-group:g,member,user:a", "lack group:g,member,user:a", false},
	{"doc:d,viewer,user:a", "-doc:d,viewer,user:a", "-doc:d,viewer,user:a", true},
	{"doc:d,parent,folder:f", "-doc:d,parent,folder:f", "-doc:d,parent,folder:f", true},
	{"user:a,level,3", "user:a,level,0", "user:a,level,0", false},
	{"user:a,level,3", "user:a,level,1", "user:a,level,1", false},
	{"user:a,level,3", "user:a,level,2", "user:a,level,1", false},
	{"user:a,level,3", "user:a,level,1", "lack user:a,level,3", false},
}

func (f fixture) drop(how string) {
	if row, isMissing := strings.CutPrefix(how, "lack "); isMissing {
		f.lack(row)
	} else {
		f.feed(how)
	}
}

// A person closes a row. The feed drops it, in one of its ways, and asks for it again.
func TestAFeedAgreesToARevocationOnlyAfterThirtyDays(t *testing.T) {
	for _, c := range drops {
		for nights, isGranted := range map[string]bool{
			"drop ask":                 false,
			"drop drop ask":            false,
			"month drop ask":           false,
			"drop ask month drop ask":  false,
			"drop month drop ask":      true,
			"drop drop month drop ask": true,
			"drop month ask":           c.isSaidOnce,
			"drop month revoke ask":    false,
		} {
			t.Run(fmt.Sprint(c.byHand, " ", c.drop, ": ", nights), func(t *testing.T) {
				f := newFixture(t)
				f.feed(c.row)
				f.write(&request{}, c.byHand)
				for night := range strings.FieldsSeq(nights) {
					switch night {
					case "drop":
						f.drop(c.drop)
					case "ask":
						f.feed(c.row)
					case "revoke":
						f.write(&request{AllowUnknown: true}, c.byHand)
					case "month":
						f.Ahead += month
					}
				}
				if !isGranted {
					require.NotContains(t, f.rows(), c.row)
					f.write(&request{Source: "hr", Lift: true, AllowUnknown: true}, c.row)
				}
				require.Contains(t, f.rows(), c.row, "it is granted, or listed")
			})
		}
	}
}

func TestARemovalAgreesAtOnceIfCompleteOrUnderTheLastProtocol(t *testing.T) {
	const row = "group:g,member,user:a"
	for _, isComplete := range []bool{true, false} {
		f := newFixture(t)
		if !isComplete {
			f.Protocol = wire.RulesProtocol
		}
		f.feed(row)
		f.write(&request{}, "-"+row)
		f.write(&request{Source: "hr", Complete: isComplete}, "-"+row)
		f.feed(row)
		require.Contains(t, f.rows(), row)
	}
}

func TestAFeedThatNeverHadARevokedRowGainsNothingByRemovingIt(t *testing.T) {
	const row = "group:g,member,user:a"
	f := newFixture(t)
	f.write(&request{}, row)
	f.write(&request{}, "-"+row)
	f.feed("-" + row)
	f.feed(row)
	require.NotContains(t, f.rows(), row)
}

func TestAFeedGivesBackTheClearanceThatAPersonLeft(t *testing.T) {
	f := newFixture(t)
	f.feed("user:a,level,3")
	f.write(&request{}, "user:a,level,2")
	f.feed("user:a,level,0")
	require.Empty(t, f.write(&request{Source: "hr"}, "user:a,level,2").Held)
	require.Equal(t, []string{"user:a,level,2"}, f.rows())
}

// A person revokes a leaver, whom the feed asks for once more and then drops.
func TestADroppedRowIsNeitherOfferedNorTheFeeds(t *testing.T) {
	const row = "group:g,member,user:a"
	for _, inDoubt := range []bool{false, true} {
		f := newFixture(t)
		f.feed(row)
		f.write(&request{}, "-"+row)
		f.feed(row)
		lack := action{row: f.state().Wishes[0].Rule, verb: "lacks", by: "hr", inDoubt: inDoubt, mayLift: true}
		require.NoError(t, f.act(lack))
		f.write(&request{Source: "hr", Lift: true}, row)
		require.Empty(t, f.rows(), "nobody asks for the row")

		f.write(&request{}, row)
		require.NoError(t, f.act(lack))
		require.Equal(t, []string{row}, f.rows(), "the grant is the person's")
	}
}
