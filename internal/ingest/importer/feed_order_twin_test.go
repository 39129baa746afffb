package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/age"
)

// A naiveTable is a source's own system. It says what it has, in batches and in full exports, and knows nothing of Picket's rules.
type naiveTable struct {
	r          *rand.Rand
	source     string
	isNumbered bool
	// texts has "" for a row without text. clock is shared with the other tables, and numbers the changes.
	texts    map[string]string
	versions map[string]int
	clock    *int
}

// A saying is a delivery, and the texts that it gives.
type saying struct {
	delivery
	texts map[string]string
}

func newNaiveTable(r *rand.Rand, source string, isNumbered bool, clock *int) *naiveTable {
	n := &naiveTable{r: r, source: source, isNumbered: isNumbered, texts: map[string]string{}, versions: map[string]int{}, clock: clock}
	n.set(source, "always")
	return n
}

func (n *naiveTable) set(id, text string) {
	*n.clock++
	n.texts[id], n.versions[id] = text, *n.clock
}

// change gives some rows one of a few texts, so that many an edit is one back, and deletes others. Only an export tells of those.
func (n *naiveTable) change(ids ...string) (changed []string) {
	for _, i := range n.r.Perm(len(ids))[:min(len(ids), 1+n.r.IntN(2))] {
		if id, text := ids[i], list("", "red", "green", "blue", "gone")[n.r.IntN(5)]; text == "gone" {
			delete(n.texts, id)
		} else {
			n.set(id, text)
			changed = append(changed, id)
		}
	}
	return changed
}

func (n *naiveTable) say(isWhole bool, ids ...string) saying {
	*n.clock++
	said := saying{delivery{source: n.source, minute: *n.clock, isWhole: isWhole}, map[string]string{}}
	if isWhole {
		ids = slices.Sorted(maps.Keys(n.texts))
	}
	for _, id := range ids {
		line := textRow(id, n.texts[id])
		if n.isNumbered {
			line = numberedRow(id, n.versions[id], n.texts[id])
		}
		said.lines, said.texts[id] = append(said.lines, line), n.texts[id]
	}
	return said
}

// lastWords returns what should be served once some sayings have come, in whichever order.
func lastWords(sayings []saying) map[string]string {
	texts := map[string]string{}
	for _, said := range slices.SortedFunc(slices.Values(sayings), func(a, b saying) int { return a.minute - b.minute }) {
		if said.isWhole {
			clear(texts)
		}
		maps.Copy(texts, said.texts)
	}
	maps.DeleteFunc(texts, func(_, text string) bool { return text == "" })
	return texts
}

func (s *site) texts() map[string]string {
	texts := map[string]string{}
	for id, doc := range s.live() {
		texts[id] = doc.GetContent().GetChunks()[0].GetText()
	}
	return texts
}

func eachSeed(t *testing.T, seeds uint64, run func(s *site, r *rand.Rand)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(newSite(t), rand.New(rand.NewPCG(seed, 9)))
		})
	}
}

// Batches and exports come late, again, and after kills. At each moment the source's last word on each row is served.
// An old export that comes again under a new date may withdraw rows, and brings no other word.
func TestLateAndRepeatedLoadsServeTheLastWord(t *testing.T) {
	eachSeed(t, 40, func(s *site, r *rand.Rand) {
		table := newNaiveTable(r, "claims", r.IntN(2) == 0, new(0))
		var said, came []saying
		for step := range 24 {
			table.set("claims", fmt.Sprint("step", step))
			said = append(said, table.say(r.IntN(3) == 0, append(table.change("a", "b", "c", "d"), "claims")...))
			for range r.IntN(3) {
				next := said[max(r.IntN(len(said)), len(said)-1-r.IntN(8))]
				s.t.Log(next.delivery)
				deliver := func() error {
					_, err := s.tryDelivery(next.delivery)
					if next.isWhole && slices.ContainsFunc(came, func(c saying) bool { return c.isWhole && c.minute > next.minute }) &&
						!strings.Contains(fmt.Sprint(err), errInterrupted.Error()) {
						require.ErrorAs(s.t, err, new(*age.Error))
						return nil
					}
					return err
				}
				if s.killAfter(r.IntN(6), deliver) {
					require.NoError(s.t, deliver())
				}
				came = append(came, next)
				require.Equal(s.t, lastWords(came), s.texts())
			}
		}
		for _, old := range came {
			if old.isWhole {
				*table.clock++
				_, _ = s.tryDelivery(old.copiedAt(*table.clock))
				require.Subset(s.t, lastWords(came), s.texts(), old.delivery)
			}
		}
	})
}

// For a month, a claims system sends batches by day and an export by night, which a batch often overtakes. Closed claims pass
// to an archive under their ids. No load fails, and after each night just what the two systems have is served.
func TestAMonthOfHonestFeedsNeedsNoOperator(t *testing.T) {
	eachSeed(t, 16, func(s *site, r *rand.Rand) {
		clock, isNumbered := new(0), r.IntN(2) == 0
		claims, archive := newNaiveTable(r, "claims", isNumbered, clock), newNaiveTable(r, "archive", isNumbered, clock)
		open, sent := list("a", "b", "c"), map[string]bool{}
		said := map[string][]saying{}
		deliver := func(next saying) {
			s.t.Log(next.delivery)
			s.mustDeliver(next.delivery)
			said[next.source] = append(said[next.source], next)
		}
		// Without source versions, a file that has just the rows of an earlier one, and brings their text back, can't be told from that one.
		tell := func(isWhole bool, ids ...string) saying {
			next, known := claims.say(isWhole, ids...), lastWords(said["claims"])
			rows := strings.Join(slices.Sorted(slices.Values(next.lines)), "\n")
			for id, text := range next.texts {
				if sent[rows] && text != "" && known[id] != text && (isWhole || known[id] == "") {
					claims.set("claims", fmt.Sprint("day", *clock))
					return claims.say(isWhole, append(ids, "claims")...)
				}
			}
			sent[rows] = true
			return next
		}
		batch := func() {
			if changed := claims.change(open...); len(changed) > 0 {
				deliver(tell(false, changed...))
			}
		}
		deliver(archive.say(true))
		for night := range 30 {
			for range r.IntN(3) {
				batch()
			}
			switch r.IntN(6) {
			case 0:
				claims.change(open...)
			case 1:
				delete(claims.texts, open[0])
				archive.set(open[0], "settled")
				deliver(archive.say(r.IntN(2) == 0, open[0]))
				open = append(open[1:], fmt.Sprint("claim", night))
			}
			export := tell(true)
			if r.IntN(3) == 0 {
				batch()
			}
			deliver(export)
			want := lastWords(said["claims"])
			maps.Copy(want, archive.texts)
			require.Equal(s.t, want, s.texts())
		}
	})
}
