package importer_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// An alikeHistory is drafts of one contract, or letters from one form. Its twin knows which file each is made from.
type alikeHistory struct {
	*site
	kind, restriction string
	inTurn            bool
	// days is how many dates the letters have between them.
	days int
}

func (h *alikeHistory) areDrafts() bool { return strings.HasSuffix(h.kind, "drafts") }

func (h *alikeHistory) name(i int) string {
	customer := fmt.Sprintf("%c%cton", 'a'+i%26, 'a'+i/26)
	switch h.kind {
	case "claims":
		return "share/" + customer + "/refusal.md"
	case "named drafts":
		return "share/deal/settlement-" + customer + ".md"
	case "letters":
		return "share/out/refusal-" + customer + ".md"
	}
	return fmt.Sprintf("share/deal/settlement-v%d.md", i)
}

// text has the paragraph "secret" first. Each of the growing drafts keeps the changes of those before it.
func (h *alikeHistory) text(i int) []string {
	text := append([]string{"secret"}, paragraphs("form", 8)...)
	switch h.kind {
	case "drafts":
		return append(text, fmt.Sprint("sum", i))
	case "named drafts":
		return append(text, fmt.Sprint("date", i), fmt.Sprint("sum", i))
	case "twin drafts":
		return append(text, "sum")
	case "growing drafts":
		for change := range i + 1 {
			text[5+change%4] = fmt.Sprint("change", change)
		}
		return append(text, "sum")
	}
	return append(text, fmt.Sprint("name", i), fmt.Sprint("claim", i), fmt.Sprint("day", i%h.days))
}

// put makes each name one sentence, and a chunk.
func (h *alikeHistory) put(id string, names ...string) {
	text, between := "", "\n\n"
	if path.Ext(id) == ".html" {
		text, between = "<!doctype html><p>", "<p>"
	}
	for _, name := range names {
		text += strings.Replace(prose(name), ". ", " ", 1) + between
	}
	h.writeText(id, text)
}

func (h *alikeHistory) night() {
	if h.inTurn {
		h.loadBesideScans("share") // a file with many restricted givers waits
		h.loadBesideScans("archive")
	} else {
		h.loadBesideScans("share", "archive")
	}
}

func (h *alikeHistory) restrict(id string) {
	switch h.restriction {
	case "wall":
		h.relate("doc:"+id, "blocked", "user:ben")
	case "level":
		h.setLevel("doc:"+id, 3)
	case "expiry":
		require.NoError(h.t, h.SetExpiry(id, new(int64(7e15))))
	case "whole":
		require.NoError(h.t, h.Retract(id))
	case "chunk":
		require.NoError(h.t, h.Retract(id, 0))
	}
}

func (h *alikeHistory) isRestricted(id string) bool {
	doc := h.live()[id]
	return len(h.restrictionsOf("doc:"+id)) > 0 || doc.GetExpiresAt() != nil ||
		!slices.ContainsFunc(doc.GetContent().GetChunks(), func(c *picketv1.Chunk) bool { return strings.HasPrefix(c.GetText(), "secret") })
}

func (h *alikeHistory) isOpen(id string) bool { return !h.isRestricted(id) }

// change does something to a file, and returns the new one that has its secret.
func (h *alikeHistory) change(step, from, folder string, text []string) (to string) {
	to = folder + "/" + strings.TrimSuffix(path.Base(from), ".md") + "-sent.md"
	if h.areDrafts() {
		to = folder + "/settlement-final.md"
	}
	edited := append(slices.Clone(text[:len(text)-1]), "edit")
	switch step {
	case "move":
		edited = text
	case "split":
		edited, to = text[:5], folder+"/terms.md"
		h.put(folder+"/payment.md", text[5:]...)
	case "cut":
		edited, to = text[:1], folder+"/terms.md"
		h.put(from, text[1:]...)
	case "merge":
		edited, to = slices.Concat(text, paragraphs("note", 6)), folder+"/all.md"
		h.remove("share/notes.md")
	case "convert":
		to = strings.TrimSuffix(to, ".md") + ".html"
	}
	if h.put(to, edited...); step != "copy" && step != "cut" {
		h.remove(from)
	}
	return to
}

func newAlikeHistory(t *testing.T, random *rand.Rand, days int, kinds ...string) (h *alikeHistory, files int) {
	h = &alikeHistory{
		site: newSite(t), kind: kinds[random.IntN(len(kinds))], inTurn: random.IntN(2) == 0, days: days,
		restriction: []string{"wall", "level", "expiry", "whole", "chunk"}[random.IntN(5)],
	}
	files = []int{1, 2, 3, 4, 5, 9, 15, 16, 17, 40}[random.IntN(10)]
	perNight := []int{files, 1 + files/10, 3}[random.IntN(3)]
	t.Log("CASE", h.kind, h.restriction, "files", files, "per night", perNight, "in turn", h.inTurn)
	h.put("share/notes.md", paragraphs("note", 6)...)
	h.put("share/stays.md", "stays")
	h.put("archive/about.md", "about")
	for i := range files {
		if h.put(h.name(i), h.text(i)...); (i+1)%perNight == 0 || i == files-1 {
			h.night()
		}
	}
	return h, files
}

func TestRestrictionsFollowAFileAmongAlikeOnes(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			h, files := newAlikeHistory(t, random, 100, "drafts", "named drafts", "growing drafts", "twin drafts", "claims", "letters")
			steps := []string{"move", "rename", "split", "cut", "merge", "convert"}
			if h.restriction != "wall" && h.restriction != "level" {
				steps = append(steps, "copy")
			}
			step, chosen := steps[random.IntN(len(steps))], random.IntN(files)
			if step == "cut" && h.inTurn && files >= 15 {
				step = "split" // one sentence that stays in 16 files is boilerplate by the next import
			}
			for i := range files {
				if i == chosen || h.areDrafts() && (step == "copy" || seed%2 == 0) {
					h.restrict(h.name(i))
				}
			}
			folder := []string{path.Dir(h.name(chosen)), "archive/done"}[random.IntN(2)]
			if h.kind == "twin drafts" && files == 2 {
				h.inTurn = false // or else it is just what a move in two steps and a later copy would leave
			}
			t.Log("CASE", step, chosen, folder)
			to := h.change(step, h.name(chosen), folder, h.text(chosen))
			isForm := !h.areDrafts() && files > 2
			if isForm {
				h.put(h.name(files), h.text(files)...)
			}
			// A part with only the form's sentences, that comes an import after the loss, has nothing that the others don't serve.
			mayBeOpen := step == "split" && h.inTurn && folder == "archive/done" && files > 1 && (!h.areDrafts() || seed%2 != 0)
			for range 2 {
				h.night()
				require.True(t, h.isRestricted(to) || mayBeOpen, "the file is served")
			}
			if isForm {
				h.requireOnlyAsked(h.night, h.isOpen, h.name(files))
				require.True(t, h.isRestricted(to) || mayBeOpen, "the file is served with the next customer's letter")
			}
		})
	}
}

func TestTheNextCustomersLetterIsServed(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			// A date that leaves one file and enters another links them, so letters share dates only if none is deleted.
			deletedOn := random.IntN(4)
			h, files := newAlikeHistory(t, random, []int{100, 100, 100, 7}[deletedOn], "claims", "letters")
			for ; files < 3; files++ { // fewer don't show what is the form's
				h.put(h.name(files), h.text(files)...)
				h.night()
			}
			chosen := h.name(random.IntN(files))
			t.Log("CASE", chosen, "is deleted on night", deletedOn)
			h.restrict(chosen)
			for night := range 3 {
				if night == deletedOn {
					h.remove(chosen)
				}
				h.put(h.name(files+night), h.text(files+night)...)
				h.night()
			}
			for i := range files + 3 {
				if h.name(i) != chosen {
					h.releaseAny(h.name(i))
				}
			}
			h.night()
			for i := range files + 3 {
				require.False(t, h.name(i) != chosen && h.isRestricted(h.name(i)), "letter %d is closed", i)
			}
		})
	}
}

func TestACopyOfAShortRetractedFileThatHasGrownLacksItsText(t *testing.T) {
	for _, chunks := range [][]uint32{nil, {0}} {
		for _, growsFirst := range []bool{false, true} {
			s := newSite(t)
			s.write("hb/a.md", "secret")
			s.load("hb")
			require.NoError(t, s.Retract("hb/a.md", chunks...))
			if growsFirst {
				s.write("hb/a.md", "secret", "more")
				s.load("hb")
			}
			s.write("hb/b.md", "secret", "more")
			s.load("hb")
			require.NotContains(t, fmt.Sprint(s.live()), "secret")
		}
	}
}

func TestHalfOfALetterTakesItsWallToAMemo(t *testing.T) {
	h := &alikeHistory{site: newSite(t), kind: "claims", restriction: "wall", days: 100}
	for i := range 4 {
		h.put(h.name(i), h.text(i)...)
	}
	h.load("share")
	h.restrict(h.name(0))
	h.put(h.name(0), h.text(0)[5:]...)
	h.put("share/memo.md", append(paragraphs("memo", 3), h.text(0)[:5]...)...)
	h.load("share")
	require.True(t, h.isRestricted("share/memo.md"))
}
