package backup

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A newerVersion is a survivor's that this cluster has withdrawn for want of its text, or has left retracted
// since it corrects a version that was.
type newerVersion struct {
	stored       pair
	ours, theirs *wire.Version
}

// recoverNewer serves the versions that are newer than the backup, as far as the old index nodes' disks have them.
func (c *catchUp) recoverNewer(ctx context.Context) error {
	if !c.mayServeNewer() {
		return nil
	}
	touched, err := c.readTouched(ctx)
	if err != nil || touched == nil {
		return err
	}
	wanted := map[blobstore.Slot]newerVersion{}
	err = compare(ctx, c.Session, c.best[token.Versions][0], keys.Through(keys.Partitions-1), func(p pair) error {
		ours, theirs, err := parsePair[wire.Version](p)
		key := content.Key{Doc: string(keys.Name(p.key)), ID: theirs.Content}
		isClosed := ours.Withdrawn || ours.Retracted && theirs.RetractedAt > 0
		if isClosed && !theirs.Retracted && ours.Number == theirs.Number && isSameText(ours, theirs) && !touched.has(key.Doc, theirs) {
			wanted[blobstore.SlotOf(key)] = newerVersion{p.clone(), ours, theirs}
		}
		return err
	})
	if err != nil || len(wanted) == 0 {
		return err
	}
	isSameEmbedding := c.origin.Backup.Embedding.WithDefaults() == c.Cluster.Config().Settings.Embedding.Space
	if len(c.contentDirs) > 0 && isSameEmbedding {
		if err := c.salvageNewer(ctx, wanted); err != nil {
			return err
		}
	}
	return c.awaitFiles(ctx, wanted)
}

// salvageNewer leaves in wanted those that it doesn't find.
func (c *catchUp) salvageNewer(ctx context.Context, wanted map[blobstore.Slot]newerVersion) error {
	return withIndex(ctx, c.Session, int64(len(wanted)), func(x *index) error {
		found := batcher[*document]{size: func(d *document) int { return d.content.SizeVT() }}
		expected := map[string]pair{}
		var recovered []string
		found.send = func(docs []*document) error { return c.saveNewer(ctx, x, docs, expected) }
		err := salvage(c, wanted, func(v newerVersion, blob content.Blob) error {
			expected[string(v.stored.key)], recovered = v.stored, append(recovered, strconv.Quote(blob.Key().Doc))
			text := blob.Erased(v.theirs.LabelErasure).Blank(v.ours.RetractedChunks).Document()
			return found.add(&document{key: v.stored.key, version: v.served(), content: text})
		})
		if err == nil {
			err = found.flush()
		}
		if err == nil && len(recovered) > 0 {
			c.Say("Recovered %d documents that are newer than the backup: %s.", len(recovered), wholeList(recovered))
		}
		return err
	})
}

// mayServeNewer reports whether every restriction that such a version can depend on is known.
func (c *catchUp) mayServeNewer() bool {
	return c.hasOneHistory() &&
		slices.ContainsFunc(c.best[token.Permissions], c.isWhole) && slices.ContainsFunc(c.best[token.Versions], c.isWhole)
}

// isWhole reports whether a survivor has every write that its store acknowledged.
func (c *catchUp) isWhole(old *survivor) bool {
	wentPast := slices.ContainsFunc(c.best[old.of.Other()], func(other *survivor) bool { return c.wentPast(old, other) })
	return old.isMajority() && old.loss == "" && !wentPast && c.followsOurs(old)
}

// served returns our record, without what merging gave it for want of the text.
func (v newerVersion) served() *wire.Version {
	served := proto.CloneOf(v.ours)
	served.Retracted, served.Withdrawn, served.SourceVersion = false, false, v.theirs.SourceVersion
	served.Marked, served.Forgotten = v.theirs.Marked, v.theirs.Forgotten
	served.Expires, served.ExpirySource, served.ExpiryShortened = v.theirs.Expires, v.theirs.ExpirySource, v.theirs.ExpiryShortened
	// If a version that was served whole has text that the backup had marked, that was reinstated.
	served.LiftPending = served.MarkPages > 0 && len(served.RetractedChunks) == 0
	if served.TitleCheck.GetRetracted() && !v.theirs.LabelErasure.GetTitle() {
		served.TitleCheck = nil // the title is withheld, and a gateway's own check lets the index erase it
	}
	// A later check would find the retracted chunks blank, and doubt the title.
	isErased := v.theirs.LabelErasure != nil && bytes.Equal(served.WithheldValues, v.theirs.WithheldValues)
	if check := v.theirs.TitleCheck; check != nil && !check.Retracted && isErased {
		served.TitleCheck = &wire.TitleCheck{RetractedChunks: check.RetractedChunks, Doubted: check.Doubted}
	}
	return served
}

func (c *catchUp) saveNewer(ctx context.Context, x *index, docs []*document, expected map[string]pair) error {
	after, err := c.Fence(ctx, token.Permissions)
	if err != nil {
		return err
	}
	defer x.done.Add(int64(len(docs)))
	return x.save(ctx, docs, func(epoch uint64) error {
		w := operator.Write{After: after, Epoch: &epoch, Bulk: true}
		guarded := map[string]bool{}
		for _, d := range docs {
			// An import that has begun meanwhile writes nothing of a file that has gone.
			if key := importedKey(string(keys.Name(d.key))); d.version.Origin == wire.Version_ORIGIN_FILE && !guarded[string(key)] {
				w.Entries, guarded[string(key)] = append(w.Entries, swap(key, "", "")...), true
			}
			value, _ := d.version.MarshalVT() // a parsed record always encodes
			w.Entries = append(w.Entries, expected[string(d.key)].set(value))
		}
		_, err := write(ctx, c.Session, token.Versions, w)
		return err
	})
}
