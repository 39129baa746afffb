package importer

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/validate"
)

// mostListed bounds the rows that a load's report or error spells out.
const mostListed = 50

// Held is changes that would open access, and wait for someone to lift them.
type Held []rules.Wish

// MarshalJSON implements json.Marshaler.
func (h Held) MarshalJSON() ([]byte, error) {
	list := make([]map[string]string, len(h))
	for i, wish := range h {
		list[i] = map[string]string{"change": wish.Step.String(), "source": wish.Asker(), "reason": wish.Why()}
	}
	return json.Marshal(list)
}

// String lists the first of them for a load's report, and says how to lift them.
func (h Held) String() string {
	if len(h) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Held back, because they would open access: %d.\n", len(h))
	var flags []string
	for i, wish := range h {
		if i < mostListed {
			fmt.Fprintln(&text, " ", wish)
		}
		if flag := "--source " + wish.Asker(); !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	if len(h) > mostListed {
		fmt.Fprintf(&text, "  and %d more, which picket lift lists\n", len(h)-mostListed)
	}
	fmt.Fprintf(&text, "To apply them: picket lift --all %s\n", strings.Join(flags, " "))
	return text.String()
}

// CheckOneFolder refuses to choose between the folder that a guess has for a document, and another.
// Its text may be from both, so either could give some of it new readers.
func (h Held) CheckOneFolder() error {
	guessed := map[string]string{}
	for _, wish := range h {
		if wish.Relation == rules.Parent && wish.Reason == picketv1.HeldChange_REASON_GUESSED {
			guessed[wish.Object] = wish.Subject
		}
	}
	for _, wish := range h {
		if folder, ok := guessed[wish.Object]; ok && wish.Relation == rules.Parent && wish.Subject != folder {
			return fmt.Errorf("%q could go in %q or %q, whose readers would read all of it; give the three columns of the row that you mean",
				wish.Object, folder, wish.Subject)
		}
	}
	if i := slices.IndexFunc(h, func(wish rules.Wish) bool { return wish.Partial }); i >= 0 {
		return fmt.Errorf("%q has text from outside %q, whose readers would read all of it; give the three columns of the row that you mean",
			h[i].Object, h[i].Subject)
	}
	return nil
}

// WithoutGuesses returns the chosen changes but for those that would undo a guess, such as a feed's row that one has displaced.
func WithoutGuesses(ctx context.Context, cluster Cluster, chosen Held) (Held, error) {
	slotOf := func(wish rules.Wish) rules.Rule {
		if wish.Relation == rules.Parent {
			wish.Subject = ""
		}
		return rules.Rule{Object: wish.Object, Relation: wish.Relation, Subject: wish.Subject}
	}
	all, err := ListHeld(ctx, cluster, HeldFilter{})
	guessed := map[rules.Rule]bool{}
	for _, wish := range slices.Concat(all, chosen) {
		if wish.Reason == picketv1.HeldChange_REASON_GUESSED {
			guessed[slotOf(wish)] = true
		}
	}
	return slices.DeleteFunc(chosen, func(wish rules.Wish) bool { return guessed[slotOf(wish)] }), err
}

// CheckLiftByName is CheckOneFolder with all the folders that are listed for the chosen objects, since a folder's name
// or a source may match only one of two.
func CheckLiftByName(ctx context.Context, cluster Cluster, chosen Held) error {
	placed := map[string]bool{}
	for _, wish := range chosen {
		placed[wish.Object] = placed[wish.Object] || wish.Relation == rules.Parent
	}
	all, err := ListHeld(ctx, cluster, HeldFilter{})
	if err != nil {
		return err
	}
	return slices.DeleteFunc(all, func(wish rules.Wish) bool { return !placed[wish.Object] }).CheckOneFolder()
}

// A HeldFilter chooses among the changes that are held back. The zero HeldFilter chooses all.
type HeldFilter struct {
	Sources []string
	// Words is a name that the row must have, or its three columns.
	Words []string
}

func (f HeldFilter) chooses(wish rules.Wish) bool {
	return (len(f.Sources) == 0 || slices.Contains(f.Sources, wish.Asker())) && wish.Matches(f.Words)
}

// ListHeld returns the chosen changes, sorted.
func ListHeld(ctx context.Context, cluster Cluster, filter HeldFilter) (Held, error) {
	return newSession(cluster, nil).listHeld(ctx, filter)
}

func (s *session) listHeld(ctx context.Context, filter HeldFilter) (Held, error) {
	current, err := s.readPermissions(ctx, onlyHeld)
	if err != nil {
		return nil, err
	}
	held := slices.DeleteFunc(current.Wishes, func(wish rules.Wish) bool { return !filter.chooses(wish) })
	slices.SortStableFunc(held, func(a, b rules.Wish) int { return rules.CompareRules(a.Rule, b.Rule) })
	return held, nil
}

// heldByImport returns what waits for an import's sources, if the import added to it or asked for it again.
func (s *session) heldByImport(ctx context.Context) (Held, error) {
	if len(s.heldFor) == 0 {
		return nil, nil
	}
	return s.listHeld(ctx, HeldFilter{Sources: s.heldFor})
}

// Lift applies changes that ListHeld returned, and counts the rules that it changed. The store passes
// over a change that is no longer held back, such as one that somebody has closed again since.
func Lift(ctx context.Context, cluster Cluster, held Held) (lifted int, err error) {
	// Memberships and moves can bring walls, so they go before the walls that may stand in for those.
	var leavers, first, folders, last []rules.Step
	for _, wish := range held {
		switch {
		case wish.Relation == rules.Parent && strings.HasPrefix(wish.Object, "folder:"):
			folders = append(folders, wish.Step)
		case wish.Relation == rules.Member && wish.Remove: // after a held row of the same membership, it would revoke that
			leavers = append(leavers, wish.Step)
		case wish.Relation == rules.Member || wish.Relation == rules.Parent:
			first = append(first, wish.Step)
		default:
			last = append(last, wish.Step)
		}
	}
	s := newSession(cluster, nil)
	if len(folders) > 1 {
		current, err := s.readPermissions(ctx, rulesOnly)
		if err != nil {
			return 0, err
		}
		folders = current.InSafeOrder(folders)
	}
	for batch := range slices.Chunk(slices.Concat(folders, leavers, first, last), validate.MaxItems) {
		if err := s.write(ctx, batch, true); err != nil {
			return s.changed, err
		}
	}
	return s.changed, s.await(ctx, s.permissionToken)
}
