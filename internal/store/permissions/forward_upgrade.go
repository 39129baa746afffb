package permissions

import (
	"encoding/json"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
)

// namesUpgradedKey, in the bucket keys.Derived, says that upgradeNames has run.
const namesUpgradedKey = "indexed names"

// upgradeNames joins, once, the names of the users and groups that release 0.1.2 had from a directory. It waits
// for a request that copies nothing: during a rename the records are ahead of the links.
func (w *writer) upgradeNames() {
	done := keys.Derived.Key(namesUpgradedKey)
	isCopy := func(change *picketv1.PermissionChange) bool { return change.GetCopyRestrictions() != nil }
	if w.protocol3 || !w.isUsed(keys.Directory.Key("")) || w.has(done) || slices.ContainsFunc(w.req.Changes, isCopy) ||
		slices.ContainsFunc(upgradeWaitsFor, w.has) {
		return
	}
	w.set(done, nil)
	var records []directoryRecord
	w.scan(keys.DirectoryRecordKey(""), func(_, value []byte) {
		var r directoryRecord
		if json.Unmarshal(value, &r) == nil && (len(r.Names) > 2 || len(r.Names) == 1 && r.Spelling != "") {
			records = append(records, r)
		}
	})
	for _, r := range records {
		w.upgradeSpelling(r)
		for i := 2; i < len(r.Names); i++ {
			w.nestForWalls(r.Names[i-1], r.Names[i])
		}
	}
	for _, user := range w.suffixes(keys.Seen.Key("user:")) {
		w.findSpelling("user:" + user)
	}
	w.details.Held = nil // the request asked to lift none
}

// upgradeSpelling replaces a link that led only from the spelling to the directory's name.
func (w *writer) upgradeSpelling(r directoryRecord) {
	if r.Spelling == "" || !w.has(indexKey(forwardPrefix, r.Spelling, r.Names[0])) {
		return
	}
	if holders := w.directoryNames(r.Spelling); len(holders) == 0 || holders[0] == r.Names[0] {
		w.cutLinks(r.Spelling)
		w.linkSpelling(r.Spelling, r.Names[0])
	}
}

func (w *writer) nestForWalls(member, group string) {
	if before := w.load(keys.FactKey(member, keys.MemberOf, group)); !before.present {
		after := before.clone()
		after.decideWallsOnly(edit{source: keys.DirectorySource, present: true})
		w.saveCarried(before, after, keys.DirectorySource)
	}
}
