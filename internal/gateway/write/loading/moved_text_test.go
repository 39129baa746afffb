package loading_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAPutThatItsSourceVersionKeepsOutForwardsNoDate(t *testing.T) {
	f := newFeed(t)
	doc := document("old", flood)
	doc.SourceVersion = new(uint64(2))
	f.load(doc)
	f.load(renamed("old", expiring("new", 2040, flood)))
	doc = expiring("old", 2020, flood)
	doc.SourceVersion = new(uint64(1))
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
	require.Equal(t, 2040, f.year("new"))
}

func TestAnOldIDThatANewcomerTookFirstForwardsADateOnceItsTextIsBack(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood))
	f.load(document("old", fire))
	f.load(renamed("old", document("new", flood)))
	f.load(document("new", flood, theft))
	f.send(loadOf("retention", expiring("old", 2030, flood)))
	require.Equal(t, 2030, f.year("new"))
}

func TestOnlyAnEarlierDateOnALapsedIDOverridesItsSourcesWordOnTheRenewal(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("old", 2020, flood))
	for night, year := range []int{2020, 2020, 2020, 2019} {
		old := expiring("old", year, flood)
		old.Title = fmt.Sprint("Lapsed ", night/2)
		f.send(loadOf("feed", old, renamed("old", expiring("new", 2035, flood))))
		require.Equal(t, year == 2020, f.year("new") == 2035, night)
	}
}

func TestAnEditTakesFromAnOldIDOnlyWhatIsNew(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood))
	require.NoError(t, f.Retract("old"))
	require.NoError(t, f.SetExpiry("old", new(inYear(2020).AsTime().UnixMicro())))
	req := loadOf("feed", renamed("old", document("new", fire)))
	_, req.Load.ReinstateThrough = f.now()
	f.send(req)
	require.NoError(t, f.SetExpiry("new", nil))
	for _, text := range []string{theft, fire} {
		f.load(renamed("old", document("new", text)))
		require.False(t, f.stored("new").Retracted)
		require.Equal(t, never, f.year("new"))
	}
	req = loadOf("feed", reusing(2025, keeping(document("old", theft))))
	_, req.Load.ReinstateThrough = f.now()
	f.send(req)
	f.load(reusing(2026, renamed("old", document("new", fire, theft))))
	require.Equal(t, 2020, f.year("new"), "the old id has given more text")
}

func TestAnExpiryOfAnOldIDThatChangesNothingOvertakesALatePostponement(t *testing.T) {
	f, past := newFeed(t), new(inYear(2020).AsTime().UnixMicro())
	f.load(document("old", flood))
	f.load(renamed("old", document("new", flood)))
	require.NoError(t, f.SetExpiry("old", past))
	basis, _ := f.now()
	require.NoError(t, f.SetExpiry("old", past))
	f.Basis = basis
	require.Error(t, f.SetExpiry("new", nil))
	require.Equal(t, 2020, f.year("new"))
}
