package directory

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
)

// People write rules about names, and the directory may give an account another name, or a name to another account.
// So the cluster remembers who has had which, also while an account is disabled or gone.

// A record has an account's latest name. A former one says that the account has given the name up, or lost it to another.
type record struct {
	user, principal string
	isFormer        bool
}

// row stores a record as a membership between two groups that nobody is in, where it costs searches nothing.
func (r record) row(source string) row {
	verb := "of:"
	if r.isFormer {
		verb = "was:"
	}
	return row{connect.Own(source, r.user), connect.Own(source, verb+r.principal)}
}

func parseRecord(source string, r row) (_ record, isRecord bool) {
	if !strings.HasPrefix(r.member, ownPrefix) {
		return record{}, false
	}
	own := connect.Own(source, "")
	user, isOwn := strings.CutPrefix(r.group, own)
	verb, principal, _ := strings.Cut(strings.TrimPrefix(r.member, own), ":")
	return record{user, principal, verb == "was"}, isOwn && strings.HasPrefix(user, "user:")
}

// personal has, by user, what anybody but a directory has said of them.
type personal map[string]*person

type person struct {
	// closings would give another name the same restrictions, once it is put in.
	closings []*picketv1.PermissionChange
	groups   []string
	// hasGrants includes a clearance.
	hasGrants bool
	// hasDeparture says that a restriction names the user which can't be copied.
	hasDeparture bool
	isLowered    bool
	clearance    uint32
}

func (p personal) of(user string) *person {
	if p[user] == nil {
		p[user] = &person{}
	}
	return p[user]
}

func isUser(name string) bool { return strings.HasPrefix(name, "user:") }

func (p personal) addFact(change *picketv1.PermissionChange) {
	if user := change.GetSuspend(); user != "" {
		p.of(user).closings = append(p.of(user).closings, change)
	}
	if level := change.GetSetLevel(); isUser(level.GetObject()) {
		p.of(level.Object).clearance, p.of(level.Object).hasGrants = level.GetLevel(), true
	}
	r := change.GetAdd()
	if !isUser(r.GetSubject()) {
		return
	}
	who := p.of(r.Subject)
	who.hasGrants = who.hasGrants || r.Relation == "viewer" || r.Relation == "member"
	if _, isMembership := rowOf(r); isMembership {
		who.groups = append(who.groups, r.Object)
	}
	switch r.Relation {
	case "viewer":
	case "member":
		who.closings = append(who.closings, row{r.Object, r.Subject}.change(wallsOnly))
	default:
		who.closings = append(who.closings, change)
	}
}

func (p personal) addRevoked(change *picketv1.PermissionChange) {
	if user := change.GetSetLevel().GetObject(); isUser(user) {
		p.of(user).isLowered = true
	}
	if r := change.GetAdd(); isUser(r.GetSubject()) {
		revocation := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: r}}
		p.of(r.Subject).closings = slices.Insert(p.of(r.Subject).closings, 0, revocation) // a walls-only row may follow it
	}
}

func (p personal) addHeld(change *picketv1.PermissionChange) {
	if r := change.GetRemove(); r.GetRelation() == "departure" && isUser(r.GetSubject()) {
		p.of(r.Subject).hasDeparture = true
	}
}

func suspend(user string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: user}}
}

// closingsFor returns the changes that give a new name the person's restrictions. That name has the walls of its own groups.
func (p *person) closingsFor(user string, groups []string) (changes []*picketv1.PermissionChange) {
	for _, closing := range p.closings {
		switch change := proto.CloneOf(closing); c := change.Change.(type) {
		case *picketv1.PermissionChange_Add:
			if c.Add.Subject = user; c.Add.Relation != memberWalls || !slices.Contains(groups, c.Add.Object) {
				changes = append(changes, &picketv1.PermissionChange{Change: c})
			}
		case *picketv1.PermissionChange_Remove:
			c.Remove.Subject = user
			changes = append(changes, &picketv1.PermissionChange{Change: c})
		default:
			changes = append(changes, suspend(user))
		}
	}
	if p.isLowered {
		level := &picketv1.Level{Object: user, Level: &p.clearance, AtMost: true}
		changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: level}})
	}
	if p.hasDeparture {
		changes = append(changes, suspend(user))
	}
	return changes
}

func (r record) former() record { return record{r.user, r.principal, true} }

// newcomers returns the records of the accounts that take a name, or take one back.
func (st *stored) newcomers(w *wanted) (records []record) {
	for principal, user := range w.users {
		if rec := (record{user, principal, false}); (!st.records[rec] || st.records[rec.former()]) && !st.yields(row{principal, user}) {
			records = append(records, rec)
		}
	}
	slices.SortFunc(records, func(a, b record) int { return strings.Compare(a.user, b.user) })
	return records
}

// A naming is what must be written before some names get their accounts' groups: first closings, then records.
type naming struct {
	closings []*picketv1.PermissionChange
	// These are written in this order. Until the last, the next pass would do it all again.
	ended, begun, dropped []record
	warnings              []string
}

func (l listing) naming(w *wanted) (n naming) {
	byUser, byPrincipal := map[string][]record{}, map[string][]record{}
	for rec := range l.records {
		byUser[rec.user], byPrincipal[rec.principal] = append(byUser[rec.user], rec), append(byPrincipal[rec.principal], rec)
	}
	n.begun = l.newcomers(w)
	for principal, user := range w.users {
		for _, old := range byPrincipal[principal] {
			if old.isFormer || old.user == user || l.yields(row{principal, user}) {
				continue
			}
			n.closings = append(n.closings, l.people.of(old.user).closingsFor(user, l.people.of(user).groups)...)
			n.ended, n.dropped = append(n.ended, old.former()), append(n.dropped, old)
			if l.people.of(old.user).hasDeparture {
				n.warnings = append(n.warnings, fmt.Sprintf("%s was %s, whom a departure keeps out of something, and is suspended; "+
					"see picket lift %[2]s, wall the new name off, and run picket resume", user, old.user))
			}
		}
	}
	for _, rec := range n.begun {
		wasAnothers := false
		for _, old := range byUser[rec.user] {
			if old == rec.former() {
				n.dropped = append(n.dropped, old)
			} else if old != rec {
				wasAnothers, n.ended = true, append(n.ended, old.former())
			}
		}
		if wasAnothers && l.people.of(rec.user).hasGrants {
			n.closings = append(n.closings, suspend(rec.user))
			n.warnings = append(n.warnings, fmt.Sprintf("%s was another account's name, still has that one's grants or clearance, and is suspended; "+
				"revoke those, and run picket resume", rec.user))
		}
	}
	for principal, user := range w.users { // a name stands for its last holder alone
		for _, old := range byUser[user] {
			if old.isFormer && old.principal != principal && !l.records[record{user, old.principal, false}] && !l.yields(row{principal, user}) {
				n.dropped = append(n.dropped, old)
			}
		}
	}
	slices.Sort(n.warnings)
	return n
}
