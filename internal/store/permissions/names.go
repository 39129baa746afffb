package permissions

import (
	"strconv"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
)

// Restricted returns the names that a change must not misspell, or it would protect nothing.
// They are those of a removal, a wall, a limit, a walls-only link, a suspension or a level.
func Restricted(change *picketv1.PermissionChange) []string {
	if l := change.GetSetLevel(); l.GetLevel() > 0 || strings.HasPrefix(l.GetObject(), "user:") {
		return []string{l.Object}
	}
	return restrictedAtOnce(change)
}

// restrictedAtOnce returns the names that must have been seen before the change itself.
func restrictedAtOnce(change *picketv1.PermissionChange) []string {
	if r := change.GetRemove(); r != nil {
		return namesIn(r)
	}
	if r := change.GetAdd(); isRestriction(r) || keys.IsWallsOnly(r.GetRelation()) {
		return namesIn(r)
	}
	if user := change.GetSuspend(); user != "" {
		return []string{user}
	}
	return nil
}

func namesIn(r *picketv1.Relationship) []string {
	if r.Relation == "inherit" || r.Relation == keys.DepartureRelation {
		return []string{r.Object}
	}
	return []string{r.Object, r.Subject}
}

func isRestriction(r *picketv1.Relationship) bool {
	return r.GetRelation() == "blocked" || keys.IsLimit(r.GetRelation())
}

// mark notes that a name has been seen. Documents are many, so theirs is
// stored only when they lose a fact: until then, the fact shows it.
func (k *records) mark(name string) {
	if !isDocument(name) && !k.seen[name] {
		k.seen[name] = true
		k.set(keys.Seen.Key(name), nil)
	}
}

func (k *records) markDocument(name string) {
	if isDocument(name) {
		k.set(keys.Seen.Key(name), nil)
	}
}

func (k *records) known(name string) bool {
	return k.seen[name] || k.hasContent[name] || k.has(keys.Seen.Key(name)) ||
		isDocument(name) && k.hasPrefix(keys.FactPrefix(name))
}

// unseen returns those of the names that the store doesn't know.
func (k *records) unseen(names []string) (unknown []string) {
	for _, name := range names {
		if !k.known(name) {
			unknown = append(unknown, name)
		}
	}
	return unknown
}

// checkNames lets a level come before the grant that introduces its name, as a safe order of changes has it.
func (w *writer) checkNames(change *picketv1.PermissionChange) {
	switch {
	case w.req.AllowUnknown || change.Missing:
	case w.protocol3 && keys.IsWallsOnly(change.GetAdd().GetRelation()):
	case change.GetSetLevel() != nil:
		w.unproven = append(w.unproven, w.unseen(Restricted(change))...)
	default:
		w.unknown = append(w.unknown, w.unseen(Restricted(change))...)
	}
}

func (w *writer) refuseUnknown() error {
	if len(w.unproven) == 0 {
		return w.refuseOrNoteUnknown(w.unknown)
	}
	introduced := map[string]bool{}
	for _, change := range w.req.Changes {
		if r := change.GetAdd(); r != nil && !isRestriction(r) {
			introduced[r.Object] = true
			introduced[r.Subject] = introduced[r.Subject] || r.Relation != "parent" && r.Relation != keys.ParentWalls
		}
	}
	for _, name := range w.unproven {
		if !introduced[name] {
			w.unknown = append(w.unknown, name)
		}
	}
	return w.refuseOrNoteUnknown(w.unknown)
}

// errUnknown returns nil if there are no names.
func errUnknown(names []string) error {
	if len(names) == 0 {
		return nil
	}
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, strconv.Quote(name))
	}
	return refusal.New(connect.CodeNotFound, refusal.Unknown,
		"never seen before: %s; check the spelling, or set allow_unknown", refusal.List(quoted))
}
