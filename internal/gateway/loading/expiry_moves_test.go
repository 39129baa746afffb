package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestADateOnAnOldIDFollowsOnlyTheChunksThatMoved(t *testing.T) {
	for _, plain := range []bool{true, false} {
		for text, want := range map[string]int{flood: 2020, fire: never} {
			f := newFeed(t)
			if plain {
				f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("old", flood)}})
			} else {
				f.load(document("old", flood))
			}
			f.load(renamed("old", document("new", flood)))
			doc := expiring("old", 2020, text)
			doc.Title = "Expired"
			f.send(loadOf("retention", doc))
			require.Equal(t, want, f.year("new"), "plain %v: %s", plain, text)
		}
	}
}

func TestADatePassesANewcomerOnItsWay(t *testing.T) {
	f := newFeed(t)
	f.load(document("a", flood))
	f.load(renamed("a", document("b", flood)))
	f.load(renamed("b", document("c", flood)))
	f.load(document("b", fire))
	f.send(loadOf("retention", expiring("a", 2020, flood)))
	require.Equal(t, never, f.year("b"))
	require.Equal(t, 2020, f.year("c"))
}

func TestADatedCorrectionThatNeverMovedNeedsNoShard(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("a", 2030, flood))
	f.IndexDown = true
	f.load(expiring("a", 2029, fire))
	require.Equal(t, 2029, f.year("a"))
}
