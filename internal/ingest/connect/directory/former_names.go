package directory

import (
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
)

// People and feeds go on using an account's former name. The store repeats under its present one whatever closes that,
// for as long as no other account has it. What closed it before is copied by renames.go, and with the first link.
//
// A name is linked only while it is in none of a directory's groups. Otherwise their denies would become the new name's own walls.

// formerName takes any directory's row.
func formerName(r row) (user string, isFormer bool) {
	rest, isOwn := strings.CutPrefix(r.member, ownPrefix)
	if !isOwn {
		return "", false
	}
	source, _, _ := strings.Cut(rest, ":")
	rec, isRecord := parseRecord(source, r)
	return rec.user, isRecord && rec.isFormer
}

// follow links two names. From a name to itself, it ends that name's links, and if it was another account's, those that lead to it.
func follow(from, to string, wasAnothers bool) *picketv1.PermissionChange {
	c := &picketv1.CopyRestrictions{From: from, To: to, Vacated: from != to, Refilled: wasAnothers}
	return &picketv1.PermissionChange{Source: keys.ByHand, Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}}
}

// unlink ends the links of the names that some accounts are about to claim.
func (s *Source) unlink(ctx context.Context, claims []row, report *connect.Report) error {
	if len(claims) == 0 || !s.turn.FollowsUsers() {
		return nil
	}
	holders := map[string][]string{}
	for rec := range s.stored.records {
		holders[rec.user] = append(holders[rec.user], rec.principal)
	}
	var changes []*picketv1.PermissionChange
	for _, claim := range claims {
		user := claim.member
		if len(holders[user]) > 0 || s.stored.formerNames[user] {
			changes = append(changes, follow(user, user, slices.ContainsFunc(holders[user], func(principal string) bool { return principal != claim.group })))
		}
	}
	s.hasLinked = false
	_, err := s.send(ctx, s.turn.Close, "taking names", changes, false, report)
	return err
}

// link comes once the former names have left their accounts. It repeats all links, and so covers the renames that release 0.4.0 saw.
func (s *Source) link(ctx context.Context, report *connect.Report) error {
	if s.hasLinked || !s.turn.FollowsUsers() {
		return nil
	}
	st, isInUse := s.stored, map[string]bool{}
	for rec := range st.records {
		isInUse[rec.user] = isInUse[rec.user] || st.taken[rec.user] != absent || !rec.isFormer && !st.records[rec.former()]
	}
	var changes []*picketv1.PermissionChange
	for rec := range st.records {
		if now := s.wanted.users[rec.principal]; now != "" && !isInUse[rec.user] && !st.yields(row{rec.principal, now}) {
			changes = append(changes, follow(rec.user, now, false))
		}
	}
	_, err := s.send(ctx, s.turn.Open, "following former names", changes, false, report)
	s.hasLinked = err == nil
	return err
}
