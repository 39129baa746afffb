package backup

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"maps"
	"math/rand/v2"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A wantedCopy is a version that this cluster should keep, and doesn't.
type wantedCopy struct {
	of *wire.VersionCommand_CopyOf
	// theirs names the content of the survivor's copy, or of its latest version, if it has either.
	theirs content.Key
	// retracted has the chunks that are not to be kept.
	retracted []uint32
	// replaces drops the copy that we have, in the same step.
	replaces []*wire.RawWrite_Entry
	saved    bool
}

// keepVersions makes the copies that the survivor has and we lack, and those that a new hold needs of our own versions.
// Text that is newer than the backup can come only from the disks of the old cluster's index nodes.
func (h *legalHolds) keepVersions(ctx context.Context) error {
	wanted, err := h.theirCopies(ctx)
	if err == nil {
		err = h.wantTheirLatest(ctx, wanted)
	}
	if err == nil {
		err = h.trimCopies(ctx)
	}
	if err != nil || len(wanted) == 0 && len(h.of) == 0 {
		return err
	}
	err = withIndex(ctx, h.Session, int64(len(wanted)), func(x *index) error {
		if err := h.salvage(ctx, x, wanted); err != nil {
			return err
		}
		for docs := range slices.Chunk(h.mayNeedOurText(wanted), batchRecords) {
			if err := h.copyOurs(ctx, x, docs, wanted); err != nil {
				return err
			}
		}
		return nil
	})
	// The store ignores a copy of what has been purged here, so all are listed, and readUnkept looks at what it has.
	out := h.writer(ctx, token.Versions)
	for key, w := range wanted {
		if err == nil && h.isHeld(w.of.Id) {
			err = out.add(&wire.RawWrite_Entry{Key: keys.Under(unkeptHeldPrefix, key), Value: []byte{1}})
		}
	}
	return cmp.Or(err, out.flush())
}

// trimCopies takes what the old cluster had retracted out of the copies that puts have made here. A hold keeps all.
func (h *legalHolds) trimCopies(ctx context.Context) error {
	var copies []pair
	err := compare(ctx, h.Session, h.old, keys.NewSet(keys.Retention), func(p pair) error {
		if p.ours != nil && bytes.HasPrefix(p.key, keys.AllKeptPrefix) && h.isKeptOnlyForAPutHere(p.key) {
			copies = append(copies, p.clone())
		}
		return nil
	})
	if err != nil || len(copies) == 0 {
		return err
	}
	retracted, err := h.old.retractedVersions(h.origin.Backup.Versions)
	trimmed := map[*wantedCopy]*wire.Version{}
	for _, p := range copies {
		if err == nil {
			err = h.trimCopy(ctx, p, retracted[string(p.key)], trimmed)
		}
	}
	if err != nil || len(trimmed) == 0 {
		return err
	}
	return withIndex(ctx, h.Session, int64(len(trimmed)), func(x *index) error {
		_, layout, err := x.layout(ctx)
		for w, ours := range trimmed {
			if err != nil {
				break
			}
			var blob content.Blob
			if blob, err = x.remains(ctx, layout, w.theirs.Doc, ours); blob != nil {
				w.theirs.Doc = keys.CopyPrefix + cryptorand.Text()
				err = h.saveCopy(ctx, x, w, blob.Blank(ours.RetractedChunks))
			}
		}
		return err
	})
}

// trimCopy drops one such copy, or adds it to those that are to lose chunks. inHistory is the last record that the
// survivor's history has of the version, if that shows a retraction.
func (h *legalHolds) trimCopy(ctx context.Context, p pair, inHistory *wire.Version, trimmed map[*wantedCopy]*wire.Version) error {
	kept, theirKept, err := parsePair[wire.KeptVersion](p)
	of := &wire.VersionCommand_CopyOf{Id: keys.KeptDocument(p.key), Number: keys.KeptNumber(p.key), Since: kept.Since}
	theirs, theirErr := h.old.version(cmp.Or(theirKept.Copy, of.Id))
	if p.theirs == nil && theirs.Number != of.Number {
		theirs = inHistory
	} else if p.theirs != nil && theirs.Retracted { // their copy is lost
		theirs = nil
	}
	if err = cmp.Or(err, theirErr); err != nil || theirs == nil || keys.RetractedExtent(theirs) == 0 {
		return err
	}
	ours, err := h.readVersion(ctx, kept.Copy)
	if err != nil || ours.Retracted {
		return err
	}
	drop := slices.Concat(h.unchanged(of.Id), swap(p.key, string(p.ours.Value), ""),
		[]*wire.RawWrite_Entry{{Key: keys.VersionKey(kept.Copy), Delete: true}})
	if keys.WhollyRetracted(theirs) {
		drop = append(drop, &wire.RawWrite_Entry{Key: slices.Concat(keys.ProvisionalPrefix, p.key), Delete: true})
		_, err = write(ctx, h.Session, token.Versions, operator.Write{Entries: drop, Bulk: true})
		return err
	}
	if !keys.RetractsAll(ours, theirs.RetractedChunks) {
		trimmed[&wantedCopy{of: of, theirs: content.Key{Doc: kept.Copy}, retracted: theirs.RetractedChunks, replaces: drop}] = ours
	}
	return nil
}

// retractedVersions returns, by keys.KeptKey, what a survivor's history shows to have been retracted from each version
// since a backup. A record tells that only of the latest version. Where history is missing, nothing is guessed.
func (s *survivor) retractedVersions(since Part) (map[string]*wire.Version, error) {
	retracted, after := map[string]*wire.Version{}, s.Position.KeptAfter
	if since.History == s.history() {
		after = max(after, since.Revision)
	}
	for gaps := s.state.Gaps(); after < s.Position.Point.Revision; {
		if i := slices.IndexFunc(gaps, func(gap *wire.Revisions) bool { return gap.After <= after && after < gap.Through }); i >= 0 {
			after = gaps[i].Through
			continue
		}
		batch, err := s.Changes(&wire.Point{History: s.history(), Revision: after}, bufferSize)
		if err != nil {
			return nil, err
		}
		for _, change := range batch.Changes {
			for _, op := range change.Ops {
				if v := recordOf(entry{key: op.Key, value: op.Value}); keys.WhollyRetracted(v) || len(v.GetRetractedChunks()) > 0 {
					key := keys.KeptKey(string(keys.Name(op.Key)), v.Number)
					retracted[string(key)] = &wire.Version{Chunks: v.Chunks, Retracted: keys.WhollyRetracted(v), RetractedChunks: v.RetractedChunks}
				}
			}
		}
		after = batch.Through
	}
	return retracted, nil
}

// isKeptOnlyForAPutHere reports whether a client is known to have superseded one of the old cluster's versions, and not held it.
func (h *legalHolds) isKeptOnlyForAPutHere(kept []byte) bool {
	doc := keys.KeptDocument(kept)
	return keys.KeptNumber(kept) <= h.origin.VersionsUsed && h.edited.mayHaveChanged(kept) &&
		!h.isHeld(doc) && !h.edited.mayHaveChanged(keys.Under(keys.HoldsPrefix, doc))
}

// confirmCopies ends the provisional state of the copies that the survivor keeps for good. A retraction would drop them.
func (h *legalHolds) confirmCopies(ctx context.Context) error {
	out := h.writer(ctx, token.Versions)
	err := compare(ctx, h.Session, h.old, keys.NewSet(keys.Derived), func(p pair) error {
		kept, isProvisional := bytes.CutPrefix(p.key, keys.ProvisionalPrefix)
		if !isProvisional || p.theirs != nil {
			return nil
		}
		theirs, err := h.old.Get([][]byte{kept}, nil)
		if len(theirs) == 0 {
			return err
		}
		return out.add(&wire.RawWrite_Entry{Key: bytes.Clone(p.key), Delete: true})
	})
	return cmp.Or(err, out.flush())
}

// theirCopies returns, by key, the survivor's kept versions that we lack.
func (h *legalHolds) theirCopies(ctx context.Context) (map[string]*wantedCopy, error) {
	wanted := map[string]*wantedCopy{}
	return wanted, compare(ctx, h.Session, h.old, keys.NewSet(keys.Retention), func(p pair) error {
		if p.ours != nil || !bytes.HasPrefix(p.key, keys.AllKeptPrefix) {
			return nil
		}
		_, kept, err := parsePair[wire.KeptVersion](p)
		of := &wire.VersionCommand_CopyOf{Id: keys.KeptDocument(p.key), Number: keys.KeptNumber(p.key), Since: kept.Since}
		// With no hold and no minute, nothing would ever drop it. Only a hold outweighs a purge.
		if err != nil || (of.Since == 0 || h.purgedHere[of.Id]) && !h.isHeld(of.Id) {
			return err
		}
		record, err := h.old.version(kept.Copy)
		wanted[string(p.key)] = &wantedCopy{of: of, theirs: content.Key{Doc: kept.Copy, ID: record.Content}, retracted: record.RetractedChunks}
		return err
	})
}

// wantTheirLatest adds the versions that our own holds would have covered, had they been put here.
func (h *legalHolds) wantTheirLatest(ctx context.Context, wanted map[string]*wantedCopy) error {
	for doc := range h.of {
		theirs := h.old.files.Record(doc)
		key := keys.KeptKey(doc, theirs.Number)
		if !h.isHeld(doc) || len(h.of[doc].theirs) > 0 || theirs.Number == 0 || theirs.Retracted {
			continue
		}
		ours, err := h.readVersion(ctx, doc)
		if err != nil {
			return err
		}
		listed, err := readRecord(ctx, h.Session, token.Versions, keys.Under(unkeptHeldPrefix, string(key)))
		if err != nil {
			return err
		}
		if wanted[string(key)] == nil && (ours.Number < theirs.Number || listed != "") {
			wanted[string(key)] = &wantedCopy{
				of:     &wire.VersionCommand_CopyOf{Id: doc, Number: theirs.Number},
				theirs: content.Key{Doc: doc, ID: theirs.Content}, retracted: theirs.RetractedChunks,
			}
		}
	}
	return h.old.files.Err()
}

// salvage takes what it can from the old index nodes' disks. One that can't be read only leaves copies wanted.
func (h *legalHolds) salvage(ctx context.Context, x *index, wanted map[string]*wantedCopy) error {
	bySlot := map[blobstore.Slot]*wantedCopy{}
	for _, w := range wanted {
		if w.of.Number <= h.origin.VersionsUsed { // a higher number belongs to this cluster's own versions
			bySlot[blobstore.SlotOf(w.theirs)] = w
		}
	}
	return salvage(h.catchUp, bySlot, func(w *wantedCopy, blob content.Blob) error { return h.saveCopy(ctx, x, w, blob) })
}

// salvage gives save, once each, the wanted content that the old index nodes' disks have, and removes it from the map.
func salvage[T any](c *catchUp, wanted map[blobstore.Slot]T, save func(T, content.Blob) error) error {
	isWanted := func(slot blobstore.Slot) bool { _, ok := wanted[slot]; return ok }
	for i := 0; i < len(c.contentDirs) && len(wanted) > 0; i++ {
		var saving error
		err := blobstore.Salvage(c.contentDirs[i], isWanted, func(blob content.Blob) error {
			slot := blobstore.SlotOf(blob.Key())
			if w, ok := wanted[slot]; ok {
				delete(wanted, slot)
				saving = save(w, blob)
			}
			return saving
		})
		if saving != nil {
			return saving
		} else if err != nil {
			c.Say("Not all of %s could be read: %v.", c.contentDirs[i], err)
		}
	}
	return nil
}

// mayNeedOurText returns the documents that are held, or of which a copy is still wanted.
func (h *legalHolds) mayNeedOurText(wanted map[string]*wantedCopy) []string {
	docs := slices.DeleteFunc(slices.Collect(maps.Keys(h.of)), func(doc string) bool { return !h.isHeld(doc) })
	for _, w := range wanted {
		if !w.saved {
			docs = append(docs, w.of.Id)
		}
	}
	slices.Sort(docs)
	return slices.Compact(docs)
}

// copyOurs keeps our latest version of each document if the survivor keeps it, or if it is held and still the latest.
func (h *legalHolds) copyOurs(ctx context.Context, x *index, docs []string, wanted map[string]*wantedCopy) error {
	req := &wire.GetRequest{}
	for _, doc := range docs {
		req.Keys, req.Prefixes = append(req.Keys, keys.VersionKey(doc)), append(req.Prefixes, keys.KeptPrefix(doc))
	}
	stored, err := h.Read(ctx, token.Versions, req)
	if err != nil {
		return err
	}
	_, layout, err := x.layout(ctx)
	if err != nil {
		return err
	}
	for _, doc := range docs {
		ours := &wire.Version{}
		theirs, err := h.old.version(doc)
		if err = cmp.Or(err, ours.UnmarshalVT(stored.Values[string(keys.VersionKey(doc))])); err != nil {
			return err
		}
		key := string(keys.KeptKey(doc, ours.Number))
		w := wanted[key]
		if w == nil && h.isHeld(doc) && ours.Number >= theirs.Number {
			w = &wantedCopy{of: &wire.VersionCommand_CopyOf{Id: doc, Number: ours.Number}}
		}
		if w == nil || ours.Number == 0 || ours.Retracted || stored.Values[key] != nil {
			continue
		}
		wanted[key] = w
		blob, err := x.remains(ctx, layout, doc, ours)
		if blob != nil {
			err = h.saveCopy(ctx, x, w, blob)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveCopy keeps some content as a version's copy. The store ignores it if this cluster has purged that version.
func (h *legalHolds) saveCopy(ctx context.Context, x *index, w *wantedCopy, blob content.Blob) error {
	omission := loading.ErasableWith(blob, w.retracted)
	blob = blob.Blank(w.retracted)
	d := &document{
		content: omission.From(blob.Document()),
		version: &wire.Version{Content: rand.Uint64(), Chunks: uint32(blob.Chunks()), RetractedChunks: blob.Blanks()},
	}
	if d.content.Id, w.saved = w.theirs.Doc, true; !keys.IsCopy(w.theirs.Doc) {
		d.content.Id = keys.CopyID(w.of.Id, w.of.Number)
	}
	dropVectors(d.content)
	defer x.done.Add(1)
	return x.save(ctx, []*document{d}, func(epoch uint64) error {
		put := &wire.VersionCommand_Put{Id: d.content.Id, Version: d.version, CopyOf: w.of}
		command := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}, Epoch: &epoch}
		if w.replaces != nil {
			command.Raw = &wire.RawWrite{Entries: w.replaces}
		}
		_, err := send(ctx, h.Session, token.Versions, operator.Write{Bulk: true}, command)
		return err
	})
}
