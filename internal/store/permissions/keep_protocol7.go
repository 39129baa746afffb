package permissions

import "larkmoor.example/picket/internal/schema/keys"

// mostWallsCopiedByProtocol7 bounds the walls that one leaver got copies of. Earlier protocols had no bound.
const mostWallsCopiedByProtocol7 = 10_000

// keepWallsAsProtocol7 is also for the members of a temporary wall's group, whose membership can't be kept.
func (w *writer) keepWallsAsProtocol7(ended *slot, groups []string, owner, source string) {
	member, walls := ended.fact.Name(), 0
	for _, group := range groups {
		walls += len(w.walls.against(group))
	}
	if walls > mostWallsCopiedByProtocol7 && w.tx.Protocol() >= keys.ReadersProtocol && !ended.isTempWall() {
		w.keepMembership(ended, "")
		return
	}
	for _, left := range groups {
		for _, object := range w.walls.against(left) {
			if w.countWall(member); w.err == nil && !w.isOwnedBy(owner, keys.FactKey(object, keys.Blocked, left)) {
				w.keepGroupsWall(object, member, left, source)
			}
		}
	}
}
