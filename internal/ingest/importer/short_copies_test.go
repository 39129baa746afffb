package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEditedCopyOfAListOfShortSentencesKeepsItsRetractionAndExpiry(t *testing.T) {
	var list string
	for _, name := range []string{"Abel", "Baker", "Clark", "Dunn", "Evans", "Ford"} {
		list += fmt.Sprintf("Worker %s has cancer.\n", name)
	}
	for name, restrict := range map[string]func(*site) error{
		"whole":  func(s *site) error { return s.Retract("hb/list.md") },
		"chunk":  func(s *site) error { return s.Retract("hb/list.md", 0) },
		"expiry": func(s *site) error { return s.SetExpiry("hb/list.md", new(int64(1))) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.writeText("hb/list.md", list)
			s.load("hb")
			require.NoError(t, restrict(s))
			s.writeText("hb/copy.md", list+"\n"+prose("more"))
			s.load("hb")
			isOpen := func(id string) bool {
				doc := s.live()[id]
				return doc.GetExpiresAt() == nil && strings.Contains(servedText(doc), "cancer")
			}
			require.False(t, isOpen("hb/copy.md"))
			s.requireOnlyAsked(s.nightOf("hb"), isOpen, "hb/copy.md")
		})
	}
}
