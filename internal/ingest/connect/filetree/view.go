package filetree

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// A view is what the cluster has of the source. Each pass takes a new one, and so also mends what a restore has undone.
type view struct {
	// served has the paths of the documents that are not withdrawn, and of which some text may be or become visible.
	served map[string]bool
	// retracted has those of the documents that are retracted whole.
	retracted map[string]bool
	// identities has the FileIdentity of the others.
	identities map[string]uint64
	// limits describes the retractions and expiry of the documents that have any.
	limits map[string]string
	// access is by object.
	access map[string]*picketv1.ObjectAccess
	// digest stands for the documents' records, their places, and how many walls others have put on them.
	digest uint64
}

func (s *Source) fileObject(name string) string   { return "doc:" + s.Name + "/" + name }
func (s *Source) folderObject(name string) string { return "folder:" + path.Join(s.Name, name) }

// look describes the served documents, some other files, and the folders above them all.
func (s *Source) look(ctx context.Context, others ...map[string]bool) (*view, error) {
	return s.lookAt(ctx, func(*picketv1.StoredDocument) bool { return true }, others...)
}

// lookAt is look for some of the documents.
func (s *Source) lookAt(ctx context.Context, counts func(*picketv1.StoredDocument) bool, others ...map[string]bool) (*view, error) {
	v := &view{
		served: map[string]bool{}, retracted: map[string]bool{}, identities: map[string]uint64{}, limits: map[string]string{},
		access: map[string]*picketv1.ObjectAccess{},
	}
	for req := (&picketv1.DescribeDocumentsRequest{Prefix: s.Name + "/"}); ; {
		page, err := connect.Patiently(ctx, s.Cluster.DescribeDocuments, req)
		if err != nil {
			return nil, err
		}
		for _, doc := range page.GetDocuments() {
			if !counts(doc) {
				continue
			}
			record, _ := doc.MarshalVT() // this type always encodes
			v.digest += xxh3.Hash(record)
			if doc.GetVersion() > 0 && !doc.GetWithdrawn() {
				name := strings.TrimPrefix(doc.GetId(), req.Prefix)
				if v.served[name] = true; doc.GetRetracted() {
					v.retracted[name] = true
				} else {
					v.identities[name] = doc.GetFileIdentity()
				}
				if doc.GetHasRetractions() || doc.GetExpiresAt() != nil {
					v.limits[name] = fmt.Sprint(doc.GetRetracted(), doc.GetRetractedChunks(), doc.GetExpiresAt().AsTime())
				}
			}
		}
		if req.Page = page.GetNextPage(); req.Page == 0 {
			break
		}
	}
	objects := map[string]bool{s.folderObject("."): true}
	for _, names := range append(others, v.served) {
		for name := range names {
			objects[s.fileObject(name)] = true
			for name = path.Dir(name); !objects[s.folderObject(name)]; name = path.Dir(name) {
				objects[s.folderObject(name)] = true
			}
		}
	}
	for some := range slices.Chunk(slices.Sorted(maps.Keys(objects)), validate.MaxItems) {
		resp, err := connect.Patiently(ctx, s.Cluster.DescribeAccess, &picketv1.DescribeAccessRequest{Objects: some, PermissionsOnly: true})
		if err != nil {
			return nil, err
		} else if resp.GetPermissionsHidden() {
			return nil, connect.ErrScopes
		}
		for _, object := range resp.GetObjects() {
			if objects[object.GetObject()] { // the others are folders that somebody has put these in
				v.access[object.GetObject()] = object
			}
		}
	}
	for name := range v.served {
		object := v.access[s.fileObject(name)]
		othersWalls := len(slices.DeleteFunc(slices.Clone(object.GetBlocked()), func(group string) bool { return Gate{group: group}.isOf(s.Name) }))
		folder := v.access[s.folderObject(path.Dir(name))]
		v.digest += xxh3.HashString(fmt.Sprint(name, object.GetParent(), object.GetWallsOnlyParent(), othersWalls, folder.GetParent()))
	}
	return v, nil
}

// restrictionsOf stands for all that people have put on a file and its folders.
func (v *view) restrictionsOf(s *Source, name string) uint64 {
	all := []any{name, v.limits[name]}
	objects := []*picketv1.ObjectAccess{v.access[s.fileObject(name)]}
	for name != "." {
		name = path.Dir(name)
		objects = append(objects, v.access[s.folderObject(name)])
	}
	for _, object := range objects {
		walls := slices.DeleteFunc(slices.Concat(object.GetBlocked(), object.GetLimits()), func(rule string) bool {
			return Gate{relation: requires, group: strings.TrimPrefix(rule, requires+" ")}.isOf(s.Name)
		})
		if len(walls)+len(object.GetRevokedViewers()) > 0 || object.GetLevel() > 0 {
			all = append(all, object.GetObject(), walls, object.GetLevel(), object.GetRevokedViewers())
		}
	}
	return xxh3.HashString(fmt.Sprint(all))
}

// gatesOf returns those that an object has, and that are the source's.
func (s *Source) gatesOf(object *picketv1.ObjectAccess) (own gates) {
	for _, group := range object.GetBlocked() {
		own = append(own, Gate{relation: blocked, group: group})
	}
	for _, limit := range object.GetLimits() {
		if group, ok := strings.CutPrefix(limit, requires+" "); ok {
			own = append(own, Gate{relation: requires, group: group})
		}
	}
	return slices.DeleteFunc(own, func(g Gate) bool { return !g.isOf(s.Name) })
}

type row struct {
	object string
	gate   Gate
}

func (v *view) enter(r row) {
	object := v.access[r.object]
	if object == nil {
		object = &picketv1.ObjectAccess{Object: r.object}
		v.access[r.object] = object
	}
	if r.gate.relation == blocked {
		object.Blocked = append(object.Blocked, r.gate.group)
	} else {
		object.Limits = append(object.Limits, requires+" "+r.gate.group)
	}
}

func (v *view) strike(r row) {
	object := v.access[r.object]
	if r.gate.relation == blocked {
		object.Blocked = slices.DeleteFunc(object.Blocked, func(group string) bool { return group == r.gate.group })
	} else {
		object.Limits = slices.DeleteFunc(object.Limits, func(limit string) bool { return limit == requires+" "+r.gate.group })
	}
}

// compare returns the rows that the cluster lacks, and those that it has too many.
func (s *Source) compare(v *view, l layout) (lacking, spare []row) {
	lease, nobody, wanted := leaseGate(s.Name), Require(s.Name), map[string]gates{}
	inService := newLayout(maps.Collect(func(yield func(string, demand) bool) {
		for name := range v.served {
			yield(name, demand{})
		}
	}))
	want := func(object, name string, d demand, isInService bool) {
		// What is new gets its parent with its text. What somebody has put elsewhere must bring all its gates.
		parent := v.access[object].GetParent()
		inherits := parent == s.folderObject(path.Dir(name)) || parent == "" && !isInService
		if rows := l.rowsOf(name, d, inherits, lease, nobody); len(rows) > 0 {
			wanted[object] = rows
		}
	}
	for name, d := range l.files {
		want(s.fileObject(name), name, d, v.served[name])
	}
	for name, d := range l.folders {
		_, isInService := inService.folders[name]
		want(s.folderObject(name), name, d, isInService)
	}
	for object, rows := range wanted {
		for _, g := range rows.without(s.gatesOf(v.access[object])) {
			lacking = append(lacking, row{object, g})
		}
	}
	for object, access := range v.access {
		for _, g := range s.gatesOf(access).without(wanted[object]) {
			spare = append(spare, row{object, g})
		}
	}
	return lacking, spare
}

func add(object, relation, subject string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{
		Add: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject},
	}}
}

// remove takes a gate down as a person would, since the copies of a moved file's gates count as a person's.
func remove(object, relation, subject string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Source: keys.ByHand, Change: &picketv1.PermissionChange_Remove{
		Remove: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject},
	}}
}

// raise puts up gates, each after its group's members.
func (s *Source) raise(ctx context.Context, rows []row) error {
	var changes []*picketv1.PermissionChange
	isFilled := map[string]bool{}
	slices.SortFunc(rows, func(a, b row) int { return len(a.object) - len(b.object) }) // those that close the most come early
	for _, r := range rows {
		if !isFilled[r.gate.group] {
			for member := range strings.FieldsSeq(r.gate.members) {
				changes = append(changes, add(r.gate.group, "member", member))
			}
		}
		changes, isFilled[r.gate.group] = append(changes, add(r.object, r.gate.relation, r.gate.group)), true
	}
	if _, err := s.write(ctx, s.turn.Close, changes); err != nil {
		return err
	}
	for _, r := range rows {
		s.view.enter(r)
	}
	return nil
}

// refill repeats the members of the groups in use, once for each start. An export brings the gates, but its members grant nothing.
func (p *pass) refill(ctx context.Context) error {
	if p.hasRefilled {
		return nil
	}
	inUse := map[string]string{}
	for _, d := range p.latestDemands() {
		for _, g := range d.gates {
			inUse[g.group] = g.members
		}
	}
	var changes []*picketv1.PermissionChange
	for group, members := range inUse {
		for member := range strings.FieldsSeq(members) {
			changes = append(changes, add(group, "member", member))
		}
	}
	for some := range slices.Chunk(changes, validate.MaxItems) {
		resp, err := p.turn.Open(ctx, request(some))
		if err != nil {
			return err
		}
		if slices.Contains(resp.GetChanged(), true) {
			p.token, p.report.Changed = resp.GetToken(), true
		}
	}
	p.hasRefilled = true
	return nil
}

// lower takes gates down.
func (s *Source) lower(ctx context.Context, rows []row) error {
	changes := make([]*picketv1.PermissionChange, len(rows))
	for i, r := range rows {
		changes[i] = remove(r.object, r.gate.relation, r.gate.group)
		s.view.strike(r)
	}
	return s.opening(ctx, changes)
}

// opening writes changes that the index must have before they show in searches. A closing needs no index.
func (s *Source) opening(ctx context.Context, changes []*picketv1.PermissionChange) (err error) {
	if len(changes) > 0 {
		s.token, err = s.write(ctx, s.turn.Open, changes)
	}
	return err
}

func request(changes []*picketv1.PermissionChange) *picketv1.WritePermissionsRequest {
	return &picketv1.WritePermissionsRequest{Changes: changes, AllowUnknown: true, Source: connect.RuleSource}
}

// A sender is the turn's Close or Open.
type sender func(context.Context, *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error)

// write sends all the changes, even if somebody holds one back.
func (s *Source) write(ctx context.Context, send sender, changes []*picketv1.PermissionChange) (token string, heldBack error) {
	for some := range slices.Chunk(changes, validate.MaxItems) {
		resp, err := send(ctx, request(some))
		if err != nil {
			return "", err
		}
		for _, held := range resp.GetHeld() {
			if r := held.GetChange().GetAdd(); r != nil && heldBack == nil {
				heldBack = fmt.Errorf("somebody has revoked %s %s %s, which the source's rules need; restore it with picket lift", r.GetObject(), r.GetRelation(), r.GetSubject())
			}
		}
		token = resp.GetToken()
	}
	s.written += len(changes)
	return token, heldBack
}

func (v *view) hasWalls() bool {
	for _, object := range v.access {
		if len(object.GetBlocked()) > 0 {
			return true
		}
	}
	return false
}

// reclaims returns the changes that make the source's walls its own again, where a catch-up or an earlier release has made them a person's.
// Otherwise whoever left a denied group would keep its wall. It lists all the cluster's permissions, which may take minutes.
func (s *Source) reclaims(ctx context.Context) (changes []*picketv1.PermissionChange, _ error) {
	for req := (&picketv1.ListPermissionsRequest{WithSources: true}); ; {
		page, err := connect.Patiently(ctx, s.Cluster.ListPermissions, req)
		for i, change := range page.GetPermissions() {
			r := change.GetAdd()
			_, id, _ := strings.Cut(r.GetObject(), ":")
			isOwn := r.GetRelation() == blocked && strings.HasPrefix(id+"/", s.Name+"/") && Gate{group: r.GetSubject()}.isOf(s.Name)
			if isOwn && page.GetSources()[i] != connect.RuleSource {
				changes = append(changes, remove(r.GetObject(), blocked, r.GetSubject()), change) // no request parts a pair, as its size is even
			}
		}
		if req.PageToken = page.GetNextPageToken(); err != nil || req.PageToken == "" {
			return changes, err
		}
	}
}
