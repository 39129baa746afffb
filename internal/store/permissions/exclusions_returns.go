package permissions

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
)

// A document's own exclusions need no wall in a folder where it once lay without one, while they and the viewers there are
// what they were: whoever reads it then has read it so before.

// formerPlacePrefix, an object and a folder say that the object has lain there with exclusions that went along with it.
// That makes no origin, since nothing was left behind. If a document lay there without a wall, the value is its accessDigest.
const formerPlacePrefix = "FormerPlace1/"

func (w *writer) noteFormerPlace(t *transit) {
	if t.from != nil && t.wasServed && w.isIndexedIn(w.folderOf(t.object), t.object) && (t.unwalled != nil || !w.hasLainIn(t.object, t.from)) {
		w.setDerived(formerPlacePrefix, t.object, t.from.name, t.unwalled)
	}
}

func (w *writer) hasLainIn(object string, in *folder) bool {
	return w.isUsed(keys.Derived.Key(formerPlacePrefix)) && w.has(indexKey(formerPlacePrefix, object, in.name))
}

// digestIfUnwalled is for the place that a transit leaves, before it is judged. It returns nil if a wall for an exclusion
// stood there, or an earlier move has yet to be judged in full, and so might have put one up.
func (w *writer) digestIfUnwalled(t *transit) []byte {
	if !isDocument(t.object) || !t.wasServed || w.transitsBeforeGrant > 0 || len(w.exclusionsOf(t.object).until) == 0 || w.isPrivate(t.object) {
		return nil
	}
	path := slices.Concat([]string{t.object}, w.grantPath(t.from))
	if len(w.asFarAsInherited(t, path, 1)) < len(path) || slices.ContainsFunc(path, func(name string) bool {
		return len(w.keptOutOf(name)) > 0 || w.awaitsJudgement(name)
	}) {
		return nil
	}
	return w.accessDigest(t.object, t.from)
}

// awaitsJudgement reports whether an object has moved behind a temporary wall that is still up.
func (w *writer) awaitsJudgement(object string) bool {
	return slices.ContainsFunc([]string{transitPrefix, firstPlacePrefix}, func(prefix string) bool {
		return w.isUsed(keys.Derived.Key(prefix)) && w.has(indexKey(prefix, object, ""))
	})
}

// accessDigest stands for a document's exclusions and the viewers that a folder gives it, whatever the folders' names.
func (w *writer) accessDigest(document string, in *folder) []byte {
	digestOf := func(set *viewerSet) string {
		return memo(&w.access.digests, set, func() string {
			h := sha256.New()
			for _, viewer := range slices.Sorted(maps.Keys(set.until)) {
				fmt.Fprintf(h, "%d:%s%d,", len(viewer), viewer, set.until[viewer])
			}
			return string(h.Sum(nil))
		})
	}
	var viewers []string
	for _, set := range w.readersOf(w.grantPath(in)...) {
		viewers = append(viewers, digestOf(set))
	}
	slices.Sort(viewers)
	digest := sha256.Sum256([]byte(digestOf(w.exclusionsOf(document)) + strings.Join(slices.Compact(viewers), "")))
	return digest[:]
}

// liesAsBefore takes a folder in which an object has lain.
func (w *writer) liesAsBefore(object string, in *folder) bool {
	before, _ := w.get(indexKey(formerPlacePrefix, object, in.name))
	return len(before) > 0 && bytes.Equal(before, w.accessDigest(object, in))
}

// forgetUnwalled follows a new exclusion, which may look like one that has been lifted since.
func (w *writer) forgetUnwalled(object string) {
	if isDocument(object) && w.isUsed(keys.Derived.Key(formerPlacePrefix)) {
		for _, place := range w.suffixes(indexKey(formerPlacePrefix, object, "")) {
			w.setDerived(formerPlacePrefix, object, place, nil)
		}
	}
}
