package load

import (
	"cmp"
	crand "crypto/rand"
	"math/rand/v2"
	"net/http"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// assistedFiles is how many of the busiest files have readers with an assistant.
const assistedFiles = 8

// toolAnswer has the fields of the answers of all three tools.
type toolAnswer struct {
	Snapshot, Title   string
	Results, Passages []passage
	Allowed           []bool
}

type passage struct {
	DocumentID            string `json:"document_id"`
	Version               uint64
	Chunk                 uint32
	Title, Text, Snapshot string
}

// createUserKeys gives the readers of the busiest files the keys that MCP needs.
func (l *Load) createUserKeys() {
	l.userKeys = map[string]*key{}
	for _, f := range l.files[:assistedFiles] {
		for _, user := range f.readers {
			request := &picketv1.CreateKeyRequest{
				Name: l.keyName(), Scopes: []string{"search"}, User: user, RequestId: crand.Text(),
			}
			made, _ := l.insist(request).(*picketv1.CreateKeyResponse)
			l.userKeys[user] = &key{secret: made.GetSecret()}
		}
	}
}

func (l *Load) assist(r *rand.Rand) {
	f := oneOf(r, l.files[:assistedFiles])
	l.useTool(r, oneOf(r, f.readers), f, "")
}

// useTool has a user's assistant ask about a file, not at the gateway named.
func (l *Load) useTool(r *rand.Rand, user string, f *file, not string) {
	if l.userKeys[user] == nil {
		return
	}
	citations := l.cite(r, user, f).GetCitations()
	name, arguments := "get", object{"document_id": f.id}
	switch r.IntN(3) {
	case 0:
		name, arguments = "search", object{"query": "clauses", "where": object{"id": object{"eq": f.id}}}
		if r.IntN(2) == 0 {
			delete(arguments, "where")
		}
	case 1:
		var cited []object
		for _, c := range citations {
			cited = append(cited, object{"document_id": c.GetDocumentId(), "version": c.GetVersion(), "chunk": c.GetChunk()})
		}
		name, arguments = "check", object{"citations": cited}
	}

	g, request := l.pick(not), &picketv1.SearchRequest{User: user}
	e := l.start(request)
	e.Kind, e.Gateway, e.Message = history.Tool, g.name, name
	var answer struct {
		Result struct{ StructuredContent *toolAnswer }
	}
	call := object{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": object{"name": name, "arguments": arguments}}
	g.callJSON(l.ctx, l.userKeys[user], http.MethodPost, "/mcp", call, &answer)
	e.End = history.Now()
	if answer.Result.StructuredContent == nil {
		e.Code, e.Reason = connect.CodeUnavailable, history.NoAnswer
		l.finish(e, nil, nil)
		return
	}
	l.finish(e, answer.Result.StructuredContent.asSearch(citations), nil)
}

// asSearch lists the passages that were given, or the citations that were allowed, as a search would.
func (a *toolAnswer) asSearch(cited []*picketv1.Citation) *picketv1.SearchResponse {
	passages := a.Results
	for _, p := range a.Passages {
		p.Title, p.Snapshot = a.Title, cmp.Or(p.Snapshot, a.Snapshot)
		passages = append(passages, p)
	}
	for i, c := range cited {
		if i < len(a.Allowed) && a.Allowed[i] {
			passages = append(passages, passage{DocumentID: c.DocumentId, Version: c.Version, Chunk: c.Chunk, Snapshot: a.Snapshot})
		}
	}
	found := &picketv1.SearchResponse{Snapshot: a.Snapshot}
	for _, p := range passages {
		found.Results = append(found.Results, &picketv1.Result{
			DocumentId: p.DocumentID, Version: p.Version, Chunk: p.Chunk, Title: p.Title, Text: p.Text, Snapshot: p.Snapshot,
		})
	}
	return found
}
