package main

import (
	"fmt"
	"os"
	"regexp"

	"github.com/spf13/cobra"
)

var (
	// elsewhere matches what other tools take for another place: a URL, HOST:PATH, REMOTE:BUCKET, a Windows drive or
	// share, or an unexpanded ~ or variable.
	elsewhere = regexp.MustCompile(`^[^/]+:|^[~$\\]`)
	// clockTime is the one usual reason for a colon in a local name.
	clockTime = regexp.MustCompile(`\d\d(:\d\d)+`)
)

// checkLocal refuses a path that would make a local folder of an odd name, where another place was meant.
func checkLocal(path string) error {
	if !elsewhere.MatchString(clockTime.ReplaceAllString(path, "0")) {
		return nil
	}
	return fmt.Errorf("%q looks like a URL, another host's path or an unexpanded ~ or $, but this command takes a local directory; "+
		"for one of just that name, write %q", path, "./"+path)
}

// checkDirectoryFlags applies checkLocal to the directories that a command might make.
func checkDirectoryFlags(cmd *cobra.Command, _ []string) error {
	for _, name := range []string{"dir", "out"} {
		flag := cmd.Flag(name)
		if flag == nil {
			continue
		}
		if _, err := os.Stat(flag.Value.String()); err == nil {
			continue
		}
		if err := checkLocal(flag.Value.String()); err != nil {
			return fmt.Errorf("--%s: %w", name, err)
		}
	}
	return nil
}

// localDirectoryArg is for a command whose one argument is a directory.
var localDirectoryArg = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error { return checkLocal(args[0]) })
