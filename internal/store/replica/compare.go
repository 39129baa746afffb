package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

// Comparing. Raft makes the logs alike, but nothing shows that the states are: releases up to 0.3.0 could give one entry
// different effects. So the leader names a revision now and then, and every replica that passes through it puts a digest
// of its keys and values there in its greetings. If they differ, the leader logs a verdict. A replica that is outvoted
// counts as damaged when it comes to that entry, and is repaired by the others. The same entry has every mirror load
// again, since one may have that replica's rows. It loads a later revision, which that replica never reaches.

// mostVerdictBytes exceeds the size of an entry with a verdict, and saves decoding large entries twice.
const mostVerdictBytes = 256

// comparedPerTick is about the rate of a scrub, in bytes.
const comparedPerTick = 256 << 10

// hurryTicks is how long after a call of AreAlike a replica reads without pauses.
const hurryTicks = 40

type comparison struct {
	// term tells this revision from one of the same number in a store that has gone back.
	revision, term uint64
	// view is set from when the replica reaches the revision until the digest is known.
	view    *state.View
	sum     hash.Hash
	next    []byte
	reading bool
	digest  []byte
	// judged says that a verdict has been proposed.
	judged bool
}

// Compare has a leader begin a comparison, unless it is still reading for the last.
func (r *Replica) Compare() {
	if r.leading != 0 && r.serving && len(r.peers) > 0 && r.comparison.view == nil {
		r.compareAt(r.log.Last().Index) // no replica has applied more
		for _, p := range r.peers {
			r.greet(p, 0, true)
		}
	}
}

// AreAlike reports whether this replica leads, and has found every replica to have the same digest. If that isn't yet known,
// a leader sees to it that a comparison is under way.
func (r *Replica) AreAlike() bool {
	r.hurriesUntil = r.ticks + hurryTicks
	if r.leading == 0 || !r.serving || r.node == nil || r.err != nil {
		return false
	}
	c := &r.comparison
	isAlike := func(p *peer) bool { return c.digest != nil && bytes.Equal(c.digestOf(p), c.digest) }
	if r.countPeers(isAlike) == len(r.peers) {
		return true
	}
	isReading := func(p *peer) bool {
		theirs := p.answer.GetComparison()
		return r.alive(p) && theirs.GetTerm() != 0 && len(theirs.GetDigest()) == 0
	}
	awaitsVerdict := c.digest != nil && !c.judged && slices.ContainsFunc(r.peers, c.differsFrom) && r.prevailingDigest() != nil
	if r.ticks >= r.comparesAgainAt && c.view == nil && r.countPeers(isReading) == 0 && !awaitsVerdict {
		// A peer may have missed the last revision, or been repaired since, and an idle store has no later one.
		r.comparesAgainAt = r.ticks + hurryTicks
		r.propose(&wire.LogEntry{})
		r.drain()
		r.Compare()
	}
	return false
}

func (r *Replica) compareAt(revision uint64) {
	if revision > r.comparison.revision && r.comparison.view == nil {
		r.comparison = comparison{revision: revision}
	}
}

// applyLimit returns the last entry that one job may apply, so that the state stops at the revision to be compared.
func (r *Replica) applyLimit() uint64 {
	if r.applied < r.comparison.revision {
		return min(r.committed, r.comparison.revision)
	}
	return r.committed
}

func (r *Replica) pinForComparison() {
	if c := &r.comparison; c.revision != 0 && c.revision == r.applied && c.sum == nil && !r.applying && r.err == nil {
		view, err := r.state.Load().View()
		if !r.fail(err) {
			c.view, c.term, c.sum = view, view.Position.Term, sha256.New()
		}
	}
}

func (r *Replica) tickComparison() {
	switch c := &r.comparison; {
	case r.silent || c.reading:
	case c.view != nil:
		r.digestPage(c)
	case c.digest != nil && slices.ContainsFunc(r.peers, c.differsFrom):
		r.settleDifference()
	}
}

func (r *Replica) digestPage(c *comparison) {
	c.reading = true
	var replaced bool
	r.background(func() error {
		ops, next, err := c.view.Scan(nil, c.next, comparedPerTick)
		if replaced = errors.Is(err, state.ErrClosed); replaced {
			return nil
		}
		var framed []byte
		for _, op := range ops {
			framed = append(binary.AppendUvarint(framed, uint64(len(op.Key))), op.Key...)
			framed = append(binary.AppendUvarint(framed, uint64(len(op.Value))), op.Value...)
		}
		c.sum.Write(framed)
		c.next = next
		return err
	}, func() {
		if c.reading = false; replaced || c.next == nil {
			c.view.Close()
			if c.view = nil; !replaced {
				c.digest = c.sum.Sum(nil)
			}
		} else if r.ticks < r.hurriesUntil {
			r.tickComparison()
		}
	})
}

// digestOf returns nil unless the peer has answered the same comparison.
func (c *comparison) digestOf(p *peer) []byte {
	if theirs := p.answer.GetComparison(); theirs.GetRevision() == c.revision && theirs.GetTerm() == c.term {
		return theirs.GetDigest()
	}
	return nil
}

func (c *comparison) differsFrom(p *peer) bool {
	return len(c.digestOf(p)) > 0 && !bytes.Equal(c.digestOf(p), c.digest)
}

// settleDifference first has the logs lose their first entries. An emptied replica must fetch the others' state, since
// applying the same entries again may give it the same difference.
func (r *Replica) settleDifference() {
	c, digest := &r.comparison, r.prevailingDigest()
	wouldSendEntries := func(p *peer) bool { return bytes.Equal(c.digestOf(p), digest) && p.answer.Comparison.WholeLog }
	switch {
	case r.flushing:
	case r.hasWholeLog():
		r.truncate(1)
	case r.leading != 0 && r.serving && !r.hearingDue() && !c.judged && digest != nil && r.countPeers(wouldSendEntries) == 0:
		r.proposeVerdict(digest)
	}
}

func (r *Replica) hasWholeLog() bool { return r.log.Base().GetIndex() == 0 }

// prevailingDigest returns a majority's, or nil. If all have answered and none has a majority, the leader's own counts.
func (r *Replica) prevailingDigest() []byte {
	c := &r.comparison
	peersWith := func(digest []byte) int {
		return r.countPeers(func(p *peer) bool { return bytes.Equal(c.digestOf(p), digest) })
	}
	for _, p := range r.peers {
		if c.differsFrom(p) && peersWith(c.digestOf(p)) >= r.majority() {
			return c.digestOf(p)
		}
	}
	if peersWith(nil) == 0 || peersWith(c.digest)+1 >= r.majority() {
		return c.digest
	}
	return nil
}

// proposeVerdict tells readers by an ordinary command, so the entry has the same effect in every protocol.
func (r *Replica) proposeVerdict(digest []byte) {
	c := &r.comparison
	entry := &wire.LogEntry{Verdict: &wire.Comparison{Revision: c.revision, Term: c.term, Digest: digest}}
	if machine, ok := r.cfg.Machine.(state.RawWriter); ok {
		record := &wire.RawWrite_Entry{
			Key: keys.DifferedKey, Value: binary.AppendUvarint(nil, c.revision), OpensNothing: true, ClosesNothing: true,
		}
		body, err := machine.EncodeRaw(&wire.RawWrite{Entries: []*wire.RawWrite_Entry{record}})
		if err == nil {
			entry.Command, err = (&wire.Command{Stamp: &wire.Point{}, Body: body}).MarshalVT()
		}
		if r.fail(err) {
			return
		}
	}
	c.judged = r.propose(entry)
	r.drain()
}

// heedVerdict fails if an entry that is about to be applied finds against this replica.
func (c *comparison) heedVerdict(data []byte) error {
	var entry wire.LogEntry
	if c.digest == nil || len(data) > mostVerdictBytes || entry.UnmarshalVT(data) != nil {
		return nil //nolint:nilerr // applying a malformed entry reports it
	}
	if entry.Verdict.GetRevision() != c.revision || entry.Verdict.GetTerm() != c.term {
		return nil
	}
	if c.judged = true; bytes.Equal(entry.Verdict.Digest, c.digest) {
		return nil
	}
	return disk.Damaged("its keys and values differ from the other replicas' at revision %d", c.revision)
}

func (r *Replica) describeComparison() *wire.Comparison {
	c := &r.comparison
	if c.revision == 0 {
		return nil
	}
	return &wire.Comparison{Revision: c.revision, Digest: c.digest, Term: c.term, WholeLog: r.hasWholeLog()}
}
