package tree

import (
	"maps"
	"slices"
	"strings"
)

// A rename keeps the identity that a file or folder has on disk, whatever else changes. A reused inode has a later time of
// birth, and so another identity. An equal one is a guess like any other. One that differs tells nothing: a copy has it too.

// folderSuffix ends the ids under which the register keeps the identities of folders.
const folderSuffix = "/"

func (t *Tree) identityOf(id string) string {
	if name, isLocal := t.pathOf(id); isLocal {
		return identityAt(name)
	}
	return ""
}

// identifyFolders takes the folders' entries out of before, brings them up to date, and fills in renamedFolders.
// That of a folder which has gone stays, since it may turn up in another import.
func (x *textlessMatcher) identifyFolders() {
	was, holders := map[string]string{}, map[string][]string{}
	for id, entry := range x.before {
		if folder, isFolder := strings.CutSuffix(id, folderSuffix); isFolder {
			was[folder], holders[entry.Identity] = entry.Identity, append(holders[entry.Identity], folder)
			delete(x.before, id)
		}
	}
	folders := map[string]bool{}
	for id := range x.files {
		x.addFoldersOf(id, folders)
	}
	for id := range x.unsupported {
		x.addFoldersOf(id, folders)
	}
	for to := range folders {
		identity := x.identityOf(to)
		if identity == "" || identity == was[to] || !isValidID(to) {
			continue
		}
		x.changes[to+folderSuffix] = &Textless{Identity: identity}
		for _, from := range holders[identity] {
			if x.isOnOtherHost(from) || x.identityOf(from) == identity {
				continue
			}
			x.renamedFolders[Move{from, to}] = true
			if _, isRefilled := x.changes[from+folderSuffix]; !isRefilled {
				x.changes[from+folderSuffix] = nil
			}
		}
	}
}

// pairByIdentity returns the moves to new folders that no file shows, and leaves only those in renamedFolders.
func (x *textlessMatcher) pairByIdentity(shown []Carry, c folderCensus) (moves []Carry) {
	for _, carry := range shown {
		delete(x.renamedFolders, carry.Move)
	}
	maps.DeleteFunc(x.renamedFolders, func(pair Move, _ bool) bool { return c.before[pair.To] > 0 || isWithin(pair.From, pair.To) })
	for pair := range x.renamedFolders {
		moves = append(moves, Carry{Move: pair, Vacated: x.isOffDisk(pair.From)})
	}
	return moves
}

func (x *textlessMatcher) isInRenamedFolder(m Move) bool {
	return slices.ContainsFunc(x.above(m), func(pair Move) bool { return x.renamedFolders[pair] })
}

// matchByIdentity finds the files that were both renamed and overwritten.
func (x *textlessMatcher) matchByIdentity() {
	leavers := map[string][]string{}
	for _, id := range x.left {
		if identity := x.before[id].Identity; identity != "" {
			leavers[identity] = append(leavers[identity], id)
		}
	}
	if len(leavers) == 0 {
		return
	}
	for _, to := range x.newFiles() {
		for _, from := range leavers[x.identityOf(to)] {
			if from != to {
				x.carry(from, to, false)
			}
		}
	}
}
