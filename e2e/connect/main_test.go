//go:build samba

package connect

import (
	"flag"
	"fmt"
	"testing"

	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

func TestMain(m *testing.M) { rig.Main(m) }

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the nights")
	seeds     = flag.Uint64("seeds", 1, "how many seeds to run on each share")
)

// A company has the accounts that all tests share, since a domain takes long to provision.
type company struct {
	*sambatest.Domain
	sids map[string]string
}

var (
	users  = []string{"ana", "ben", "cleo", "dee", "eve", walled}
	groups = []string{"claims", "legal", "temps", "staff"}
)

// walled is the one user whom people put behind walls.
const walled = "wanda"

func TestAShare(t *testing.T) {
	c := company{sambatest.Start(t), map[string]string{}}
	for _, name := range append(users, "reader") {
		c.sids[name] = c.AddUser(name)
	}
	for _, name := range groups {
		c.sids[name] = c.AddGroup(name)
	}
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) { story.run(newSite(t, c.Domain, sambatest.WindowsShare), c) })
	}
	for _, story := range moves {
		t.Run("moves/"+story.name, func(t *testing.T) { story.run(newSite(t, c.Domain, sambatest.UnixShare), c) })
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for _, share := range []string{sambatest.WindowsShare, sambatest.UnixShare} {
			t.Run(fmt.Sprint("nights/", share, "/", seed), func(t *testing.T) { runNights(t, c, share, seed) })
		}
	}
}
