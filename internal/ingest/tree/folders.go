package tree

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Rule 4. A folder is the same only by its inode and birth. Any other new folder that takes one of its files gets its walls
// and level, so that they also cover the files to come. A folder that was there before never does. The permission store
// withholds what leaves a folder with a standing revocation for one that admits the revoked viewer.

// A census has the folders that hold files, at any depth: before the import, and once it is done.
type census struct{ before, after map[string]bool }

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

func (x *textlessMatcher) takeCensus() census {
	c := census{before: map[string]bool{}, after: map[string]bool{}}
	for id, doc := range x.stored {
		if isServed(doc) || x.movedTo[id] != "" && doc.GetMovedTo() != "" {
			x.addFoldersOf(id, c.before)
		}
		if isServed(doc) && !x.Has(id) && !x.gone[id] && x.movedTo[id] == "" {
			x.addFoldersOf(id, c.after)
		}
	}
	for id, entry := range x.before {
		if !entry.Gone && (entry.Mark != "" || x.shareOf(id) == nil) { // a share's folder is new until a file in it has been read
			x.addFoldersOf(id, c.before)
		}
		if !entry.Gone && len(x.became[id]) == 0 && !x.covers(id) {
			x.addFoldersOf(id, c.after)
		}
	}
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(x.files)), maps.Keys(x.unsupported)) {
		x.addFoldersOf(id, c.after)
	}
	return c
}

// folderPairs pairs each folder with those that have its identity or number, and with the new ones that have taken its files.
// It says which are the same.
func (x *textlessMatcher) folderPairs(c census, isVacated func(folder string) bool) map[Move]bool {
	pairs, isRenamed := maps.Clone(x.sameFolders), map[string]bool{}
	for pair, isSame := range x.sameFolders {
		isRenamed[pair.To] = isRenamed[pair.To] || isSame && c.before[pair.From] && x.shareOf(pair.To) != nil
	}
	isBegunCopy := map[Move]bool{}
	isNew := func(pair Move) bool {
		if _, isKnown := isBegunCopy[pair]; !isKnown && c.before[pair.To] {
			isBegunCopy[pair] = (isVacated(pair.From) || x.isOutOfSight(pair.From)) && x.isBegunCopy(pair)
		}
		return !c.before[pair.To] || isBegunCopy[pair]
	}
	for _, l := range x.links {
		isTaken := l.is(succeeds) || slices.Contains(x.became[l.From], l.To)
		// A file that may be a missing one speaks only for a folder that is missing too.
		isSuspect := !l.isBequest && (l.reason == picketv1.Suspicion_REASON_MISSING_FILE || x.mayHaveComeFromAfar(l))
		for _, pair := range x.above(l.Move) {
			if _, hasNumber := x.sameFolders[pair]; hasNumber { // one of its files bears the number out
				pairs[pair] = pairs[pair] || isTaken
			} else if !isRenamed[pair.To] && (isTaken || isSuspect && (isVacated(pair.From) || x.isOnOtherHost(pair.From) || x.isOutOfSight(l.From))) && isNew(pair) {
				pairs[pair] = false
			}
		}
	}
	return pairs
}

// isBegunCopy reports whether a share's folder has another's name, and has had only files at paths that the other had too.
// A pass may have seen it while it was being copied, before any file that links the two had come.
func (x *textlessMatcher) isBegunCopy(pair Move) bool {
	if x.shareOf(pair.To) == nil || path.Base(pair.From) != path.Base(pair.To) {
		return false
	}
	isOwn := func(id string) bool {
		if !isWithin(id, pair.To) {
			return false
		}
		other := pair.From + id[len(pair.To):]
		_, isRegistered := x.before[other]
		return x.stored[other] == nil && !isRegistered
	}
	for id, doc := range x.stored {
		if isServed(doc) && isOwn(id) {
			return false
		}
	}
	for id, entry := range x.before {
		if !entry.Gone && isOwn(id) {
			return false
		}
	}
	return true
}

// folderMoves returns the carries of those pairs. An outer folder comes before those in it.
func (x *textlessMatcher) folderMoves() []Carry {
	if len(x.links)+len(x.sameFolders) == 0 {
		return nil
	}
	c := x.takeCensus()
	isVacated := func(folder string) bool { return !c.after[folder] || x.isOffDisk(folder) }
	var moves []Carry
	for pair, isSame := range x.folderPairs(c, isVacated) {
		vacated := isVacated(pair.From)
		if _, hasNumber := x.sameFolders[pair]; hasNumber || !isWithin(pair.From, pair.To) && (vacated || !isWithin(pair.To, pair.From)) {
			isExact := isSame && x.isUnused(pair.To, c)
			moves = append(moves, Carry{Move: pair, Vacated: vacated, Exact: isExact, Provisional: !isSame, Empty: !c.after[pair.To]})
		}
	}
	moves = slices.DeleteFunc(append(moves, x.subfolderMoves(moves, c)...), func(carry Carry) bool {
		isReleased := x.Verdicts[Move{"folder:" + carry.From, "folder:" + carry.To}] == picketv1.Verdict_VERDICT_RELEASE
		return !isValidID(carry.From) || !isValidID(carry.To) || carry.Provisional && (isReleased || x.ownsWalls(carry.From, carry.To))
	})
	slices.SortFunc(moves, func(a, b Carry) int {
		return cmp.Or(cmp.Compare(len(a.To), len(b.To)), cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From))
	})
	return moves
}

// isUnused reports whether a folder's new name has no viewers that were meant for another folder.
func (x *textlessMatcher) isUnused(name string, c census) bool {
	return !c.before[name] && !x.reusedFolders[name]
}

// mayHaveComeFromAfar reports whether a link's file may be its giver's, which can't be checked. One from a share may have been
// edited on its way, if it has kept its name or its folder's.
func (x *textlessMatcher) mayHaveComeFromAfar(l *link) bool {
	isNamesake := stem(l.From) == stem(l.To) || path.Base(path.Dir(l.From)) == path.Base(path.Dir(l.To))
	return l.is(closes) && x.isOutOfSight(l.From) && (x.isTwin(l) || isNamesake && x.isConnected(l.From))
}

// isTwin reports whether the two ends of a link have the same text or bytes.
func (x *textlessMatcher) isTwin(l *link) bool {
	return x.hasTextOf(l.To, x.stored[l.From]) || x.marks[l.To] != "" && x.marks[l.To] == x.before[l.From].Mark
}

// noteNewFolders fills in newFolders, from the links that there are so far.
func (x *textlessMatcher) noteNewFolders() {
	x.newFolders = map[string][]string{}
	for _, carry := range x.folderMoves() {
		if carry.Vacated || !carry.Provisional {
			x.newFolders[carry.From] = append(x.newFolders[carry.From], carry.To)
		}
	}
}

// askOfFolders adds the provisional moves of folders to a plan's suspicions.
func (*matcher) askOfFolders(plan *Plan) {
	for _, carry := range plan.FolderMoves {
		if carry.Provisional {
			plan.Suspicions = append(plan.Suspicions, &picketv1.Suspicion{
				Giver: "folder:" + carry.From, Taker: "folder:" + carry.To, Reason: picketv1.Suspicion_REASON_NEW_FOLDER,
			})
		}
	}
}

// subfolderMoves pairs the subfolders of moved folders from which no file moves. They are known from the files that
// they once had, under any name of the folder, and from the disk.
func (m *matcher) subfolderMoves(outer []Carry, c census) (moves []Carry) {
	if len(outer) == 0 {
		return nil
	}
	subfolders, earlier, paired := map[string][]string{}, map[string][]string{}, map[Move]bool{}
	known := map[string]bool{}
	for id, doc := range m.stored {
		m.addFoldersOf(id, known)
		for _, pair := range m.above(Move{id, doc.GetMovedTo()}) {
			if !c.after[pair.From] && !slices.Contains(earlier[pair.To], pair.From) {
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
			if paired[pair] || pair.From == carry.To || c.before[pair.From] && !c.after[pair.To] && !carry.Vacated {
				continue
			}
			paired[pair] = true
			inner := Carry{Move: pair, Exact: carry.Exact, Provisional: carry.Provisional, Vacated: carry.Vacated, Empty: !c.after[pair.To]}
			moves = append(moves, inner)
			var innerNames []string
			for _, name := range names {
				innerNames = append(innerNames, name+"/"+sub)
			}
			descend(inner, innerNames)
		}
	}
	for _, carry := range outer {
		if carry.Vacated || !carry.Provisional {
			descend(carry, withEarlierNames(carry.From, earlier))
		}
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
		for folder := path.Dir(id); folder != "." && !m.gone[id] && !m.isKept(id); folder = path.Dir(folder) {
			if to := renamed[folder]; to != "" {
				found[id] = to + id[len(folder):]
			}
		}
	}
	return found
}

// FolderAt returns the path of a folder on this machine that the import covers, with or without files.
func (t *Tree) FolderAt(id string) (name string, isFolder bool) {
	isCovered := slices.ContainsFunc(t.scopes, func(s scope) bool { return isWithin(id, s.id) })
	name, isLocal := t.pathOf(id)
	if !isCovered || !isLocal || path.Clean(id) != id || t.options.Share != nil {
		return "", false
	}
	info, err := os.Lstat(name)
	return name, err == nil && info.IsDir()
}
