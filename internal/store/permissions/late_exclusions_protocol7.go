package permissions

import (
	"slices"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Frozen: this is how release 0.3.1 applied the entries of protocol 7, which must replay as they did. Mend nothing here.
// Later it serves only what earlier releases have left: their lists of restrictions, and their history.

// Some moves were made before this store could judge them: a catch-up brought their exclusions later, or release 0.3.0 made them.

// FirstJudgedKey is created by the first write whose moves are judged.
var FirstJudgedKey = keys.Derived.Key(belowBuiltKey)

// ExclusionOf reports whether the record of a fact or of a pin is an end, a standing revocation or "inherit false".
func ExclusionOf(key, value []byte) (_ keys.Fact, ok bool) {
	if keys.BucketOf(key) != keys.Pinned {
		fact, err := keys.ParseFact(key, value)
		return fact, err == nil && (fact.Relation == keys.ViewerEnd || fact.Relation == keys.NoInherit)
	}
	var pin wire.PermissionPin
	fact, err := keys.ParseFact(keys.Name(key), nil)
	isRevoked := err == nil && pin.UnmarshalVT(value) == nil && pin.Closed && !pin.Reopened
	return fact, isRevoked && (fact.Relation == keys.Viewer || fact.Relation == keys.Parent)
}

// ParseOrigin reports false unless a key says that an object's text has left a folder.
func ParseOrigin(key []byte) (_ *wire.EarlierOrigin, ok bool) {
	object, folder, ok := parseIndexKey(originPrefix, key)
	return &wire.EarlierOrigin{Object: object, Folder: folder}, ok && folder != ""
}

func hasLateMoves(cmd *wire.PermissionCommand) bool {
	return len(cmd.LateExclusions)+len(cmd.EarlierOrigins) > 0
}

func (w *writer) applyLateMoves(cmd *wire.PermissionCommand) {
	for _, origin := range cmd.EarlierOrigins {
		w.addEarlierOrigin(origin)
	}
	for _, late := range cmd.LateExclusions {
		w.judgeLate(late)
	}
}

// addEarlierOrigin walls nobody off. It has the object's next moves judged by a folder that it left under an earlier release,
// or in another cluster.
func (w *writer) addEarlierOrigin(o *wire.EarlierOrigin) {
	from := w.tree.folder(folderID(o.Folder))
	if _, has := w.doubtAbout(o.Object, o.Folder); !has && from != nil && o.Object != "" {
		w.addOriginOf(&transit{object: o.Object, from: from}, nil)
	}
}

// judgeLate keeps from a text whomever its move would have walled off, had an exclusion been known by then. The move's
// other exclusions were judged when it was made, and a person may have lifted their walls since.
func (w *writer) judgeLate(late *wire.LateExclusion) {
	fact, err := keys.ParseFact(late.Key, nil)
	if err != nil || late.Leaver == "" || len(late.Path) == 0 {
		w.fail(refusal.Invalid("malformed exclusion"))
		return
	}
	t := &transit{object: late.Leaver, from: w.tree.folder(folderID(late.From)), source: keys.ByHand}
	h := holder{name: fact.Name(), excluded: newViewerSet(nil)}
	switch until, isExcluded := w.exclusionsOf(h.name).until[string(fact.Target)]; {
	case fact.Relation == keys.NoInherit:
		w.keepPrivacyLate(t.object, h.name)
		return
	case fact.Relation == keys.Parent && h.name != t.object && w.excludesOthers(h.name):
		h.isCutOff = true
	case isExcluded:
		h.excluded = newViewerSet(map[string]int64{string(fact.Target): until})
	default:
		return
	}
	granting := late.Path
	if i := slices.IndexFunc(granting, func(name string) bool { return len(w.load(noInheritKey(name)).others(keys.Kept)) > 0 }); i >= 0 {
		granting = granting[:i+1]
	}
	s := standing{origin: t.from.String()}
	w.fill(&s, slices.Concat(granting, w.namesWithTheirRows(granting)))
	now := slices.Concat([]string{t.object}, w.grantPath(w.servedIn(t.object)))
	for _, r := range w.regainsAt(h, s, s, w.readersOf(now...)) {
		w.keepOut(t, t.object, r)
	}
	if t.from != nil && !slices.Contains(now, h.name) { // the text may be on its way to a folder that would let them in
		w.addOriginOf(t, nil)
	}
}

// keepPrivacyLate keeps the "inherit false" of a folder or an id that an object's text has left.
func (w *writer) keepPrivacyLate(object, left string) {
	limit := folderFact{left, keys.NoInherit, keys.InheritSubject}
	if left == object || !w.isPrivate(left) || w.isPrivate(object) {
		return
	}
	if isDocument(left) || slices.Contains(w.limitsLost(w.tree.folder(folderID(left)), w.folderOf(object)), limit) {
		w.keepWall(limit.keyAt(object), left, keys.ByHand)
	}
}
