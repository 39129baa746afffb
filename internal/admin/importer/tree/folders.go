package tree

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
)

// A folder has moved if its files have. Its walls then go with it, so that they also cover the files to come.

// A folderCensus counts files by folder, those in subfolders included.
type folderCensus struct {
	// before counts those that were served or are moving, and after those that there are once the import is done.
	before, after map[string]int
	// moved counts the files that go from one folder to another, and exact says that one of them is unchanged.
	moved map[Move]int
	exact map[Move]bool
}

func (t *Tree) count(id string, counts map[string]int) {
	for id = t.Parent(id); id != ""; id = t.Parent(id) {
		counts[id]++
	}
}

// above returns the pairs of folders that hold the two ends of a move, until one of them holds both.
func (t *Tree) above(m Move) (pairs []Move) {
	for {
		m = Move{t.Parent(m.From), t.Parent(m.To)}
		if m.From == "" || m.To == "" || m.From == m.To {
			return pairs
		}
		pairs = append(pairs, m)
	}
}

func isWithin(id, folder string) bool { return strings.HasPrefix(id, folder+"/") }

func (m *matcher) takeCensus(plan *Plan) folderCensus {
	c := folderCensus{before: map[string]int{}, after: map[string]int{}, moved: map[Move]int{}, exact: map[Move]bool{}}
	for id, doc := range m.stored {
		if isServed(doc) || m.movedTo[id] != "" && doc.GetMovedTo() != "" {
			m.count(id, c.before)
		}
		if isServed(doc) && !m.Has(id) && !m.gone[id] && m.movedTo[id] == "" {
			m.count(id, c.after)
		}
	}
	for id := range m.files {
		m.count(id, c.after)
	}
	counted := map[[2]string]bool{}
	for _, carry := range plan.Moves {
		if l := m.linked[carry.Move]; l != nil && !l.is(derives) {
			continue // a clause tells nothing of folders
		}
		for _, pair := range m.above(carry.Move) {
			if c.exact[pair] = c.exact[pair] || carry.Exact; !counted[[2]string{carry.From, pair.To}] {
				counted[[2]string{carry.From, pair.To}] = true
				c.moved[pair]++
			}
		}
	}
	return c
}

// folderMoves pairs each folder with those that have taken over from it.
func (m *matcher) folderMoves(plan *Plan, textless *textlessMatcher) []Carry {
	if len(plan.Moves)+len(textless.marks)+len(textless.carries)+len(textless.renamedFolders) == 0 {
		return nil
	}
	c, sources := m.takeCensus(plan), map[string]int{}
	for _, pair := range textless.aboveUnreadable() {
		if c.moved[pair] == 0 && c.before[pair.To] == 0 && m.isOffDisk(pair.From) {
			c.moved[pair] = 1
		}
	}
	moves, paired := m.pairFolders(c), map[Move]bool{}
	for _, carry := range moves {
		paired[carry.Move] = true
	}
	// Unrelated folders share logos and blank forms, so files without text pair two only if most files move, or the name does.
	all := textless.census(c)
	for _, carry := range m.pairFolders(all) {
		if !paired[carry.Move] && (2*all.moved[carry.Move] > all.before[carry.From] || m.keepsName(carry.Move)) {
			carry.Empty = all.after[carry.To] == 0
			moves = append(moves, carry)
		}
	}
	for _, carry := range moves {
		sources[carry.To]++
	}
	for i := range moves {
		moves[i].Exact = moves[i].Exact && sources[moves[i].To] == 1
	}
	shown := slices.Concat(moves, m.subfolderMoves(moves, c))
	moves = append(moves, textless.pairByIdentity(shown, all)...)
	moves = append(moves, m.subfolderMoves(moves, c)...)
	moves = slices.DeleteFunc(moves, func(carry Carry) bool { return !isValidID(carry.From) || !isValidID(carry.To) })
	m.markHosted(moves, plan)
	slices.SortFunc(moves, func(a, b Carry) int {
		return cmp.Or(cmp.Compare(len(a.To), len(b.To)), cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From))
	})
	return moves
}

func (m *matcher) markHosted(folderMoves []Carry, plan *Plan) {
	arrives, residents := map[string]bool{}, map[string]int{}
	for _, carry := range plan.Moves {
		arrives[carry.To] = true
	}
	for id := range m.files {
		if m.Serves(id) && !arrives[id] {
			m.count(id, residents)
		}
	}
	for i, carry := range folderMoves {
		folderMoves[i].Hosted = residents[carry.To] > 0
	}
}

func (t *Tree) pairFolders(c folderCensus) (moves []Carry) {
	for pair, moved := range c.moved {
		vacated := c.after[pair.From] == 0 || t.isOffDisk(pair.From)
		isNew, tookMost := c.before[pair.To] == 0, 2*moved > c.before[pair.From]
		switch {
		case isWithin(pair.From, pair.To), !vacated && isWithin(pair.To, pair.From):
		case isNew && (vacated || tookMost), tookMost && t.isMadeOf(pair, moved, c.after[pair.To]):
			moves = append(moves, Carry{Move: pair, Vacated: vacated, Exact: isNew && tookMost && c.exact[pair]})
		}
	}
	return moves
}

// isMadeOf reports whether a folder that was known already is another, renamed. One of its files may have been
// imported ahead of the rest.
func (t *Tree) isMadeOf(pair Move, moved, files int) bool {
	from, to := loose(path.Base(pair.From)), loose(path.Base(pair.To))
	isNamedAfter := from != to && strings.Contains(to, from)
	return 2*moved > files || 2*moved == files && (isNamedAfter || t.isOffDisk(pair.From))
}

// keepsName reports whether a folder has gone from one that stays, and another has all the words of its name.
func (t *Tree) keepsName(pair Move) bool {
	words := func(folder string) []string {
		return strings.FieldsFunc(loose(path.Base(folder)), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	}
	isDropped := func(word string) bool { return !slices.Contains(words(pair.To), word) }
	return !slices.ContainsFunc(words(pair.From), isDropped) && t.isOffDisk(pair.From) && !t.isOffDisk(path.Dir(pair.From))
}

// subfolderMoves pairs the subfolders of moved folders from which no file moves. They are known from the files that
// they once had, under any name of the folder, and from the disk.
func (m *matcher) subfolderMoves(outer []Carry, c folderCensus) (moves []Carry) {
	if len(outer) == 0 {
		return nil
	}
	subfolders, earlier, paired := map[string][]string{}, map[string][]string{}, map[Move]bool{}
	known := map[string]bool{}
	for id, doc := range m.stored {
		m.addFoldersOf(id, known)
		for _, pair := range m.above(Move{id, doc.GetMovedTo()}) {
			if c.after[pair.From] == 0 && !slices.Contains(earlier[pair.To], pair.From) {
				earlier[pair.To] = append(earlier[pair.To], pair.From)
			}
		}
	}
	for folder := range known {
		subfolders[path.Dir(folder)] = append(subfolders[path.Dir(folder)], path.Base(folder))
	}
	for _, carry := range outer {
		paired[carry.Move] = true
	}
	var descend func(carry Carry, names []string)
	descend = func(carry Carry, names []string) {
		below := m.subfoldersOnDisk(carry.To)
		for _, name := range names {
			below = append(below, subfolders[name]...)
		}
		for _, sub := range slices.Compact(slices.Sorted(slices.Values(below))) {
			pair := Move{carry.From + "/" + sub, carry.To + "/" + sub}
			if paired[pair] || pair.From == carry.To || c.before[pair.From] > 0 && c.after[pair.To] == 0 && !carry.Vacated {
				continue
			}
			paired[pair] = true
			inner := Carry{Move: pair, Exact: carry.Exact, Vacated: carry.Vacated, Empty: c.after[pair.To] == 0}
			moves = append(moves, inner)
			var innerNames []string
			for _, name := range names {
				innerNames = append(innerNames, name+"/"+sub)
			}
			descend(inner, innerNames)
		}
	}
	for _, carry := range outer {
		descend(carry, withEarlierNames(carry.From, earlier))
	}
	return moves
}

func withEarlierNames(folder string, earlier map[string][]string) []string {
	names := []string{folder}
	for i := 0; i < len(names); i++ {
		for _, name := range earlier[names[i]] {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// subfoldersOnDisk passes over what it can't read: the import has walked the folder, if it covers it.
func (t *Tree) subfoldersOnDisk(folder string) (names []string) {
	name, below, _ := strings.Cut(folder, "/")
	r := t.roots.named(name)
	if r == nil {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Join(r.path, below))
	for _, entry := range entries {
		if entry.Type() == fs.ModeDir && !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	return names
}

// findLeftBehind returns the documents whose files were deleted from a folder that the import covers under a new
// name, each with the id that it would have there. No later import would cover them.
func (m *matcher) findLeftBehind(folderMoves []Carry) map[string]string {
	renamed, scopeOf := map[string]string{}, m.covering()
	for _, carry := range folderMoves {
		if _, covered := scopeOf(carry.To); covered && carry.Vacated && m.isOffDisk(carry.From) {
			renamed[carry.From] = carry.To
		}
	}
	found := map[string]string{}
	if len(renamed) == 0 {
		return found
	}
	for id := range m.stored {
		for folder := path.Dir(id); folder != "." && !m.gone[id]; folder = path.Dir(folder) {
			if to := renamed[folder]; to != "" {
				found[id] = to + id[len(folder):]
			}
		}
	}
	return found
}
