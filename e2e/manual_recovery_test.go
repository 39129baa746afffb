package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSection runs the commands that a section of the guide to recovery shows, with the test's names for its own.
func runSection(t *testing.T, heading string, names ...string) {
	text, err := os.ReadFile("../docs/recovery.md")
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)\n## " + heading + "\n.*?```shell\n(.*?)```").FindSubmatch(text)
	require.NotNil(t, block, heading)
	for line := range strings.Lines(string(block[1])) {
		command, _, _ := strings.Cut(line, "#")
		words := strings.Fields(command)[1:]
		for i, word := range words {
			words[i] = strings.NewReplacer(names...).Replace(word)
		}
		mustRun(t, words...)
	}
}

// Ana is revoked after the backup, or after the time that is restored. Ben is not.
func TestTheManualsOtherRecoveriesWorkAsTyped(t *testing.T) {
	t.Parallel()
	for _, heading := range []string{"Catch up from the old disks", "Keep a standby", "Go back to a time"} {
		t.Run(heading, func(t *testing.T) {
			t.Parallel()
			a, old, s := startArchivedSite(t, "flood")
			monday := filepath.Join(t.TempDir(), "monday")
			s.permit("doc:d viewer user:ben")
			mustRun(t, "backup", "--dir", old.Dir, monday)
			awaitArchive(t, old)
			then := time.Now().Format(time.RFC3339Nano)
			s.permit("-doc:d viewer user:ana")
			awaitArchive(t, old)
			if heading != "Keep a standby" {
				old.Stop(old.All()...)
			}

			c, s := startSmallSite(t)
			runSection(t, heading, "NEW", c.Dir, "STANDBY", c.Dir, "OLD", old.Dir, "monday", monday,
				"s3://BUCKET/picket", a.url, "archive.key", a.key, "2027-03-01T09:30:00Z", then)
			if heading == "Go back to a time" { // "Release as above"
				mustRun(t, "release", "--dir", c.Dir, "--accept-gap")
			}
			c.WaitReady()
			require.NotNil(t, s.get("ben", "d"))
			require.Nil(t, s.get("ana", "d"))
		})
	}
}
