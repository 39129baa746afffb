package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A figuresHistory is alike files that differ in their figures, and perhaps in whom they address.
type figuresHistory struct {
	alikeHistory
	files, clauses, figures int
}

func customer(i int) string { return fmt.Sprintf("%c%cton", 'A'+i%26, 'a'+i/26) }

// filled puts a file's number for # in a pattern, and its customer for @.
func filled(pattern string, i int) string {
	return strings.NewReplacer("####", fmt.Sprint(1000+i), "#", fmt.Sprint(i), "@", customer(i)).Replace(pattern)
}

func (h *figuresHistory) fill(id, greeting string, sum int) {
	text := ""
	for _, name := range append([]string{"secret"}, paragraphs("form", h.clauses)...) {
		text += strings.Replace(prose(name), ". ", " ", 1) + "\n\n"
	}
	for i, what := range []string{"premium", "excess", "limit", "fee"}[:h.figures] {
		text += fmt.Sprintf("The %s under this agreement is %d pounds in each year.\n\n", what, 5000+sum*37+i)
	}
	h.writeText(id, text+greeting)
}

// newFiguresHistory loads the files that describe gives for the numbers from 1.
func newFiguresHistory(t *testing.T, random *rand.Rand, files, figures int, describe func(i int) (id, greeting string)) *figuresHistory {
	h := &figuresHistory{alikeHistory{site: newSite(t)}, files, []int{5, 8, 12}[random.IntN(3)], figures}
	h.restriction = []string{"wall", "level", "expiry", "whole", "chunk"}[random.IntN(5)]
	perNight := []int{files, 1 + files/10}[random.IntN(2)]
	t.Log("CASE", h.restriction, "files", files, "per night", perNight, "clauses", h.clauses, "figures", figures)
	h.put("share/stays.md", "stays")
	for i := 1; i <= files; i++ {
		id, greeting := describe(i)
		if h.fill(id, greeting, i); i%perNight == 0 || i == files {
			h.load("share")
		}
	}
	return h
}

func TestADraftKeepsItsRestrictionsThoughAllItsFiguresChange(t *testing.T) {
	layouts := []struct{ others, from, to string }{
		{"deal/offer-v#.md", "deal/offer-v#.md", "deal/offer-v#.md"},
		{"deal/offer-#.md", "deal/offer-#.md", "deal/offer-#.md"},
		{"deal/offer-2026-03-#.md", "deal/offer-2026-03-#.md", "deal/offer-2026-04-01.md"},
		{"deal/offer-#-03-2026.md", "deal/offer-#-03-2026.md", "deal/offer-01-04-2026.md"},
		{"deal/old/offer-v#.md", "deal/offer-v#.md", "deal/signed/offer.md"},
		{"deal/offer-v#.md", "deal/offer.md", "bound/offer.md"},
		{"deal/offer-v#.md", "deal/offer.md", "deal/offer.txt"},
		{"deal/offer-v#.md", "deal/offer-wed.md", "deal/offer-thu.md"},
		{"deal/offer-v#.md", "deal/offer-v#.md", "board/quillon-settlement.md"},
		{"deal/v#/offer.md", "deal/v#/offer.md", "deal/v#/offer.md"},
		{"@/msa.md", "clark/drafts/msa.md", "clark/msa.md"},
		{"@/msa.md", "clark/haggling/msa.md", "clark/bound/msa.md"},
		{"@/@-msa.md", "clark/clark-msa-draft.md", "signed/clark-msa.md"},
		{"@/msa.md", "inbox/msa.md", "clark/msa.md"},
	}
	for seed := range uint64(5 * len(layouts)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, layout := rand.New(rand.NewPCG(seed, 3)), layouts[int(seed)%len(layouts)]
			files := []int{2, 3, 4, 9, 20, 28}[random.IntN(6)]
			from, to := filled("share/"+layout.from, files), filled("share/"+layout.to, files+1)
			h := newFiguresHistory(t, random, files, 1+random.IntN(4), func(i int) (string, string) {
				if i == files {
					return from, ""
				}
				return filled("share/"+layout.others, i), ""
			})
			t.Log("CASE", from, to)
			h.restrict(from)
			h.remove(from)
			h.fill(to, "", 99)
			for range 2 {
				h.load("share")
				require.True(t, h.isRestricted(to), "the draft is served")
			}
		})
	}
}

func TestTheNewestLetterIsServedAsTheOldestAreClosed(t *testing.T) {
	const greeting = "We are writing to Mr @ about his house.\n"
	layouts := []struct{ name, greeting string }{
		{"claim-####/refusal.md", ""},
		{"claim-####/refusal.md", greeting},
		{"out/report-#.md", ""},
		{"out/refusal-@.md", greeting},
		{"@/refusal-v1.md", greeting},
		{"out/####-@.md", greeting},
	}
	for seed := range uint64(5 * len(layouts)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, layout := rand.New(rand.NewPCG(seed, 4)), layouts[int(seed)%len(layouts)]
			describe := func(i int) (string, string) { return filled("share/"+layout.name, i), filled(layout.greeting, i) }
			h := newFiguresHistory(t, random, []int{20, 40, 100}[random.IntN(3)], 3, describe)
			deletes := random.IntN(2) == 0
			t.Log("CASE", layout.name, layout.greeting != "", "deletes", deletes)
			for i := 1; i <= 2*h.files/5; i++ {
				id, _ := describe(i)
				if h.restrict(id); deletes && i <= 3 {
					h.remove(id)
				}
			}
			id, greeting := describe(h.files + 1)
			h.fill(id, greeting, h.files+1)
			h.load("share")
			require.Equal(t, deletes, h.isRestricted(id))
			h.requireOnlyAsked(h.nightOf("share"), h.isOpen, id)
		})
	}
}

func TestANamesakesLetterIsServed(t *testing.T) {
	names := []string{"john-abel", "mary-brown", "ann-clark", "peter-dunn", "john-smith"}
	h := newFiguresHistory(t, rand.New(rand.NewPCG(1, 5)), len(names), 3, func(i int) (string, string) {
		return "share/refusal-" + names[i-1] + ".md", ""
	})
	require.NoError(t, h.Retract("share/refusal-john-smith.md"))
	h.fill("share/refusal-olga-smith.md", "", 99)
	h.load("share")
	require.False(t, h.isRestricted("share/refusal-olga-smith.md"))
}

func TestADraftKeepsItsRestrictionsAsItTakesTheNewestPlace(t *testing.T) {
	for seed, layout := range []struct{ from, to string }{
		{"deal/2026-03-#/offer.md", "deal/2026-03-#/offer.md"},
		{"deal/offer-2026-03-#.md", "deal/offer-2026-04-01.md"},
		{"deal/offer-#.md", "deal/offer-#.md"},
		{"deal/offer-#.md", "deal/signed/offer-#.md"},
		{"deal/offer-2026030#.md", "deal/offer-20260401.md"},
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 6))
			h := newFiguresHistory(t, random, 9, 3, func(i int) (string, string) { return filled("share/"+layout.from, i), "" })
			from, to := filled("share/"+layout.from, 1), filled("share/"+layout.to, h.files+1)
			h.restrict(from)
			h.remove(from)
			h.fill(to, "", 99)
			h.load("share")
			require.True(t, h.isRestricted(to), "the draft is served")
		})
	}
}

func TestEveryDraftAfterAGapIsAQuestion(t *testing.T) {
	for _, layout := range []string{"share/deal/2026-03-#/offer.md", "share/deal/offer-2026-03-#.md", "share/deal/offer-#.md"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			h := &figuresHistory{alikeHistory{site: newSite(t), restriction: "wall"}, 9, 7, 3}
			for i := 1; i <= h.files; i++ {
				h.fill(filled(layout, i), "", i)
			}
			h.load("share")
			h.restrict(filled(layout, 1))
			h.remove(filled(layout, 1))
			h.load("share")
			for i := 10; i <= 12; i++ {
				h.fill(filled(layout, i), "", i)
				h.load("share")
				require.True(t, h.isRestricted(filled(layout, i)), "draft %d", i)
			}
			h.requireOnlyAsked(h.nightOf("share"), h.isOpen, filled(layout, 11), filled(layout, 12))
			require.True(t, h.isRestricted(filled(layout, 10)))
		})
	}
}

func TestAnOfferKeepsItsWallInAColleaguesFolder(t *testing.T) {
	handlers := []string{"Alice", "Bert", "Carol", "Dave"}
	for _, name := range []struct{ from, to string }{
		{"offer-@.md", "offer-@.md"}, {"offer-@.md", "offer-@-v2.md"}, {"offer-@.md", "settlement-@.md"}, {"@/offer.md", "@/offer.md"},
	} {
		t.Run(name.to, func(t *testing.T) {
			t.Parallel()
			h := &figuresHistory{alikeHistory{site: newSite(t), restriction: "wall"}, 8, 10, 2}
			offer := func(handler, name string, figures int) string {
				id := "share/" + handler + "/" + name
				h.fill(id, "This offer was prepared by "+handler+" and is open for thirty days.\n", figures)
				return id
			}
			from := offer("Alice", filled(name.from, h.files), h.files)
			for i := 1; i < h.files; i++ {
				offer(handlers[i%4], filled(name.from, i), i)
			}
			h.load("share")
			h.restrict(from)
			h.remove(from)
			to := offer("Bert", filled(name.to, h.files), 77)
			h.load("share")
			require.True(t, h.isRestricted(to), "the offer is served")
		})
	}
}

func TestLettersWithRandomNamesAreServedAsOldOnesGo(t *testing.T) {
	name := func(i int) string {
		if i == 1 {
			return "share/out/73019462.md" // a hex number may have no letter
		}
		return fmt.Sprintf("share/out/%x.md", uint32(i)*2654435761)
	}
	h := &figuresHistory{alikeHistory{site: newSite(t), restriction: "wall"}, 40, 10, 3}
	for i := 1; i <= h.files; i++ {
		h.fill(name(i), "", i)
	}
	h.load("share")
	for i := 1; i <= 4; i++ {
		h.restrict(name(i))
		h.remove(name(i))
		h.fill(name(h.files+i), "", h.files+i)
	}
	h.load("share")
	for i := 1; i <= 4; i++ {
		h.requireOnlyAsked(h.nightOf("share"), h.isOpen, name(h.files+i))
	}
}
