package directory

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
)

// A keep-out is a wall on a share, against those whose change of groups could open something there. The share takes it down after
// a walk that began later. So its group never gains a member: the directory puts a new one in its place.

// sharesRules is what a listing says of the shares' gates.
type sharesRules struct {
	directory string
	shares    map[string]*shareRules
	// members has the groups in each group. It stays empty if there is no share.
	members map[string][]string
}

type shareRules struct {
	// tops has the objects that require the lease: the share's folder, and whatever people have put elsewhere.
	tops []string
	// required and blocked have the groups of its gates, and keepOuts the objects of those that are this directory's.
	required, blocked map[string]bool
	keepOuts          map[string][]string
}

func newSharesRules(directory string, shares map[string]connect.Note) *sharesRules {
	rules := &sharesRules{directory: directory, shares: map[string]*shareRules{}, members: map[string][]string{}}
	for name := range shares {
		rules.shares[name] = &shareRules{required: map[string]bool{}, blocked: map[string]bool{}, keepOuts: map[string][]string{}}
	}
	return rules
}

func (rules *sharesRules) keepOutPrefix(share string) string {
	return connect.KeepOutPrefix(share) + rules.directory + ":"
}

func (rules *sharesRules) add(r *picketv1.Relationship) {
	if membership, isMembership := rowOf(r); isMembership && len(rules.shares) > 0 && !isUser(membership.member) {
		rules.members[membership.group] = append(rules.members[membership.group], membership.member)
	}
	name := keys.ShareOf(r.GetObject())
	switch share := rules.shares[name]; {
	case share == nil:
	case r.Relation == "requires" && keys.IsGate(name, keys.Requires, r.Subject):
		if share.required[r.Subject] = true; r.Subject == connect.Lease(name) {
			share.tops = append(share.tops, r.Object)
		}
	case r.Relation == "blocked" && keys.IsGate(name, keys.Blocked, r.Subject):
		if share.blocked[r.Subject] = true; strings.HasPrefix(r.Subject, rules.keepOutPrefix(name)) {
			share.keepOuts[r.Subject] = append(share.keepOuts[r.Subject], r.Object)
		}
	}
}

// keptOut returns the members of this directory's keep-outs, by share.
func (rules *sharesRules) keptOut() map[string][]string {
	kept := map[string][]string{}
	for name, share := range rules.shares {
		for group := range share.keepOuts {
			kept[name] = append(kept[name], rules.members[group]...)
		}
	}
	return kept
}

// within returns some groups, and all that are nested in them.
func (rules *sharesRules) within(groups map[string]bool) map[string]bool {
	found := maps.Clone(groups)
	for queue := slices.Collect(maps.Keys(groups)); len(queue) > 0; queue = queue[1:] {
		for _, member := range rules.members[queue[0]] {
			if !found[member] {
				found[member], queue = true, append(queue, member)
			}
		}
	}
	return found
}

// concerned returns the members of those openings that bear on a share's gates.
func (rules *sharesRules) concerned(share *shareRules, openings map[row]standing) (members []string) {
	allowed, denied := rules.within(share.required), rules.within(share.blocked)
	for r, to := range openings {
		if to == full && allowed[r.group] || to == absent && denied[r.group] {
			members = append(members, r.member)
		}
	}
	return members
}

// keepOut comes before the openings are written. It also empties the keep-outs that no longer stand.
func (s *Source) keepOut(ctx context.Context, rules *sharesRules, unread []string, openings map[row]standing, report *connect.Report) error {
	if len(openings) == 0 {
		unread = nil
	}
	for r := range openings { // the listing may lack it
		rules.members[r.group] = append(rules.members[r.group], r.member)
	}
	var changes []*picketv1.PermissionChange
	for _, name := range unread {
		share := rules.shares[name]
		members := rules.concerned(share, openings)
		if len(members) == 0 || len(share.tops) == 0 {
			continue
		}
		members = slices.Compact(slices.Sorted(slices.Values(append(members, s.stored.keptOut[name]...))))
		group := rules.keepOutPrefix(name) + strings.ToLower(rand.Text())
		for _, member := range members {
			changes = append(changes, row{group, member}.change(wallsOnly))
		}
		for _, object := range share.tops {
			changes = append(changes, add(&picketv1.Relationship{Object: object, Relation: "blocked", Subject: group}))
		}
		for old, objects := range share.keepOuts {
			for _, object := range objects {
				wall := &picketv1.Relationship{Object: object, Relation: "blocked", Subject: old}
				changes = append(changes, &picketv1.PermissionChange{Source: keys.ByHand, Change: &picketv1.PermissionChange_Remove{Remove: wall}})
			}
		}
		s.stored.keptOut[name] = members
	}
	for name, share := range rules.shares {
		for group, members := range rules.members {
			if strings.HasPrefix(group, rules.keepOutPrefix(name)) && share.keepOuts[group] == nil {
				for _, member := range members {
					changes = append(changes, row{group, member}.change(absent))
				}
			}
		}
	}
	_, err := s.send(ctx, s.turn.Open, "keeping joiners out of unread shares", changes, true, report)
	return err
}
