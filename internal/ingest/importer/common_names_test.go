package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func (s *site) registerSize() (size int) {
	for page := 0; ; page++ {
		resp, err := s.ListRoots(s.t.Context(), &picketv1.ListRootsRequest{Source: fmt.Sprint("textless/", page)})
		require.NoError(s.t, err)
		if size += len(resp.GetHistory()); len(resp.GetHistory()) == 0 {
			return size
		}
	}
}

// The twin knows that no claim has anything from another, so a wall outside its claim's folder must be a question.
func TestClaimsWithTheSameNamesAndFormsShareNoWallsUnasked(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random, next := newSite(t), rand.New(rand.NewPCG(seed, 0)), 1000
			var claims []string
			isScanned := map[string]bool{}
			open := func(scanned bool) {
				next++
				claim := fmt.Sprint("hb/", next)
				for _, number := range []int{1, 2 + random.IntN(8)} {
					ext := []string{"jpg", "jpeg", "JPG"}[random.IntN(3)]
					s.writeText(fmt.Sprintf("%s/photos/IMG_%04d.%s", claim, number, ext), fmt.Sprint(claim, number))
				}
				isScanned[claim] = scanned
				if s.scan(claim+"/forms/form.html", claim); !scanned {
					s.ocr(claim+"/forms/form.html", fmt.Sprint("form", next))
				}
				s.writeText(claim+"/forms/form.doc", "blank")
				s.write(claim+"/notes.md", fmt.Sprint("notes", next))
				s.relate("folder:"+claim, "blocked", fmt.Sprint("user:", next))
				claims = append(claims, claim)
			}
			for len(claims) < 20 {
				for range 1 + random.IntN(2+int(seed*seed)) {
					open(next%3 != 0)
				}
				s.loadBesideScans("hb")
			}
			for night := range 6 {
				// Two files with text are compared by other rules, so no typed form comes on a night when one goes.
				typedCome := night%2 == 0
				for range 3 {
					switch i, kind := random.IntN(8), random.IntN(3); {
					case typedCome && (kind == 1 || !isScanned[claims[i][:7]]):
						s.move(claims[i], claims[i]+"x")
						claims[i] += "x"
					case kind == 0:
						s.remove(claims[i])
						claims = slices.Delete(claims, i, i+1)
					default:
						s.scan(claims[i]+"/forms/form.html", fmt.Sprint(claims[i], night))
					}
					open(!typedCome || next%3 == 0)
				}
				s.loadBesideScans("hb")
			}
			rows := s.rows()
			for _, row := range rows {
				if object, claim, isWall := strings.Cut(row, ",blocked,user:"); isWall && !strings.Contains(object, ":hb/"+claim) {
					s.requireListed(row)
				}
			}
			for _, claim := range claims {
				require.Contains(t, rows, "folder:"+claim+",blocked,user:"+claim[3:7])
			}
			require.Less(t, s.registerSize(), 1000*(next-1000))
		})
	}
}

func TestAPictureKeepsTheWallOfTheFolderThatItLeaves(t *testing.T) {
	for name, c := range map[string]struct{ steps, walled string }{
		"moved, then converted":      {"hr/x.tif>pub/x.tif ; -pub/x.tif +pub/x.md", "doc:hb/pub/x.md"},
		"converted as it moves":      {"-hr/x.tif +pub/x.md", "doc:hb/pub/x.md"},
		"converted, then deleted":    {"+pub/x.md ; pub/x.md>pub/y.md ; -hr/x.tif", "doc:hb/pub/y.md"},
		"converted twice":            {"+tmp/x.png ; tmp/x.png>tmp/y.png ; +pub/y.md ; -tmp/y.png ; -hr/x.tif", "doc:hb/pub/y.md"},
		"from a folder without text": {"-hr/old/w.doc +pub/w.md", "doc:hb/pub/w.md"},
		"with such a folder":         {"hr/old>pub/old", "folder:hb/pub/old"},
		"common name, moved":         {"hr/7/in/scan.tif>pub/scan.tif ; -pub/scan.tif +pub/scan.md", "doc:hb/pub/scan.md"},
		"common name, rare path":     {"+pub/7/in/scan.md ; -hr/7/in/scan.tif", "doc:hb/pub/7/in/scan.md"},
		"common bytes":               {"hr/7/form.doc>pub/form.doc -hr/7 ; -pub/form.doc +pub/form.md", "doc:hb/pub/form.md"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			for i := range 20 {
				s.writeText(fmt.Sprintf("hb/hr/%d/in/scan.tif", i), fmt.Sprint(i))
				s.writeText(fmt.Sprintf("hb/hr/%d/form.doc", i), "blank")
			}
			s.relate("folder:hb/hr", "blocked", "user:ben")
			s.takeSteps("+hr/memo.md +pub/index.md +hr/x.tif +hr/old/w.doc +hr/old/v.doc ; " + c.steps + " ;")
			require.Contains(t, s.restrictionsOf(c.walled), c.walled+",blocked,user:ben")
			require.Empty(t, slices.Concat(s.restrictionsOf("folder:hb/pub"), s.restrictionsOf("doc:hb/pub/index.md")))
		})
	}
}

func TestACommonNameTellsWithinItsOwnClaim(t *testing.T) {
	for name, c := range map[string]struct{ steps, walled string }{
		"at once":          {"-a/3/in/x.tif +a/3/text/in/x.md +a/4/in/x.md", "a/3/text/in/x.md"},
		"converted first":  {"+a/3/text/x.md +a/4/text/x.md ; ; -a/3/in/x.tif", "a/3/text/x.md"},
		"deleted first":    {"-a/3/in/x.tif ; +a/3/x.md +a/4/x.md", "a/3/x.md"},
		"changed on a way": {"-a/3/in/x.tif +a/3/done/x.tif ; -a/3/done/x.tif +a/3/done/x.md", "a/3/done/x.md"},
		"beside another":   {"+a/3/out/x.tif ; -a/3/in/x.tif +a/3/text/in/x.md +a/3/text/out/x.md", "a/3/text/in/x.md"},
		"scanned again":    {"+a/3/out/x.md ; +a/3/in/x.tif", ""},
		"again, then gone": {"+a/3/text/x.md ; +a/3/in/x.tif ; ; -a/3/in/x.tif", "a/3/text/x.md"},
		"again, in place":  {"+a/3/text/x.md ; +a/3/in/x.tif ; -a/3/in/x.tif +a/3/in/x.md ; -a/3/in/x.md", "a/3/text/x.md"},
		"again and again":  {"+a/3/out/x.md ; +a/3/in/x.tif ; +a/3/in/x.tif ; +a/3/in/x.tif", ""},
		"overwritten":      {"+a/3/text/x.md +a/3/in/x.tif", "a/3/text/x.md"},
		"with its folder":  {"+a/3/text/in/x.md ; +a/3/in/x.tif", "a/3/text/in/x.md"},
		"in place":         {"+a/3/out/x.md ; -a/3/in/x.tif +a/3/in/x.md", "a/3/in/x.md"},
		"in place, first":  {"+a/3/out/x.md ; +a/3/in/x.md ; -a/3/in/x.tif", "a/3/in/x.md"},
		"a thumbnail":      {"+a/3/text/x.md ; -a/3/in/x.tif +a/3/in/x.png", "a/3/text/x.md"},
		"the next claim":   {"-a/3 +a/4/in/x.md", ""},
		"a template":       {"-in/x.tif +a/4/in/x.md", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			for i := range 20 {
				s.writeText(fmt.Sprintf("hb/b/%d/in/x.tif", 100+i), fmt.Sprint(i))
			}
			s.relate("doc:hb/a/3/in/x.tif", "blocked", "user:ben")
			s.relate("doc:hb/in/x.tif", "blocked", "user:ben")
			s.takeSteps("+index.md +in/x.tif +a/3/note.md +a/3/in/x.tif ; " + c.steps + " ;")
			others := slices.DeleteFunc(slices.Sorted(maps.Keys(s.live())), func(id string) bool { return id == "hb/"+c.walled })
			s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, others...)
			if c.walled != "" {
				s.requireWalled("hb/" + c.walled)
			}
		})
	}
}

func TestEntriesThatOutgrowTheirPageKeepTheirHeirs(t *testing.T) {
	s, long := newSite(t), "hb/"+strings.Repeat(strings.Repeat("&", 100)+"/", 2) // JSON has six bytes for each
	s.write("hb/index.md", "index")
	for i := range 250 {
		s.writeText(fmt.Sprintf("hb/%d.tif", i), fmt.Sprint(i))
	}
	s.load("hb")
	for night := range 2 {
		for i := range 500 {
			s.writeText(fmt.Sprintf("%s%d-%d.tif", long, i, night), fmt.Sprint(i%250))
		}
		s.load("hb")
	}
	for _, name := range []string{"0", "99"} {
		s.relate("doc:hb/"+name+".tif", "blocked", "user:ben")
		s.remove("hb/" + name + ".tif")
		s.load("hb")
		s.requireWalled(long+name+"-0.tif", long+name+"-1.tif")
	}
}

func TestASecondConversionIsKnownByTheWordsOfTheFirst(t *testing.T) {
	s := newSite(t)
	for i := range 20 {
		s.writeText(fmt.Sprintf("hb/%d/in/x.tif", i), fmt.Sprint(i))
	}
	read := func(id string, misread int) {
		var text strings.Builder
		for i := range 120 {
			if fmt.Fprint(&text, " word", i); i%20 == misread {
				text.WriteString("l")
			}
		}
		s.writeText(id, text.String())
	}
	s.relate("doc:hb/3/in/x.tif", "blocked", "user:ben")
	s.takeSteps("+index.md ; +3/out/x.md")
	read("hb/3/text/x.md", 3)
	s.takeSteps("; -3/in/x.tif")
	read("hb/3/in/x.md", 11)
	s.load("hb")
	s.requireWalled("hb/3/in/x.md", "hb/3/text/x.md")
	s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, "hb/3/out/x.md")
}
