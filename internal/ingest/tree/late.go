package tree

import (
	"maps"
	"slices"
)

// An entry is compared with each file as that arrives. One that release 0.2.0's catch-up brought late has missed some arrivals, so the
// next import of each folder makes up for them.

// A Late says which files an entry may have missed.
type Late struct {
	// PutAfter is below the version of every document that was put since the restore.
	PutAfter uint64 `json:"put_after"`
	// Older has the entry's namesakes that were restored, and have only been edited since.
	Older []string `json:"older,omitempty"`
	// Compared has the folders that have been imported since the entry came.
	Compared []string `json:"compared,omitempty"`
}

// mostCompared bounds Compared. Any further folders are compared at each of their imports.
const mostCompared = 64

// mayHaveMissed reports whether one of the import's files may have arrived before a late entry did.
func (x *textlessMatcher) mayHaveMissed(late *Late, id string) bool {
	wasImported := x.wasHere(id)
	if x.hasText(id) {
		wasImported = !isVacant(x.stored[id]) && x.stored[id].GetVersion() > late.PutAfter
	}
	return wasImported && !slices.ContainsFunc(late.Compared, func(folder string) bool { return isWithin(id, folder) })
}

// missedTexts returns the files with text that some late scan may have missed.
func (x *textlessMatcher) missedTexts() (ids []string) {
	var lates []*Late
	for _, entry := range x.before {
		isSame := func(l *Late) bool {
			return l.PutAfter == entry.Late.PutAfter && slices.Equal(l.Compared, entry.Late.Compared)
		}
		if entry.Late != nil && len(entry.Pages) > 0 && !slices.ContainsFunc(lates, isSame) {
			lates = append(lates, entry.Late)
		}
	}
	for id := range x.files {
		if x.hasText(id) && slices.ContainsFunc(lates, func(l *Late) bool { return x.mayHaveMissed(l, id) }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// matchLate looks for the late entries' files that have left without a trace, by rare bytes or by a name that no third file has.
func (x *textlessMatcher) matchLate() {
	lost := slices.DeleteFunc(slices.Clone(x.left), func(id string) bool {
		return x.before[id].Late == nil || x.before[id].Gone || len(x.became[id]) > 0
	})
	if len(lost) == 0 {
		return
	}
	holders, bearers := map[string][]string{}, map[string][]string{}
	for _, id := range besides("", slices.AppendSeq(slices.Collect(maps.Keys(x.marks)), maps.Keys(x.files))) {
		holders[x.marks[id]], bearers[stem(id)] = append(holders[x.marks[id]], id), append(bearers[stem(id)], id)
	}
	for _, from := range lost {
		entry := x.before[from]
		found := holders[entry.Mark]
		if len(found) == 0 && !x.isHere(from) && len(bearers[stem(from)]) == 1 && !slices.Contains(entry.Late.Older, bearers[stem(from)][0]) {
			found = bearers[stem(from)]
		}
		for _, to := range found {
			if len(found) < manyFiles && x.mayHaveMissed(entry.Late, to) {
				x.follow(x.suspect(from, to, closes, movedText))
			}
		}
	}
}

// noteCompared adds the import's folders to the late entries.
func (x *textlessMatcher) noteCompared() {
	for id, entry := range x.before {
		if next, isChanged := x.changes[id]; entry.Late == nil || isChanged && (next == nil || next.Late == nil) {
			continue
		}
		late := Late{entry.Late.PutAfter, entry.Late.Older, slices.Clone(entry.Late.Compared)}
		for _, s := range x.scopes {
			covers := func(folder string) bool { return s.id == folder || isWithin(s.id, folder) }
			if !s.isFile && len(late.Compared) < mostCompared && !slices.ContainsFunc(late.Compared, covers) {
				late.Compared = append(late.Compared, s.id)
				x.change(id).Late = &late
			}
		}
	}
}
