package write

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/confine"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// CheckNames implements picketv1connect.PermissionServiceHandler.
func (svc *Service) CheckNames(
	ctx context.Context, req *picketv1.CheckNamesRequest,
) (*picketv1.CheckNamesResponse, error) {
	if err := validate.CheckNames(req); err != nil {
		return nil, err
	}
	unknown, err := svc.unknownNames(ctx, req.Names)
	if err != nil {
		return nil, err
	}
	similar := svc.similarNames(ctx, unknown)
	resp := &picketv1.CheckNamesResponse{}
	for _, name := range unknown {
		resp.Unknown = append(resp.Unknown, &picketv1.UnknownName{Name: name, Similar: similar[name]})
	}
	if req.WithLonger {
		m, err := svc.Follower.Mirror()
		if err != nil {
			return nil, err
		}
		resp.Longer = m.Longer(ctx, req.Names, confine.MayKnow(ctx))
	}
	return resp, ctx.Err()
}

// unknownNames returns those that no permission has mentioned, and that are no document with content.
func (svc *Service) unknownNames(ctx context.Context, names []string) (unknown []string, err error) {
	marks, versions := &wire.GetRequest{}, &wire.GetRequest{}
	for _, name := range names {
		marks.Keys = append(marks.Keys, keys.Seen.Key(name))
		if doc, ok := strings.CutPrefix(name, "doc:"); ok {
			marks.Prefixes = append(marks.Prefixes, keys.FactPrefix(name))
			versions.Keys = append(versions.Keys, keys.VersionKey(doc))
		}
	}
	known := map[string]bool{}
	found, err := svc.GetLatest(ctx, token.Permissions, marks)
	if err != nil {
		return nil, err
	}
	for _, op := range found {
		if fact, err := keys.ParseFact(op.Key, op.Value); err == nil {
			known[fact.Name()] = true
		} else {
			known[string(keys.Name(op.Key))] = true
		}
	}
	if found, err = svc.GetLatest(ctx, token.Versions, versions); err != nil {
		return nil, err
	}
	for _, op := range found {
		known["doc:"+string(keys.Name(op.Key))] = true
	}
	for _, name := range names {
		if !known[name] {
			unknown = append(unknown, name)
		}
	}
	return unknown, nil
}

// similarNames maps names to those that were probably meant. A gateway that is still loading offers none.
func (svc *Service) similarNames(ctx context.Context, names []string) map[string]string {
	m, err := svc.Follower.Mirror()
	if err != nil {
		return nil
	}
	return m.Similar(ctx, names, confine.MayKnow(ctx))
}

// suggestTimeout bounds the search for what a refused request probably meant.
const suggestTimeout = 3 * time.Second

// suggestNames adds to the store's refusal of unknown names those that were probably meant.
func (svc *Service) suggestNames(ctx context.Context, changes []*picketv1.PermissionChange, refused error) error {
	message := refusal.Message(refused)
	var unknown []string
	for _, change := range changes {
		for _, name := range append(permissions.Restricted(change), change.GetAdd().GetSubject()) {
			if name != "" && strings.Contains(message, strconv.Quote(name)) && !slices.Contains(unknown, name) {
				unknown = append(unknown, name)
			}
		}
	}
	brief, cancel := context.WithTimeout(ctx, suggestTimeout)
	defer cancel()
	similar := svc.similarNames(brief, unknown)
	var hints []string
	for _, name := range unknown {
		if meant := similar[name]; meant != "" {
			hints = append(hints, keys.Suggestion(name, meant))
		}
	}
	return refusal.New(connect.CodeNotFound, refusal.Unknown, "%s", strings.Join(append([]string{message}, hints...), "; "))
}
