package permissions

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store"
)

// Leaving a group opens every wall against it, and a group may have tens of thousands. So the first leaver of such a
// group sums them up, and later ones read the summary alone. See journal/leaving-a-walled-group.md.
//
//   - One key of the guard, walledKey, is closed along with any wall against the group.
//   - The summary lists each feed that has had such a wall. It only grows, which can refuse a write but never admit one.
const (
	// summariesProtocol brought the summaries.
	summariesProtocol = 6
	// manyWalls take about a millisecond to read. A group with fewer isn't worth a record.
	manyWalls = 100
)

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
		if !w.hasPrefix(indexKey(wallsPrefix, group, "")) {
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
	if len(objects) >= manyWalls && w.tx.Protocol() >= summariesProtocol && w.walls.isWhole() && !isTempWallGroup(group) {
		w.set(summaryKey(group), []byte(strings.Join(feeds, ",")))
		w.tx.Closes(walledKey(group)) // for the closings of an earlier protocol, which lack that key
	}
	return len(objects) > 0
}

// extendSummary adds a wall's feeds to its group's summary, if there is one.
func (x *wallIndex) extendSummary(wall *slot) {
	if wall.fact.Relation != keys.Blocked || len(wall.feeds()) == 0 {
		return
	}
	key := summaryKey(string(wall.fact.Target))
	if summary, ok := x.get(key); ok {
		if extended := strings.Join(withFeeds(parseFeeds(summary), wall), ","); extended != string(summary) {
			x.set(key, []byte(extended))
		}
	}
}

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
