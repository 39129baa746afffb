package questions_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// The rule under test: after any answers, everything is closed exactly as far as in the same history without the
// copies that were released. The twin knows nothing of where a restriction came from. It just plays that history again.

// A naive store has each object's own walls, level and folder, the members of one group, and where each old id has gone.
type naive struct {
	walls   map[string]map[string]bool
	levels  map[string]int
	parents map[string]string
	members map[string]bool
	links   map[string]string
}

func (n *naive) wall(object, principal string) {
	if n.walls[object] == nil {
		n.walls[object] = map[string]bool{}
	}
	n.walls[object][principal] = true
}

// closed returns the walls and level of a whole chain.
func (n *naive) closed(object string) (walls map[string]bool, level int) {
	for walls = map[string]bool{}; object != ""; object = n.parents[object] {
		maps.Copy(walls, n.walls[object])
		level = max(level, n.levels[object])
	}
	return walls, level
}

func (n *naive) add(object string, walls map[string]bool, level int) {
	for principal := range walls {
		n.wall(object, principal)
	}
	n.levels[object] = max(n.levels[object], level)
}

// keptOut says who can't read an object, and what level the others need.
func (n *naive) keptOut(object string) string {
	walls, level := n.closed(object)
	for member := range n.members {
		walls[member] = walls[member] || walls["group:temps"]
	}
	maps.DeleteFunc(walls, func(_ string, walled bool) bool { return !walled })
	return fmt.Sprint(slices.Sorted(maps.Keys(walls)), level)
}

func newNaive() *naive {
	return &naive{walls: map[string]map[string]bool{}, levels: map[string]int{}, parents: map[string]string{}, members: map[string]bool{}, links: map[string]string{}}
}

// stored reads the real store as its readers do.
func (c *cluster) stored() *naive {
	n := newNaive()
	for _, op := range c.permissions.Keys(keys.Through(keys.Principals)) {
		fact, err := keys.ParseFact(op.Key, op.Value)
		require.NoError(c.t, err)
		switch fact.Relation {
		case keys.Blocked:
			n.wall(fact.Name(), string(fact.Target))
		case keys.Level:
			n.levels[fact.Name()] = int(fact.Level())
		case keys.Parent:
			n.parents[fact.Name()] = "folder:" + string(fact.Target)
		default:
			n.members[fact.Name()] = true
		}
	}
	return n
}

// An act is one step of a history. pair is set while it is a copy that nobody has answered for.
type act[T any] struct {
	text     string
	play     func(T)
	pair     [2]string
	released bool
}

type history[T any] struct {
	*cluster
	*rand.Rand
	acts []*act[T]
}

func (h *history[T]) pick(from []string) string { return from[h.IntN(len(from))] }

func (h *history[T]) note(play func(T), words ...any) *act[T] {
	h.acts = append(h.acts, &act[T]{text: fmt.Sprintln(words...), play: play})
	return h.acts[len(h.acts)-1]
}

func (h *history[T]) String() (text string) {
	for _, a := range h.acts {
		text += map[bool]string{true: "(released) "}[a.released] + a.text
	}
	return text
}

// answerOne answers a question, and marks the copies that it listed.
func (h *history[T]) answerOne(verdict picketv1.Verdict) (found bool) {
	listed := h.list()
	if len(listed) == 0 {
		return false
	}
	q := listed[h.IntN(len(listed))]
	require.NotEqual(h.t, picketv1.Suspicion_REASON_EARLIER_GUESS, q.Held[0].Suspicion.Reason)
	if verdict == keep && hasEarlierQuestion(q, listed) {
		return true
	}
	h.answer(q.Name, verdict)
	for _, held := range q.Held {
		for _, a := range h.acts {
			if a.pair == [2]string{held.Suspicion.Giver, held.Suspicion.Taker} {
				a.pair, a.released = [2]string{}, verdict == release
			}
		}
	}
	h.note(func(T) {}, verdict, q.Giver)
	return true
}

// hasEarlierQuestion reports whether another question may have passed something through to a question's holders.
// To keep that confirms it, which no history without a giver shows. TestKeepConfirmsWhatAnEarlierQuestionPassedOn is for that.
func hasEarlierQuestion(q *picketv1.Question, listed []*picketv1.Question) bool {
	for _, other := range listed {
		for _, passed := range other.Held {
			if passed.Suspicion.Taker != passed.Object &&
				slices.ContainsFunc(q.Held, func(held *picketv1.HeldItem) bool { return held != passed && held.Object == passed.Object }) {
				return true
			}
		}
	}
	return false
}

type permissionsHistory struct {
	history[*naive]
	folders, live, left []string
	made                int
}

func (h *permissionsHistory) newDocument() string {
	h.made++
	doc, folder := fmt.Sprint("doc:", h.made), h.pick(h.folders)
	h.write(keys.FolderSource, doc+" parent "+folder)
	h.note(func(n *naive) { n.parents[doc] = folder }, doc, "in", folder)
	return doc
}

func (h *permissionsHistory) copyFrom(from, to string, isSure, vacated bool) {
	h.copy(&picketv1.CopyRestrictions{From: from, To: to, Placed: true, Provisional: !isSure, Vacated: vacated, Strict: true})
	a := h.note(func(n *naive) {
		walls, level := n.closed(from)
		if n.add(to, walls, level); vacated {
			n.links[from] = to
		}
	}, "copy", from, to, "sure", isSure, "vacated", vacated)
	if !isSure {
		a.pair = [2]string{from, to}
	}
}

func (h *permissionsHistory) step() {
	doc, principal := h.pick(h.live), h.pick([]string{"user:ana", "user:ben", "group:temps"})
	object, source := h.pick(slices.Concat(h.live, h.left, h.folders)), h.pick([]string{"", "hr"})
	everywhere := func(walls map[string]bool, level int) func(*naive) {
		return func(n *naive) {
			for at := object; at != ""; at = n.links[at] {
				n.add(at, walls, level)
			}
		}
	}
	switch other, folder := h.pick(h.live), h.pick(h.folders); h.IntN(14) {
	case 0, 1:
		h.write(source, object+" blocked "+principal)
		h.note(everywhere(map[string]bool{principal: true}, 0), "wall", object, principal, source)
	case 2:
		level := 1 + h.IntN(4)
		h.write("hr", fmt.Sprint(object, " level ", level))
		h.note(everywhere(nil, level), "level", object, level)
	case 3:
		h.write("", "-"+doc+" blocked "+principal)
		h.note(func(n *naive) { delete(n.walls[doc], principal) }, "unwall", doc, principal)
	case 4, 5, 6:
		if other != doc {
			h.copyFrom(other, doc, false, false)
		}
	case 7, 8:
		successor := h.newDocument()
		h.copyFrom(doc, successor, h.IntN(2) == 0, true)
		h.live[slices.Index(h.live, doc)], h.left = successor, append(h.left, doc)
	case 9:
		if to := h.pick(h.folders); to != folder {
			h.copyFrom(folder, to, false, false)
		}
	case 10:
		h.write(keys.FolderSource, doc+" parent "+folder)
		h.note(func(n *naive) {
			walls, level := n.closed(doc)
			n.add(doc, walls, level)
			n.parents[doc] = folder
		}, "move", doc, folder)
	case 11:
		h.write("hr", "group:temps member user:cy", "-group:temps member user:cy")
		h.note(func(n *naive) {
			for _, walls := range n.walls {
				walls["user:cy"] = walls["user:cy"] || walls["group:temps"]
			}
			for _, walls := range n.walls {
				maps.DeleteFunc(walls, func(_ string, walled bool) bool { return !walled })
			}
		}, "cy joins and leaves")
	default:
		h.answerOne([]picketv1.Verdict{release, release, keep}[h.IntN(3)])
	}
}

func (h *permissionsHistory) check() {
	twin, stored := newNaive(), h.stored()
	for _, a := range h.acts {
		if !a.released {
			a.play(twin)
		}
	}
	for _, object := range slices.Concat(h.live, h.folders) {
		require.Equal(h.t, twin.keptOut(object), stored.keptOut(object), "%s after\n%s", object, h)
	}
}

func TestAReleaseLeavesTheWallsOfAHistoryWithoutItsCopies(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &permissionsHistory{folders: []string{"folder:a", "folder:b", "folder:c", "folder:c/d"}}
			h.cluster, h.Rand = newCluster(t), rand.New(rand.NewPCG(seed, 1))
			h.write(keys.FolderSource, "folder:c/d parent folder:c")
			h.note(func(n *naive) { n.parents["folder:c/d"] = "folder:c" }, "start")
			for range 5 {
				h.live = append(h.live, h.newDocument())
			}
			for range 50 {
				h.step()
				h.check()
			}
			for h.answerOne(release) {
				h.check()
			}
		})
	}
}
