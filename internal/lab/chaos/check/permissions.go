package check

import (
	"slices"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// object is a user, group, folder or doc, with every value its facts have had.
type object struct {
	name                               string
	named                              uint64 // the revision that first named it
	groups, viewers, blocked, required []*edge
	private                            timeline[bool]
	parent                             timeline[*object]
	level                              timeline[uint32]
	suspended                          timeline[bool]
}

type edge struct {
	to     *object
	exists timeline[bool]
	// until is 0 while it has no end.
	until timeline[history.Time]
}

// grants reports whether a viewer or a membership exists throughout some revisions, and in all of them lasts past a time.
func (e *edge) grants(s span, time history.Time) bool {
	return e.exists.stays(s, true) && e.until.always(s, func(until history.Time) bool { return until == 0 || time < until })
}

// write adds or removes a viewer or a membership. An addition that is silent about the end keeps it.
func (e *edge) write(r *picketv1.Relationship, exists bool, revision uint64) (altered bool) {
	switch {
	case !exists || r.GetNeverEnds():
		altered = e.until.set(revision, 0)
	case r.GetUntil() != nil:
		altered = e.until.set(revision, endOf(r))
	}
	return e.exists.set(revision, exists) || altered
}

// endOf returns 0 for none. The store keeps whole microseconds.
func endOf(r *picketv1.Relationship) history.Time {
	return history.Time(r.GetUntil().AsTime().Truncate(time.Microsecond).UnixNano())
}

// permissions is the model of the permission store.
type permissions map[string]*object

// nobody stands for any name that no write has used.
var nobody = &object{}

func (p permissions) find(name string) *object {
	if o := p[name]; o != nil {
		return o
	}
	return nobody
}

func (p permissions) name(name string, revision uint64) *object {
	if p[name] == nil {
		p[name] = &object{name: name, named: revision}
	}
	p[name].named = min(p[name].named, revision)
	return p[name]
}

// refusals returns the codes with which the state at revision may refuse req.
func (p permissions) refusals(req *picketv1.WritePermissionsRequest, revision uint64) (codes []connect.Code) {
	moved := map[*object]*object{}
	parent := func(o *object) *object {
		if to, ok := moved[o]; ok {
			return to
		}
		return o.parent.at(revision)
	}
	for _, change := range req.GetChanges() {
		if !req.GetAllowUnknown() && p.restrictsUnknown(change, revision) {
			codes = append(codes, connect.CodeNotFound)
		}
		if r := change.GetRemove(); r.GetRelation() == "parent" && parent(p.find(r.GetObject())) == p.find(r.GetSubject()) {
			moved[p.find(r.GetObject())] = nil
		}
		r := change.GetAdd()
		child, folder := p[r.GetObject()], p[r.GetSubject()]
		if r.GetRelation() != "parent" || child == nil || folder == nil {
			continue
		}
		// The count ends the walk if the store has let a cycle in before.
		for above, left := folder, len(p); above != nil && left > 0; above, left = parent(above), left-1 {
			if above == child {
				return append(codes, connect.CodeFailedPrecondition)
			}
		}
		moved[child] = folder
	}
	return codes
}

func (p permissions) restrictsUnknown(change *picketv1.PermissionChange, revision uint64) bool {
	var names []string
	switch {
	case change.GetSuspend() != "":
		names = []string{change.GetSuspend()}
	case change.GetRemove() != nil:
		names = []string{change.GetRemove().GetObject(), change.GetRemove().GetSubject()}
	case slices.Contains([]string{"blocked", "requires", "inherit"}, change.GetAdd().GetRelation()):
		names = []string{change.GetAdd().GetObject(), change.GetAdd().GetSubject()}
	}
	return slices.ContainsFunc(names, func(name string) bool { return name != "false" && (p[name] == nil || p[name].named > revision) })
}

// apply makes the changes, and returns whether each altered anything.
func (p permissions) apply(req *picketv1.WritePermissionsRequest, revision uint64) (changed []bool) {
	for _, change := range req.GetChanges() {
		var altered bool
		switch c := change.GetChange().(type) {
		case *picketv1.PermissionChange_Add:
			altered = p.relate(c.Add, true, revision)
		case *picketv1.PermissionChange_Remove:
			altered = p.relate(c.Remove, false, revision)
		case *picketv1.PermissionChange_SetLevel:
			altered = p.name(c.SetLevel.GetObject(), revision).level.set(revision, c.SetLevel.GetLevel())
		case *picketv1.PermissionChange_Suspend:
			altered = p.name(c.Suspend, revision).suspended.set(revision, true)
		case *picketv1.PermissionChange_Resume:
			altered = p.name(c.Resume, revision).suspended.set(revision, false)
		}
		changed = append(changed, altered)
	}
	return changed
}

func (p permissions) relate(r *picketv1.Relationship, exists bool, revision uint64) bool {
	object, subject := p.name(r.GetObject(), revision), p.name(r.GetSubject(), revision)
	switch r.GetRelation() {
	case "member":
		return edgeTo(&subject.groups, object).write(r, exists, revision)
	case "viewer":
		return edgeTo(&object.viewers, subject).write(r, exists, revision)
	case "requires":
		return edgeTo(&object.required, subject).exists.set(revision, exists)
	case "inherit":
		return object.private.set(revision, exists)
	case "blocked":
		return edgeTo(&object.blocked, subject).exists.set(revision, exists)
	}
	if exists {
		return object.parent.set(revision, subject)
	}
	return object.parent.at(revision) == subject && object.parent.set(revision, nil)
}

func edgeTo(edges *[]*edge, to *object) *edge {
	for _, e := range *edges {
		if e.to == to {
			return e
		}
	}
	*edges = append(*edges, &edge{to: to})
	return (*edges)[len(*edges)-1]
}

func (p permissions) forget(before uint64) {
	for _, o := range p {
		o.parent.forget(before)
		o.private.forget(before)
		o.level.forget(before)
		o.suspended.forget(before)
		for _, e := range slices.Concat(o.groups, o.viewers, o.blocked, o.required) {
			e.until.forget(before)
			e.exists.forget(before)
		}
	}
}
