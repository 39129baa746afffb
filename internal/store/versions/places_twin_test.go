package versions

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// A tie says how one version came of another.
type tie int

const (
	// stray is a stock sentence, or a name. It may close a file, but a purge must erase nothing by it.
	stray tie = iota
	// loose is a copy, or a file with some sentences of the one that had its name. An act may follow it, or not.
	loose
	inferred
	certain
)

// A draft is a version in the naive twin, which knows what really happened to every file.
type draft struct {
	id                string
	number            uint64
	text              []string
	gone, deleted     bool
	parents, children map[*draft]tie
	// copies were made of it, or of an earlier version of its text. If it goes, they may be all that is left.
	copies []*draft
}

func (d *draft) String() string { return fmt.Sprintf("%s@%d", d.id, d.number) }

// kin adds the drafts that ties of some strength lead to.
func (d *draft) kin(found map[*draft]bool, least tie, forward bool) map[*draft]bool {
	found[d] = true
	next := d.parents
	if forward {
		next = d.children
	}
	for other, strength := range next {
		if strength >= least && !found[other] {
			other.kin(found, least, forward)
		}
	}
	return found
}

func (d *draft) heirs(least tie) map[*draft]bool   { return d.kin(map[*draft]bool{}, least, true) }
func (d *draft) sources(least tie) map[*draft]bool { return d.kin(map[*draft]bool{}, least, false) }

// A folder has few names, so that they are used again and again.
type folder struct {
	*archive
	rand   *rand.Rand
	latest map[string]*draft
	all    []*draft
	// split has the pairs of ids that a split has joined under an earlier release.
	split map[string]bool
}

func newFolder(t *testing.T, seed uint64) *folder {
	return &folder{archive: newArchive(t), rand: rand.New(rand.NewPCG(seed, 0)), latest: map[string]*draft{}, split: map[string]bool{}}
}

func (f *folder) names(inUse bool) (names []string) {
	for _, i := range f.rand.Perm(8) {
		id := strconv.Itoa(i)
		if d := f.latest[id]; (d != nil && !d.gone) == inUse {
			names = append(names, id)
		}
	}
	return names
}

func (f *folder) save(id string, text []string, parents map[*draft]tie) {
	d := &draft{id: id, number: 1, text: text, parents: map[*draft]tie{}, children: map[*draft]tie{}}
	if before := f.latest[id]; before != nil {
		d.number = before.number + 1
		if slices.ContainsFunc(text, func(sentence string) bool { return slices.Contains(before.text, sentence) }) {
			d.parents[before] = loose
		}
		if before.deleted && slices.Equal(before.text, text) && f.protocol == wire.Protocol {
			d.parents[before] = certain // nothing tells it from the file that was deleted
		}
	}
	maps.Copy(d.parents, parents)
	var givers []string
	for parent, strength := range d.parents {
		parent.children[d] = strength
		if _, isGiver := parents[parent]; isGiver && parent.id != id && strength > stray {
			givers = append(givers, parent.id)
		}
	}
	for parent, strength := range parents {
		if strength > stray {
			d.copies = append(d.copies, parent.copies...)
		}
	}
	for _, copied := range d.copies {
		if _, tied := d.children[copied]; !tied {
			d.children[copied], copied.parents[d] = loose, loose
		}
	}
	f.t.Log(d, "has", len(text), "sentences, from", d.parents)
	f.file(id, text, givers...)
	f.latest[id], f.all = d, append(f.all, d)
}

func (f *folder) leave(d *draft, guessed bool, to ...string) *wire.VersionCommand_Withdraw {
	d.gone, d.deleted = true, len(to) == 0
	for _, id := range to {
		f.split[d.id+" "+id] = len(to) > 1 && f.protocol < wire.Protocol
	}
	f.t.Log(d, "leaves for", to)
	return f.leaving(d.id, guessed, to...)
}

// night does one thing to the folder, and imports it.
func (f *folder) night() {
	used, free := f.names(true), f.names(false)
	if len(used) < 2 || len(free) > 2 && f.rand.IntN(5) == 0 {
		f.save(free[0], f.text(8), nil)
		return
	}
	a, b := f.latest[used[0]], f.latest[used[1]]
	head, tail := a.text[:len(a.text)/2], a.text[len(a.text)/2:]
	isDivisible := !slices.ContainsFunc(head, func(sentence string) bool { return slices.Contains(tail, sentence) })
	acts := 12
	if f.protocol < wire.Protocol { // which recorded only withdrawals
		acts = 7
	}
	switch act := f.rand.IntN(acts); {
	case act == 0 || len(free) < 2:
		f.withdraw(f.leave(a, false))
	case act == 1 || len(a.text) < 4:
		f.save(a.id, slices.Concat(a.text, f.text(2)), map[*draft]tie{a: certain})
	case f.protocol < wire.Protocol && f.repeatsASplit(a, b, free[0], free[1]):
	case act == 2:
		f.withdraw(f.leave(a, false, free[0]))
		f.save(free[0], a.text, map[*draft]tie{a: certain})
	case act == 3:
		f.withdraw(f.leave(a, true, free[0]))
		f.save(free[0], slices.Concat(a.text, f.text(1)), map[*draft]tie{a: inferred})
	case act == 4: // a takes the name that b leaves
		files := []*wire.VersionCommand_Withdraw{f.leave(a, false, b.id), f.leave(b, false, free[0])}
		f.rand.Shuffle(2, func(i, j int) { files[i], files[j] = files[j], files[i] })
		f.withdraw(files...)
		f.save(free[0], b.text, map[*draft]tie{b: certain})
		f.save(b.id, a.text, map[*draft]tie{a: certain})
	case act == 5:
		f.withdraw(f.leave(a, true, free[0], free[1]))
		f.save(free[0], head, map[*draft]tie{a: inferred})
		f.save(free[1], tail, map[*draft]tie{a: inferred})
	case act == 6:
		f.withdraw(f.leave(a, true, b.id))
		f.save(b.id, slices.Concat(b.text, a.text), map[*draft]tie{a: inferred, b: certain})
	case act == 9: // an unrelated file with the same last line is saved over it
		f.save(a.id, append(f.text(16), a.text[len(a.text)-1]), map[*draft]tie{a: stray})
	case act == 10 && isDivisible: // it drops a line that an unrelated new file has
		line := tail[len(tail)-1:]
		f.transfer(a.id, free[0], line)
		f.save(a.id, slices.DeleteFunc(slices.Clone(a.text), func(s string) bool { return s == line[0] }), map[*draft]tie{a: certain})
		f.save(free[0], append(f.text(8), line...), map[*draft]tie{a: stray})
	case act == 11 && isDivisible: // a split takes two nights
		f.transfer(a.id, "", tail)
		f.save(a.id, head, map[*draft]tie{a: certain})
		f.transfer(a.id, free[0], tail)
		f.save(free[0], tail, map[*draft]tie{a: inferred})
	case act == 7 && isDivisible:
		f.transfer(a.id, free[0], tail)
		f.save(a.id, head, map[*draft]tie{a: certain})
		f.save(free[0], tail, map[*draft]tie{a: inferred})
	default:
		f.save(free[0], a.text, map[*draft]tie{a: loose})
		a.copies = append(a.copies, f.latest[free[0]])
	}
}

// repeatsASplit reports whether a move could overwrite the record of a split. No upgrade can bring that back.
func (f *folder) repeatsASplit(a, b *draft, free ...string) bool {
	return slices.ContainsFunc(append(free, b.id), func(id string) bool { return f.split[a.id+" "+id] || f.split[b.id+" "+id] })
}

func (f *folder) served(among map[*draft]bool) (ids []string) {
	for d := range among {
		if f.latest[d.id] == d && !d.gone {
			ids = append(ids, d.id)
		}
	}
	return ids
}

func copiesOf(drafts ...map[*draft]bool) (ids []string) {
	for _, some := range drafts {
		for d := range some {
			ids = append(ids, d.String())
		}
	}
	return ids
}

// related returns all that a purge may cover: the versions with any tie to those of an id, however roundabout a copy makes it.
// It has no other versions of the files that are served elsewhere.
func (f *folder) related(d *draft) map[*draft]bool {
	found := d.heirs(loose)
	maps.Copy(found, d.sources(loose))
	for _, other := range f.all {
		if other.id == d.id && !f.isServedElsewhere(other, d.id) {
			maps.Copy(found, other.sources(loose))
		}
	}
	for _, other := range f.all {
		if other.id == d.id {
			for source := range other.sources(stray) {
				found[source] = found[source] || !f.isServedElsewhere(source, d.id)
			}
		}
	}
	maps.DeleteFunc(found, func(_ *draft, isRelated bool) bool { return !isRelated })
	return found
}

func (f *folder) isServedElsewhere(d *draft, id string) bool {
	return slices.ContainsFunc(f.served(d.heirs(certain)), func(other string) bool { return other != id })
}

// isDoubtful reports whether anything but its own moves and splits bears on the purge of an id.
func (f *folder) isDoubtful(d *draft) bool {
	return slices.ContainsFunc(f.all, func(other *draft) bool {
		return other.id == d.id && (other != d && !d.sources(inferred)[other] ||
			len(other.heirs(stray)) > len(other.heirs(inferred)) || len(other.sources(stray)) > len(other.sources(inferred)))
	})
}

// check tries each act on each id. Where the store knows only what an earlier release recorded, it may reach too far.
func (f *folder) check(precise bool) {
	for id, d := range f.latest {
		must, may := f.served(d.heirs(inferred)), f.served(d.heirs(stray))
		if !d.gone {
			may = must
		}
		for _, cmd := range []*wire.VersionCommand{retractionOf(id), holdOf(id)} {
			reached := f.reach(cmd)
			require.Subset(f.t, reached, must, "%v", cmd)
			if precise {
				require.Subset(f.t, may, reached, "%v", cmd)
			}
		}
		erased, dropped, err := f.effectOf(purgeOf(id))
		for _, other := range f.all {
			if i := slices.Index(dropped, keys.CopyID(other.id, other.number)); i >= 0 {
				dropped[i] = other.String()
			}
		}
		sure := f.served(d.heirs(certain))
		if err != nil {
			require.ErrorContains(f.t, err, "retract it first")
			require.False(f.t, precise && len(may) == len(sure) && !f.isDoubtful(d), "the purge of %s had no doubt: %v", id, err)
			continue
		}
		require.Subset(f.t, erased, must, "purge of %s", id)
		require.Subset(f.t, dropped, copiesOf(d.heirs(inferred), d.sources(inferred)), "purge of %s", id)
		if precise {
			require.Subset(f.t, sure, erased, "purge of %s", id)
			require.Subset(f.t, copiesOf(f.related(d)), dropped, "purge of %s", id)
		}
	}
}

func TestAnActOnAnyIDReachesThePlacesOfItsFileAndNoOthers(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFolder(t, seed)
			for range 6 {
				for range 6 {
					f.night()
				}
				f.upgrade()
				f.check(true)
			}
		})
	}
}

func TestAnActReachesThePlacesThatAnEarlierReleaseRecorded(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFolder(t, seed)
			f.protocol = 3
			for range 30 {
				f.night()
			}
			f.protocol = wire.Protocol
			for range 2 {
				f.check(false)
				for range 4 {
					f.night()
				}
				f.upgrade()
			}
			f.check(false)
		})
	}
}
