package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAPurgeBeforeACatchUpCoversOnlyItsOwnFile(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(17, 18))
	keeping, files := smallClusterWith(cluster.Embedding{}), map[string]string{}
	keeping.Settings.KeepSuperseded = 720 * time.Hour
	fill := func(names ...string) {
		for _, name := range names {
			files[name] = randomParagraph(r) + "\n\n" + randomParagraph(r) + "\n\n" + randomParagraph(r)
		}
	}
	edit := func(names ...string) {
		for _, name := range names {
			files[name] += " " + strings.SplitAfter(randomParagraph(r), ".")[0]
		}
	}
	rename := func(from, to string) {
		files[to] = files[from]
		delete(files, from)
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, keeping), filepath.Join(t.TempDir(), "shelf")
		fill("a.md", "b.md", "refilled.md", "late.md")
		loadTexts(t, c, shelf, files)
		rename("a.md", "exact.md")
		rename("b.md", "guessed.md")
		edit("guessed.md")
		rename("refilled.md", "c.md")
		loadTexts(t, c, shelf, files)
		fill("exact.md", "refilled.md")
		edit("guessed.md")
		loadTexts(t, c, shelf, files)
		mustRun(t, "backup", "--dir", c.Dir, backup)
		for range 3 {
			edit("exact.md", "guessed.md", "refilled.md", "late.md")
			loadTexts(t, c, shelf, files)
		}
		c.WaitReady()
		retire(t, c, old)
	}))
	c, shelf := rig.Start(t, keeping), filepath.Join(t.TempDir(), "shelf")
	mustRun(t, "restore", "--dir", c.Dir, backup)
	serveAgain(t, c)
	rename("late.md", "d.md")
	loadTexts(t, c, shelf, files)
	fill("late.md")
	loadTexts(t, c, shelf, files)
	mustRun(t, "purge", "--dir", c.Dir, "shelf/a.md", "--spare", "shelf/exact.md")
	mustRun(t, "purge", "--dir", c.Dir, "shelf/b.md", "--spare", "shelf/guessed.md")
	mustRun(t, "purge", "--dir", c.Dir, "shelf/c.md")
	mustRun(t, "purge", "--dir", c.Dir, "shelf/d.md")
	for range 2 {
		mustRun(t, "catch-up", "--dir", c.Dir, old)
		for name, isKept := range map[string]bool{"exact.md": true, "guessed.md": true, "refilled.md": true, "late.md": false} {
			_, err := rig.Run(t, "audit", "kept", "--dir", c.Dir, "shelf/"+name, "--version", "3")
			assert.Equal(t, isKept, err == nil, "%s: %v", name, err)
		}
		picketFails(t, "not kept", "audit", "kept", "--dir", c.Dir, "shelf/exact.md", "--version", "1")
		picketFails(t, "not kept", "audit", "kept", "--dir", c.Dir, "shelf/refilled.md", "--version", "1")
	}
}
