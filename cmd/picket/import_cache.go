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
		"the `folder` of the disposable cache of hashes and conversions (default DIR/import-cache, or with --url one in the user's cache folder)")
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

// caveatsOfCaches names, for a purge's receipt, the caches that are in the default places of this host. The cluster knows of none.
func caveatsOfCaches(cmd *cobra.Command) (caveats []string) {
	var caches []string
	if dir, _ := cmd.Flags().GetString("dir"); dir != "" {
		caches = []string{filepath.Join(dir, "import-cache")}
	} else if home, err := os.UserCacheDir(); err == nil {
		caches, _ = filepath.Glob(filepath.Join(home, "picket", "import-*")) // the pattern is sound
	}
	for _, cache := range caches {
		if _, err := os.Stat(cache); err == nil {
			caveats = append(caveats, "The cache in "+cache+", and that of any other host that imports, may have hashes of its "+
				"sentences, which confirm a guess, and its text, encrypted with a key that comes from its file. Delete them; the next import makes them again.")
		}
	}
	return caveats
}
