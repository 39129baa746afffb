package importer_test

import (
	"testing"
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
