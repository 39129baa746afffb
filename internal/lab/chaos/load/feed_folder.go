package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// folder is a feed of documents: a tree of Markdown files for picket import.
type folder struct {
	*Load
	root, path string
	pages      []*page
	// newest is the latest night whose files have been written.
	newest int
}

// page is a case of a folder: a file of three paragraphs, with the case's text in the second.
type page struct {
	*testCase
	stay
	paragraphs [3]string
	// Its first paragraph changes on one night, and it moves on another.
	edited, moved int
	// oldPlace is the case of the text under its first id.
	oldPlace *testCase
}

func (l *Load) newFolder(r *rand.Rand, dir string) *folder {
	root := l.newCase("folder").name
	f := &folder{Load: l, root: root, path: filepath.Join(dir, root)}
	readers := byHand()
	for n := range casesInFeed {
		p := &page{testCase: l.newCase("file"), stay: randomStay(r, n)}
		p.documents = []string{root + "/open/" + p.name + ".md", root + "/filed/" + p.name + ".md"}
		p.edited, p.moved = p.from+1+r.IntN(nights), p.from+1+r.IntN(nights)
		p.paragraphs = [3]string{paragraph(r), p.text() + " " + paragraph(r), paragraph(r)}
		p.oldPlace = &testCase{
			name: p.name + ".old-place", secret: p.secret, reader: p.reader, documents: p.documents[:1],
		}
		f.pages = append(f.pages, p)
		readers.Changes = append(readers.Changes, add(relate("folder:"+root, "viewer", p.user())))
	}
	l.must(readers)
	return f
}

// paragraph is long enough to be a chunk of its own, and like no other.
func paragraph(r *rand.Rand) string {
	var words []string
	for range 24 {
		words = append(words, fmt.Sprintf("%06x", r.Uint32N(1<<24)))
	}
	return strings.Join(words, " ") + "."
}

func (f *folder) cases() (cases []*testCase) {
	for _, p := range f.pages {
		cases = append(cases, p.testCase, p.oldPlace)
	}
	return cases
}

// write makes a cut folder as a missing mount does: empty.
func (f *folder) write(_ *rand.Rand, night int, cut bool) (name string, args []string, rows []history.Case, err error) {
	f.newest = max(f.newest, night)
	errs := []error{os.RemoveAll(f.path), os.MkdirAll(f.path, 0o750)}
	for _, p := range f.pages {
		says, saysOfOldPlace := history.Drops, history.Drops
		switch {
		case cut:
			says, saysOfOldPlace = history.Silent, history.Silent
		case p.covers(night):
			says = history.Grants
			if night < p.moved {
				saysOfOldPlace = history.Grants
			}
			errs = append(errs, f.writePage(p, night))
		}
		rows = append(rows, history.Case{Name: p.name, Row: says})
		if f.newest >= p.moved {
			rows = append(rows, history.Case{Name: p.oldPlace.name, Row: saysOfOldPlace})
		}
	}
	return "import", []string{"--source", f.root, "--folders", f.path}, rows, errors.Join(errs...)
}

func (f *folder) writePage(p *page, night int) error {
	id, text := p.documents[0], strings.Join(p.paragraphs[:], "\n\n")
	if night >= p.moved {
		id = p.documents[1]
	}
	if night >= p.edited {
		text = "Revised: " + text
	}
	return writeFile(filepath.Join(filepath.Dir(f.path), id), text+"\n")
}

// review releases the night's new files that are listed as possible editions of one that has vanished, as promise 9 has it.
// One that is closed for another reason, or isn't listed, stays closed for the checker to find.
func (f *folder) review(r *rand.Rand, picket command.Runner, night int) (released bool, err error) {
	var output []byte
	if failure := f.repeatUntil(func() bool {
		output, err = picket.Run(f.ctx, "review", "--json")
		return err == nil
	}); failure != nil {
		return false, errors.Join(failure, err)
	}
	var listed []struct {
		Held []struct{ Object, Reason string }
	}
	if err := json.Unmarshal(output, &listed); err != nil {
		return false, err
	}
	suspects := map[string]bool{}
	for _, question := range listed {
		for _, held := range question.Held {
			if held.Reason == "missing_file" {
				suspects[held.Object] = true
			}
		}
	}
	for _, p := range f.pages {
		if object := "doc:" + p.documents[0]; p.from == night && suspects[object] {
			if err := picket.Insist(f.ctx, r, nil, "review", "--release", object); err != nil {
				return false, err
			}
			released = true
		}
	}
	return released, nil
}

// meddle closes a file that is being served. It passes over one that this load
// may be moving, since a restriction on an id that has just been left means nothing.
func (f *folder) meddle(r *rand.Rand, night int) {
	p := oneOf(r, f.pages)
	id := p.documents[0]
	if night >= p.moved {
		id = p.documents[1]
	}
	response, _ := f.call(f.pick(""), &picketv1.GetDocumentRequest{User: p.reader, DocumentId: id}, patience())
	served, ok := response.(*picketv1.GetDocumentResponse)
	if !ok {
		return
	}
	c := &testCase{name: p.name, reader: p.reader, documents: []string{id}}
	ofChunk := c.retraction()
	ofChunk.Retractions[0].Chunks, ofChunk.Retractions[0].ExpectedVersion = []uint32{1}, new(served.GetVersion())
	request := oneOf(r, []proto.Message{
		c.retraction(), ofChunk, ofChunk, c.expiry(), byHand(add(c.wall())), byHand(setLevel(c.doc(), 2)),
		byHand(add(relate(c.doc(), "parent", c.folder()+".quarantine"))),
	})
	// The load may have replaced the version meanwhile.
	if response, _, _ := f.persist(request); response != nil {
		f.noteRestriction(c, request, true)
		f.noteRestriction(p.oldPlace, request, true)
	}
}
