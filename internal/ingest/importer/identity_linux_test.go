package importer_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newSiteWithBirths(t *testing.T) *site {
	s := newSite(t)
	var dir unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, s.dir, 0, unix.STATX_BTIME, &dir) != nil || dir.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system keeps no times of birth")
	}
	return s
}

// The twin knows which claim each folder is. A new one is made just after one is deleted, and so tends to get its inodes.
func TestARewrittenClaimKeepsItsWallAndANewOneGetsNoneUnasked(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSiteWithBirths(t), rand.New(rand.NewPCG(seed, 0))
			claims, userOf, roots := make([]string, 24), map[string]string{}, []string{"hb", "other"}
			name := func() string { return fmt.Sprint(roots[random.IntN(2)], "/", 1000+len(userOf)) }
			fill := func(claim string) {
				s.write(claim+"/notes/status.md", fmt.Sprint("status", len(userOf)))
			}
			open := func(i int) {
				claims[i] = name()
				userOf[claims[i]] = fmt.Sprint("user:", len(userOf))
				fill(claims[i])
				s.relate("folder:"+claims[i], "blocked", userOf[claims[i]])
			}
			for i := range claims {
				open(i)
			}
			s.load(roots...)
			for range 4 {
				for _, i := range random.Perm(len(claims))[:3] {
					old := claims[i]
					if random.IntN(3) == 0 {
						s.remove(old)
						open(i)
						continue
					}
					claims[i] = name()
					userOf[claims[i]] = userOf[old]
					s.move(old, claims[i])
					if s.remove(claims[i] + "/notes"); i < 4 {
						s.write(fmt.Sprint(claims[i], "/notes/report", len(userOf), ".md"), fmt.Sprint("report", len(userOf)))
					} else {
						fill(claims[i])
					}
				}
				for _, root := range random.Perm(2) {
					s.load(roots[root])
				}
				rows := s.rows()
				for _, claim := range claims {
					require.Contains(t, rows, "folder:"+claim+",blocked,"+userOf[claim])
				}
				for _, row := range rows {
					if object, user, isWall := strings.Cut(row, ",blocked,"); isWall {
						_, id, _ := strings.Cut(object, ":")
						if userOf[strings.Join(strings.Split(id, "/")[:2], "/")] != user {
							s.requireListed(row)
						}
					}
				}
			}
			rows := s.rows()
			s.load(roots...)
			require.Equal(t, rows, s.rows())
		})
	}
}

func TestAScanIsKnownByItsIdentityOnDisk(t *testing.T) {
	s := newSiteWithBirths(t)
	s.write("hb/index.md", "index")
	for _, name := range []string{"renamed", "deleted", "linked"} {
		s.scan("hb/"+name+".html", name)
		s.relate("doc:hb/"+name+".html", "blocked", "user:ben")
	}
	require.NoError(t, os.Link(s.path("hb/linked.html"), s.path("template.html")))
	s.loadBesideScans("hb")
	s.move("hb/renamed.html", "hb/a.html")
	s.move("template.html", "hb/c.html")
	s.remove("hb/linked.html")
	s.remove("hb/deleted.html")
	for _, name := range []string{"a", "b", "c"} {
		s.ocr("hb/"+name+".html", name)
	}
	s.load("hb")
	s.requireWalled("hb/a.html")
	require.Empty(t, s.giversOf("doc:hb/a.html"))
	s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, "hb/b.html", "hb/c.html")
}

func TestARenamedFileThatGainsASentenceEndsNoSearch(t *testing.T) {
	s := newSiteWithBirths(t)
	s.relate("folder:share", "viewer", "user:ana")
	s.write("legal/advice.md", "advice")
	s.write("share/a/offer.md", "secret", "clause")
	s.write("share/notes.md", "notes")
	s.night()
	s.wall("doc:share/a/offer.md")
	s.move("share/notes.md", "share/minutes.md")
	s.write("share/minutes.md", "notes", "clause")
	s.write("share/b/offer.md", "rewritten")
	s.remove("share/a/offer.md")
	s.night()
	require.False(t, s.isServedToAna("share/minutes.md"))
	require.False(t, s.isServedToAna("share/b/offer.md"))
	require.Contains(t, s.giversOf("doc:share/b/offer.md"), "doc:share/a/offer.md")
}

func TestAPrivateFolderGetsNoViewerOfOneThatHadItsName(t *testing.T) {
	for _, vacate := range []func(*site){func(s *site) { s.remove("hb/reports") }, func(s *site) { s.move("hb/reports", "hb/old") }} {
		s := newSiteWithBirths(t)
		s.write("hb/hr/quill.md", "quill")
		s.write("hb/reports/sales.md", "sales")
		s.load("hb")
		s.relate("folder:hb/hr", "inherit", "false")
		s.relate("folder:hb/reports", "viewer", "user:bob")
		vacate(s)
		s.load("hb")
		s.move("hb/hr", "hb/reports")
		s.load("hb")
		require.False(t, s.permissions.Rules().Reads("user:bob", "doc:hb/reports/quill.md", 0))
	}
}
