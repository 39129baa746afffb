package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

// closures is a set of restrictions: users who are walled off, "expiry", and "retracted".
type closures map[string]bool

// A share is a folder whose paragraphs move about, beside a naive twin that knows each paragraph's way.
// Two clusters mirror it, and only the second one's imports are interrupted.
type share struct {
	t      *testing.T
	random *rand.Rand
	sites  [2]*site
	serial int
	log    []string

	// files is as on disk, and stored as last imported.
	files, stored map[string][]string
	// owed is, by paragraph, what must close it wherever it is served.
	owed map[string]closures
	// mayHave is, by file, the walls and expiry of all that it ever shared text with. It must have no other.
	mayHave map[string]closures
	// mayBeAsked also has those of files that vanished as it came into their folder. It must have these only by a question.
	mayBeAsked map[string]closures
	neighbours [][]string
	// clipboard is paragraphs that an earlier import saw cut, and copied those that two files have.
	clipboard, cutTonight []string
	copied                map[string]string
}

func (s *share) note(format string, args ...any) { s.log = append(s.log, fmt.Sprintf(format, args...)) }

func (s *share) must(ok bool, format string, args ...any) {
	s.t.Helper()
	if !ok {
		s.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(s.log, "\n"))
	}
}

func (s *share) fresh(n int) []string {
	s.serial++
	return paragraphs(fmt.Sprint("p", s.serial, "x"), n)
}

// add makes a file. Some have more sentences than a record's sample.
func (s *share) add(text ...string) string {
	s.serial++
	id := fmt.Sprintf("hb/%s/f%d.md", []string{"a", "b"}[s.random.IntN(2)], s.serial)
	s.files[id] = slices.Concat(text, s.fresh([]int{0, 1, 4, 30}[s.random.IntN(4)]))
	if len(s.files[id]) == 0 {
		s.files[id] = s.fresh(40)
	}
	return id
}

func (s *share) pick() string {
	return slices.Sorted(maps.Keys(s.files))[s.random.IntN(len(s.files))]
}

func (s *share) paste(text []string) string {
	if s.random.IntN(2) == 0 {
		return s.add(text...)
	}
	id := s.pick()
	s.files[id] = slices.Concat(s.files[id], slices.DeleteFunc(slices.Clone(text), func(p string) bool {
		return slices.Contains(s.files[id], p)
	}))
	return id
}

// cut takes one paragraph or several off the beginning of a file, which is deleted if that is all.
func (s *share) cut(id string) []string {
	n := []int{1, 1 + s.random.IntN(len(s.files[id])), len(s.files[id])}[s.random.IntN(3)]
	text := s.files[id][:n]
	if s.files[id] = s.files[id][n:]; len(s.files[id]) == 0 {
		delete(s.files, id)
	}
	return text
}

func (s *share) change() {
	for len(s.files) < 3 {
		s.note("add %s", s.add())
	}
	switch id := s.pick(); s.random.IntN(8) {
	case 0, 1:
		text := s.cut(id)
		s.note("move %v from %s to %s", text, id, s.paste(text))
	case 2:
		text := s.cut(id)
		s.cutTonight = append(s.cutTonight, text...)
		s.note("cut %v from %s", text, id)
	case 3:
		text := slices.DeleteFunc(s.clipboard, func(p string) bool { return s.holders(s.stored, p) > 0 })
		if s.clipboard = text; len(text) > 0 {
			text, s.clipboard = text[:1+s.random.IntN(len(text))], nil
			s.note("paste %v into %s", text, s.paste(text))
		}
	case 4:
		if p := s.files[id][0]; s.copied[p] == "" && slices.Contains(s.stored[id], p) {
			s.copied[p] = id
			s.note("copy %s from %s to %s", p, id, s.paste([]string{p}))
		}
	case 5:
		text := s.files[id]
		delete(s.files, id)
		for part := range slices.Chunk(text, 1+len(text)/3) {
			s.note("split %v from %s to %s", part, id, s.add(part...))
		}
	case 6:
		text := s.files[id]
		delete(s.files, id)
		to := s.add()
		s.files[to] = text
		if s.note("rename %s to %s", id, to); s.random.IntN(2) == 0 {
			s.files[id] = s.fresh(3)
		}
	default:
		s.note("add %s", s.add())
	}
}

// restrict closes a stored file, or one of its paragraphs. A paragraph that two files have is owed nothing.
func (s *share) restrict() {
	id := s.pick()
	closed, what := s.files[id], fmt.Sprint("user:u", len(s.log))
	position, kind := s.random.IntN(len(closed)), s.random.IntN(6)
	for _, site := range s.sites {
		switch live := site.live()[id]; {
		case live == nil:
			return
		case kind == 0:
			what = "expiry"
			require.NoError(s.t, site.SetExpiry(id, new(int64(7e15))))
		case kind == 1:
			what, closed = "retracted", s.files[id][position:][:1]
			require.NoError(s.t, site.Retract(id, uint32(position)))
		case kind == 2:
			what = "retracted"
			require.NoError(s.t, site.Retract(id))
		default:
			site.relate("doc:"+id, "blocked", what)
		}
	}
	s.note("%s: %s of %v", id, what, closed)
	s.mayHave[id][what] = true
	for _, p := range closed {
		if s.holders(s.files, p) == 1 {
			s.owed[p][what] = true
		} else if s.copied[p] == id {
			s.owed[p]["once it leaves "+id+" "+what] = true
		}
	}
}

func (*share) holders(files map[string][]string, p string) (n int) {
	for _, text := range files {
		if slices.Contains(text, p) {
			n++
		}
	}
	return n
}

// closedAt returns the walls and expiry of each served document.
func closedAt(site *site) map[string]closures {
	closed := map[string]closures{}
	for id, doc := range site.live() {
		if closed[id] = (closures{}); doc.GetExpiresAt() != nil {
			closed[id]["expiry"] = true
		}
	}
	for _, row := range site.rows() {
		if id, user, ok := strings.Cut(strings.TrimPrefix(row, "doc:"), ",blocked,"); ok && closed[id] != nil {
			closed[id][user] = true
		}
	}
	return closed
}

func servedParagraphs(site *site) map[string][]string {
	served := map[string][]string{}
	for id, doc := range site.live() {
		for _, chunk := range doc.GetContent().GetChunks() {
			if name, _, _ := strings.Cut(chunk.GetText(), " "); name != "" {
				served[id] = append(served[id], name)
			}
		}
	}
	return served
}

// checkClosed must hold after every write. A copy is owed nothing while its original stays.
func (s *share) checkClosed(site *site) {
	closed := closedAt(site)
	for id, text := range servedParagraphs(site) {
		for _, p := range text {
			for what := range s.owed[p] {
				s.must(closed[id][what] || s.copied[p] != "", "%s serves %s without %s", id, p, what)
			}
		}
	}
}

// settleCopies makes a paragraph's debts due once the file that it was copied from has lost it.
func (s *share) settleCopies() {
	for p, from := range s.copied {
		if s.holders(s.files, p) > 1 {
			continue
		}
		owed := closures{}
		for what := range s.owed[p] {
			if _, isStored := s.stored[from]; isStored && slices.Contains(s.stored[from], p) && !slices.Contains(s.files[from], p) {
				if what = strings.TrimPrefix(what, "once it leaves "+from+" "); !strings.HasPrefix(what, "once") {
					owed[what] = true
				}
			}
		}
		s.owed[p] = owed
		delete(s.copied, p)
	}
}

func (*share) hasText(files map[string][]string, text []string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(files)), func(other []string) bool { return slices.Equal(other, text) })
}

// relateFiles spreads mayHave between the files that have ever had the same paragraph, and mayBeAsked also between one
// that vanishes and those that are new in its folder that night.
func (s *share) relateFiles(places map[string][]string) {
	for id, text := range s.files {
		if s.mayHave[id] == nil {
			s.mayHave[id] = closures{}
		}
		for _, p := range text {
			if s.owed[p] == nil {
				s.owed[p] = closures{}
			}
			if !slices.Contains(places[p], id) {
				places[p] = append(places[p], id)
			}
		}
	}
	for gone, text := range s.stored {
		if s.files[gone] != nil || s.hasText(s.files, text) {
			continue
		}
		for id := range s.files {
			if s.stored[id] == nil && path.Dir(id) == path.Dir(gone) && !s.hasText(s.stored, s.files[id]) {
				s.neighbours = append(s.neighbours, list(gone, id))
			}
		}
	}
	sharers := slices.Collect(maps.Values(places))
	spreadClosures(s.mayHave, sharers)
	s.mayBeAsked = map[string]closures{}
	for id, closed := range s.mayHave {
		s.mayBeAsked[id] = maps.Clone(closed)
	}
	spreadClosures(s.mayBeAsked, slices.Concat(sharers, s.neighbours))
}

func spreadClosures(byFile map[string]closures, groups [][]string) {
	for range byFile {
		for _, ids := range groups {
			for _, id := range ids[1:] {
				maps.Copy(byFile[id], byFile[ids[0]])
				maps.Copy(byFile[ids[0]], byFile[id])
			}
		}
	}
}

// mayClose reports whether a file may have a restriction at a site.
func (s *share) mayClose(site *site, id, what string) bool {
	if s.mayHave[id][what] || !s.mayBeAsked[id][what] {
		return s.mayHave[id][what]
	}
	listed, err := site.ListQuestions(s.t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(s.t, err)
	return slices.ContainsFunc(listed.GetQuestions(), func(q *picketv1.Question) bool { return namesFile(q, id) })
}

func (s *share) importAll() {
	s.note("import")
	for i, site := range s.sites {
		site.remove("hb")
		for id, text := range s.files {
			site.write(id, text...)
		}
		options := importer.Options{AsOf: time.Now(), Tree: tree.Options{MaxRemovals: new(100)}}
		writes := s.random.IntN(9)
		site.around = func(write func() error) error {
			if writes--; i == 1 && writes == -1 {
				return errInterrupted
			}
			defer s.checkClosed(site)
			return write()
		}
		_, err := site.try(options, "hb")
		if i == 1 && err != nil {
			s.note("interrupted")
			_, err = site.try(options, "hb")
		}
		s.must(err == nil, "%v", err)
	}
	s.settleCopies()
	s.must(maps.EqualFunc(closedAt(s.sites[0]), closedAt(s.sites[1]), maps.Equal), "the two end with other walls: %v and %v",
		closedAt(s.sites[0]), closedAt(s.sites[1]))
	s.must(maps.EqualFunc(servedParagraphs(s.sites[0]), servedParagraphs(s.sites[1]), slices.Equal),
		"the two end with other text")
	for _, site := range s.sites {
		s.checkClosed(site)
		for id, closed := range closedAt(site) {
			for what := range closed {
				s.must(s.mayClose(site, id, what), "%s has %s of a stranger", id, what)
			}
		}
		served := servedParagraphs(site)
		for id, text := range s.files {
			s.must(slices.Equal(served[id], text) || s.mayClose(site, id, "retracted"), "%s serves %v", id, served[id])
		}
	}
	s.stored, s.clipboard, s.cutTonight = maps.Clone(s.files), append(s.clipboard, s.cutTonight...), nil
}

func TestRestrictionsFollowEverySentenceThatMoves(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &share{
				t: t, random: rand.New(rand.NewPCG(seed, 2)), sites: [2]*site{newSite(t), newSite(t)},
				files: map[string][]string{}, owed: map[string]closures{}, mayHave: map[string]closures{},
				copied: map[string]string{},
			}
			places := map[string][]string{}
			for range 8 {
				for range 1 + s.random.IntN(3) {
					s.change()
				}
				s.note("add %s", s.add())
				s.relateFiles(places)
				s.importAll()
				s.restrict()
				s.restrict()
			}
		})
	}
}
