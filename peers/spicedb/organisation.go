package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const company = "company:all"

var levels = []uint32{0, 1, 2, 3, 128, 255}

// An organisation makes random changes. Groups and folders only ever go inside
// earlier ones, so there is no cycle, which SpiceDB would refuse to follow.
type organisation struct {
	random                       *rand.Rand
	users, groups, folders, docs []string
	added                        []*picketv1.Relationship
	// soon is an end that comes after it is written, and before the next comparison.
	soon time.Time
}

func newOrganisation(seed uint64) *organisation {
	o := &organisation{random: rand.New(rand.NewPCG(seed, 0))}
	names := func(kind string, most int) (out []string) {
		for i := range 3 + o.random.IntN(most-2) {
			out = append(out, fmt.Sprintf("%s:o%d-%d", kind, seed, i))
		}
		return out
	}
	o.users, o.groups, o.folders, o.docs = names("user", 20), names("group", 20), names("folder", 15), names("doc", 50)
	return o
}

func (o *organisation) size() int { return len(o.users) + len(o.groups) + len(o.folders) + len(o.docs) }

func pick[T any](o *organisation, from []T) T { return from[o.random.IntN(len(from))] }

func (o *organisation) either(a, b []string) string { return pick(o, pick(o, [][]string{a, b})) }

// nest returns a name and one shortly before it, which makes for deep chains.
func (o *organisation) nest(names []string) (inner, outer string) {
	i := 1 + o.random.IntN(len(names)-1)
	return names[i], pick(o, names[max(0, i-3):i])
}

func (o *organisation) add(object, relation, subject string) *picketv1.PermissionChange {
	r := &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}
	o.added = append(o.added, r)
	if n := o.random.IntN(10); relation == "viewer" || relation == "member" {
		if r.NeverEnds = n == 3; n < 3 {
			r.Until = timestamppb.New(o.soon.Add(time.Duration(n-1) * time.Hour))
		}
	}
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}
}

func (o *organisation) setLevel(object string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: object, Level: new(pick(o, levels))}}}
}

func (o *organisation) change() *picketv1.PermissionChange {
	switch n := o.random.IntN(112); {
	case n >= 110:
		return o.add(o.either(o.docs, o.folders), "requires", pick(o, o.groups))
	case n >= 106:
		return o.add(o.either(o.docs, o.folders), "inherit", "false")
	case n >= 100 && len(o.added) > 0:
		again := pick(o, o.added)
		return o.add(again.Object, again.Relation, again.Subject)
	case n < 15:
		return o.add(pick(o, o.groups), "member", pick(o, o.users))
	case n < 25:
		inner, outer := o.nest(o.groups)
		return o.add(outer, "member", inner)
	case n < 33:
		inner, outer := o.nest(o.folders)
		return o.add(inner, "parent", outer)
	case n < 53:
		return o.add(pick(o, o.docs), "parent", pick(o, o.folders))
	case n < 71:
		return o.add(o.either(o.docs, o.folders), "viewer", o.either(o.users, o.groups))
	case n < 74:
		return o.add(o.either(o.docs, o.folders), "blocked", o.either(o.users, o.groups))
	case n < 77:
		return o.setLevel(o.either(o.docs, o.folders))
	case n < 82 || len(o.added) == 0:
		return o.setLevel(pick(o, o.users))
	case n < 83:
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: pick(o, o.users)}}
	case n < 86:
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Resume{Resume: pick(o, o.users)}}
	}
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: pick(o, o.added)}}
}
