package versions

import (
	"encoding/binary"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A version is kept as a copy: another document, which nobody can name, and which has always been expired. So it is
// repaired, moved and backed up like any other. A held document's versions are copied as they are put, and so no
// retraction waits for a copy. Without a hold, a version is copied as it is superseded, if the cluster keeps those.
//
// A copy may be made ahead of the put or hold that needs it, which may then fail. So it is provisional until its version
// is superseded or a hold on it ends, and a retraction drops it unless the document is held.

const (
	// minutesASweep bounds how far one command looks ahead.
	minutesASweep = 10_000
	// bytesASweep bounds the part of a minute's list that one command takes. The rest is left for the next.
	bytesASweep = 1 << 20
)

// kept returns nil if the key has none.
func (w *writer) kept(key []byte) *wire.KeptVersion {
	value, ok := w.get(key)
	if !ok {
		return nil
	}
	kept := &wire.KeptVersion{}
	w.err = kept.UnmarshalVT(value)
	return kept
}

// putCopy is put for a copy. numbers has what the command's earlier puts made.
func (w *writer) putCopy(p *wire.VersionCommand_Put, numbers []uint64) (stored uint64) {
	of, number := p.CopyOf, p.CopyOf.Number
	if of.Put != nil && (!of.Ended || w.tx.Protocol() < wire.MendsProtocol) {
		if int(*of.Put) >= len(numbers) || numbers[*of.Put] == 0 {
			return 0
		}
		if number == 0 {
			number = numbers[*of.Put]
		}
	}
	if number <= w.purgedThrough(of.Id) {
		return 0
	}
	key := keys.KeptKey(of.Id, number)
	kept := w.kept(key)
	if kept == nil && p.Kept && !w.protocol3 { // the gateway had found a copy, and has brought none
		w.unseen = append(w.unseen, strconv.Quote(of.Id))
		return 0
	}
	if kept == nil {
		if p.Version.Retracted && !w.protocol3 {
			w.set(slices.Concat(keys.LostPrefix, key), nil)
		}
		kept, stored = &wire.KeptVersion{Copy: p.Id}, 1
		p.Version.Number, p.Version.Expires, p.Version.Marked = 1, new(int64(0)), keys.RetractedExtent(p.Version)
		w.setMessage(keys.VersionKey(p.Id), p.Version)
	}
	if of.Put != nil {
		w.unlist(provisionalKey(key))
	}
	w.keepFrom(of.Since, of.Id, key, kept)
	return stored
}

func provisionalKey(kept []byte) []byte { return slices.Concat(keys.ProvisionalPrefix, kept) }

// markProvisional marks the new copies that are made ahead: those that wait on no put, of versions that the command has
// seen to be the latest. A catch-up's copies are not, since the survivor may have superseded or held their versions.
func (w *writer) markProvisional(cmd *wire.VersionCommand, stored []uint64) {
	ahead := map[versionName]bool{}
	for i, p := range cmd.Puts {
		if of := p.CopyOf; of != nil && of.Put == nil && stored[i] > 0 && !w.protocol3 {
			ahead[versionName{of.Id, of.Number}] = true
		}
	}
	for _, seen := range cmd.Seen {
		if ahead[versionName{seen.Id, seen.Number}] {
			w.set(provisionalKey(keys.KeptKey(seen.Id, seen.Number)), nil)
		}
	}
}

// dropProvisional comes last in a command, when all of its holds are placed.
func (w *writer) dropProvisional() {
	for _, v := range w.withRetractions {
		key := keys.KeptKey(v.id, v.number)
		if _, provisional := w.get(provisionalKey(key)); provisional && !w.isHeld(v.id) {
			w.drop(key, w.kept(key))
		}
	}
}

func (w *writer) keepFrom(minute uint64, doc string, key []byte, kept *wire.KeptVersion) {
	kept.Since = max(kept.Since, minute)
	w.setMessage(key, kept)
	if minute == 0 {
		return
	}
	w.set(append(keys.MinutePrefix(kept.Since), key...), []byte(doc))
	if next := w.nextMinute(); next == 0 || next > kept.Since {
		w.set(keys.NextMinuteKey, binary.AppendUvarint(nil, kept.Since))
	}
}

func (w *writer) nextMinute() uint64 {
	value, _ := w.get(keys.NextMinuteKey)
	minute, _ := binary.Uvarint(value)
	return minute
}

func (w *writer) drop(key []byte, kept *wire.KeptVersion) {
	w.delete(keys.VersionKey(kept.GetCopy()))
	w.delete(key)
	w.unlist(slices.Concat(keys.LostPrefix, key))
	w.unlist(provisionalKey(key))
}

// unlist writes nothing if the key is absent.
func (w *writer) unlist(key []byte) {
	if _, listed := w.get(key); listed {
		w.delete(key)
	}
}

func (w *writer) retain(r *wire.VersionCommand_Retention) {
	switch {
	case r == nil:
	case r.SweepBefore != 0:
		w.sweep(r.SweepBefore)
	case r.Purge != nil:
		w.purge(r.Id, r.Purge)
	case r.Hold != nil:
		w.hold(r.Id, r.Hold)
	default:
		w.release(r)
	}
}

// sweep drops the versions that are listed under the next minute that has any, unless they are held or listed later too.
func (w *writer) sweep(before uint64) {
	minute := w.nextMinute()
	if minute == 0 {
		return
	}
	for last := min(before, minute+minutesASweep); minute < last; {
		prefix := keys.MinutePrefix(minute)
		listed, whole := w.firstListed(prefix)
		for _, op := range listed {
			key := op.Key[len(prefix):]
			if kept := w.kept(key); kept.GetSince() == minute && !w.isHeld(string(op.Value)) {
				w.drop(key, kept)
			}
			w.delete(op.Key)
		}
		if whole {
			minute++
		}
		if len(listed) > 0 {
			break
		}
	}
	w.set(keys.NextMinuteKey, binary.AppendUvarint(nil, minute))
}

// firstListed returns as much of a minute's list as one command takes, and whether that is all of it.
func (w *writer) firstListed(prefix []byte) (listed []*wire.Op, whole bool) {
	size, whole := 0, true
	if w.err == nil {
		w.err = w.tx.Scan(prefix, func(key, value []byte) {
			if whole = size < bytesASweep || w.protocol3; whole {
				size += len(key) + len(value)
				listed = append(listed, &wire.Op{Key: slices.Clone(key), Value: slices.Clone(value)})
			}
		})
	}
	return listed, whole
}
