package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store/permissions"
)

// listChecks adds what only a person can settle. Nothing says all the places that a file's text or a user has gone to,
// in either cluster. So each such move that a restriction may bear on is named.
func (l *lister) listChecks(ctx context.Context) error {
	if !l.hasNews {
		return nil
	}
	restricted, inPlace := l.restrictedNames()
	check := restriction{Kind: kindCheck}
	facts, versions := l.edits[token.Permissions], l.edits[token.Versions]
	if facts.before == nil || versions.before == nil {
		l.add(check, "this cluster's history no longer says what has been moved or renamed here: repeat these restrictions at the new places")
		return nil
	}
	takers := versions.takers()
	for _, from := range slices.Sorted(maps.Keys(takers)) {
		if !restricted[anyFolder] && !inPlace["doc:"+from] && l.isOnlyRenamed(from, takers) {
			continue
		}
		for _, to := range takers[from] {
			if !restricted["doc:"+from] && !restricted["doc:"+to] && !restricted[anyFolder] {
				continue
			}
			l.add(check, "text of %q has moved to %q here: give that, and any copy, the restrictions which the first gets, itself or from its folders", from, to)
		}
	}
	changedHere := map[string]bool{}
	var links [][]byte
	for _, key := range slices.Sorted(maps.Keys(facts.clients)) {
		if forward, ok := permissions.ParseForward([]byte(key)); ok {
			changedHere[forward.From] = true
		} else if fact, err := keys.ParseFact([]byte(key), nil); err == nil {
			changedHere[fact.Name()], changedHere[string(fact.Target)] = true, true
			if facts.formerLinks[key] != nil && fact.Relation == keys.MemberOf {
				links = append(links, []byte(key))
			}
		}
	}
	for _, doc := range slices.Compact(l.theirGivers) {
		if changedHere["doc:"+doc] || versions.clients[string(keys.VersionKey(doc))] {
			l.add(check, "the old cluster moved text of %q, which has been changed here: repeat any restriction of it at the new place. "+
				"Later ones won't pass between the two clusters' ids for it either", doc)
		}
	}
	for _, user := range slices.Sorted(maps.Keys(changedHere)) {
		if restricted[user] && strings.HasPrefix(user, "user:") {
			l.add(check, "both clusters have changed %q: if either renamed that user, repeat any restriction under the new name", user)
		}
	}
	return l.checkLeavers(ctx, links, restricted)
}

// isOnlyRenamed reports whether all of a document's text is under one new id. Its retractions, expiry and holds then reach that.
func (l *lister) isOnlyRenamed(doc string, takers map[string][]string) bool {
	return slices.Equal(reachable(doc, takers), []string{doc, l.renamed[doc]})
}

// anyFolder and anyGroup are restricted if any folder or group is, since the others may lie inside that.
const anyFolder, anyGroup = "folder:", "group:"

// restrictedNames returns all that the list names, as "type:id", and those with a fact or a purge, which may not follow a move.
func (l *lister) restrictedNames() (names, inPlace map[string]bool) {
	names, inPlace = map[string]bool{}, map[string]bool{}
	note := func(name string) {
		kind, _, _ := strings.Cut(name, ":")
		names[name], names[kind+":"] = true, true
	}
	for _, doc := range l.theirGivers { // its text may have been restricted at its new place
		note("doc:" + doc)
	}
	for _, name := range l.repeated {
		note(name)
		inPlace[name] = true
	}
	for _, r := range l.list {
		if r.Kind == kindMove || r.Kind == kindStay {
			continue
		}
		if r.Document != "" {
			if note("doc:" + r.Document); r.Kind == kindPurge {
				inPlace["doc:"+r.Document] = true
			}
		} else if fact, err := keys.ParseFact(bytes.TrimPrefix(r.Key, keys.Pinned.Key("")), nil); err == nil {
			inPlace[fact.Name()] = true
			if note(fact.Name()); fact.Relation == keys.Blocked {
				note(string(fact.Target))
			}
		}
	}
	return names, inPlace
}

// checkLeavers takes the keys of the memberships that clients have changed.
func (l *lister) checkLeavers(ctx context.Context, links [][]byte, restricted map[string]bool) error {
	for batch := range slices.Chunk(links, batchRecords) {
		ours, err := readEach(ctx, l, token.Permissions, batch, bytes.Clone)
		if err != nil {
			return err
		}
		for i, key := range batch {
			was, _ := keys.ParseFact(key, nil) // the key has been parsed before
			if ours[i] == nil && (restricted[anyGroup] || restricted[was.Name()]) {
				l.add(restriction{Kind: kindCheck}, "%s has ended here: give %q, under any new name, the restrictions that it would have got",
					quoteRow(was), was.Name())
			}
		}
	}
	return nil
}
