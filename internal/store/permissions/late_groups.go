package permissions

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store"
)

// Leaving a group opens every wall against it, and a group may have tens of thousands. So a leaver reads only a summary,
// which begins with the group's first wall. Walls of an earlier protocol are summed up by the first leaver.
// See journal/leaving-a-walled-group.md.
//
//   - One key of the guard, walledKey, is closed along with any wall against the group.
//   - The summary lists each feed that has had such a wall. It only grows, which can refuse a write but never admit one.

// summariesProtocol brought the summaries.
const summariesProtocol = 6

func walledKey(group string) []byte { return []byte("walls against " + group) }

func summaryKey(group string) []byte { return indexKey(summaryPrefix, group, "") }

// A groupClosingTxn closes a group's walledKey whenever a wall against the group is closed.
type groupClosingTxn struct{ store.Txn }

func (t groupClosingTxn) Closes(key []byte) {
	t.Txn.Closes(key)
	if fact, err := keys.ParseFact(key, nil); err == nil && fact.Relation == keys.Blocked && isGroup(string(fact.Target)) {
		t.Txn.Closes(walledKey(string(fact.Target)))
	}
}

// shedGroup opens the walls against a group, and reports whether there are any.
func (w *writer) shedGroup(group string) bool {
	if summary, ok := w.get(summaryKey(group)); ok {
		if !w.walls.hasWalls(group) {
			return false
		}
		w.tx.Opens(walledKey(group), group)
		w.weakenFeeds(parseFeeds(summary), group)
		return true
	}
	objects := w.walls.against(group)
	var feeds []string
	for _, object := range objects {
		feeds = withFeeds(feeds, w.shedSlot(keys.FactKey(object, keys.Blocked, group)))
	}
	if len(objects) > 0 && w.walls.canSumUp(group) {
		w.set(summaryKey(group), []byte(strings.Join(feeds, ",")))
		w.tx.Closes(walledKey(group)) // for the closings of an earlier protocol, which lack that key
	}
	return len(objects) > 0
}

func (x *wallIndex) canSumUp(principal string) bool {
	return x.tx.Protocol() >= summariesProtocol && x.isWhole() && isGroup(principal) && !isTempWallGroup(principal)
}

// extendSummary adds a wall's feeds to its group's summary. It must come before the wall is indexed.
func (x *wallIndex) extendSummary(wall *slot) {
	group := string(wall.fact.Target)
	if !wall.present || wall.fact.Relation != keys.Blocked || !x.canSumUp(group) {
		return
	}
	summary, exists := x.get(summaryKey(group))
	extended := strings.Join(withFeeds(parseFeeds(summary), wall), ",")
	if exists && extended != string(summary) || !exists && !x.hasWalls(group) {
		x.set(summaryKey(group), []byte(extended))
	}
}

func (x *wallIndex) hasWalls(group string) bool { return x.hasPrefix(indexKey(wallsPrefix, group, "")) }

func parseFeeds(summary []byte) []string {
	return strings.FieldsFunc(string(summary), func(r rune) bool { return r == ',' })
}

func withFeeds(feeds []string, s *slot) []string {
	for _, feed := range s.feeds() {
		if !slices.Contains(feeds, feed) {
			feeds = append(feeds, feed)
		}
	}
	return feeds
}
