package faults

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/cluster"
)

// pauseOverRetraction freezes a shard while clauses are retracted and corrected, so that nobody can read what they said.
func (t *turn) pauseOverRetraction() plan {
	shard, d := t.group(t.one(cluster.Index)), t.between(1500*time.Millisecond, 6*time.Second)
	return plan{nodes: shard, run: func() {
		t.must(t.clients.Correct(t.r, t.picket, func(correct func()) {
			t.announce(shard, "for %v", d)
			each(shard, (*node).pause)
			var correcting sync.WaitGroup
			correcting.Go(correct)
			t.hold(d)
			each(shard, (*node).resume)
			correcting.Wait()
		}))
	}}
}

func (t *turn) correct() error {
	return t.clients.Correct(t.r, t.picket, func(correct func()) { correct() })
}

// litigate runs two matters side by side: one ends in a purge, and the other stays held.
func (t *turn) litigate() error {
	var group errgroup.Group
	for _, purges := range []bool{true, false} {
		r := rand.New(rand.NewPCG(t.r.Uint64(), 0))
		group.Go(func() error { return t.clients.Litigate(t.ctx, r, t.picket, purges, t.searchDisk) })
	}
	return group.Wait()
}

// searchDisk returns a file of a node that has a text, or "". It passes over files that go while it reads.
func (t *turn) searchDisk(name, text string) (found string) {
	for _, n := range t.where(func(n *node) bool { return n.Name == name }) {
		_ = filepath.WalkDir(n.DataDir, func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
				found = path
			}
			return nil
		})
	}
	return found
}
