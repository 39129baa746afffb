package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

func accountOf(record *wire.Version, asked ...*wire.Restriction) Account {
	a := Account{Record: record, Provisional: &wire.ProvisionalVersion{}}
	for _, r := range asked {
		a.Provisional.Restrictions = append(a.Provisional.Restrictions, provisional.Passed(r, provisional.Hop{Giver: "doc:old", Taker: "doc:new"}))
	}
	return a
}

func TestARestrictionStaysProvisionalOnlyIfNeitherClusterHasItForGood(t *testing.T) {
	expiring := func(at int64) *wire.Version { return &wire.Version{Number: 1, Expires: &at, ExpirySource: "feed"} }
	marked, page := &wire.Version{Number: 1, MarkPages: 1, RetractedAt: 1}, pageOfMarks([]byte("p"))
	asked, askedText := accountOf(expiring(20), expiryAt(20)), accountOf(marked, retractedText(), page)
	for name, c := range map[string]struct {
		a, b        Account
		provisional int
	}{
		"the other lacks it":            {asked, accountOf(&wire.Version{}), 1},
		"both have asked":               {asked, asked, 1},
		"the other has it for good":     {asked, accountOf(expiring(20)), 0},
		"the other has an earlier date": {asked, accountOf(expiring(10)), 0},
		"the other has a later date":    {asked, accountOf(expiring(30)), 1},
		"the other has no marks":        {askedText, accountOf(&wire.Version{}), 2},
		"the other has marks for good":  {askedText, accountOf(marked), 0},
	} {
		for _, joined := range []*wire.ProvisionalVersion{JoinAccounts(c.a, c.b), JoinAccounts(c.b, c.a)} {
			list := provisional.Restrictions(joined.GetRestrictions())
			require.Len(t, list.Without(provisional.IsPermanent), c.provisional, name)
			if name == "the other has a later date" {
				require.NotNil(t, list.Find(expiryAt(30)), "a release must bring that back")
				require.Equal(t, "feed", joined.ExpirySource)
			}
		}
	}
}
