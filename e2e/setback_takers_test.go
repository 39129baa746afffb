package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALostRenameAndRetractionLeaveTheOldNameFree(t *testing.T) {
	t.Parallel()
	for _, isErased := range []bool{false, true} {
		t.Run(fmt.Sprint("erased=", isErased), func(t *testing.T) {
			options := smallest
			if isErased {
				options = quickToErase()
			}
			c, s := start(t, options)
			f, words := newImportedFolder(t, c), []string{"amber", "basalt", "cobalt", "zircon"}
			for _, word := range words {
				f.writeSections(word+".md", word, word+"x")
			}
			f.writeSections("x.md", "opal")
			f.load()
			s.permit("folder:files viewer user:ana")
			var want []string
			rollBack(c, []string{"versions-0"}, func() {
				for _, word := range words {
					f.move(word+".md", word+"2.md")
				}
				f.load()
				for _, word := range words {
					s.retract("files/" + word + "2.md")
				}
				f.writeSections("amber.md", "topaz")
				f.load()
				if want = s.texts("ana"); isErased {
					awaitErased(t, c, "ambera amberb")
				}
			})
			awaitHeld(t, c, 0)
			require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), "files/amber2.md")
			c.WaitReady()
			require.Subset(t, want, s.texts("ana"))

			f.move("basalt2.md", "basalt.md")
			f.move("cobalt2.md", "third.md")
			f.writeSections("zircon.md", "zircon", "zirconx")
			for range 2 {
				f.load()
				require.Contains(t, fmt.Sprint(want), "topaz")
				require.Equal(t, want, s.texts("ana"))
			}
		})
	}
}

func TestReleaseNamesTheOtherPartsOfAFileThatItRetracts(t *testing.T) {
	c, s := start(t, smallest)
	f := newImportedFolder(t, c)
	f.writeSections("a.md", "amber", "basalt", "zircon")
	f.load()
	s.permit("folder:files viewer user:ana")
	rollBack(c, []string{"versions-0"}, func() {
		f.writeSections("a.md", "amber")
		f.writeSections("b.md", "basalt")
		f.writeSections("z.md", "zircon")
		f.load()
		s.retract("files/z.md")
		f.move("b.md", "c.md")
		f.move("z.md", "y.md")
		f.load()
	})
	awaitHeld(t, c, 0)
	_, takers, _ := strings.Cut(picket(t, "release", "--accept-gap", "--dir", c.Dir), "had taken text from")
	require.Contains(t, takers, "files/c.md")
	require.NotRegexp(t, "files/[abyz]", takers)
	c.WaitReady()
	f.load()
	picket(t, "import", "--dir", c.Dir, "--reinstate-unknown", f.path("c.md"))
	f.load()
	require.Contains(t, fmt.Sprint(s.texts("ana")), "basalt")
	require.NotContains(t, fmt.Sprint(s.texts("ana")), "zircon")
}

func TestALostMoveIsRepeatedWhateverTheClockOfTheStoreThatWentBack(t *testing.T) {
	c, s := start(t, smallest)
	f := newImportedFolder(t, c)
	f.writeSections("a.md", "merger")
	f.load()
	c.Stop("permissions-0")
	c.StartWith("permissions-0", "--clock-offset", "3h")
	s.permit("folder:files viewer user:ana", "folder:files viewer user:bo", "doc:files/a.md blocked user:ana")
	c.Kill("permissions-0")
	putBack := c.CopyDisk("permissions-0")
	c.Start("permissions-0")
	c.WaitReady()
	f.move("a.md", "b.md")
	f.load()
	c.Kill("permissions-0")
	putBack()
	c.Start("permissions-0")
	awaitHeld(t, c, 0)
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	f.load()
	s.sees("bo", "files/b.md", true, s.allWrites())
	s.sees("ana", "files/b.md", false)
}
