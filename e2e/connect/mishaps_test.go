//go:build samba

package connect

import (
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// These happen on some of the nights, after their other changes.

func (n *nights) link() {
	for _, target := range []string{n.anyWalledFile(), n.anyFile(), n.anyFile(), n.anyFile()} {
		name := n.newName(pick(n, n.folders), ".txt")
		n.t.Log("link", name, "to", target)
		require.NoError(n.t, os.Symlink(strings.Repeat("../", strings.Count(name, "/"))+target, n.domain.Path(n.share, name)))
		n.files[name], n.paths[name], n.links = n.files[target], true, append(n.links, name)
	}
}

func (n *nights) unlink() {
	for _, name := range n.links {
		require.NoError(n.t, os.Remove(n.domain.Path(n.share, name)))
		delete(n.files, name)
	}
	n.links = nil
}

// moveDuringAWalk moves a file or folder as each folder is listed, in both of a pass's walks. It does so on the server's disk.
func (n *nights) moveDuringAWalk() {
	planned := make(chan [2]string, 2*len(n.folders))
	for range cap(planned) {
		from, into, ending := pick(n, []string{n.anyWalledFile(), n.anyFile(), pick(n, n.folders[1:])}), pick(n, n.folders), ".txt"
		if n.files[from] == nil {
			ending = ""
		}
		to := n.newName(into, ending)
		if n.rand.IntN(2) == 0 || strings.HasPrefix(into+"/", from+"/") {
			to = from
		} else {
			n.t.Log("in a walk, move", from, "to", to)
		}
		n.noteMove(from, to)
		planned <- [2]string{from, to}
	}
	close(planned)
	var mu sync.Mutex
	moveNext := func() {
		mu.Lock()
		defer mu.Unlock()
		if move := <-planned; move[0] != move[1] {
			assert.NoError(n.t, os.Rename(n.domain.Path(n.share, move[0]), n.domain.Path(n.share, move[1])))
		}
	}
	n.passWith(&meddler{maxRemovals: new(100), asSamba: !slices.Contains(n.flags, "--windows"), afterFolder: moveNext})
	for len(planned) > 0 {
		moveNext()
	}
	for name, f := range n.files {
		require.False(n.t, f.isWalled && n.served(walled, name) == f.text, name)
	}
}

// moveToAnotherShare does as Explorer does, and the other share is read first.
func (n *nights) moveToAnotherShare() {
	other, name := n.another(), n.anyWalledFile()
	defer other.stopAnswering()
	n.t.Log("move", name, "to another share")
	f := n.files[name]
	other.write("moved.txt", f.text, everyoneReads)
	require.NoError(n.t, n.admin.Remove(name))
	delete(n.files, name)
	for _, s := range []*site{other, n.site} {
		s.pass()
		require.True(n.t, f.isWalled)
		require.Empty(n.t, other.served(walled, "moved.txt"))
		require.Equal(n.t, f.isRetracted, other.served("eve", "moved.txt") == "")
	}
}

// closeWithoutAShard closes one file after another while the index is paused.
func (n *nights) closeWithoutAShard() {
	names := []string{n.newName(".", ".txt"), n.newName(".", ".txt")}
	for _, name := range names {
		n.put(name, &file{})
		n.admin.SetRules(name, everyoneReads)
	}
	n.pass()
	n.cluster.Pause(n.cluster.Role(cluster.Index)...)
	kill := n.follow("--every", "50ms")
	for _, name := range names {
		require.True(n.t, n.allows("eve", name, 1))
		n.admin.SetRules(name, n.company.only("ben"))
		rig.Eventually(n.t, "the deny bites", func() bool { return !n.allows("eve", name, 1) })
	}
	kill()
	n.cluster.Resume(n.cluster.Role(cluster.Index)...)
	n.cluster.WaitReady()
}
