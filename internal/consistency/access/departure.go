package access

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Departure is the revocations, ends and viewers that a path had when a document or folder left it.
type Departure struct{ Exclusions, Viewers []wire.Layers }

// KeepsOut reports whether a revocation or a passed end names a user, and the viewers don't admit them. grantees has the
// principals whose grants the user has. named has all of their principals, and those that they have left since the departure.
func (d Departure) KeepsOut(named, grantees []string, time int64) bool {
	admits := func(principal string) bool {
		return slices.ContainsFunc(d.Viewers, func(viewers wire.Layers) bool {
			viewer := viewers.Find(principal)
			return viewer != nil && Lasts(viewer.Until, time)
		})
	}
	excludes := func(rule *wire.FrozenRule) bool {
		switch {
		case rule == nil || Lasts(rule.Until, time):
			return false
		case len(rule.Grantees) == 0:
			return !slices.ContainsFunc(grantees, admits)
		}
		// No group that a user has joined since being revoked by name counts.
		return !slices.ContainsFunc(rule.Grantees, func(then *wire.FrozenRule) bool { return Lasts(then.Until, time) && admits(then.Principal) })
	}
	return slices.ContainsFunc(d.Exclusions, func(exclusions wire.Layers) bool {
		return excludes(exclusions.Find(keys.Everyone)) ||
			slices.ContainsFunc(named, func(principal string) bool { return excludes(exclusions.Find(principal)) })
	})
}

// KeptOut returns the chain of a user whom a departure keeps out. That of a document is a wall. That of a folder only
// cuts off the grants from above, so it comes before the folder's own viewers.
func (c Chain) KeptOut(ofDocument bool) Chain {
	c.Granted, c.Blocked = false, c.Blocked || ofDocument
	return c
}
