package importer_test

import (
	"fmt"
	"testing"
)

func TestARewrittenFormFollowsItsName(t *testing.T) {
	for name, c := range map[string]struct {
		claims              int
		to                  string
		keepsNotes, follows bool
	}{
		"another claim":      {claims: 16, to: "2000"},
		"few claims":         {claims: 15, to: "2000", follows: true},
		"the notes move too": {claims: 16, to: "2000", keepsNotes: true, follows: true},
		"the number stays":   {claims: 16, to: "1000-closed", follows: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			claim := func(id, notes string) {
				s.write("claims/"+id+"/forms/form.md", "form"+id)
				s.write("claims/"+id+"/notes.md", "notes"+notes)
			}
			for i := range c.claims {
				claim(fmt.Sprint(1000+i), fmt.Sprint(1000+i))
			}
			s.load("claims")
			s.relate("doc:claims/1000/forms/form.md", "blocked", "user:ben")
			s.remove("claims/1000")
			if claim(c.to, "new"); c.keepsNotes {
				claim(c.to, "1000")
			}
			form := "claims/" + c.to + "/forms/form.md"
			s.write(form, "rewritten")
			s.load("claims")
			s.requireWalled(form)
			if !c.follows {
				s.requireOnlyAsked(s.nightOf("claims"), s.hasNoRule, form)
			}
		})
	}
}

func TestARewrittenNoteFollowsItsClaimsOwnPicture(t *testing.T) {
	for picture, follows := range map[string]bool{"dent 1000": true, "another dent": false} {
		t.Run(picture, func(t *testing.T) {
			s := newSite(t)
			claim := func(id, picture string) {
				s.write("claims/"+id+"/notes/status.md", "status"+id)
				s.writeText("claims/"+id+"/damage.jpg", picture)
				s.writeText("claims/"+id+"/logo.png", "logo")
			}
			for i := range 16 {
				claim(fmt.Sprint(1000+i), fmt.Sprint("dent ", 1000+i))
			}
			s.load("claims")
			s.relate("doc:claims/1000/notes/status.md", "blocked", "user:ben")
			s.remove("claims/1000")
			claim("C1000", picture)
			s.load("claims")
			s.requireWalled("claims/C1000/notes/status.md")
			if !follows {
				s.requireOnlyAsked(s.nightOf("claims"), s.hasNoRule, "claims/C1000/notes/status.md")
			}
		})
	}
}
