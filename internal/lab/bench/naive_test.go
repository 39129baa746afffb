package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/model"
	"larkmoor.example/picket/internal/text/metadata"
)

// naive is the visibility rule written plainly, over the names in the requests. It knows
// nothing of the generator, so it shows that the model and the load agree.
type naive struct {
	mu        sync.Mutex
	at        model.Revisions
	related   map[[2]string][]string // by relation and object; "member" is by subject instead
	levels    map[string]uint32
	documents map[string]*naiveDocument

	// Planted faults.
	ignoreWalls, ignoreRemovals, ignoreRetractions, ignoreExpiry bool
	ignoreMoves                                                  bool
	spoil                                                        func(*picketv1.SearchResponse) error
}

type naiveDocument struct {
	*picketv1.Document
	version   uint64
	retracted bool
}

func newNaive() *naive {
	return &naive{related: map[[2]string][]string{}, levels: map[string]uint32{}, documents: map[string]*naiveDocument{}}
}

func (n *naive) token() string {
	return fmt.Sprint(n.at.Permissions, n.at.Versions, time.Now().UnixMicro())
}

func (n *naive) Decode(token string) (s model.Snapshot, err error) {
	_, err = fmt.Sscan(token, &s.Permissions, &s.Versions, &s.Time)
	return s, err
}

func (*naive) AwaitSearchable(context.Context) error       { return nil }
func (*naive) AwaitTitles(context.Context, []string) error { return nil }
func (*naive) AwaitSettled(context.Context) error          { return nil }
func (*naive) Usage(context.Context) []Usage               { return nil }

func (n *naive) WritePermissions(_ context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range req.Changes {
		if l := c.GetSetLevel(); l != nil {
			n.levels[l.Object] = l.GetLevel()
			continue
		}
		if c.GetRemove() != nil && n.ignoreRemovals {
			continue
		}
		r := cmp.Or(c.GetAdd(), c.GetRemove())
		key, value := [2]string{r.Relation, r.Object}, r.Subject
		if r.Relation == "parent" && n.ignoreMoves {
			continue
		}
		if r.Relation == "parent" {
			n.related[key] = nil
		}
		if r.Relation == "member" {
			key[1], value = r.Subject, r.Object
		}
		if r.Until != nil && r.Until.AsTime().Before(time.Now()) { // none ends during a run
			key[0] = "ended " + key[0]
		}
		n.related[key] = slices.DeleteFunc(n.related[key], func(s string) bool { return s == value })
		if c.GetAdd() != nil {
			n.related[key] = append(n.related[key], value)
		}
	}
	n.at.Permissions++
	return &picketv1.WritePermissionsResponse{Token: n.token()}, nil
}

func (n *naive) PutDocuments(_ context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	resp := &picketv1.PutDocumentsResponse{}
	for _, d := range req.Documents {
		old := cmp.Or(n.documents[d.Id], &naiveDocument{})
		if old.GetSourceVersion() == 0 || d.GetSourceVersion() > old.GetSourceVersion() {
			n.documents[d.Id] = &naiveDocument{Document: d, version: old.version + 1}
		}
		resp.Versions = append(resp.Versions, n.documents[d.Id].version)
	}
	n.at.Versions++
	resp.Token = n.token()
	return resp, nil
}

func (n *naive) RetractDocuments(_ context.Context, req *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range req.Retractions {
		if d := n.documents[r.DocumentId]; !n.ignoreRetractions {
			d.retracted = d.retracted || len(r.Chunks) == 0
			for _, c := range r.Chunks {
				d.Chunks[c] = &picketv1.Chunk{}
			}
		}
	}
	n.at.Versions++
	return &picketv1.RetractDocumentsResponse{Token: n.token()}, nil
}

// visibleTo returns the rule for one user at a new snapshot.
func (n *naive) visibleTo(user string) (sees func(*naiveDocument) bool, snapshot string) {
	above := func(relations ...string) map[string]bool {
		found := map[string]bool{}
		for todo := []string{"user:" + user}; len(todo) > 0; todo = todo[1:] {
			if !found[todo[0]] {
				found[todo[0]] = true
				for _, relation := range relations {
					todo = append(todo, n.related[[2]string{relation, todo[0]}]...)
				}
			}
		}
		return found
	}
	principals := map[string]map[string]bool{"viewer": above("member"), "blocked": above("member", "ended member")}
	has := func(relation, object string) bool {
		return slices.ContainsFunc(n.related[[2]string{relation, object}], func(p string) bool { return principals[relation][p] })
	}
	lacks := func(group string) bool { return !principals["viewer"][group] }
	snapshot = n.token()
	at, _ := n.Decode(snapshot)
	return func(d *naiveDocument) (granted bool) {
		inherits := true
		for chain := []string{"doc:" + d.Id}; len(chain) > 0; chain = n.related[[2]string{"parent", chain[0]}] {
			if has("blocked", chain[0]) && !n.ignoreWalls || n.levels[chain[0]] > n.levels["user:"+user] {
				return false
			}
			if slices.ContainsFunc(n.related[[2]string{"requires", chain[0]}], lacks) {
				return false
			}
			granted = granted || inherits && has("viewer", chain[0])
			inherits = inherits && len(n.related[[2]string{"inherit", chain[0]}]) == 0
		}
		return granted && !d.retracted && (d.ExpiresAt == nil || n.ignoreExpiry || at.Time < d.ExpiresAt.AsTime().UnixMicro())
	}, snapshot
}

func (n *naive) GetDocument(_ context.Context, req *picketv1.GetDocumentRequest) (*picketv1.GetDocumentResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	sees, snapshot := n.visibleTo(req.User)
	d := n.documents[req.DocumentId]
	if d == nil || !sees(d) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such document"))
	}
	copied := &picketv1.Document{Id: d.Id, Title: d.Title, Metadata: d.Metadata, Chunks: slices.Clone(d.Chunks)}
	return &picketv1.GetDocumentResponse{Document: copied, Version: d.version, Snapshot: snapshot}, nil
}

func (n *naive) Search(_ context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	sees, snapshot := n.visibleTo(req.User)
	where, _ := metadata.Parse(req.Filter, req.Where)
	var results []*picketv1.Result
	for _, d := range n.documents {
		if !sees(d) || !where.Matches(d.Metadata, nil) {
			continue
		}
		for i, c := range d.Chunks {
			r := &picketv1.Result{DocumentId: d.Id, Version: d.version, Chunk: uint32(i), Text: c.Text, Title: d.Title, Metadata: d.Metadata, Snapshot: snapshot}
			for j, x := range c.Vector {
				r.Score += x * req.Vector[j]
			}
			if c.Text != "" {
				results = append(results, r)
			}
		}
	}
	slices.SortFunc(results, func(a, b *picketv1.Result) int { return cmp.Compare(b.Score, a.Score) })
	resp := &picketv1.SearchResponse{Results: results[:min(len(results), int(req.Limit))], Snapshot: snapshot}
	if n.spoil != nil && len(results) > int(req.Limit) {
		resp.Results = results // the fault cuts the list
		return resp, n.spoil(resp)
	}
	return resp, nil
}
