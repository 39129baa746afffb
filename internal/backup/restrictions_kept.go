package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func isOfKeptVersion(key []byte) bool {
	return hasAnyPrefix(key, keys.AllKeptPrefix) || isDocument(key) && !isServedDocument(key)
}

// keptThere returns the old cluster's record of a document's kept version, or of its copy, if that has changed since the
// backup. If the document has got another hold there, one that this cluster has dropped counts too.
func (n *news) keptThere(doc string, key []byte) difference {
	if d, isChanged := n.changed[string(key)]; isChanged {
		return d
	}
	holds := n.changed[string(keys.Under(keys.HoldsPrefix, doc))]
	base, theirs, err := parsePair[wire.HoldRecords](pair{ours: holds.base, theirs: holds.theirs})
	if err == nil && len(holdsOnlyIn(theirs, base)) == 0 { // in doubt it counts
		return difference{}
	}
	return n.dropped[string(key)]
}

// laterKept returns the kept versions that count for keptThere.
func (n *news) laterKept() []difference {
	found := n.under(hasPrefix(keys.AllKeptPrefix))
	for _, d := range n.dropped {
		if hasAnyPrefix(d.key, keys.AllKeptPrefix) && n.keptThere(keys.KeptDocument(d.key), d.key).theirs != nil {
			found = append(found, d)
		}
	}
	return found
}

// A heldCopy is a kept version of the old cluster's that this one is to get.
type heldCopy struct {
	// record is that of the copy, and keptKey lists it.
	record  entry
	keptKey []byte
	// purgedHere is what keys.PurgedHereKey held for owner. The store refuses the copy if a purge has changed that.
	owner      string
	purgedHere []byte
}

// copyHeld copies the versions of laterKept, of the documents that are held in the old cluster.
// They can't go in a list, and nobody is shown them, so they wait for nobody's word. It names those that it can't copy.
func (l *lister) copyHeld(ctx context.Context, s *operator.Session, n *news) (missing []string, _ error) {
	var unapplied []restriction
	if l.origin.Unapplied != "" {
		var err error
		if unapplied, err = readList(l.origin.Unapplied); err != nil {
			unapplied = l.list
		}
	}
	copies, missing, err := l.planCopies(ctx, n, unapplied)
	if err != nil || len(copies) == 0 {
		return missing, err
	}
	wanted, byKey := map[content.Key]entry{}, map[string]heldCopy{}
	for _, c := range copies {
		wanted[keyOf(c.record, recordOf(c.record))], byKey[string(c.record.key)] = c.record, c
	}
	err = withIndex(ctx, s, int64(len(wanted)), func(x *index) error {
		return n.findContent(wanted, func(e entry) error {
			d, err := parseDocument(e)
			if err != nil || d.content == nil {
				return err
			}
			return x.save(ctx, []*document{d}, func(epoch uint64) error { return l.commitCopy(ctx, byKey[string(e.key)], d, &epoch) })
		})
	})
	for _, e := range wanted {
		missing = append(missing, keptName(byKey[string(e.key)].keptKey))
	}
	return missing, err
}

// planCopies takes the lines that are yet to be applied, and names the versions that may not be copied now.
func (l *lister) planCopies(ctx context.Context, n *news, unapplied []restriction) (copies []heldCopy, missing []string, _ error) {
	copies, missing, err := l.planRecovered(ctx, n)
	if err != nil {
		return nil, nil, err
	}
	waiting := awaitingPurge(unapplied)
	for _, d := range n.laterKept() {
		_, kept, err := parsePair[wire.KeptVersion](d.pair)
		if err != nil {
			return nil, nil, err
		}
		doc := keys.KeptDocument(d.key)
		copied := n.keptThere(doc, keys.VersionKey(kept.Copy))
		if d.ours != nil || copied.theirs == nil || doc == keys.RecoveredID {
			continue
		}
		holdsKey := keys.Under(keys.HoldsPrefix, doc)
		found, err := readEach(ctx, l, token.Versions, [][]byte{holdsKey, keys.PurgedHereKey(doc)}, bytes.Clone)
		if err != nil {
			return nil, nil, err
		}
		isHeld, purgedHere := found[0] != nil || n.changed[string(holdsKey)].theirs != nil, found[1]
		switch {
		case !isHeld && kept.Since > 0:
		case l.isPurgedApartFrom(n.history, doc, purgedHere):
			missing = append(missing, keptName(d.key)+", which has been purged here")
		case waiting[doc]:
			missing, l.hasPutOffHeld = append(missing, keptName(d.key)+" until the list is applied"), true
		default:
			copies = append(copies, heldCopy{entry{key: copied.key, value: copied.theirs.Value}, d.key, doc, purgedHere.GetValue()})
		}
	}
	return copies, missing, nil
}

// isPurgedApartFrom reports whether a document has had a purge here that repeats none of a history's. Whatever that
// history has kept may then predate the purge, whose receipt must stay true. record is the one under keys.PurgedHereKey.
func (l *lister) isPurgedApartFrom(history uint64, doc string, record *wire.Op) bool {
	clients := l.edits[token.Versions].clients
	// Before protocol 8, only the store's history tells.
	if clients[string(keys.Under(keys.PurgedPrefix, doc))] || clients[string(keys.Under(keys.PurgesPrefix, doc))] {
		return true
	}
	if doc == keys.RecoveredID && l.hasClientsPurge() {
		return true
	}
	return record != nil && keys.ParseOldPurge(record.Value).History != history
}

func (l *lister) hasClientsPurge() bool {
	for key, byClient := range l.edits[token.Versions].clients {
		if byClient && hasAnyPrefix([]byte(key), keys.PurgesPrefix) {
			return true
		}
	}
	return false
}

// hasPurged reports whether a purge here has covered more of a document than the backup's had.
func (l *lister) hasPurged(doc string) bool {
	_, isPurged := l.edits[token.Versions].before[string(keys.Under(keys.PurgedPrefix, doc))]
	return isPurged
}

func keptName(key []byte) string {
	return fmt.Sprintf("version %d of %q", keys.KeptNumber(key), keys.KeptDocument(key))
}

// commitCopy takes the copy's record, whose content was staged in an epoch.
func (l *lister) commitCopy(ctx context.Context, c heldCopy, d *document, epoch *uint64) error {
	forgetRevisions(d.version)
	kept, _ := (&wire.KeptVersion{Copy: string(keys.Name(d.key))}).MarshalVT() // a string always encodes
	// Another restore of the backup may have numbered its versions above ours, and no later put may get this number.
	stored, err := readRecord(ctx, l, token.Versions, keys.VersionsUsedKey)
	if err != nil {
		return err
	}
	used, _ := binary.Uvarint([]byte(stored))
	raise := &wire.RawWrite_Entry{Key: keys.VersionsUsedKey, Value: binary.AppendUvarint(nil, max(used, keys.KeptNumber(c.keptKey)))}
	unpurged := swap(keys.PurgedHereKey(c.owner), string(c.purgedHere), string(c.purgedHere))
	entries := slices.Concat(unpurged, []*wire.RawWrite_Entry{d.entry(), {Key: c.keptKey, Value: kept}, raise})
	_, err = l.Write(ctx, token.Versions, operator.Write{Author: listAuthor, Epoch: epoch, Entries: entries})
	return err
}
