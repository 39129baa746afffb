package check

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const historyKeep = 24 * time.Hour

// script writes a history by hand. Each call takes a millisecond and follows
// the last, and gets the answer of a faultless cluster unless a test edits it.
type script struct {
	now    history.Time
	p, v   uint64
	events []*history.Event
}

// newScript starts with ana, in team, in dept, which may view the folder that holds "memo".
func newScript() *script {
	s := &script{now: history.Time(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano())}
	s.permit(firstPermissions()...)
	s.put(1)
	return s
}

func firstPermissions() []*picketv1.PermissionChange {
	return []*picketv1.PermissionChange{
		add("group:team", "member", "user:ana"), add("group:dept", "member", "group:team"), add("group:team", "member", "group:dept"),
		add("folder:top", "viewer", "group:dept"), add("folder:sub", "parent", "folder:top"), add("doc:memo", "parent", "folder:sub"),
	}
}

func marshal(m proto.Message) []byte {
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err)
	}
	return body
}

func (s *script) call(kind history.Kind, request, response proto.Message, point history.Point) *history.Event {
	e := &history.Event{Kind: kind, Start: s.now, End: s.now.Add(time.Millisecond), Request: marshal(request), Response: marshal(response), Point: point}
	e.Gateway, e.Caller, e.ResponseID = "gateway-0", "admin", s.id()
	s.events = append(s.events, e)
	s.wait(2 * time.Millisecond)
	return e
}

func (s *script) wait(d time.Duration) { s.now = s.now.Add(d) }
func (s *script) id() string           { return fmt.Sprint(int64(s.now)) }

func (s *script) permit(changes ...*picketv1.PermissionChange) *history.Event {
	s.p++
	resp := &picketv1.WritePermissionsResponse{}
	for range changes {
		resp.Changed = append(resp.Changed, true)
	}
	return s.call(history.Permissions, &picketv1.WritePermissionsRequest{Changes: changes, RequestId: s.id(), AllowUnknown: true}, resp, history.Point{Permissions: s.p})
}

func (s *script) versionWrite(kind history.Kind, request, response proto.Message) *history.Event {
	s.v++
	return s.call(kind, request, response, history.Point{Versions: s.v})
}

// memo has twelve chunks, each farther than the last from the query.
func memo(version uint64) *picketv1.Document {
	d := &picketv1.Document{Id: "memo", Title: "Memo", Metadata: map[string]string{"line": "legal"}}
	for i := range 12 {
		d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: fmt.Sprintf("version %d, chunk %d", version, i), Vector: []float32{4, float32(i)}})
	}
	return d
}

var query = []float32{1, 0}

func (s *script) put(version uint64) *history.Event {
	return s.versionWrite(history.Put, &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{memo(version)}, RequestId: s.id()},
		&picketv1.PutDocumentsResponse{Versions: []uint64{version}})
}

func (s *script) retract(chunks ...uint32) *history.Event {
	return s.versionWrite(history.Retract, &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{{DocumentId: "memo", Chunks: chunks}}, RequestId: s.id()}, nil)
}

func (s *script) expire(in time.Duration) {
	s.versionWrite(history.SetExpiry, &picketv1.SetExpiryRequest{DocumentIds: []string{"memo"}, ExpiresAt: timestamppb.New(s.now.Add(in).Std()), RequestId: s.id()}, nil)
}

func (s *script) snapshot() history.Point {
	return history.Point{Permissions: s.p, Versions: s.v, Time: s.now}
}

type edit func(*picketv1.SearchRequest, *picketv1.SearchResponse)

// search has ana get these chunks of a version, for a limit of two.
func (s *script) search(version uint64, chunks []uint32, edits ...edit) *history.Event {
	req, resp := &picketv1.SearchRequest{User: "ana", Vector: query, Limit: 2}, &picketv1.SearchResponse{Snapshot: "token"}
	d := memo(version)
	for _, i := range chunks {
		resp.Results = append(resp.Results, &picketv1.Result{DocumentId: "memo", Version: version, Chunk: i, Snapshot: "token",
			Score: float32(4 / length(d.Chunks[i].Vector)), Text: d.Chunks[i].Text, Title: d.Title, Metadata: d.Metadata})
	}
	for _, edit := range edits {
		edit(req, resp)
	}
	return s.call(history.Search, req, resp, s.snapshot())
}

func (s *script) finds(edits ...edit) *history.Event { return s.search(1, []uint32{0, 1}, edits...) }

// get has ana fetch the memo. A nil document is not_found.
func (s *script) get(d *picketv1.Document) *history.Event {
	e := s.call(history.Get, &picketv1.GetDocumentRequest{User: "ana", DocumentId: "memo"}, &picketv1.GetDocumentResponse{Document: d, Version: 1}, s.snapshot())
	if d == nil {
		refuse(e, connect.CodeNotFound)
	}
	return e
}

func refuse(e *history.Event, code connect.Code) {
	e.Code, e.Reason, e.Response, e.Point = code, "REASON", nil, history.Point{}
}

func (s *script) replay(of *history.Event) *history.Event {
	e := s.call(of.Kind, nil, nil, of.Point)
	e.Request, e.Response, e.Replay = of.Request, of.Response, true
	return e
}

func (s *script) window(kind history.Kind) {
	s.events = append(s.events, &history.Event{Kind: kind, Start: s.now, End: s.now.Add(time.Second), Outcome: history.Outcome{Gateway: "gateway-0"}})
}

// check passes the history through a record's file form, and judges it.
func (s *script) check(t *testing.T, terms history.Terms) *Report {
	var file bytes.Buffer
	terms.HistoryKeep = historyKeep
	recorder := history.NewRecorder(&file, terms, func(*history.Event) {})
	for _, e := range s.events {
		recorder.Add(e)
	}
	require.NoError(t, recorder.Close(nil))
	c := New(io.Discard)
	require.NoError(t, history.Read(&file, func(e *history.Event) error {
		if e.Kind != history.Mark { // the recorder's are in real time
			c.Add(e)
		}
		return nil
	}))
	return c.Report()
}

func broken(report *Report) (rules []Rule) {
	for rule := range ruleCount {
		if _, failed := report.Count(rule); failed > 0 {
			rules = append(rules, rule)
		}
	}
	return rules
}

func add(object, relation, subject string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}}}
}

func remove(object, relation, subject string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: add(object, relation, subject).GetAdd()}}
}

func level(object string, level uint32) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: object, Level: &level}}}
}

func revoke() *picketv1.PermissionChange { return remove("group:team", "member", "user:ana") }
