package rules

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/age"
)

// A cut can leave the very bytes of an honest file, whose sync then ends the pins of the rows that it lacks. It shows
// only afterwards, when rows that it lacked come back together. Those pins are then put back before anything is granted.

// mostDropped and mostDroppedRows bound a note's size.
const mostDropped, mostDroppedRows = 32, 128

// DroppedRows are those that one sync lacked, as digests of four bytes each.
type DroppedRows struct {
	Written time.Time `json:"written"`
	Pinned  []byte    `json:"pinned,omitempty"`
	Others  []byte    `json:"others,omitempty"`
	// These say that there was no room for the rows, so that any row may be one of them.
	ManyPinned bool `json:"many_pinned,omitempty"`
	ManyOthers bool `json:"many_others,omitempty"`
}

const shortDigestSize = 4

func shortDigestOf(r Rule) string {
	sum := xxh3.HashStringSeed(r.slot().subject, xxh3.HashStringSeed(r.Object, uint64(r.Relation)))
	return string(binary.LittleEndian.AppendUint32(nil, uint32(sum)))
}

func packDigests(rows []Rule, room int) (packed []byte, tooMany bool) {
	if len(rows) > room {
		return nil, true
	}
	for _, r := range rows {
		packed = append(packed, shortDigestOf(r)...)
	}
	return packed, false
}

// dropped returns the rows that the files lack, if one of them is pinned and it is not the only one.
// One row that goes and comes back is a new grant.
func (d *Diff) dropped(now time.Time) (rows DroppedRows, ok bool) {
	pinned := d.lackedPins()
	var others []Rule
	for _, s := range d.Steps {
		if s.Missing && !s.Restricts() && len(others) <= mostDroppedRows {
			others = append(others, s.Rule)
		}
	}
	rows.Written = now
	rows.Pinned, rows.ManyPinned = packDigests(pinned, mostDroppedRows)
	rows.Others, rows.ManyOthers = packDigests(others, mostDroppedRows-len(pinned))
	return rows, len(pinned) > 0 && len(pinned)+len(others) > 1
}

// lackedPins returns the source's pinned rows that the files lack.
func (d *Diff) lackedPins() (rows []Rule) {
	for _, wish := range d.current.Wishes {
		if _, wanted := d.wanted.Get(wish.Rule); wish.Source == d.source && !wanted && !d.revoked[wish.slot()] && d.isRevoked(wish) {
			rows = append(rows, wish.Rule)
		}
	}
	return rows
}

// bringsBack returns a test of whether the files have a pinned row of one of some nights, and another row of that night.
// It asks for only two, since the rest may be those of honest leavers.
func (d *Diff) bringsBack(nights []DroppedRows) func(DroppedRows) bool {
	back := map[string]int{}
	for _, night := range nights {
		for short := range slices.Chunk(slices.Concat(night.Pinned, night.Others), shortDigestSize) {
			back[string(short)] = 0
		}
	}
	if len(back) > 0 {
		for r := range d.wanted.All() {
			if _, wasDropped := back[shortDigestOf(r)]; wasDropped {
				back[shortDigestOf(r)] = 1
			}
		}
	}
	count := func(packed []byte) (n int) {
		for short := range slices.Chunk(packed, shortDigestSize) {
			n += back[string(short)]
		}
		return n
	}
	return func(night DroppedRows) bool {
		pinned := count(night.Pinned)
		return night.ManyPinned || pinned > 0 && (night.ManyOthers || pinned+count(night.Others) > 1)
	}
}

// withDropped is WithTails for the note's Dropped.
func (n Note) withDropped(d *Diff, whole bool, now time.Time) []DroppedRows {
	if whole {
		return nil
	}
	areRestored, isBack := len(d.regranted()) == 0, d.bringsBack(n.Dropped) // this sync may yet be cut off
	all := slices.DeleteFunc(slices.Clone(n.Dropped), func(night DroppedRows) bool {
		return areRestored && isBack(night) && !night.ManyPinned || now.Sub(night.Written) >= age.Memory
	})
	if rows, ok := d.dropped(now); ok && !d.MayBeCut(n, now) {
		all = append(all, rows)
	}
	return all[max(0, len(all)-mostDropped):]
}

// RestorePins makes the diff begin by repeating revocations, if its files show that an earlier sync's were cut short.
func (d *Diff) RestorePins(note Note) {
	if slices.ContainsFunc(note.Dropped, d.bringsBack(note.Dropped)) {
		d.Steps = append(d.regranted(), d.Steps...)
	}
}

// regranted returns the revocations of the revoked rows that the source asks for anew.
func (d *Diff) regranted() (steps []Step) {
	for _, s := range d.Steps {
		if _, isHeldBack := d.current.wish(s.Rule, d.source); !s.Remove && !isHeldBack && d.current.isRevoked(s.Rule) {
			steps = append(steps, revocationOf(s.Rule))
		}
	}
	return steps
}
