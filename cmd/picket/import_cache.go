package main

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// cacheFlag adds --cache, and returns what gives its folder once the flags are parsed. Two clusters that get the same
// folder only make each other's imports slow.
func cacheFlag(cmd *cobra.Command, target *clientFlags) func() string {
	dir := cmd.Flags().String("cache", "",
		"the `folder` of the disposable cache of hashes (default DIR/import-cache, or with --url one in the user's cache folder)")
	return func() string {
		switch {
		case cmd.Flags().Changed("cache"):
			return *dir
		case target.dir != "":
			return filepath.Join(target.dir, "import-cache")
		}
		home, err := os.UserCacheDir()
		if err != nil {
			return ""
		}
		name := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(target.urls)), " ")))
		return filepath.Join(home, "picket", "import-"+hex.EncodeToString(name[:8]))
	}
}
