package permissions

import (
	"bytes"
	"encoding/json"
	"slices"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Frozen: this is how release 0.3.1 applied the entries of protocol 7, which must replay as they did. Mend nothing here.
// A feed's move now ends its old id.

// Where a feed shifts or swaps ids, an id gets a newcomer's restrictions while it still has the text that is leaving.
// That text must not take them along, in whatever order, parts and repeats the copies come. So a copy for a newcomer
// notes what each slot was before it. The note goes when anything else closes the slot, which may be meant for either text.

// formerPrefix, an id and a fact's key hold a formerSlot, as JSON. The digit is the format's version.
const formerPrefix = "p1"

// A formerSlot is what a slot holds for the text that is leaving its id.
type formerSlot struct {
	// Version is the document's that has the text.
	Version   uint64   `json:"version"`
	Sources   []string `json:"sources,omitempty"`
	Target    []byte   `json:"target,omitempty"`
	WallsOnly bool     `json:"walls_only,omitempty"`
	Pin       []byte   `json:"pin,omitempty"`
	// Provisional is a wire.ProvisionalFact with only its restrictions.
	Provisional []byte `json:"provisional,omitempty"`
	// Feeds had the fact at the newcomer's old id, with FeedsTarget. The same row at this id only follows the newcomer.
	Feeds       []string `json:"feeds,omitempty"`
	FeedsTarget []byte   `json:"feeds_target,omitempty"`
}

func formerKey(s *slot) []byte { return indexKey(formerPrefix, s.fact.Name(), string(s.key)) }

func (w *writer) formerOf(s *slot) (former formerSlot) {
	if !w.protocol3 && isDocument(s.fact.Name()) && w.isUsed(keys.Derived.Key(formerPrefix)) {
		if value, ok := w.get(formerKey(s)); ok {
			w.fail(json.Unmarshal(value, &former))
		}
	}
	return former
}

// asLeft returns a slot of a copy's old id as it stands for the text that moves.
func (w *writer) asLeft(c *picketv1.CopyRestrictions, s *slot) *slot {
	if c.ShiftedVersion == 0 {
		return s
	}
	former := w.formerOf(s)
	if former.Version != c.ShiftedVersion {
		return s
	}
	left := &slot{
		key: s.key, fact: s.fact, present: len(former.Sources) > 0, sources: former.Sources, target: former.Target, wallsOnly: former.WallsOnly,
	}
	if len(former.Pin) > 0 {
		left.pin = &wire.PermissionPin{}
		w.fail(left.pin.UnmarshalVT(former.Pin))
	}
	var layer wire.ProvisionalFact
	w.fail(layer.UnmarshalVT(former.Provisional))
	left.provisional = layer.Restrictions
	return left
}

// restrictionsLeaving is restrictionsOf a copy's old id, less what has come there for a newcomer.
func (w *writer) restrictionsLeaving(c *picketv1.CopyRestrictions) restrictions {
	r := w.restrictionsOf(c.From)
	if c.ShiftedVersion == 0 {
		return r
	}
	for i, s := range r.own {
		if r.own[i] = w.asLeft(c, s); s.fact.Relation == keys.Parent {
			r.folder = w.tree.folder(r.own[i].target)
		}
	}
	r.own = slices.DeleteFunc(r.own, func(s *slot) bool { return !s.present && s.pin == nil && len(s.provisional) == 0 })
	return r
}

// noteFormer comes before a slot is closed for another's sake.
func (w *writer) noteFormer(before, after *slot) {
	c := w.copying
	if c.GetReplacedVersion() == 0 || c.To != before.fact.Name() || w.carrying { // the last keeps the walls of its own folder
		w.forgetFormer(before)
		return
	}
	isSame := after.sameFact(before) && slices.Equal(before.sources, after.sources) && proto.Equal(before.pin, after.pin) &&
		before.provisional.Equal(after.provisional)
	if isSame && before.fact.Relation != keys.Parent || w.formerOf(before).Version == c.ReplacedVersion {
		return
	}
	if before.fact.Relation == keys.Level { // which may hide its folder's, so that leaving that would keep none
		parent := w.load(keys.FactKey(c.To, keys.Parent, ""))
		w.noteFormer(parent, parent)
	}
	given := w.asLeft(c, w.load(slices.Concat(keys.FactPrefix(c.From), before.key[len(keys.FactPrefix(c.To)):])))
	pin, err := before.pin.MarshalVT()
	w.fail(err)
	layer, err := (&wire.ProvisionalFact{Restrictions: before.provisional}).MarshalVT()
	w.fail(err)
	value, err := json.Marshal(formerSlot{
		Version: c.ReplacedVersion, Sources: before.sources, Target: before.target, WallsOnly: before.wallsOnly, Pin: pin,
		Provisional: layer, Feeds: given.others(keys.ByHand), FeedsTarget: given.target,
	})
	w.fail(err)
	w.setDerived(formerPrefix, c.To, string(before.key), value)
}

// editFormer follows an edit to a slot.
func (w *writer) editFormer(s *slot, e edit) {
	former := w.formerOf(s)
	followsNewcomer := e.present && !e.wallsOnly && slices.Contains(former.Feeds, e.source) && bytes.Equal(e.target, former.FeedsTarget)
	if former.Version != 0 && !followsNewcomer && (s.fact.Relation == keys.Parent || s.fact.Restricts() == e.present) {
		w.forgetFormer(s)
	}
}

// forgetFormer lets both texts have a slot as it is. A parent takes the level along.
func (w *writer) forgetFormer(s *slot) {
	if w.formerOf(s).Version == 0 {
		return
	}
	if w.delete(formerKey(s)); s.fact.Relation == keys.Parent {
		w.forgetFormer(w.load(keys.FactKey(s.fact.Name(), keys.Level, "")))
	}
}
