package rules

import (
	"cmp"
	"fmt"
	"maps"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A State is one revision of the permission store. The zero State is empty.
type State struct {
	Set
	Wishes []Wish
	wishes map[wishKey]int
	// revoked has the viewers and memberships with a pin, and lowered the users whose clearance has one.
	revoked Set
	lowered map[string]bool
	// pins has them all, as an export does.
	pins map[slot]*exportedPin
	// relayed has, by their places, the stated sources of the rules that an export has brought.
	relayed map[int]string
	// unfiled has the parents with a pin.
	unfiled Set
	// Notes has each source's encoded Note.
	Notes map[string][]byte
	// DatesMissingRows says that the store keeps a pin for 30 days after its row has gone.
	DatesMissingRows bool
}

// A Wish is a step that a source asked for, or had when it was revoked, and that the store holds back.
type Wish struct {
	Step
	// Reason is unspecified if the source hasn't asked since the revocation.
	Reason picketv1.HeldChange_Reason
	// Partial says that a guessed folder has had only some of the document's text.
	Partial bool
	// LeftBy is set if the wish is to end a kept membership: the source that took its member out of the group.
	LeftBy string
}

// Asker is the source that the wish is listed under.
func (w Wish) Asker() string { return cmp.Or(w.LeftBy, w.Source) }

// Matches is Rule.Matches. A kept membership stands for copies of walls, which would have the leaver's name and not the group's.
func (w Wish) Matches(words []string) bool {
	if w.LeftBy != "" && len(words) == 1 {
		return w.Subject == words[0]
	}
	return w.Rule.Matches(words)
}

type wishKey struct {
	slot
	source string
}

// Missing reports whether the wish only comes of a missing row.
func (w Wish) Missing() bool { return w.Reason == picketv1.HeldChange_REASON_MISSING_ROW }

// Kept reports whether the wish is to lose a wall or level that was kept on leaving a group or folder.
func (w Wish) Kept() bool { return w.Reason == picketv1.HeldChange_REASON_KEPT }

// Why says why the wish is held back.
func (w Wish) Why() string {
	switch w.Reason {
	case picketv1.HeldChange_REASON_MISSING_ROW:
		return "its row is missing"
	case picketv1.HeldChange_REASON_LOWER_LEVEL:
		return "the level is lower"
	case picketv1.HeldChange_REASON_KEPT:
		if w.Relation == Departure {
			return "this revocation or end still holds for what has moved"
		}
		return "kept from a group or folder"
	case picketv1.HeldChange_REASON_NO_RIGHT:
		return "the key lacks the scope lift"
	case picketv1.HeldChange_REASON_GUESSED:
		return "closed since the file seems to be, or to have text of, another"
	default:
		return "closed by hand or by another source"
	}
}

func (w Wish) String() string { return fmt.Sprintf("%s (%s)", w.Step, w.Why()) }

// WishOf reads a change that the API lists as held back.
func WishOf(held *picketv1.HeldChange) (Wish, error) {
	step, err := listed(held.GetChange())
	return Wish{Step: step, Reason: held.GetReason(), Partial: held.GetPartial(), LeftBy: held.GetLeftBy()}, err
}

// AddPage adds one page of ListPermissions.
func (s *State) AddPage(page *picketv1.ListPermissionsResponse) error {
	for i, change := range page.GetPermissions() {
		rule, err := Listed(change)
		if err != nil {
			return err
		}
		if place := s.Put(rule); i < len(page.GetSources()) {
			s.setSources(place, page.GetSources()[i])
		}
	}
	if s.lowered == nil {
		s.lowered, s.pins = map[string]bool{}, map[slot]*exportedPin{}
	}
	for _, change := range page.GetPins() {
		rule, err := Listed(change)
		if err != nil {
			return err
		}
		s.pins[rule.slot()] = &exportedPin{rule, change.GetExportedPin()}
	}
	for _, change := range page.GetRevoked() {
		rule, err := Listed(change)
		if err != nil {
			return err
		}
		switch rule.Relation {
		case Level:
			s.lowered[rule.Object] = true
		case Parent:
			s.unfiled.Put(rule)
		default:
			s.revoked.Put(rule)
		}
	}
	if s.Notes == nil {
		s.Notes = map[string][]byte{}
	}
	s.DatesMissingRows = page.GetDatesMissingRows()
	maps.Copy(s.Notes, page.GetSourceNotes())
	held := page.GetHeld()
	for _, change := range page.GetPinned() {
		held = append(held, &picketv1.HeldChange{Change: change})
	}
	for _, change := range held {
		wish, err := WishOf(change)
		if err != nil {
			return err
		}
		if s.wishes == nil {
			s.wishes = map[wishKey]int{}
		}
		s.wishes[wishKey{wish.slot(), wish.Source}] = len(s.Wishes)
		s.Wishes = append(s.Wishes, wish)
	}
	return nil
}

func (s *State) wish(r Rule, source string) (Wish, bool) {
	if place, ok := s.wishes[wishKey{r.slot(), source}]; ok {
		return s.Wishes[place], true
	}
	return Wish{}, false
}

// Has reports whether the store has the rule.
func (s *State) Has(r Rule) bool {
	now, stored := s.Get(r)
	return stored && now.same(r)
}

// OnlyMirrored returns the ids of the files with a walls-only parent that nobody but --folders has a say in, and those
// of them that have a viewer.
func (s *State) OnlyMirrored() (ids, viewed map[string]bool) {
	ids, viewed = map[string]bool{}, map[string]bool{}
	for r := range s.All() {
		if id, ok := strings.CutPrefix(r.Object, "doc:"); ok && r.mirrorsUnserved() {
			if _, isClosed := s.wish(r, FolderSource); !isClosed {
				ids[id] = true
			}
		}
	}
	for r := range s.All() {
		if id, ok := strings.CutPrefix(r.Object, "doc:"); ok && r.Relation == Viewer && ids[id] {
			viewed[id] = true
		}
	}
	return ids, viewed
}

// From returns the rules that a source has.
func (s *State) From(source string) (own []Rule) {
	for r := range s.All() {
		if r.from(source) {
			own = push(own, r)
		}
	}
	return own
}
