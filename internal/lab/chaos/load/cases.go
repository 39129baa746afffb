package load

import (
	crand "crypto/rand"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// A testCase is a user and a text of their own, outside the company. See history.Case.
type testCase struct {
	name, secret string
	// reader may read the text unless the case is closed. Documents lists every id that it has had.
	reader    string
	documents []string
}

func (l *Load) newCase(kind string) *testCase {
	name := fmt.Sprintf("%s.%s.%d", l.prefix, kind, l.cases.Add(1))
	return &testCase{name: name, secret: name, reader: name, documents: []string{name}}
}

func (c *testCase) user() string   { return "user:" + c.reader }
func (c *testCase) doc() string    { return "doc:" + c.documents[len(c.documents)-1] }
func (c *testCase) group() string  { return "group:" + c.name }
func (c *testCase) folder() string { return "folder:" + c.name }
func (c *testCase) text() string   { return "The secret of " + c.secret + " is kept here." }

func (c *testCase) grant() *picketv1.Relationship      { return relate(c.doc(), "viewer", c.user()) }
func (c *testCase) wall() *picketv1.Relationship       { return relate(c.doc(), "blocked", c.user()) }
func (c *testCase) membership() *picketv1.Relationship { return relate(c.group(), "member", c.user()) }

// put saves the case's text, over any retraction.
func (c *testCase) put() *picketv1.PutDocumentsRequest {
	d := &picketv1.Document{Id: c.name, Chunks: []*picketv1.Chunk{{Text: c.text()}}, Reinstate: true}
	return &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{d}, RequestId: crand.Text()}
}

func (c *testCase) retraction() *picketv1.RetractDocumentsRequest {
	retraction := &picketv1.Retraction{DocumentId: strings.TrimPrefix(c.doc(), "doc:")}
	return &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{retraction}, RequestId: crand.Text()}
}

func byHand(changes ...*picketv1.PermissionChange) *picketv1.WritePermissionsRequest {
	return &picketv1.WritePermissionsRequest{Changes: changes, RequestId: crand.Text(), AllowUnknown: true}
}

// note records a step of cases that has just ended.
func (l *Load) note(kind history.Kind, outcome history.Outcome, cases ...history.Case) {
	now := history.Now()
	l.recorder.Add(&history.Event{Kind: kind, Start: now, End: now, Outcome: outcome, Cases: cases})
}

// restrict closes a case by hand.
func (l *Load) restrict(c *testCase, request proto.Message, lasting bool) {
	if l.must(request) != nil {
		l.noteRestriction(c, request, lasting)
	}
}

func (l *Load) noteRestriction(c *testCase, request proto.Message, lasting bool) {
	how := history.Outcome{Message: fmt.Sprint(request)}
	l.note(history.Restricted, how, history.Case{Name: c.name, Lasting: lasting})
}

// matches reports whether a search for a case's text, as a phrase, finds a document. That would tell what it said.
func (l *Load) matches(c *testCase, id string) bool {
	response, _ := l.call(l.pick(""), &picketv1.SearchRequest{
		User: c.reader, Text: `"` + c.text() + `"`, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD,
		Within: &picketv1.Within{Documents: []string{id}},
	}, patience())
	found, _ := response.(*picketv1.SearchResponse)
	return len(found.GetResults()) > 0
}

// look tries once to read a case's text, under each id that it has had. Only an answer is recorded.
func (l *Load) look(c *testCase) (answered bool) {
	e := &history.Event{Kind: history.Look, Start: history.Now(), Cases: []history.Case{{Name: c.name}}}
	for _, id := range c.documents {
		request := &picketv1.GetDocumentRequest{User: c.reader, DocumentId: id}
		response, outcome := l.call(l.pick(""), request, patience())
		if e.Outcome = outcome; !outcome.Known() {
			return false
		}
		found, _ := response.(*picketv1.GetDocumentResponse)
		holdsText := func(chunk *picketv1.Chunk) bool { return strings.Contains(chunk.GetText(), c.text()) }
		document := found.GetDocument()
		if slices.ContainsFunc(document.GetChunks(), holdsText) || strings.Contains(document.GetTitle(), c.text()) {
			e.Cases[0].Shown = true
			break
		}
		if document != nil && l.matches(c, id) {
			e.Cases[0].Shown, e.Message = true, "by a search"
			break
		}
	}
	e.End = history.Now()
	l.recorder.Add(e)
	return true
}
