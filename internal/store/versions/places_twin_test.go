package versions

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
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
	// next is what its document went on as: the version that replaced it, or the files that it was withdrawn for.
	next []*draft
	// movedTo is the ids that it has left for. isRenamed says that it went unchanged.
	movedTo   []string
	isRenamed bool
	// replaced is the version before it, if its id had a file then or has got the very same one back.
	replaced *draft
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
	// is012 says that the earlier release also records transfers.
	is012 bool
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
		if !before.gone || d.parents[before] == certain {
			d.replaced = before
		}
		if d.parents[before] > stray && (!before.isRenamed || slices.Equal(before.text, text)) || !before.gone {
			before.next = append(before.next, d)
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
		if slices.Contains(parent.movedTo, id) {
			parent.next = append(parent.next, d)
		}
		if strength > stray || parent.id == id {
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
	d.gone, d.deleted, d.movedTo, d.isRenamed = true, len(to) == 0, to, len(to) > 0 && !guessed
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
		if acts = 7; f.is012 {
			acts = 11
		}
	}
	switch act := f.rand.IntN(acts); {
	case act == 0 || len(free) < 2:
		f.remove(a)
	case act == 1 || len(a.text) < 4:
		f.save(a.id, slices.Concat(a.text, f.text(2)), map[*draft]tie{a: certain})
	case f.protocol < wire.Protocol && !f.is012 && f.repeatsASplit(a, b, free[0], free[1]):
	case act == 2:
		f.withdraw(f.leave(a, false, free[0]))
		f.save(free[0], a.text, map[*draft]tie{a: certain})
	case act == 3:
		f.transferAs012(a.id, free[0], a.text)
		f.withdraw(f.leave(a, true, free[0]))
		f.save(free[0], slices.Concat(a.text, f.text(1)), map[*draft]tie{a: inferred})
	case act == 4: // a takes the name that b leaves
		files := []*wire.VersionCommand_Withdraw{f.leave(a, false, b.id), f.leave(b, false, free[0])}
		f.rand.Shuffle(2, func(i, j int) { files[i], files[j] = files[j], files[i] })
		f.withdraw(files...)
		f.save(free[0], b.text, map[*draft]tie{b: certain})
		f.save(b.id, a.text, map[*draft]tie{a: certain})
	case act == 5:
		f.transferAs012(a.id, free[0], head)
		f.transferAs012(a.id, free[1], tail)
		f.withdraw(f.leave(a, true, free[0], free[1]))
		f.save(free[0], head, map[*draft]tie{a: inferred})
		f.save(free[1], tail, map[*draft]tie{a: inferred})
	case act == 6:
		f.transferAs012(a.id, b.id, a.text)
		f.withdraw(f.leave(a, true, b.id))
		f.save(b.id, slices.Concat(b.text, a.text), map[*draft]tie{a: inferred, b: certain})
	case act == 9: // an unrelated file with the same footer is saved over it
		f.save(a.id, append(f.text(1+f.rand.IntN(16)), tail...), map[*draft]tie{a: stray})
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
		f.transferAs012(a.id, free[0], a.text)
		f.save(free[0], a.text, map[*draft]tie{a: loose})
		a.copies = append(a.copies, f.latest[free[0]])
	}
}

// remove records what a deletion cuts, as an import now does.
func (f *folder) remove(a *draft) {
	if f.protocol == wire.Protocol {
		f.transfer(a.id, "", a.text)
	}
	f.withdraw(f.leave(a, false))
}

func (f *folder) transferAs012(from, to string, text []string) {
	if f.is012 && f.protocol < wire.Protocol {
		f.transfer(from, to, text)
	}
}

// repeatsASplit reports whether a move could overwrite the record of a split. Only its transfers can bring that back.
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

// reachOf returns the versions that an act on an id may find, by ties of some strength. If its file has gone,
// that includes what it had given away before.
func (f *folder) reachOf(d *draft, least tie) map[*draft]bool {
	found := d.heirs(least)
	for _, other := range f.all {
		if d.gone && other.id == d.id && other.goesOnAs(d) {
			maps.Copy(found, other.heirs(least))
		}
	}
	return found
}

// goesOnAs reports whether a later version under its id is of the same document.
func (d *draft) goesOnAs(later *draft) bool {
	return d == later || slices.ContainsFunc(d.next, func(n *draft) bool { return n.id == d.id && n.goesOnAs(later) })
}

// certainlyOf returns the versions of an id's latest file, and that very text under later ids.
func certainlyOf(d *draft) map[*draft]bool {
	found := map[*draft]bool{}
	for own := d; own != nil; own = own.replaced {
		found[own] = true
	}
	for d.isRenamed {
		d = d.next[slices.IndexFunc(d.next, func(n *draft) bool { return n.id == d.movedTo[0] })]
		found[d] = true
	}
	return found
}

// owners returns the ids at which a version's document has ended up, unless that was by way of some versions.
func (d *draft) owners(settled map[*draft]bool) (ids []string) {
	if settled[d] {
		return nil
	}
	for _, next := range d.next {
		ids = append(ids, next.owners(settled)...)
		for _, edit := range next.next { // a settled version's document may go on with other text
			if settled[next] && edit.replaced == next {
				ids = append(ids, edit.owners(settled)...)
			}
		}
	}
	if len(d.next) == 0 {
		ids = append(ids, d.id)
	}
	return ids
}

// check tries each act on each id. Where the store knows only what an earlier release recorded, it may reach too far.
func (f *folder) check(precise bool) {
	for id, d := range f.latest {
		must := f.served(d.heirs(inferred))
		for _, cmd := range []*wire.VersionCommand{retractionOf(id), holdOf(id)} {
			reached, may := f.reach(cmd), must
			require.Subset(f.t, reached, must, "%v", cmd)
			if d.gone && cmd.Retention == nil {
				may = f.served(d.heirs(stray))
			} else if d.gone {
				may = f.served(f.reachOf(d, stray))
			}
			if precise {
				require.Subset(f.t, may, reached, "%v", cmd)
			}
		}
		doubted := f.doubtedBy(id)
		erased, dropped := f.purge(id, doubted, nil)
		require.Subset(f.t, erased, must, "purge of %s", id)
		require.Subset(f.t, copiesOf(dropped), copiesOf(d.heirs(inferred), d.sources(inferred)), "purge of %s", id)
		if precise {
			f.checkDoubts(d, doubted, dropped)
		}
	}
}

func (f *folder) purge(id string, also, spare []string) (erased []string, dropped map[*draft]bool) {
	erased, copies, err := f.effectOf(answering(id, also, spare))
	require.NoError(f.t, err, "purge of %s", id)
	dropped = map[*draft]bool{}
	for _, d := range f.all {
		if slices.Contains(copies, keys.CopyID(d.id, d.number)) {
			dropped[d] = true
		}
	}
	return erased, dropped
}

// checkDoubts takes all that a purge drops if it may. It must ask about just the other documents that those versions
// are of, and whichever of them it is told to spare must lose nothing.
func (f *folder) checkDoubts(d *draft, doubted []string, all map[*draft]bool) {
	settled, tied := certainlyOf(d), f.reachOf(d, stray)
	for _, other := range f.all {
		if other.id == d.id {
			maps.Copy(tied, other.sources(stray))
		}
	}
	require.Subset(f.t, copiesOf(tied), copiesOf(all), "purge of %s", d.id)
	var owners []string
	for version := range all {
		owners = append(owners, version.owners(settled)...)
	}
	owners = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(owners))), func(id string) bool { return id == d.id })
	require.ElementsMatch(f.t, owners, doubted, "purge of %s", d.id)

	for i := range doubted {
		also, spare := doubted[:i], doubted[i:]
		want := maps.Clone(all)
		maps.DeleteFunc(want, func(version *draft, _ bool) bool {
			return slices.ContainsFunc(version.owners(settled), func(id string) bool { return slices.Contains(spare, id) })
		})
		erased, dropped := f.purge(d.id, also, spare)
		require.ElementsMatch(f.t, copiesOf(want), copiesOf(dropped), "purge of %s, but not %v", d.id, spare)
		require.ElementsMatch(f.t, f.served(want), erased, "purge of %s, but not %v", d.id, spare)
	}
}

// seeds returns the first n, and some rare ones.
func seeds(n uint64, rare ...uint64) []uint64 {
	for seed := range n {
		rare = append(rare, seed)
	}
	return rare
}

func TestAnActOnAnyIDReachesThePlacesOfItsFileAndNoOthers(t *testing.T) {
	for _, seed := range seeds(60, 291, 479, 491, 1364, 1421, 2952) {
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

func TestAnActReachesThePlacesThatAnEarlierReleaseRecorded(t *testing.T) { checkUpgrades(t, false) }

func TestAnActReachesThePartsThatRelease012Recorded(t *testing.T) { checkUpgrades(t, true) }

func checkUpgrades(t *testing.T, is012 bool) {
	for _, seed := range seeds(30, 46, 329) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFolder(t, seed)
			f.protocol, f.is012 = 3, is012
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
