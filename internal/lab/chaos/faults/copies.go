package faults

import (
	"errors"
	"slices"

	"larkmoor.example/picket/internal/cluster"
)

func (r *Rig) copies() []*node { return r.where(func(n *node) bool { return n.Copy }) }

// copyDisks brings every serving copy back with an empty or an older disk. Copies count in no majority, so this
// uses up none of a shard's allowance of bad disks, and may overlap the loss of a voter's.
func (t *turn) copyDisks() plan {
	copies := slices.DeleteFunc(t.copies(), (*node).mayBeDamaged)
	empty := t.coin()
	return plan{nodes: copies, run: func() { t.setDisksBack(copies, empty) }}
}

// killVoters leaves a shard's serving copies to answer alone, and to fetch new content from a stand-in.
func (t *turn) killVoters() plan {
	voters := slices.DeleteFunc(t.group(t.one(cluster.Index)), func(n *node) bool { return n.Copy })
	return t.down(voters, (*node).kill, t.awhile())
}

// churnCopies adds a serving copy, and then removes any, until there are as many as at first.
func (t *turn) churnCopies() error {
	if !t.hasSparePorts() {
		t.skip(noPorts)
		return nil
	}
	t.announce(nil, "adds one")
	err := errors.Join(t.picket.Insist(t.Rig.ctx, t.r, nil, "copy add"), t.follow())
	t.hold(t.between(0, t.gap))
	for copies := t.copies(); err == nil && len(copies) > t.firstCopies; copies = t.copies() {
		leaving := oneOf(t.r, copies...)
		t.announce([]*node{leaving}, "is removed")
		err = errors.Join(t.picket.Insist(t.Rig.ctx, t.r, nil, "copy remove", leaving.Name), t.follow())
	}
	return err
}
