package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// replayExactly makes this cluster a copy of two survivors, with what the old index nodes' disks have of their content.
func (c *catchUp) replayExactly(ctx context.Context, p *replay, old [2]*survivor) error {
	p.reembedder = newReembedder(c.Session, c.origin.Backup, false)
	var theirs wire.Retention
	if err := old[token.Versions].read(keys.RetentionKey, &theirs); err != nil {
		return err
	}
	if err := keepAsLong(ctx, c.Session, c.origin.Backup, cluster.RetentionOf(&theirs).KeepSuperseded); err != nil {
		return err
	}
	for _, of := range token.Stores {
		err := p.load(ctx, of, func(ctx context.Context, take func(entry) error) error { return c.eachDifference(ctx, old[of], take) })
		if err != nil {
			return err
		}
	}
	o := c.origin
	o.VersionsUsed = max(o.VersionsUsed, p.highest)
	for _, of := range token.Stores {
		o.noteCaughtUp(old[of], p.held.History)
	}
	return p.finish(ctx, o)
}

// eachDifference gives take the survivor's records that differ from ours.
func (c *catchUp) eachDifference(ctx context.Context, old *survivor, take func(entry) error) error {
	wanted := map[content.Key]entry{}
	var kept []entry
	err := compare(ctx, c.Session, old, func(p pair) (err error) {
		// The old cluster can't know of an admin key that has ended here, nor of this cluster's own model.
		isOnlyOurs := p.theirs == nil && hasAnyPrefix(p.key, keys.EndedAdminKeysPrefix, keys.ModelKey(""))
		if isOnlyOurs || !belongs(old.of, p.key) || isSameRecord(old.of, p) {
			return nil
		}
		p = p.clone()
		e := entry{key: p.key, value: p.theirs.GetValue(), deleted: p.theirs == nil, mayReplace: true}
		switch theirs, ours := recordOf(e), recordOf(entry{key: p.key, value: p.ours.GetValue()}); {
		case old.of == token.Permissions:
			if p.ours != nil && credential.IsKeyRecord(p.key) { // it may be one that was made here before the restore
				e.value, err = credential.Narrow(p.key, p.ours.Value, e.value)
				e.deleted = len(e.value) == 0
			}
		case bytes.HasPrefix(e.key, keys.AllKeptPrefix) && !e.deleted:
			kept = append(kept, e)
			return nil
		case serves(theirs, theirs) && !serves(ours, theirs):
			wanted[keyOf(e, theirs)] = e
			return nil
		}
		if err != nil {
			return err
		}
		return take(e)
	})
	if err == nil {
		err = c.findContent(wanted, func(e entry) error {
			if doc := string(keys.Name(e.key)); !keys.IsCopy(doc) {
				c.recovered = append(c.recovered, strconv.Quote(doc))
			}
			return take(e)
		})
	}
	if err != nil {
		return err
	}
	return c.eachWithoutContent(wanted, kept, take)
}

// eachWithoutContent gives take the records that have waited for the search for content. A kept version whose text
// is missing is only named, since it would otherwise count as lost for good.
func (c *catchUp) eachWithoutContent(missing map[content.Key]entry, kept []entry, take func(entry) error) error {
	missingCopies := map[string]bool{}
	for key, e := range missing {
		if keys.IsCopy(key.Doc) {
			missingCopies[key.Doc] = true
		} else if err := take(e); err != nil {
			return err
		}
	}
	for _, e := range kept {
		var version wire.KeptVersion
		if err := version.UnmarshalVT(e.value); err != nil {
			return err
		}
		if missingCopies[version.Copy] {
			c.missingKept = append(c.missingKept, keptName(e.key))
		} else if err := take(e); err != nil {
			return err
		}
	}
	return nil
}

// findContent gives take the wanted records whose content the old index nodes' disks have, and leaves the rest.
func (c *catchUp) findContent(wanted map[content.Key]entry, take func(entry) error) error {
	slots := map[blobstore.Slot]bool{}
	for key := range wanted {
		slots[blobstore.SlotOf(key)] = true
	}
	for i := 0; i < len(c.contentDirs) && len(wanted) > 0; i++ {
		var saving error
		err := blobstore.Salvage(c.contentDirs[i], func(slot blobstore.Slot) bool { return slots[slot] }, func(blob content.Blob) error {
			if e, ok := wanted[blob.Key()]; ok {
				delete(wanted, blob.Key())
				delete(slots, blobstore.SlotOf(blob.Key()))
				e.blob = blob.Erased(recordOf(e).LabelErasure)
				saving = take(e)
			}
			return saving
		})
		if saving != nil {
			return saving
		} else if err != nil {
			c.Say("Not all of %s could be read: %v.", c.contentDirs[i], err)
		}
	}
	return c.ownCopies.findContent(wanted, take)
}

// makeOwnCopies reads the backup's versions that were put on hold later, before anything has them erased here.
func (c *catchUp) makeOwnCopies(ctx context.Context) error {
	c.ownCopies = newOverlay()
	return withIndex(ctx, c.Session, 0, func(x *index) error {
		for _, old := range c.best[token.Versions] {
			for op, err := range old.records(keys.NewSet(keys.Retention)) {
				if doc, isHeld := bytes.CutPrefix(op.GetKey(), keys.HoldsPrefix); isHeld {
					err = c.makeOwnCopy(ctx, x, old, string(doc))
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (c *catchUp) makeOwnCopy(ctx context.Context, x *index, old *survivor, doc string) error {
	var ours, copied wire.Version
	var kept wire.KeptVersion
	value, err := readRecord(ctx, c.Session, token.Versions, keys.VersionKey(doc))
	if err = cmp.Or(err, ours.UnmarshalVT([]byte(value))); err != nil || !serves(&ours, &ours) || ours.Held {
		return err
	}
	if err := old.read(keys.KeptKey(doc, ours.Number), &kept); err != nil || kept.Copy == "" {
		return err
	}
	_, layout, err := x.layout(ctx)
	if err = cmp.Or(err, old.read(keys.VersionKey(kept.Copy), &copied)); err != nil {
		return err
	}
	blob, err := markingBackend{x: x, layout: layout}.blob(ctx, doc, &ours)
	if err != nil {
		return err
	}
	text := loading.ErasableWith(blob, copied.RetractedChunks).From(blob.Document())
	text.Id = kept.Copy
	dropVectors(text)
	blanks := slices.Concat(blob.Blanks(), copied.RetractedChunks)
	c.ownCopies.blobs[content.Key{Doc: kept.Copy, ID: copied.Content}] = x.sealer.Encode(copied.Content, text).Blank(blanks)
	return nil
}
