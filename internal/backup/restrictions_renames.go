package backup

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store/permissions"
)

// dropRenamesOfOurNames is for a user whom both clusters gave a name, and the old one then another, or this one their
// first again. The old one's rename closed the name which they still have here, and restricted nobody.
// So that is no news, provided that their last name
// there has the same groups and grants, and no restriction but walls and a level, which are listed for our name.
// It returns those users, whom a person must still look at.
func (l *lister) dropRenamesOfOurNames(n *news) (users []string) {
	isOurs, ourFacts, ourRenames := n.ourNames()
	renamed := map[string][]string{}
	isRestricted, groups := map[string]bool{}, map[string][]string{}
	walls := map[string][]restriction{}
	for _, d := range n.under(func([]byte) bool { return true }) {
		f, isForward := permissions.ParseForward(d.key)
		switch fact, err := keys.ParseFact(d.key, d.theirs.GetValue()); {
		case d.theirs == nil:
		case isForward:
			renamed[f.From] = append(renamed[f.From], f.To)
		case err != nil || !keys.BucketOf(d.key).HoldsFacts():
		case fact.Relation == keys.MemberOf && !fact.WallsOnly:
			groups[fact.Name()] = append(groups[fact.Name()], string(fact.Target))
		case fact.Relation == keys.Blocked:
			walls[string(fact.Target)] = append(walls[string(fact.Target)], restriction{Key: d.key, Value: d.theirs.Value})
		case fact.Relation != keys.Viewer && fact.Relation != keys.Level:
			isRestricted[fact.Name()], isRestricted[string(fact.Target)] = true, true
		}
	}
	for user, next := range renamed {
		names := reachable(user, renamed)
		last := names[len(names)-1]
		isOnlyThere := func(group string) bool { return !n.edits.clients[string(keys.FactKey(user, keys.MemberOf, group))] }
		// Our return has suspended the last name, which must not hide that they have too.
		hasReturned := slices.Equal(ourRenames[user], []string{last}) && slices.Equal(ourRenames[last], []string{user}) &&
			n.onlyHere[string(keys.FactKey(last, keys.Suspended, ""))].ours != nil
		isOnlyHere := func(f keys.Fact) bool {
			if slices.Contains([]keys.Relation{keys.Blocked, keys.Level, keys.Suspended}, f.Relation) {
				return false
			}
			key := keys.FactKey(f.Name(), f.Relation, last)
			if f.Name() == user {
				key = keys.FactKey(last, f.Relation, string(f.Target))
			}
			return n.changed[string(key)].theirs == nil
		}
		if !isOurs[user] && !hasReturned || len(next) > 1 || len(renamed[last]) > 0 || isRestricted[last] ||
			slices.ContainsFunc(groups[last], isOnlyThere) || slices.ContainsFunc(ourFacts[user], isOnlyHere) {
			continue
		}
		users = append(users, user)
		for _, wall := range walls[last] {
			fact, _ := keys.ParseFact(wall.Key, nil) // the key has been parsed before
			l.addFact(kindRestrict, keys.FactKey(fact.Name(), keys.Blocked, user), wall.Value)
		}
		clearance := n.changed[string(keys.FactKey(last, keys.Level, ""))].theirs
		l.addFact(kindRestrict, keys.FactKey(user, keys.Level, ""), clearance.GetValue())
		delete(n.changed, string(permissions.Forward{From: user, To: next[0]}.Key()))
		n.dropFact(keys.FactKey(user, keys.Suspended, ""))
		for _, group := range groups[last] {
			n.dropFact(keys.FactKey(user, keys.MemberOf, group))
		}
	}
	return users
}

// ourNames returns the names that both clusters gave and that are still in use here, and what clients have done to each name.
func (n *news) ourNames() (map[string]bool, map[string][]keys.Fact, map[string][]string) {
	isOurs := map[string]bool{}
	for f := range n.sameRenames {
		isOurs[f.To] = strings.HasPrefix(f.To, "user:")
	}
	ourFacts, ourRenames := map[string][]keys.Fact{}, map[string][]string{}
	for key := range n.edits.clients {
		if f, ok := permissions.ParseForward([]byte(key)); ok {
			delete(isOurs, f.From)
			ourRenames[f.From] = append(ourRenames[f.From], f.To)
		} else if fact, err := keys.ParseFact([]byte(key), nil); err == nil && keys.BucketOf([]byte(key)).HoldsFacts() {
			for _, name := range []string{fact.Name(), string(fact.Target)} {
				ourFacts[name] = append(ourFacts[name], fact)
			}
		}
	}
	return isOurs, ourFacts, ourRenames
}

func (n *news) dropFact(key []byte) {
	delete(n.changed, string(key))
	delete(n.changed, string(keys.PinKey(key)))
}
