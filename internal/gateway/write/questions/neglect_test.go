package questions_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Each night a letter vanishes, and a new one may have come from any of the last few. Nobody answers.
func TestANeglectedQueueCostsWorkInProportionToItsQuestions(t *testing.T) {
	const nights, givers = 150, 4
	c := newCluster(t)
	letter := func(night int) string { return fmt.Sprint("doc:", night) }
	for night := 1; night <= nights; night++ {
		for from := max(0, night-givers); from < night; from++ {
			c.copy(&picketv1.CopyRestrictions{From: letter(from), To: letter(night), Placed: true, Provisional: true, Strict: true, Vacated: true})
		}
	}
	before := c.permissions.Reads
	c.write("", letter(0)+" blocked user:ben")
	require.Less(t, c.permissions.Reads-before, nights*(givers+10), "each link is read once, and each letter's slot a few times")

	items := 0
	for _, question := range c.list() {
		items += len(question.Held)
	}
	require.Less(t, items, nights*2*givers*givers)

	for night := nights; night > 0; night -= 30 {
		c.has(letter(night), "blocked user:ben")
		c.answer(letter(night), release)
		c.has(letter(night))
	}
}

// The version store reads no key twice for this, so its work is counted in allocations.
func TestAPutCostsWorkInProportionToTheLinksBehindIt(t *testing.T) {
	const givers = 3
	text := func(n int) string { return fmt.Sprintf("Clause %d of the policy was agreed by all of the parties.", n) }
	work := func(letters int) float64 {
		c := newCluster(t)
		c.load(&picketv1.Document{Id: "0"}, text(0), clause)
		require.NoError(t, c.versions.Retract("0", 1))
		for n := 1; n <= letters; n++ {
			doc := &picketv1.Document{Id: fmt.Sprint(n)}
			for from := max(0, n-givers); from < n; from++ {
				c.ask(suspicion(fmt.Sprint("doc:", from), "doc:"+doc.Id, 1))
				doc.TextFrom = append(doc.TextFrom, fmt.Sprint(from))
			}
			c.load(doc, text(0), text(n))
		}
		edits := letters
		return testing.AllocsPerRun(1, func() {
			req := &picketv1.PutDocumentsRequest{Load: &picketv1.Load{Files: true}}
			for _, id := range []int{0, letters} {
				edits++
				req.Documents = append(req.Documents, &picketv1.Document{Id: fmt.Sprint(id), Chunks: []*picketv1.Chunk{{Text: text(edits)}}})
			}
			_, err := c.versions.PutDocuments(t.Context(), req)
			require.NoError(t, err)
		})
	}
	require.Less(t, work(18), 4*work(9))
}
