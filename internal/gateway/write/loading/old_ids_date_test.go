package loading_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A program puts an old id again and again, and a person renews the new one. The twin takes a date for news
// unless the document already had it under the old id.
func TestAPlainPutBindsTheNewIDOnlyWithADateThatIsNews(t *testing.T) {
	notes := []string{"", "", "\nLapsed.", "\nLapsed. Renewed under a new number.", "\nVoid."}
	for seed := range uint64(200) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 2))
		put := func(doc *picketv1.Document) {
			f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
		}
		said, want := 2020, 2020
		if seed%2 == 0 {
			put(expiring("old", said, flood))
		} else {
			f.load(expiring("old", said, flood))
		}
		f.load(renamed("old", document("new", flood)))
		for step := range 12 {
			year := 2020 + 10*r.IntN(2)
			switch r.IntN(5) {
			case 0, 1:
				want = 2040
				require.NoError(t, f.SetExpiry("new", new(inYear(want).AsTime().UnixMicro())))
			case 2:
				if put(expiring("old", year, fire)); year != said {
					said, want = year, min(want, year)
				}
			default:
				doc := expiring("old", year, flood+notes[r.IntN(len(notes))])
				doc.Title = fmt.Sprint("Status ", step)
				if put(doc); year != said {
					said, want = year, min(want, year)
				}
			}
			require.Equal(t, want, f.year("new"), "seed %d, step %d", seed, step)
		}
	}
}

func TestANoteInTheSameChunkHidesNoMovedText(t *testing.T) {
	const note = "This policy has ended."
	texts := []string{flood, `It is the "Term."`, "It is due (see Schedule 2.)", flood + "\n\nSigned: A Smith", "保险单自签发之日起生效。"}
	var cases [][2]string
	for _, text := range texts {
		for _, before := range []string{"CANCELLED\n", "Cancelled by Mr. J. Smith. ", "[VOID] ", "Ended: ", "本保单已终止。"} {
			cases = append(cases, [2]string{text, before + text})
		}
		cases = append(cases, [2]string{text, text + "\n" + note})
	}
	cases = append(cases, [2]string{texts[1], texts[1] + " " + note}, [2]string{texts[4], texts[4] + "本保单已终止。"})
	for _, c := range cases {
		f := newFeed(t)
		f.load(document("old", c[0]))
		f.load(renamed("old", document("new", c[0])))
		f.load(expiring("old", 2020, c[1]))
		require.Equal(t, 2020, f.year("new"), c[1])
	}
}
