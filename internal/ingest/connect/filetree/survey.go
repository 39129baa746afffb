package filetree

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/text/traces"
)

// A walk is no snapshot: it may see a file that moves in both places, or in neither. So a file is imported only if both of a
// pass's walks have it as it is in the copy, and counts as gone only if both lack it. Any other's document stays as it is, shut.

// A survey is what a pass's walks say of the server.
type survey struct {
	*tree.Share
	// problem describes removals that look like a disk that isn't mounted. Those don't count as gone.
	problem string
	// digest stands for all that an import would learn. hasNews says that one must see some bytes, whatever that is.
	digest  uint64
	hasNews bool
}

func (s *Source) idOf(name string) string { return path.Join(s.Name, name) }

// isWitnessed reports whether the pass's walks all have a file as its record does.
func (p *pass) isWitnessed(name string, r record) bool {
	for i, l := range p.walks {
		if e := l.file(name); e == nil || !r.hasBytesOf(e) || i == 0 && !r.isReadFor(e) {
			return false
		}
	}
	return true
}

// survey needs mu.
func (p *pass) survey() survey {
	s := survey{Share: &tree.Share{Folders: map[string]string{p.Name: ""}, Unlisted: map[string]bool{}, Former: p.copy.state.Former}}
	s.Overlap, s.digest = p.overlap.ids, p.overlap.digest
	found := p.surveyLast(&s)
	p.surveyEarlier(&s, found)
	p.surveyStored(&s, found)
	for id, f := range s.Files {
		if f.Copy == tree.Unread {
			s.digest += xxh3.HashString(id + f.Identity)
		}
	}
	for id := range s.Unlisted {
		s.digest += xxh3.HashString(id + "//")
	}
	for id, identity := range s.Folders {
		s.digest += xxh3.HashString(id + "/" + identity)
	}
	return s
}

// surveyLast enters the last walk. It returns the files' identities as the cluster has them, and whether the copy has each.
func (p *pass) surveyLast(s *survey) (found map[uint64]bool) {
	last, records, meanings := p.walks[len(p.walks)-1], p.copy.records(), map[*Rule][]string{}
	s.Files, found = make(map[string]tree.SharedFile, len(last)), make(map[uint64]bool, len(last))
	for name, e := range last {
		id, r := p.idOf(name), records[name]
		if e.IsDir {
			s.Folders[id] = e.identity()
			continue
		}
		if e.HasNoReader && p.view.served[name] { // its converter has been dropped, so it counts as gone
			continue
		}
		f := tree.SharedFile{Identity: e.identity(), IsUnwritten: e.Stamp.Born == e.Stamp.Modified}
		identity := traces.Identity(f.Identity)
		for _, twin := range e.twins {
			f.Twins = append(f.Twins, p.idOf(twin))
		}
		for _, twin := range e.twins {
			if last[twin] == nil { // it is passed over, but its folders may have walls
				s.Files[p.idOf(twin)] = tree.SharedFile{Identity: f.Identity, Twins: f.Twins}
			}
			if name == twin || last[twin] == nil {
				s.digest += p.view.restrictionsOf(p.Source, twin)
			}
		}
		if p.isWitnessed(name, r) {
			if _, isKnown := meanings[e.Rule]; !isKnown {
				meanings[e.Rule] = gates(e.Rule.Gates).meanings()
			}
			f.Copy, f.Gates = tree.Copied, meanings[e.Rule]
			if r.Fate == erased {
				f.Copy = tree.Erased
			}
			s.hasNews = s.hasNews || r.Fate == unknown || r.Fate == newer
			s.digest += xxh3.HashSeed(binary.AppendVarint(slices.Concat([]byte(id), r.Hash), r.Stamp.Modified), identity)
		}
		if s.Files[id] = f; !e.HasNoReader {
			found[identity] = found[identity] || f.Copy != tree.Unread
		}
	}
	delete(found, 0)
	return found
}

// surveyEarlier enters what only the first walk has, unless the copy has it at another path, and the folders that either was refused.
func (p *pass) surveyEarlier(s *survey, found map[uint64]bool) {
	last := p.walks[len(p.walks)-1]
	for _, l := range p.walks {
		for name, e := range l {
			if e.IsDir && e.Refused != "" {
				s.Unlisted[p.idOf(name)] = true
			}
			switch now := last[name]; {
			case now != nil && now.IsDir == e.IsDir, e.HasNoReader:
			case e.IsDir:
				s.Folders[p.idOf(name)] = ""
			case !found[traces.Identity(e.identity())]:
				s.Files[p.idOf(name)] = tree.SharedFile{}
			}
		}
	}
}

// surveyStored judges the documents whose paths no walk has.
func (p *pass) surveyStored(s *survey, found map[uint64]bool) {
	var lost []string
	renamed, isStored := s.Renamed(), map[uint64]bool{}
	for name, identity := range p.view.identities {
		identity = cmp.Or(renamed[identity], identity)
		isStored[identity] = identity != 0
		switch isCopied, isFound := found[identity]; {
		case isCopied, s.MayHave(p.idOf(name)):
		case isFound: // it moves once it can be read
			s.Files[p.idOf(name)] = tree.SharedFile{}
		default:
			lost = append(lost, name)
		}
	}
	isNew := func(e *Entry) bool { return !isStored[traces.Identity(e.identity())] }
	var doubted []string
	s.problem, doubted = p.guard(p.walks[len(p.walks)-1], lost, isNew)
	for _, folder := range doubted {
		s.Unlisted[p.idOf(folder)] = true
	}
}

// fewFiles may always go at once, as long as some stay.
const fewFiles = 10

// guard describes removals that look like a disk that isn't mounted, and returns the folders that it may belong in.
func (p *pass) guard(l listing, gone []string, isNew func(*Entry) bool) (problem string, doubted []string) {
	if len(gone) == 0 || p.MaxRemovals != nil && len(gone) <= *p.MaxRemovals {
		return "", nil
	}
	held, lost, isFilled := p.view.identities, map[string]int{}, map[string]bool{}
	for _, name := range gone {
		for name != "." {
			name = path.Dir(name)
			lost[name]++
		}
	}
	added := 0
	for name, e := range l {
		isFilled[path.Dir(name)] = isFilled[path.Dir(name)] || !e.HasNoReader
		_, isUnloaded := slices.BinarySearch(p.copy.state.Import.unloaded(), p.idOf(name))
		if l.file(name) != nil && p.isDocument(name) && !p.view.served[name] && !isUnloaded && isNew(e) {
			added++
		}
	}
	var cause string
	if p.MaxRemovals != nil || len(gone) == len(held) && added == 0 || len(gone)-added > max(fewFiles, len(held)/4) {
		cause, doubted = fmt.Sprintf("%d of %d files are gone", len(gone), len(held)), []string{"."}
	}
	for _, folder := range slices.Sorted(maps.Keys(lost)) {
		if lost[folder] >= fewFiles && l[folder] != nil && !isFilled[folder] {
			cause, doubted = cmp.Or(cause, p.idOf(folder)+" is there, but empty"), append(doubted, folder)
		}
	}
	if cause == "" {
		return "", nil
	}
	return fmt.Sprintf("%s; is a disk not mounted? The missing files are closed, and not deleted. If they are really gone, pass --max-removals %d", cause, len(gone)), doubted
}
