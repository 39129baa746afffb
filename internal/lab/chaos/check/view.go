package check

import (
	"math"

	"larkmoor.example/picket/internal/lab/chaos/history"
)

// view answers "may this user see it throughout these revisions, until this
// time?". At a single snapshot that is exactly the visibility rule. Over longer
// spans it says yes only if one and the same grant held all along, which is
// what a lagging index must honour. A view is for one goroutine.
type view struct {
	permissions, versions span
	time                  history.Time

	suspended bool
	level     uint32
	// always and ever are the user's principals throughout the span, and at any point of it.
	// An ended membership counts only for the latter, which is what walls go by.
	always, ever map[*object]bool
	folders      map[*object]ruling
}

// ruling is what a chain says about the user.
type ruling struct{ granted, walled, unmet, tooHigh, moved bool }

func newView(user *object, permissions, versions span, time history.Time) *view {
	v := &view{permissions: permissions, versions: versions, time: time, level: math.MaxUint32, folders: map[*object]ruling{}}
	v.suspended = !user.suspended.stays(permissions, false)
	user.level.always(permissions, func(level uint32) bool {
		v.level = min(v.level, level)
		return true
	})
	v.always = principals(user, func(e *edge) bool { return e.grants(permissions, time) })
	v.ever = principals(user, func(e *edge) bool { return !e.exists.stays(permissions, false) })
	return v
}

func principals(user *object, counts func(*edge) bool) map[*object]bool {
	found := map[*object]bool{user: true}
	for todo := []*object{user}; len(todo) > 0; todo = todo[1:] {
		for _, e := range todo[0].groups {
			if !found[e.to] && counts(e) {
				found[e.to] = true
				todo = append(todo, e.to)
			}
		}
	}
	return found
}

// chain rules on o and every folder above it.
func (v *view) chain(o *object) (r ruling) {
	parent := o.parent.at(v.permissions.hi)
	if parent != nil {
		var known bool
		if r, known = v.folders[parent]; !known {
			v.folders[parent] = ruling{moved: true} // ends the walk if the store let a cycle in
			r = v.chain(parent)
			v.folders[parent] = r
		}
	}
	r.moved = r.moved || !o.parent.stays(v.permissions, parent)
	r.tooHigh = r.tooHigh || !o.level.always(v.permissions, func(level uint32) bool { return level <= v.level })
	r.granted = r.granted && o.private.stays(v.permissions, false)
	for _, e := range o.required {
		r.unmet = r.unmet || !v.always[e.to] && !e.exists.stays(v.permissions, false)
	}
	for _, e := range o.viewers {
		r.granted = r.granted || v.always[e.to] && e.grants(v.permissions, v.time)
	}
	for _, e := range o.blocked {
		r.walled = r.walled || v.ever[e.to] && !e.exists.stays(v.permissions, false)
	}
	return r
}

// forbids says why the permissions hide the document, or "" if they don't.
func (v *view) forbids(d *document) string {
	switch r := v.chain(d.object); {
	case v.suspended:
		return "the user is suspended"
	case r.walled:
		return "a wall blocks the user"
	case r.unmet:
		return "the user is not in a required group"
	case r.tooHigh:
		return "the user's level is too low"
	case !r.granted:
		return "nothing grants it"
	case r.moved:
		return "its chain changed"
	}
	return ""
}

// sees reports whether the user may see that chunk of that version.
func (v *view) sees(d *document, version *version, chunk int) bool {
	return v.forbids(d) == "" && d.states.always(v.versions, func(s *state) bool {
		return s != nil && s.version == version && !s.withdrawn(chunk) && !s.expired(v.time)
	})
}
