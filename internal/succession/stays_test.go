package succession_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/succession"
)

// Each form gives the text of a record, with new figures. No shifted record may seem to stay.
func TestOnlyARecordThatStaysSeemsTo(t *testing.T) {
	const feeds, ids = 100, 12
	r := rand.New(rand.NewPCG(2, 0))
	name := func(n int) string { return fmt.Sprintf("N%c%c%c", 'a'+n%26, 'a'+n/26%26, 'a'+n/676%26) }
	figure := func() int { return r.IntN(100_000) }
	for _, form := range []struct {
		name string
		// least is the percentage of repeats that must be known as such.
		least int
		text  func(record int) string
	}{
		{"names", 100, func(record int) string {
			return fmt.Sprintf("The claim of %s has been open for %d hours. Its reserve now stands at %d euros.", name(record), figure(), figure())
		}},
		{"no spaces", 100, func(record int) string {
			return fmt.Sprintf("%c先生的水损索赔案件目前的准备金为%d元。", '一'+record, figure())
		}},
		{"numbers and a state", 90, func(record int) string {
			return fmt.Sprintf("Claim %d has been %s for %d hours. Its reserve now stands at %d euros.", record, name(r.IntN(6)), figure(), figure())
		}},
	} {
		var stays [2]int
		for feed := range 2 * feeds {
			textOf := func(record int) succession.Text {
				return succession.TextOf(&picketv1.Document{Chunks: []*picketv1.Chunk{{Text: form.text(feed*ids + record + 1)}}})
			}
			shift, changes := feed%2, map[string]succession.Change{}
			for i := range ids {
				from := fmt.Sprint(i - 1)
				changes[fmt.Sprint(i)] = succession.Change{
					Before: textOf(i), After: textOf(i - shift), FirstID: from,
					Givers: []string{from}, Namings: map[string]succession.Naming{from: succession.Earlier},
				}
			}
			load := succession.New(changes)
			for i := 1; i < ids; i++ {
				if load.Stays(fmt.Sprint(i-1), fmt.Sprint(i)) {
					stays[shift]++
				}
			}
		}
		t.Log(form.name, stays)
		require.Zero(t, stays[1], form.name)
		require.GreaterOrEqual(t, 100*stays[0], form.least*feeds*(ids-1), form.name)
	}
}

func TestNumbersOfTheIDsShowNoStayBesideARetractedRecord(t *testing.T) {
	changes := map[string]succession.Change{}
	for i := range 12 {
		textOf := func(claim, reserve int) succession.Text {
			text := fmt.Sprintf("Claim C%d has a reserve of %d euros. This place in the queue is handled by clerk %d.", claim, reserve, i)
			return succession.TextOf(&picketv1.Document{Chunks: []*picketv1.Chunk{{Text: text}}})
		}
		from := fmt.Sprint(i - 1)
		change := succession.Change{
			Before: textOf(i, 100+i), After: textOf(i, 200+i), FirstID: from,
			Givers: []string{from}, Namings: map[string]succession.Naming{from: succession.Earlier},
		}
		switch i {
		case 4:
			change.Before, change.IsUnread, change.After = succession.Text{ProseDigest: change.Before.ProseDigest}, true, textOf(20, 300)
		case 5:
			change.After = textOf(4, 204)
		}
		changes[fmt.Sprint(i)] = change
	}
	require.False(t, succession.New(changes).Stays("4", "5"))
}
