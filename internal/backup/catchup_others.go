package backup

import (
	"bytes"
	"context"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// ownStep has the prefixes of the records that carryOthers leaves alone, with the step that carries them.
// Documents and facts have steps of their own too.
var ownStep = [][]byte{
	keys.Control.Key(""),   // credentials and histories; the rest describes the old cluster itself
	keys.Sources.Key(""),   // histories
	keys.Pinned.Key(""),    // copyPins
	keys.Derived.Key(""),   // carryRenames; the stores make the rest themselves
	keys.Directory.Key(""), // directory
	keys.InReviewPrefix,    // joinAccounts and carryProvisionalWalls
	keys.HoldsPrefix,       // legalHolds.add and release
	keys.PurgesPrefix,      // legalHolds.purge
	keys.AllKeptPrefix,     // legalHolds.keepVersions
	keys.AllMinutesPrefix,  // the version store makes these two from the kept versions
	keys.NextMinuteKey,
}

// otherBuckets are those that hold neither documents nor facts.
func otherBuckets() keys.Set {
	set := keys.NewSet()
	for bucket := keys.Principals + 1; int(bucket) < 8*len(set); bucket++ {
		set.Add(bucket)
	}
	return set
}

// carryOthers brings in every record that has no step of its own, so that a new kind of record can't be missed.
// It adds those that we lack, and replaces those that only the old cluster has changed.
// It deletes only the expectations of an id that the old cluster has since put, and made links of, and the records
// of provisional restrictions that no longer hold.
func (c *catchUp) carryOthers(ctx context.Context, old *survivor, ours *edits) error {
	out := c.writer(ctx, old.of)
	err := compare(ctx, c.Session, old, otherBuckets(), func(p pair) error {
		switch {
		case keys.BucketOf(p.key) == keys.Provisional:
			// The other side may have closed the same slot for good. If it has not, the slot is still listed, by its pin.
			if old.of == token.Permissions && p.ours != nil && p.differs() {
				return out.add(&wire.RawWrite_Entry{Key: bytes.Clone(p.key), Delete: true})
			}
		case p.theirs == nil && bytes.HasPrefix(p.key, keys.AllExpectedPrefix) && c.mayReplace(old, ours, p):
			return out.add(&wire.RawWrite_Entry{Key: bytes.Clone(p.key), Delete: true})
		case p.theirs == nil || !p.differs() || ours.areOursAlone(p):
		case hasAnyPrefix(p.key, ownStep...):
		case c.mayReplace(old, ours, p):
			return out.add(p.set(p.theirs.Value))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return out.flush()
}

// mayReplace reports whether our record is absent, or an earlier state of the survivor's.
func (c *catchUp) mayReplace(old *survivor, ours *edits, p pair) bool {
	return p.ours == nil || c.followsOurs(old) && !ours.mayHaveChanged(p.key)
}

// followsOurs reports whether all that this cluster has of the old stores is an earlier state of the survivor's.
func (c *catchUp) followsOurs(old *survivor) bool {
	return c.hasOneHistory() && old.certain() >= c.origin.has(old.of, old.history())
}

// hasOneHistory reports whether every survivor, now and in earlier runs, continues the backup's own history.
func (c *catchUp) hasOneHistory() bool {
	for history := range c.origin.CaughtUp {
		if history != c.origin.Backup.Permissions.History && history != c.origin.Backup.Versions.History {
			return false
		}
	}
	for _, of := range token.Stores {
		if slices.ContainsFunc(c.best[of], func(s *survivor) bool { return s.history() != c.origin.Backup.part(of).History }) {
			return false
		}
	}
	return true
}
