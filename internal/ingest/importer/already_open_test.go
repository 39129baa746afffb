package importer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// In each history a walled file loses text that an unwalled one keeps, and a third file gains it. The wall may stay
// behind only if ana could read the text already, so here the keeper is closed to her in one way or another.
func TestAWallFollowsTextThatItsKeeperDoesNotServeToTheNewReaders(t *testing.T) {
	const giver, keeper, taker = "legal/matter/terms.md", "forms/blank/terms.md", "share/done/part.md"
	text := paragraphs("t", 8)
	inTurn := func(s *site) { s.load("legal"); s.load("forms"); s.load("share") }
	histories := map[string]func(*site){
		"a split that comes an import later": func(s *site) { s.remove(giver); s.write(taker, text[:4]...); inTurn(s) },
		"a clause that comes an import later": func(s *site) {
			s.write(giver, text[1:]...)
			s.write(taker, "own", text[0])
			inTurn(s)
		},
		"a clause from another host": func(s *site) {
			s.write(giver, text[1:]...)
			s.write(taker, "own", text[0])
			s.loadFromOwnHosts("share", "share", "legal")
		},
		"a whole file from another host": func(s *site) {
			s.write(taker, text...)
			s.remove(giver)
			s.loadFromOwnHosts("share", "legal", "share")
		},
	}
	ways := map[string]func(*site){
		"no grant":        func(*site) {},
		"a folder's wall": func(s *site) { s.relate("folder:forms", "viewer", "user:ana"); s.wall("folder:forms/blank") },
	}
	for history, act := range histories {
		for closure, closeKeeper := range ways {
			t.Run(fmt.Sprint(history, ", ", closure), func(t *testing.T) {
				t.Parallel()
				s := openSite(t)
				s.write(giver, text...)
				s.write(keeper, append(paragraphs("t", 8), "blank")...)
				s.load("share", "legal", "forms")
				s.wall("doc:" + giver)
				closeKeeper(s)
				require.False(t, s.isServedToAna(keeper))
				act(s)
				require.Contains(t, s.live(), taker)
				require.False(t, s.isServedToAna(taker))
			})
		}
	}
}
