package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFooterThatLaterFilesHaveTooBringsThemNoWallUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		files int
		lose  func(*site)
	}{
		"deleted":  {5, func(s *site) { s.remove("hb/walled.md") }},
		"reworded": {16, func(s *site) { s.writeWith("hb/walled.md", "") }},
	} {
		t.Run(name, func(t *testing.T) {
			s, others := newSite(t), paragraphs("hb/open", c.files)
			s.writeWith("hb/walled.md", floodClause)
			s.load("hb")
			for _, other := range others {
				s.writeWith(other+".md", floodClause)
			}
			s.load("hb")
			s.relate("doc:hb/walled.md", "blocked", "user:ben")
			c.lose(s)
			s.load("hb")
			for _, other := range others {
				s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, other+".md")
			}
		})
	}
}

// A restricted file with the firm's footer is deleted. Files that arrive later with that footer, which many others serve, are
// neither retracted nor expired, and only a letter gets its wall. A retraction takes only the footer from them.
func TestAFooterDoesNotPassOnTheRestrictionsOfAMissingFile(t *testing.T) {
	for _, ending := range []string{".eml", ".txt"} {
		for name, restrict := range map[string]func(s *site, id string){
			"retracted": func(s *site, id string) { require.NoError(s.t, s.Retract(id)) },
			"in part":   func(s *site, id string) { s.retractWith(id, "addressee") },
			"expired":   func(s *site, id string) { require.NoError(s.t, s.SetExpiry(id, new(int64(1)))) },
			"walled":    func(s *site, id string) { s.wall("doc:" + id) },
		} {
			t.Run(name+ending, func(t *testing.T) {
				t.Parallel()
				s, isRetracted := openSite(t), name == "retracted" || name == "in part"
				write := func(name, text string) string {
					s.mail("share/"+name+ending, "Claim", "", text+"\n\n"+mailFooter)
					return "share/" + name + ending
				}
				requireOpen := func(id string) {
					require.Contains(t, s.shown(id), "Estimate")
					require.Equal(t, !isRetracted, strings.Contains(s.shown(id), "addressee"))
					require.Nil(t, s.live()[id].GetExpiresAt())
				}
				for i := range 5 {
					write(fmt.Sprint("flat/", i), estimate(i))
				}
				gone := write("flat/diagnosis", arson)
				s.load("share")
				restrict(s, gone)
				s.remove(gone)
				if ending == ".eml" {
					tonight := write("other/tonight", estimate(10))
					require.Equal(t, isRetracted, s.load("share").Questions > 0)
					requireOpen(tonight)
				}
				s.load("share")

				elsewhere, beside := write("other/later", estimate(11)), write("flat/later", estimate(12))
				s.load("share")
				requireOpen(elsewhere)
				requireOpen(beside)
				require.Equal(t, name != "walled" || ending == ".eml", s.isServedToAna(elsewhere))
				require.Equal(t, name != "walled" || ending == ".eml", s.isServedToAna(beside))

				again := write("other/again", arson+" That is all.")
				s.load("share")
				require.False(t, name != "in part" && s.isServedToAna(again) && s.live()[again].GetExpiresAt() == nil && strings.Contains(s.shown(again), "arson"))
			})
		}
	}
}

// A letter from a form is retracted and deleted. Some nights later the next one is served with only its own paragraphs.
func TestALaterLetterLacksTheFormOfARetractedOneUntilOneRelease(t *testing.T) {
	s := openSite(t)
	for i := 1; i <= 12; i++ {
		s.offer(fmt.Sprintf("share/offers/offer-%d.md", i))
	}
	s.night()
	require.NoError(t, s.Retract("share/offers/offer-5.md"))
	s.remove("share/offers/offer-5.md")
	for range 3 {
		s.night()
	}
	const next = "share/offers/offer-13.md"
	s.offer(next)
	s.night()
	require.NotContains(t, servedText(s.live()[next]), "form")
	require.Contains(t, s.shown(next), prose(next+"-sum"))
	require.NotEmpty(t, s.giversOf("doc:"+next))
	s.requireOnlyAsked(s.night, func(id string) bool {
		return s.isServedToAna(id) && strings.Count(servedText(s.live()[id]), "form") == 8
	}, next)
}
