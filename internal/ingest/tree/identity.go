package tree

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"strings"
)

// A rename keeps the identity that a file or folder has on disk, whatever else changes. A reused inode has a later time of
// birth, and so another identity. One that differs tells nothing: a copy has it too.

// folderSuffix ends the ids under which the register keeps the identities of folders.
const folderSuffix = "/"

func (t *Tree) identityOf(id string) string {
	if share := t.shareOf(id); share != nil {
		return cmp.Or(share.Files[id].Identity, share.Folders[id])
	}
	if name, isLocal := t.pathOf(id); isLocal {
		return IdentityAt(name)
	}
	return ""
}

// folders returns the ids of those that the import covers, empty ones too, and of those above them.
func (t *Tree) folders() map[string]bool {
	folders := map[string]bool{}
	if share := t.options.Share; share != nil {
		for id := range share.Folders {
			folders[id] = true
		}
		return folders
	}
	for _, s := range t.scopes {
		t.addFoldersOf(s.id, folders)
		if s.isFile {
			continue
		}
		_ = fs.WalkDir(os.DirFS(s.path), ".", func(name string, entry fs.DirEntry, err error) error { // the import's own walk has told of errors
			switch {
			case err != nil || !entry.IsDir():
			case name != "." && strings.HasPrefix(entry.Name(), "."):
				return fs.SkipDir
			default:
				folders[t.idOf(path.Join(s.path, name))] = true
			}
			return nil
		})
	}
	return folders
}

// identifyFolders takes the folders' entries out of before, brings them up to date, and fills in sameFolders.
// That of a folder which has gone stays, since it may turn up in another import. A name that a folder has left keeps its
// identity as a Mark, since that folder's viewers stay on the name and are meant for no other.
func (x *textlessMatcher) identifyFolders() {
	was, holders := map[string]Textless{}, map[string][]string{}
	x.reusedFolders = map[string]bool{}
	for id, entry := range x.before {
		if share := x.shareOf(id); share != nil && share.Former[entry.Identity] != "" {
			entry.Identity = share.Former[entry.Identity]
			if x.before[id] = entry; strings.HasSuffix(id, folderSuffix) {
				x.changes[id] = &entry
			}
		}
		if folder, isFolder := strings.CutSuffix(id, folderSuffix); isFolder {
			was[folder], holders[entry.Identity] = entry, append(holders[entry.Identity], folder)
			delete(x.before, id)
		}
	}
	leavers, folders := x.noteLeavingFolders(was), x.folders()
	for to := range folders {
		identity := x.identityOf(to)
		if identity == "" || !isValidID(to) {
			continue
		}
		if identity != was[to].Identity || was[to].Gone {
			last := cmp.Or(was[to].Identity, was[to].Mark)
			x.changes[to+folderSuffix] = &Textless{Identity: identity}
			x.reusedFolders[to] = last != "" && last != identity
		}
		for _, from := range holders[identity] {
			if x.isOnOtherHost(from) || x.identityOf(from) == identity || x.hasNumber(from, identity) {
				continue
			}
			x.sameFolders[Move{from, to}] = true
			if !folders[from] || x.identityOf(from) == "" { // or else the name gets its new folder's
				x.changes[from+folderSuffix] = &Textless{Mark: identity}
			}
		}
		for _, from := range leavers[serverNumber(identity)] {
			if !x.sameFolders[Move{from, to}] {
				x.sameFolders[Move{from, to}] = false
			}
		}
	}
}

// hasNumber reports whether a share's folder has the number of an identity, whatever its birth.
func (t *Tree) hasNumber(folder, identity string) bool {
	number := serverNumber(identity)
	return number != "" && serverNumber(t.identityOf(folder)) == number
}

// noteLeavingFolders returns, by their numbers, a share's folders that this import is the first to miss at their ids.
// Samba derives some births from other times, so that they move. But it also gives a deleted folder's number to a later one.
// So a number alone proposes a move, and only now.
func (x *textlessMatcher) noteLeavingFolders(was map[string]Textless) map[string][]string {
	leavers := map[string][]string{}
	for folder, entry := range was {
		number := serverNumber(entry.Identity)
		if number == "" || entry.Gone || x.shareOf(folder) == nil || x.hasNumber(folder, entry.Identity) {
			continue
		}
		leavers[number] = append(leavers[number], folder)
		if x.isOffDisk(folder) {
			x.changes[folder+folderSuffix] = &Textless{Identity: entry.Identity, Gone: true, GoneAt: x.Now}
		}
	}
	return leavers
}
