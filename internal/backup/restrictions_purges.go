package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A coveredID had the text of a purged document up to some version. Its later versions are another document's.
type coveredID struct {
	doc     string
	history uint64
	through uint64
	// latest is its last version in the old cluster, if that has changed since the backup.
	latest uint64
	// isRetracted says that this last version is, as a whole.
	isRetracted bool
	// isServed has the digests of the texts that the old cluster has put since, and still serves.
	isServed map[string]bool
	// dropped are the versions that are kept here, and no longer there.
	dropped []uint64
}

// listPurges returns every id that a later purge has reached.
func (l *lister) listPurges(n *news) (reached map[string]keys.OldPurge, _ error) {
	reached, dropped := map[string]keys.OldPurge{}, map[string][]uint64{}
	for _, d := range n.under(hasPrefix(keys.PurgesPrefix)) {
		if doc := string(d.key[len(keys.PurgesPrefix):]); d.theirs != nil {
			_, record, err := parsePair[wire.PurgeRecord](d.pair)
			if err != nil {
				return nil, err
			}
			reached[doc] = keys.OldPurge{History: n.history, Revision: record.Revision}
			through := purgedThrough(n.changed[string(keys.Under(keys.PurgedPrefix, doc))].theirs)
			l.addPurge(restriction{Document: doc, Version: through, History: n.history, Revision: record.Revision, Covers: record.Others})
		}
	}
	for _, d := range n.under(hasPrefix(keys.AllKeptPrefix)) {
		if doc := keys.KeptDocument(d.key); d.theirs == nil {
			dropped[doc] = append(dropped[doc], keys.KeptNumber(d.key))
		}
	}
	isServed := map[string]bool{}
	for _, d := range n.changed {
		if v := recordOf(entry{key: d.key, value: d.theirs.GetValue()}); serves(v, v) && isServedDocument(d.key) && len(v.TextDigest) > 0 {
			isServed[string(v.TextDigest)] = true
		}
	}
	for _, d := range n.under(hasPrefix(keys.PurgedPrefix)) {
		doc := string(d.key[len(keys.PurgedPrefix):])
		if _, isNamed := reached[doc]; d.theirs != nil && !isNamed {
			reached[doc] = keys.OldPurge{History: n.history}
			latest := recordOf(entry{key: keys.VersionKey(doc), value: n.changed[string(keys.VersionKey(doc))].theirs.GetValue()})
			l.covered = append(l.covered, coveredID{
				doc: doc, history: n.history, through: purgedThrough(d.theirs), latest: latest.GetNumber(),
				isRetracted: keys.WhollyRetracted(latest), isServed: isServed, dropped: dropped[doc],
			})
		}
	}
	return reached, nil
}

// purgedThrough takes a record under keys.PurgedPrefix, which may be nil.
func purgedThrough(record *wire.Op) uint64 {
	number, _ := binary.Uvarint(record.GetValue())
	return number
}

// numberIn returns the version in a document's record, or 0 if that is nil.
func numberIn(doc string, record *wire.Op) uint64 {
	return recordOf(entry{key: keys.VersionKey(doc), value: record.GetValue()}).GetNumber()
}

func (l *lister) addPurge(r restriction) {
	r.Kind, r.Overrules = kindPurge, l.edits[token.Versions].clients[string(keys.VersionKey(r.Document))]
	l.add(r, "purge %q, with any version that was put here", r.Document)
}

// listCovered purges a covered id by itself if the text may still be under it here, where no link would lead a purge.
// If the id was another document's in the backup, only the kept versions go.
func (l *lister) listCovered(ctx context.Context) error {
	if len(l.covered) == 0 {
		return nil
	}
	ours, err := readEach(ctx, l, token.Versions, l.covered, func(c coveredID) []byte { return keys.VersionKey(c.doc) })
	if err != nil {
		return err
	}
	for i, c := range l.covered {
		key := keys.VersionKey(c.doc)
		base := recordOf(entry{key: key, value: l.edits[token.Versions].base(pair{key: key, ours: ours[i]}).GetValue()})
		restored := base.GetNumber()
		hasLeftBefore := restored < c.through && c.isServed[string(base.GetTextDigest())]
		isPutHere := restored == 0 && l.edits[token.Versions].clients[string(key)] || restored > l.origin.VersionsUsed
		if isPutHere || cmp.Or(restored, c.latest) <= c.through && !hasLeftBefore {
			l.addPurge(restriction{Document: c.doc, Version: c.through, History: c.history})
			isUntouched := !l.edits[token.Versions].clients[string(key)] && !isPutHere && restored > 0 && !keys.WhollyRetracted(base)
			if c.latest > c.through && !c.isRetracted && isUntouched {
				l.add(restriction{Kind: kindVacate, Document: c.doc, Version: restored}, "let another file have the id %q, as one did", c.doc)
			}
			continue
		}
		for _, number := range c.dropped {
			if number <= c.through {
				l.add(restriction{Kind: kindDropKept, Document: c.doc, Version: number}, "purge the kept version %d of %q", number, c.doc)
			}
		}
	}
	return nil
}

// unlessPurged returns a purge's refusal, unless the purge has nothing left to erase. A hold that followed one refuses another.
func (a *applier) unlessPurged(ctx context.Context, r restriction, refused error) error {
	doc := r.Document
	purge, purged, record := keys.Under(keys.PurgesPrefix, doc), keys.Under(keys.PurgedPrefix, doc), keys.VersionKey(doc)
	found, err := a.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{purge, purged, record}, Prefixes: [][]byte{keys.KeptPrefix(doc)}})
	if err != nil {
		return err
	}
	for key := range found.Values {
		if hasAnyPrefix([]byte(key), keys.AllKeptPrefix) && keys.KeptNumber([]byte(key)) <= r.Version {
			return refused
		}
	}
	through := purgedThrough(&wire.Op{Value: found.Values[string(purged)]})
	if found.Values[string(purge)] == nil || through < numberIn(doc, &wire.Op{Value: found.Values[string(record)]}) {
		return refused
	}
	return nil
}

// vacate makes a purged version that of a file which has gone. Its fingerprints still keep its text out.
func (a *applier) vacate(ctx context.Context, doc string, number uint64) error {
	key := keys.VersionKey(doc)
	stored, err := readRecord(ctx, a, token.Versions, key)
	d := &document{key: key, version: recordOf(entry{key: key, value: []byte(stored)})}
	if err != nil || d.version.GetNumber() != number || !keys.WhollyRetracted(d.version) {
		return err
	}
	if keys.Unmarked(d.version) {
		return fmt.Errorf("the purged text of %q has no fingerprints yet", doc)
	}
	d.version.Withdrawn = true
	_, err = a.Write(ctx, token.Versions, operator.Write{Author: listAuthor, Entries: append(swap(key, stored, string(d.entry().Value)), d.listAsLacking(0))})
	return err
}

func (a *applier) dropKept(ctx context.Context, doc string, number uint64) error {
	key, holdsKey := keys.KeptKey(doc, number), keys.Under(keys.HoldsPrefix, doc)
	found, err := readEach(ctx, a, token.Versions, [][]byte{key, holdsKey}, bytes.Clone)
	var kept wire.KeptVersion
	if err = cmp.Or(err, kept.UnmarshalVT(found[0].GetValue())); err != nil || found[0] == nil {
		return err
	}
	if found[1] != nil {
		return fmt.Errorf("%q is on legal hold", doc)
	}
	w := operator.Write{Author: listAuthor, Entries: swap(holdsKey, "", "")}
	for _, gone := range [][]byte{key, keys.VersionKey(kept.Copy), slices.Concat(keys.LostPrefix, key), slices.Concat(keys.ProvisionalPrefix, key)} {
		w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: gone, Delete: true})
	}
	_, err = a.Write(ctx, token.Versions, w)
	return err
}
