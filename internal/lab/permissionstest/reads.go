package permissionstest

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Rules is a listing of permissions. It answers who reads what naively, by the contract's words, and shares no code with the store.
type Rules struct {
	rows []*picketv1.PermissionChange
	departures
}

// Rules returns those that the store has now.
func (s *Store) Rules() Rules { return RulesIn(s.t, s.Keys(keys.Through(keys.Principals))) }

// RulesIn takes the keys of a store's facts, in order.
func RulesIn(t testing.TB, facts []*wire.Op) Rules {
	page := &picketv1.ListPermissionsResponse{}
	require.NoError(t, export.AddPermissions(page, &picketv1.ListPermissionsRequest{}, facts))
	return Rules{page.Permissions, departuresIn(t, facts)}
}

// Reads reports whether a user may read a document at a time, which is in microseconds. Names are written "type:id".
func (r Rules) Reads(user, doc string, at int64) bool {
	if r.isSuspended(user) {
		return false
	}
	walled, granted := r.groupsOf(user, at)
	isGranted, inherits := false, true
	for object := doc; object != ""; {
		if r.level(object) > r.level(user) {
			return false
		}
		isKeptOut := r.keepOut(object, walled, granted, at)
		if isKeptOut && object == doc {
			return false
		}
		parent, passesOn := "", inherits && !isKeptOut
		for _, change := range r.rows {
			switch row := change.GetAdd(); {
			case row.GetObject() != object:
			case row.Relation == "blocked" && walled[row.Subject], row.Relation == "requires" && !granted[row.Subject]:
				return false
			case row.Relation == "viewer":
				isGranted = isGranted || inherits && granted[row.Subject] && !hasEnded(row, at)
			case row.Relation == "inherit":
				passesOn = false
			case row.Relation == keys.ParentWalls:
				parent, passesOn = row.Subject, false
			case row.Relation == "parent":
				parent = row.Subject
			}
		}
		object, inherits = parent, passesOn
	}
	return isGranted
}

// groupsOf returns the principals whose walls hold for a user, and those whose grants do.
func (r Rules) groupsOf(user string, at int64) (walled, granted map[string]bool) {
	walled, granted = map[string]bool{user: true}, map[string]bool{user: true}
	for found := 0; found < len(walled)+len(granted); {
		found = len(walled) + len(granted)
		for _, change := range r.rows {
			row := change.GetAdd()
			if walled[row.GetSubject()] && (row.Relation == "member" || row.Relation == keys.MemberWalls) {
				walled[row.Object] = true
			}
			if granted[row.GetSubject()] && row.Relation == "member" && !hasEnded(row, at) {
				granted[row.Object] = true
			}
		}
	}
	return walled, granted
}

func hasEnded(grant *picketv1.Relationship, at int64) bool {
	return grant.Until != nil && grant.Until.AsTime().UnixMicro() <= at
}

func (r Rules) level(name string) uint32 {
	for _, change := range r.rows {
		if change.GetSetLevel().GetObject() == name {
			return change.GetSetLevel().GetLevel()
		}
	}
	return 0
}

func (r Rules) isSuspended(user string) bool {
	for _, change := range r.rows {
		if change.GetSuspend() == user {
			return true
		}
	}
	return false
}
