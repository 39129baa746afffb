package permissions

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// A tree is the folders that one command has looked at. It refuses cycles, and nesting past the limit.
//
// A move takes a whole subtree along, so the limit needs the subtree's height. Each folder that has
// others in it stores how many of them there are of each height, which a move corrects on its way up.
type tree struct {
	*records
	folders map[string]*folder // by bare id
	changed []*folder
}

type folder struct {
	name      string
	parent    *folder
	hasParent bool // parent has been read
	// below counts the folders directly inside by their height. It is nil until it has been read.
	below   map[int]int
	changed bool
}

// String returns the name of a folder, or "" for none.
func (f *folder) String() string {
	if f == nil {
		return ""
	}
	return f.name
}

func newTree(k *records) *tree { return &tree{records: k, folders: map[string]*folder{}} }

// folder returns nil for an empty id.
func (t *tree) folder(id []byte) *folder {
	f := t.folders[string(id)]
	if f == nil && len(id) > 0 {
		f = &folder{name: "folder:" + string(id)}
		t.folders[string(id)] = f
	}
	return f
}

// chain returns a folder, if it isn't nil, and those above it.
func (t *tree) chain(first *folder) iter.Seq[*folder] {
	return func(yield func(*folder) bool) {
		for f := first; f != nil && yield(f); f = f.parent {
			if !f.hasParent {
				f.parent, f.hasParent = t.folder(t.single(f.name, keys.Parent).Target), true
			}
		}
	}
}

func heightsKey(f *folder) []byte { return keys.Derived.Key(heightsPrefix + f.name) }

// height is 1 for a folder with none in it. It stops growing at the limit, which trees of release 0.1.0 may exceed.
func (t *tree) height(f *folder) int {
	if f.below == nil {
		f.below = map[int]int{}
		value, _ := t.get(heightsKey(f))
		for entry := range slices.Chunk(value, heightEntrySize) {
			f.below[int(binary.BigEndian.Uint16(entry))] = int(binary.BigEndian.Uint32(entry[2:]))
		}
	}
	highest := 0
	for height := range f.below {
		highest = max(highest, height)
	}
	return min(highest+1, validate.MaxFolderDepth)
}

// heightEntrySize is that of a height in two bytes and its count in four.
const heightEntrySize = 6

// recount notes that a folder directly inside parent has gone from one height to another. 0 means absent.
func (t *tree) recount(parent *folder, from, to int) {
	for f := range t.chain(parent) {
		if from == to {
			return
		}
		before := t.height(f)
		f.below[from]--
		f.below[to]++
		maps.DeleteFunc(f.below, func(height, count int) bool { return height == 0 || count <= 0 })
		if !f.changed {
			f.changed = true
			t.changed = append(t.changed, f)
		}
		from, to = before, t.height(f)
	}
}

// check returns an error if an object can't go into a folder, which may be nil.
func (t *tree) check(object string, to *folder) error {
	id, isFolder := strings.CutPrefix(object, "folder:")
	if !isFolder {
		return nil
	}
	moving := t.folder([]byte(id))
	depth := t.height(moving)
	for above := range t.chain(to) {
		if above == moving {
			return errCycle(object, to.name)
		}
		if depth++; depth > validate.MaxFolderDepth {
			return refusal.Invalid("putting %q in %q would nest folders more than %d deep", object, to.name, validate.MaxFolderDepth)
		}
	}
	return nil
}

// move takes an object from one folder to another. Either may be nil.
func (t *tree) move(object string, from, to *folder) {
	id, isFolder := strings.CutPrefix(object, "folder:")
	if t.fail(t.check(object, to)); !isFolder || t.err != nil {
		return
	}
	moving := t.folder([]byte(id))
	height := t.height(moving)
	t.recount(from, height, 0)
	moving.parent, moving.hasParent = to, true
	t.recount(to, 0, height)
}

func errCycle(folder, parent string) error {
	return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
		"putting %q in %q would put it inside itself", folder, parent)
}

func (t *tree) save() {
	for _, f := range t.changed {
		var value []byte
		for _, height := range slices.Sorted(maps.Keys(f.below)) {
			value = binary.BigEndian.AppendUint16(value, uint16(height))
			value = binary.BigEndian.AppendUint32(value, uint32(f.below[height]))
		}
		if len(value) == 0 {
			t.delete(heightsKey(f))
		} else {
			t.set(heightsKey(f), value)
		}
	}
}

// buildHeights works out the heights of stored folders, by putting them in an empty tree one after another.
func buildHeights(k *records) {
	t := newTree(k)
	var links [][2]*folder
	k.scan(keys.Folders.Key(""), func(key, value []byte) {
		if fact := k.parse(key, value); fact.Relation == keys.Parent {
			links = append(links, [2]*folder{t.folder(fact.Owner), t.folder(fact.Target)})
		}
	})
	for _, f := range t.folders {
		f.hasParent, f.below = true, map[int]int{}
	}
	for _, link := range links {
		link[0].parent = link[1]
		t.recount(link[1], 0, t.height(link[0]))
	}
	t.save()
}
