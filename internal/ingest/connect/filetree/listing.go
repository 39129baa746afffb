package filetree

import (
	"context"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/validate"
)

// A Server has files with rules of their own. Its methods are called side by side, and none may wait for another.
type Server interface {
	// Walk lists every folder and file. It passes over the files whose names aren't wanted, and must read each stamp before its rule.
	// It tells of entries as it goes, from any goroutine. A folder may still be refused afterwards.
	// It returns an Unreadable if the server has answered, and refuses the account the whole tree or its rules.
	Walk(ctx context.Context, wants func(name string) bool, found func([]*Entry)) error
	// Domain returns the SID of the domain whose accounts the last walk's rules are for, or "" if they admit nobody.
	Domain() string
	// Open returns a reader for one goroutine.
	Open(ctx context.Context) (Reader, error)
}

// A Reader reads files' bytes.
type Reader interface {
	// Read returns an Unreadable if the fault is the file's own, as it is if the file is no longer the entry's.
	Read(ctx context.Context, file *Entry, to io.Writer) error
	Close()
}

// An Unreadable is a reason, such as "another program has it locked".
type Unreadable string

func (u Unreadable) Error() string { return string(u) }

// ErrChanging is the reason of a file that has changed between two looks at it.
const ErrChanging = Unreadable("it changed while it was read, and waits for the next pass")

// ErrBrokeOff is the reason of a folder that the server has not refused, and has yet failed to list.
const ErrBrokeOff = Unreadable("the server broke off its listing")

// An Entry is a file or folder.
type Entry struct {
	// Path is from the top, with slashes.
	Path  string
	IsDir bool
	// IsPassedOver says that the entry is no part of the source. It counts only if a link leads to it.
	IsPassedOver bool
	// HasNoReader says that only its name's ending is to blame. The cluster then keeps its identity, since a rename may end that.
	HasNoReader bool
	// Number outlasts a rename, but may go to a later file, or be another disk's too. It is empty if the server gives none.
	Number string
	Stamp  Stamp
	// Rule is who may read a file, with all that its folders and its server add.
	Rule *Rule
	// Refused, unless it is empty, says why the entry, and all below it, is served to nobody.
	Refused Unreadable

	// twins has all the paths of a file that has several.
	twins []string
}

// identity is what the cluster knows a file or folder by.
func (e *Entry) identity() string { return identityOf(e.Number, e.Stamp) }

func identityOf(number string, s Stamp) string {
	return tree.ServerIdentity(number, strconv.FormatInt(s.Born, 16))
}

// A Stamp tells whether a file has been written. This is a stored format.
type Stamp struct {
	Size int64
	// Modified can be set by any program. Changed also moves with the file's name and rules, of which Setting is a hash.
	// Both are in nanoseconds since 1970.
	Modified, Changed int64
	Setting           uint64
	// Born is all that counts of a folder's stamp. Samba may derive it from the other times, so that even a read can move it.
	Born int64
}

// isAsLong reports whether two stamps have one size and date.
func (s Stamp) isAsLong(other Stamp) bool {
	return s.Size == other.Size && s.Modified == other.Modified
}

// showsNoWrite reports whether a later stamp differs in nothing that only a write would explain.
func (s Stamp) showsNoWrite(later Stamp) bool {
	return s.isAsLong(later) && (s.Changed == later.Changed || s.Setting != later.Setting)
}

// A Rule admits those who pass all of its gates. Files may share one.
type Rule struct {
	Gates  []Gate
	Doubts []Doubt
}

// A Doubt says that a rule may keep out somebody whom the server lets in.
type Doubt struct {
	Reason string
	// Folder, if set, is the path to list in place of each file below it. The top is ".".
	Folder string
	// Unless, if set, is a name. There is no doubt if the cluster knows it.
	Unless string
}

// A listing is one walk, by the paths that Picket gives the entries. Those are in one Unicode form, as the importer would
// otherwise choose a form for an id, and so part a file from its rules.
type listing map[string]*Entry

const (
	longestName = 255
	deepest     = 200
	largestFile = 512 << 20
)

func newListing(root string, entries []*Entry) listing {
	slices.SortFunc(entries, func(a, b *Entry) int { return strings.Compare(a.Path, b.Path) })
	joinTwins(entries)
	l := make(listing, len(entries))
	for _, e := range entries {
		if e.IsPassedOver && (!e.HasNoReader || isTemporary(e.Path)) {
			continue
		}
		name := norm.NFC.String(e.Path)
		if twin := l[name]; twin != nil {
			twin.Refused = "another has the same name in another Unicode form"
			continue
		}
		switch folder := l[path.Dir(name)]; {
		case folder != nil && folder.Refused != "":
			continue
		case len(path.Base(name)) > longestName || strings.Count(name, "/") > deepest || validate.ID("id", root+"/"+name) != nil:
			e.Refused = "its path is too long"
		case !e.IsDir && e.Stamp.Size > largestFile:
			e.Refused = "it is larger than 512 MiB"
		}
		l[name] = e
	}
	return l
}

// isTemporary is true of what editors leave beside a file while it is open, or being saved.
func isTemporary(name string) bool {
	return strings.HasPrefix(path.Base(name), "~$") || strings.EqualFold(path.Ext(name), ".tmp")
}

// isRefused reports whether a path, or a folder above it, could not be read.
func (l listing) isRefused(name string) bool {
	for ; name != "."; name = path.Dir(name) {
		if e := l[name]; e != nil && e.Refused != "" {
			return true
		}
	}
	return false
}

// file returns nil unless the path has a file that could be read.
func (l listing) file(name string) *Entry {
	if e := l[name]; e != nil && !e.IsDir && !e.HasNoReader && !l.isRefused(name) {
		return e
	}
	return nil
}

// isBelowFile reports whether a file has the path of a folder above a name.
func (l listing) isBelowFile(name string) bool {
	for name = path.Dir(name); name != "."; name = path.Dir(name) {
		if e := l[name]; e != nil {
			return !e.IsDir
		}
	}
	return false
}
