package importer

import (
	"context"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/admin/importer/rules"
	"larkmoor.example/picket/internal/admin/importer/tree"
)

// grants says where the objects got their readers before an import.
type grants struct {
	parents   map[string]rules.Rule
	hasViewer map[string]bool
}

// readGrants finds none if the key may not list permissions.
func (s *session) readGrants(ctx context.Context) (*grants, error) {
	g := &grants{parents: map[string]rules.Rule{}, hasViewer: map[string]bool{}}
	current, err := s.readPermissions(ctx, rulesOnly)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return g, nil
	} else if err != nil {
		return nil, err
	}
	for rule := range current.All() {
		if rule.Relation == rules.Parent {
			g.parents[rule.Object] = rule
		}
		if rule.Relation == rules.Viewer {
			g.hasViewer[rule.Object] = true
		}
	}
	return g, nil
}

func (c catalog) KeepsGrants(ctx context.Context, move tree.Move) (_ bool, err error) {
	if c.grants == nil {
		if c.grants, err = c.readGrants(ctx); err != nil {
			return false, err
		}
	}
	old, object := "doc:"+move.From, "doc:"+move.To
	for range len(c.grants.parents) { // in case of a cycle
		parent, ok := c.grants.parents[object]
		if !ok || parent == parent.WithoutGrants() {
			break
		}
		if object = parent.Subject; object == c.grants.parents[old].Subject {
			return !c.grants.hasViewer[old], nil
		}
	}
	return false, nil
}
