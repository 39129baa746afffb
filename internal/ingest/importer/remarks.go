package importer

import (
	"errors"
	"reflect"
	"strings"
	"sync"

	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/tracecache"
)

// A file that gives no text fails the import that first meets it. Later ones only name it, or one bad scan would make every
// night fail, and hide the failures that matter. A file's warnings are told every night, from its note.

// remarks has the notes of files, by their ids, and of the files that a feed's lines name, by lineNote.
type remarks struct {
	// cache is nil if the import has none on disk.
	cache  *tracecache.Cache
	before map[string]tracecache.Note

	mu sync.Mutex
	// now has a nil for a file that needs its note no longer.
	now map[string]*tracecache.Note
}

func (s *session) openRemarks(wanted bool) (r *remarks, err error) {
	r = &remarks{now: map[string]*tracecache.Note{}}
	if wanted && s.cacheDir != "" {
		r.cache = s.cache()
		r.before, err = r.cache.Notes()
	}
	return r, err
}

func (s *session) lineNote(id string) string { return "\x00" + s.sourceName() + "\x00" + id }

func (r *remarks) set(name string, note *tracecache.Note) {
	if _, had := r.before[name]; had || note != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.now[name] = note
	}
}

// setFailure takes a note with a file's status, and the reader's error. It reports whether an earlier import has failed for these bytes.
func (r *remarks) setFailure(name, path string, note tracecache.Note, err error) (isOld bool) {
	if errors.As(err, new(source.Passing)) {
		r.set(name, nil)
		return false
	}
	note.Mark = source.Mark(path)
	if note.IsConclusive = note.IsConclusive && !source.IsText(path); note.IsConclusive { // an error of text may quote it
		note.Verdict = source.VerdictOf(err)
	}
	r.set(name, &note)
	return note.Mark != "" && note.Mark == r.before[name].Mark
}

// save drops the notes of the files that have left some scopes. If it fails, the next import has more to read and to say.
func (r *remarks) save(scopes []string) {
	if r.cache == nil {
		return
	}
	isScope := map[string]bool{}
	for _, id := range scopes {
		isScope[id] = true
	}
	for name, note := range r.before {
		now, isMet := r.now[name]
		if now != nil && reflect.DeepEqual(*now, note) {
			delete(r.now, name)
		}
		for id := name; !isMet && id != ""; id = id[:max(0, strings.LastIndexByte(id, '/'))] {
			if isScope[id] {
				r.now[name] = nil
			}
		}
	}
	_ = r.cache.ChangeNotes(r.now)
}
