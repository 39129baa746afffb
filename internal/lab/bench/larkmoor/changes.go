package larkmoor

import (
	"slices"
	"strconv"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Changes is a list of permission changes.
type Changes = []*picketv1.PermissionChange

// Organisation returns the permissions of all folders, groups and users, and the toggles that start on.
func (w *World) Organisation() Changes {
	var out Changes
	for f, folder := range w.Folders {
		if f > 0 {
			out = append(out, add(folderName(uint32(f)), "parent", folderName(folder.Parent)))
		}
		out = folder.appendTo(out, folderName(uint32(f)))
	}
	for member, groups := range w.MemberOf {
		for _, group := range groups {
			out = append(out, add(group.String(), "member", Principal(member).String()))
		}
	}
	for user, u := range w.Users {
		out = append(out, setLevel(UserPrincipal(uint32(user)).String(), u.Level))
		if group, ok := w.EndedIn[UserPrincipal(uint32(user))]; ok {
			out = append(out, Ended.limit(add(group.String(), "member", UserPrincipal(uint32(user)).String())))
		}
	}
	for _, t := range w.Toggles {
		if t.On {
			out = append(out, t.Change(true))
		}
	}
	return out
}

// AppendRules appends a document's folder and its own rule.
func (d *Doc) AppendRules(out Changes) Changes {
	name, parent := docName(d.ID), folderName(d.Folder)
	if d.Claim != NoClaim {
		parent = claimName(d.Claim)
	}
	return append(d.appendTo(out, name), add(name, "parent", parent))
}

func (r *Rule) appendTo(out Changes, object string) Changes {
	if r.Level > 0 {
		out = append(out, setLevel(object, r.Level))
	}
	if r.Blocked != Nobody {
		out = append(out, add(object, "blocked", r.Blocked.String()))
	}
	if r.Required != Nobody {
		out = append(out, add(object, "requires", r.Required.String()))
	}
	if r.Private {
		out = append(out, add(object, "inherit", "false"))
	}
	for i, viewer := range r.Viewers {
		if viewer != Nobody {
			out = append(out, [...]End{r.FirstEnds, NoEnd}[i].limit(add(object, "viewer", viewer.String())))
		}
	}
	return out
}

// Change adds or removes the relationship.
func (r Relationship) Change(on bool) *picketv1.PermissionChange {
	object, relation := docName(r.Object), "viewer"
	switch r.Relation {
	case Member:
		object, relation = Principal(r.Object).String(), "member"
	case FolderViewer:
		object = folderName(r.Object)
	case DocBlocked:
		relation = "blocked"
	case DocViewer:
	}
	change := add(object, relation, r.Subject.String())
	if !on {
		change.Change = &picketv1.PermissionChange_Remove{Remove: change.GetAdd()}
	}
	return change
}

// Principals names a user's principals at the start, for benchmarks of a shard alone.
func (w *World) Principals(user uint32) []string {
	found := []Principal{UserPrincipal(user)}
	for i := 0; i < len(found); i++ {
		groups := slices.Concat(w.MemberOf[found[i]], w.toggledGroups[found[i]])
		found = append(found, slices.DeleteFunc(groups, func(g Principal) bool { return slices.Contains(found, g) })...)
	}
	names := make([]string, len(found))
	for i, p := range found {
		names[i] = p.String()
	}
	return names
}

// listToggledGroups returns the groups that each principal is in at the start by a toggle.
func (w *World) listToggledGroups() map[Principal][]Principal {
	groups := map[Principal][]Principal{}
	for _, t := range w.Toggles {
		if t.On && t.Relation == Member {
			groups[t.Subject] = append(groups[t.Subject], Principal(t.Object))
		}
	}
	return groups
}

func folderName(folder uint32) string { return "folder:f" + strconv.Itoa(int(folder)) }
func docName(doc uint32) string       { return "doc:" + DocumentID(doc) }

func add(object, relation, subject string) *picketv1.PermissionChange {
	r := &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}
}

func setLevel(object string, level uint8) *picketv1.PermissionChange {
	l := &picketv1.Level{Object: object, Level: new(uint32(level))}
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: l}}
}
