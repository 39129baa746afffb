package questions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// For expiry and retractions the twin is a second version store, which is never asked anything. It gets the same history,
// in which a released taker was loaded without naming its giver.

type versionsHistory struct {
	history[*cluster]
	live  []string
	texts map[string][]string
	made  int
}

func (h *versionsHistory) do(play func(*cluster), words ...any) {
	play(h.cluster)
	h.note(play, words...)
}

func (h *versionsHistory) newFile(texts ...string) string {
	h.made++
	id := fmt.Sprint("f", h.made)
	h.texts[id], h.live = texts, append(h.live, id)
	return id
}

func (h *versionsHistory) sentence() string {
	return fmt.Sprintf("Clause %d of the policy was agreed by all of the parties on page %d.", h.Uint32(), h.Uint32())
}

// derive loads a new file with a sentence of each of some others, which it only may have come from.
func (h *versionsHistory) derive() {
	givers := slices.Compact([]string{h.pick(h.live), h.pick(h.live)})
	texts := []string{h.sentence()}
	for _, from := range givers {
		if text := h.pick(h.texts[from]); !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	id, isWhole := h.newFile(texts...), h.IntN(2) == 0
	var links []*act[*cluster]
	for _, from := range givers {
		h.ask(suspicion("doc:"+from, "doc:"+id, 1))
		links = append(links, h.note(func(*cluster) {}, id, "from", from, "whole", isWhole))
		links[len(links)-1].pair = [2]string{"doc:" + from, "doc:" + id}
	}
	h.do(func(c *cluster) {
		doc := &picketv1.Document{Id: id}
		for i, from := range givers {
			if !links[i].released && isWhole {
				doc.MovedFrom = append(doc.MovedFrom, from)
			} else if !links[i].released {
				doc.TextFrom = append(doc.TextFrom, from)
			}
		}
		c.load(doc, texts...)
	}, "load", id)
}

func (h *versionsHistory) rename(from string) {
	texts := h.texts[from]
	id := h.newFile(texts...)
	h.live = slices.DeleteFunc(h.live, func(other string) bool { return other == from })
	h.do(func(c *cluster) {
		_, err := c.versions.WithdrawFiles(c.t.Context(), &picketv1.WithdrawFilesRequest{
			Files: []*picketv1.WithdrawFilesRequest_File{{DocumentId: from, Version: c.record(from).Number, MovedTo: id}},
		})
		require.NoError(c.t, err)
		c.load(&picketv1.Document{Id: id, MovedFrom: []string{from}}, texts...)
	}, "rename", from, id)
}

func (h *versionsHistory) step() {
	switch id := h.pick(h.live); h.IntN(12) {
	case 0, 1:
		at := int64(1 + h.IntN(5))
		h.do(func(c *cluster) { require.NoError(c.t, c.versions.SetExpiry(id, &at)) }, "expire", id, at)
	case 2:
		chunk := uint32(h.IntN(len(h.texts[id])))
		if v := h.record(id); !v.Retracted && !slices.Contains(v.RetractedChunks, chunk) {
			h.do(func(c *cluster) { require.NoError(c.t, c.versions.Retract(id, chunk)) }, "retract", id, chunk)
		}
	case 3:
		if !keys.HasRetractions(h.record(id)) {
			h.do(func(c *cluster) { require.NoError(c.t, c.versions.Retract(id)) }, "retract", id)
		}
	case 4, 5, 6, 7:
		h.derive()
	case 8, 9:
		h.rename(id)
	default:
		h.answerOne([]picketv1.Verdict{release, release, keep}[h.IntN(3)])
		h.reload()
	}
}

// reload is the next import, which brings the text that a release has let in.
func (h *versionsHistory) reload() {
	live := slices.Clone(h.live)
	h.do(func(c *cluster) {
		for _, id := range live {
			c.load(&picketv1.Document{Id: id}, h.texts[id]...)
		}
	}, "reload")
}

func (h *versionsHistory) check() {
	h.reload()
	twin := newCluster(h.t)
	for _, a := range h.acts {
		a.play(twin)
	}
	closed := func(c *cluster, id string) string {
		v := c.record(id)
		return fmt.Sprint("expires ", v.GetExpires(), ", retracted ", v.Retracted, v.RetractedChunks)
	}
	for _, id := range h.live {
		require.Equal(h.t, closed(twin, id), closed(h.cluster, id), "%s after\n%s", id, h)
	}
}

func TestAReleaseLeavesTheExpiryAndRetractionsOfAHistoryWithoutItsGiver(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &versionsHistory{texts: map[string][]string{}}
			h.cluster, h.Rand = newCluster(t), rand.New(rand.NewPCG(seed, 2))
			for range 3 {
				h.newFile(h.sentence(), h.sentence())
			}
			h.reload()
			for range 25 {
				h.step()
			}
			h.check()
			for h.answerOne(release) {
				h.check()
			}
		})
	}
}
