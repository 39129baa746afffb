package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/adapters/scim"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// A directory knows a user by an id, and the facts know her by a name, which either cluster may have changed.
// So what the directory has closed there is found by her id, and closed under the name that she has here.

// listDirectorysClosings is for the users whose records both clusters have changed. The facts themselves tell of all others.
func (l *lister) listDirectorysClosings(n *news) {
	for _, d := range n.under(hasPrefix(keys.DirectoryRecordKey(""))) {
		base, ours, theirs := scim.StandingOf(d.base.GetValue()), scim.StandingOf(d.ours.GetValue()), scim.StandingOf(d.theirs.GetValue())
		if !n.edits.clients[string(d.key)] || !strings.HasPrefix(base.Name, "user:") {
			continue
		}
		l.listTheirName(n, base.Name, ours.Name, theirs.Name)
		if ours.Name == "" || ours.Name == base.Name {
			continue
		}
		if base.Active && !theirs.Active {
			l.addFact(kindRestrict, keys.FactKey(ours.Name, keys.Suspended, ""), keys.FactValue(nil, []string{scim.Source}))
		}
		for _, group := range slices.Sorted(maps.Keys(ours.Groups)) {
			if base.Groups[group] == "" || theirs.Groups[group] != "" {
				continue
			}
			key, value := keys.FactKey(ours.Name, keys.MemberOf, ours.Groups[group]), keys.FactValue(nil, []string{scim.Source})
			link, _ := keys.ParseFact(key, value) // the key is well formed
			l.addFact(kindRemove, key, value)
			l.listLeftByFeeds(n, key, link)
		}
	}
}

// listTheirName takes a user's names, which are empty once she is deleted. Her record stays ours, so a name that only the old
// cluster has given her is closed as an old name is, until the directory gives it again.
func (l *lister) listTheirName(n *news, base, ours, theirs string) {
	if theirs == "" || theirs == base || theirs == ours || n.edits.clients[string(keys.DirectoryHolderKey(theirs))] {
		return
	}
	isRenamedHere := ours != "" && ours != base && !n.sameRenames[permissions.Forward{From: base, To: ours}]
	r := restriction{Kind: kindOldName, Key: permissions.Forward{From: theirs, To: ours}.Key(), Adds: isRenamedHere}
	l.add(r, "close %q, which only the old cluster has made of %q, until the directory names it again", theirs, base)
}

// describesOurRecord reports whether a key of the directory's goes with a record that both clusters have changed, and that stays ours.
func (n *news) describesOurRecord(d difference) bool {
	key := keys.DirectoryRecordKey(scim.DescribedRecord(d.key, cmp.Or(d.theirs, d.base).GetValue()))
	_, differs := n.changed[string(key)]
	return keys.BucketOf(d.key) == keys.Directory && differs && n.edits.clients[string(key)]
}

// withoutStandingMembers leaves out the lines that would have the directory forget a membership which still stands here.
// No later removal would find that.
func (a *applier) withoutStandingMembers(ctx context.Context, batch []restriction) ([]restriction, error) {
	var forgotten, recordKeys, factKeys [][]byte
	for _, r := range batch {
		if group, member, ok := scim.ParseMemberKey(r.Key); ok && r.Store == token.Permissions && len(r.Value) == 0 {
			forgotten, recordKeys = append(forgotten, r.Key), append(recordKeys, keys.DirectoryRecordKey(member), keys.DirectoryRecordKey(group))
		}
	}
	if len(forgotten) == 0 {
		return batch, nil
	}
	records, err := readEach(ctx, a, token.Permissions, recordKeys, slices.Clone)
	if err != nil {
		return nil, err
	}
	byFact := map[string]string{}
	for i, key := range forgotten {
		member, group := scim.StandingOf(records[2*i].GetValue()), scim.StandingOf(records[2*i+1].GetValue())
		if member.Name != "" && group.Name != "" {
			fact := keys.FactKey(member.Name, keys.MemberOf, group.Name)
			factKeys, byFact[string(fact)] = append(factKeys, fact), string(key)
		}
	}
	facts, err := readEach(ctx, a, token.Permissions, factKeys, slices.Clone)
	stands := map[string]bool{}
	for i, record := range facts {
		fact, _ := keys.ParseFact(factKeys[i], record.GetValue()) // the key is well formed
		stands[byFact[string(factKeys[i])]] = record != nil && slices.Contains(sourcesOf(fact), scim.Source)
	}
	return slices.DeleteFunc(slices.Clone(batch), func(r restriction) bool { return stands[string(r.Key)] }), err
}

// listSpellings links each user who comes with the directory's records to the names, in either cluster, that differ from
// hers only in case or Unicode form. What closes one of them then closes all.
func (l *lister) listSpellings(ctx context.Context, n *news) error {
	link := func(s permissions.Spelling) {
		l.add(restriction{Kind: kindSpelling, Key: s.Key()}, "have restrictions of %q and of %q reach each other", s.Name, s.Other)
	}
	for _, d := range n.under(permissions.IsAboutNames) {
		if s, ok := permissions.ParseSpelling(d.key, d.theirs.GetValue()); ok {
			link(s)
		}
	}
	arriving := map[string][]string{}
	for _, d := range n.under(hasPrefix(keys.DirectoryRecordKey(""), keys.DirectoryLeaverKey(""))) {
		name := scim.StandingOf(d.theirs.GetValue()).Name
		if _, isRecord := scim.ParseRecordKey(d.key); !isRecord {
			name = string(d.theirs.GetValue())
		}
		if strings.HasPrefix(name, "user:") && name != scim.StandingOf(d.ours.GetValue()).Name {
			arriving[keys.PlainForm(name)] = append(arriving[keys.PlainForm(name)], name)
		}
	}
	if len(arriving) == 0 {
		return nil
	}
	seen, err := l.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.Seen.Key("user:")}})
	for _, key := range slices.Sorted(maps.Keys(seen.Values)) {
		other := string(keys.Name([]byte(key)))
		// Of two users whose names look alike, nobody can tell whose a third name is.
		if names := arriving[keys.PlainForm(other)]; len(names) == 1 && names[0] != other && n.mayBeSpelling(other, names[0]) {
			link(permissions.Spelling{Name: names[0], Other: other})
		}
	}
	return err
}

// mayBeSpelling reports whether the directory has given a name to nobody but the user who has another.
func (n *news) mayBeSpelling(other, name string) bool {
	key := string(keys.DirectoryHolderKey(other))
	_, isHeldThere := n.written[key]
	return key == string(keys.DirectoryHolderKey(name)) || !isHeldThere && !n.edits.clients[key]
}

// namesCommand applies lines of kindSpelling or kindOldName, as SCIM would have.
func namesCommand(list []restriction) (*wire.PermissionCommand, error) {
	req := &picketv1.WritePermissionsRequest{Source: scim.Source, AllowUnknown: true}
	addCopy := func(c *picketv1.CopyRestrictions) {
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}})
	}
	for _, r := range list {
		if s, ok := permissions.ParseSpelling(r.Key, []byte{1}); ok {
			addCopy(&picketv1.CopyRestrictions{From: s.Other, To: s.Name, Guessed: true})
		} else if f, ok := permissions.ParseForward(r.Key); ok {
			req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: f.From}})
			if r.Adds {
				addCopy(&picketv1.CopyRestrictions{From: f.From, To: f.To, Vacated: true})
			}
		}
	}
	request, err := req.MarshalVT()
	// Without the right to lift, the old name's suspension would pass to the present one.
	return &wire.PermissionCommand{Request: request, MayLift: true}, err
}
