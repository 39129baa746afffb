package tree

import (
	"cmp"
	"strings"
)

// A rename keeps the identity that a file or folder has on disk, whatever else changes. A reused inode has a later time of
// birth, and so another identity. One that differs tells nothing: a copy has it too.

// folderSuffix ends the ids under which the register keeps the identities of folders.
const folderSuffix = "/"

func (t *Tree) identityOf(id string) string {
	if name, isLocal := t.pathOf(id); isLocal {
		return identityAt(name)
	}
	return ""
}

// identifyFolders takes the folders' entries out of before, brings them up to date, and fills in sameFolders.
// That of a folder which has gone stays, since it may turn up in another import. A name that a folder has left keeps its
// identity as a Mark, since that folder's viewers stay on the name and are meant for no other.
func (x *textlessMatcher) identifyFolders() {
	was, holders := map[string]string{}, map[string][]string{}
	last := map[string]string{}
	x.reusedFolders = map[string]bool{}
	for id, entry := range x.before {
		if folder, isFolder := strings.CutSuffix(id, folderSuffix); isFolder {
			was[folder], holders[entry.Identity] = entry.Identity, append(holders[entry.Identity], folder)
			last[folder] = cmp.Or(entry.Identity, entry.Mark)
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
		x.reusedFolders[to] = last[to] != "" && last[to] != identity
		for _, from := range holders[identity] {
			if x.isOnOtherHost(from) || x.identityOf(from) == identity {
				continue
			}
			x.sameFolders[Move{from, to}] = true
			if _, isRefilled := x.changes[from+folderSuffix]; !isRefilled {
				x.changes[from+folderSuffix] = &Textless{Mark: identity}
			}
		}
	}
}
