package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/admin/importer"
)

// A claimsFeed numbers its records from the newest, and has new figures in each sentence every night.
type claimsFeed struct {
	*site
	r      *rand.Rand
	names  []string
	nights int
	// ending is the rest of a record, with NAME and NIGHT.
	ending string
	// omitted is the name of a record that the feed no longer has.
	omitted string
}

func (f *claimsFeed) word() string {
	letters := []byte("N")
	for range 6 {
		letters = append(letters, byte('a'+f.r.IntN(26)))
	}
	return string(letters)
}

func (f *claimsFeed) night(newcomers int, options importer.Options) {
	for range newcomers {
		f.names = slices.Insert(f.names, 0, f.word())
	}
	var feed strings.Builder
	tonight := "Ada"
	if f.nights > 1 { // a first move with a sentence that both ids gain is a chain
		tonight = f.word()
	}
	for i, name := range f.names {
		var from []string
		if f.nights > 0 && i > 0 {
			from = []string{fmt.Sprint(i - 1)}
		}
		text := fmt.Sprintf("The claim of NAME for water damage has been open for %d hours. Its reserve now stands at %d euros.",
			f.r.IntN(100_000), f.r.IntN(100_000))
		if name != f.omitted {
			feed.WriteString(feedLine(fmt.Sprint(i), strings.NewReplacer("NAME", name, "NIGHT", tonight).Replace(text+f.ending), from...))
		}
	}
	f.nights++
	f.writeText("feed.jsonl", feed.String())
	_, err := f.try(options, "feed.jsonl")
	require.NoError(f.t, err)
}

func (f *claimsFeed) closed() (ids []int) {
	live := f.live()
	for i := range f.names {
		if doc := live[fmt.Sprint(i)]; doc == nil || doc.GetExpiresAt() != nil || len(doc.GetRetractedChunks()) > 0 {
			ids = append(ids, i)
		}
	}
	return ids
}

var claimEndings = []string{
	"", " NAME reported a burst pipe in the cellar of the house.", " Ask the claims desk about anything in this record.",
	" NAME reported a burst pipe in the cellar of the house. The clerk who is on duty today is NIGHT.",
}

// The twin is the list of names: a night without a newcomer changes no restriction, and one with a newcomer moves each on.
func TestARepeatedShiftMovesNothingAndALaterOneMovesAll(t *testing.T) {
	for seed := range 32 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(uint64(seed), 3)), ending: claimEndings[seed%4]}
			f.night(11, importer.Options{})
			f.night(1, importer.Options{})
			closed, way := 2+f.r.IntN(7), seed/4%4
			for i := 2; i < len(f.names) && way != 2; i++ {
				f.relate(fmt.Sprint("doc:", i), "blocked", "user:"+f.names[i])
			}
			if way == 2 {
				f.omitted, way = f.names[closed], 0
			}
			f.closeSomehow(way, fmt.Sprint(closed))
			// Retracted text can't be compared once its words change. That costs a wall at its id, or one record if the feed omits it.
			mayClose, isReworded := []int{closed}, strings.Contains(f.ending, "NIGHT")
			if isReworded && f.omitted != "" {
				mayClose = append(mayClose, closed+1)
			}
			wallRows := func() []string {
				return slices.DeleteFunc(f.wallRows(), func(row string) bool {
					return isReworded && strings.HasPrefix(row, fmt.Sprintf("doc:%d,", closed))
				})
			}
			walls := wallRows()
			for n := range 5 {
				f.night(0, importer.Options{})
				require.Subset(t, mayClose, f.closed(), "night %d", n)
				require.True(t, way == 3 || slices.Contains(f.closed(), closed), "night %d", n)
				require.ElementsMatch(t, walls, wallRows(), "night %d, closed %d", n, closed)
			}
			f.omitted = ""
			for shift := 1; shift <= 2; shift++ {
				f.night(1, importer.Options{})
				if way != 3 { // a chunk's marks don't find it with other figures
					require.Contains(t, f.closed(), closed+shift, "shift %d", shift)
				}
				for i := 2 + shift; i < len(f.names) && len(walls) > 0; i++ {
					require.Contains(t, f.wallRows(), fmt.Sprintf("doc:%d,blocked,user:%s", i, f.names[i]))
				}
			}
		})
	}
}

func TestAnExpiryFollowsALaterShiftFromOneRequestToTheNext(t *testing.T) {
	f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(0, 5))}
	f.night(11, importer.Options{})
	f.night(1, importer.Options{})
	f.closeSomehow(1, "5")
	f.omitted = f.names[4] // which comes to 5
	f.night(1, importer.Options{})
	require.Equal(t, []int{5, 6}, f.closed())
}

func TestAReinstatedRecordTakesNoWallByARepeatedShift(t *testing.T) {
	for seed, ending := range claimEndings[:3] {
		f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(uint64(seed), 4)), ending: ending}
		f.night(8, importer.Options{})
		f.night(1, importer.Options{})
		f.relate("doc:4", "blocked", "user:ana")
		require.NoError(t, f.Retract("5"))
		f.night(0, importer.Options{})
		f.night(0, importer.Options{Reinstate: true})
		f.night(0, importer.Options{})
		require.Empty(t, f.closed(), ending)
		require.Equal(t, []string{"doc:4,blocked,user:ana"}, f.wallRows(), ending)
	}
}

func TestARecordThatStaysStillTakesTheRetractionOfASentenceThatItGains(t *testing.T) {
	for _, way := range []int{0, 3} {
		s := newSite(t)
		night := func(shift int) (lines []record) {
			for i := range 5 + shift {
				name := fmt.Sprint(i - shift + 1)
				lines = append(lines, record{id: fmt.Sprint(i), text: []string{"first" + name, "second" + name, "third" + name}})
				if i > 0 && shift > 0 {
					lines[i].from = []string{fmt.Sprint(i - 1)}
				}
			}
			return lines
		}
		s.importRecords("", night(0)...)
		lines := night(1)
		s.importRecords("", lines...)
		s.closeSomehow(way, "3")
		lines[4].text[2], lines[3].text[0] = lines[3].text[0], "other"
		s.importRecords("", lines...)
		require.NotContains(t, s.paragraphs(), "4 first3")
	}
}
