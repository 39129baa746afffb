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

// The twin is the list of names: a night without a newcomer changes no restriction but next to a closed record,
// and one with a newcomer moves each on.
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
			// An edit next to a closed record may be its text with other figures. That costs one record a night.
			mayClose, isReworded := []int{closed}, strings.Contains(f.ending, "NIGHT")
			ofOthers := func(rows []string) []string {
				return slices.DeleteFunc(slices.Clone(rows), func(row string) bool {
					return slices.ContainsFunc(mayClose, func(id int) bool {
						return (isReworded || id != closed) && strings.HasPrefix(row, fmt.Sprintf("doc:%d,", id))
					})
				})
			}
			walls := f.wallRows()
			for n := range 5 {
				f.night(0, importer.Options{})
				mayClose = append(mayClose, closed+n+1)
				require.Subset(t, mayClose, f.closed(), "night %d", n)
				require.True(t, way == 3 || slices.Contains(f.closed(), closed), "night %d", n)
				if way != 3 || seed%4 != 2 { // a retracted footer that all records have takes a wall to all later ones
					require.ElementsMatch(t, ofOthers(walls), ofOthers(f.wallRows()), "night %d, closed %d", n, closed)
				}
			}
			f.omitted = ""
			for shift := 1; shift <= 2; shift++ {
				wereClosed := f.closed()
				f.night(1, importer.Options{})
				if way != 3 { // a chunk's marks don't find it with other figures
					require.Contains(t, f.closed(), closed+shift, "shift %d", shift)
				}
				for i := 2 + shift; i < len(f.names) && len(walls) > 0; i++ {
					if !slices.Contains(wereClosed, i-1) || !slices.Contains(wereClosed, i) { // no wall goes between two closed ids
						require.Contains(t, f.wallRows(), fmt.Sprintf("doc:%d,blocked,user:%s", i, f.names[i]))
					}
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

// loadQueue loads texts by their places. A later night names a shift.
func (s *site) loadQueue(texts []string, isLater bool) {
	var feed strings.Builder
	for i, text := range texts {
		var from []string
		if isLater && i > 0 {
			from = []string{fmt.Sprint(i - 1)}
		}
		feed.WriteString(feedLine(fmt.Sprint(i), text, from...))
	}
	s.writeText("feed.jsonl", feed.String())
	_, err := s.try(importer.Options{}, "feed.jsonl")
	require.NoError(s.t, err)
}

// Records differ only in numbers, and each id has a clerk. The twin is the list of claims.
func TestRestrictionsFollowAShiftPastWordsThatBelongToTheIDs(t *testing.T) {
	for seed := range 24 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(uint64(seed), 7))}
			way, hasNewFigures, claims := seed%3, seed/3%2, []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
			night := func(n, at int) {
				claims = slices.Insert(claims, at, 10+n)
				var texts []string
				for i, claim := range claims {
					if i == len(f.names) {
						f.names = append(f.names, f.word())
					}
					texts = append(texts, fmt.Sprintf("Claim C%d is made under policy P%d. Its reserve stands at %d euros. "+
						"This place in the queue is handled by clerk %s.", 4000+claim, 9000+claim, 711*claim+n*hasNewFigures, f.names[i]))
				}
				f.loadQueue(texts, n > 0)
			}
			night(0, 0)
			night(1, 0)
			closed := 2 + f.r.IntN(6)
			for i := range 2 {
				f.closeSomehow(way, fmt.Sprint(closed+i))
			}
			night(2, seed/6%2*closed)
			for _, i := range []int{closed + 1, closed + 2} {
				if way == 2 {
					require.Contains(t, f.wallRows(), fmt.Sprintf("doc:%d,blocked,user:ben", i))
				} else {
					require.Contains(t, f.closed(), i)
				}
			}
		})
	}
}

// One record takes its neighbour's place, and no sentence of it stays as it was.
func TestRestrictionsFollowOneNumberedRecordWithNewFigures(t *testing.T) {
	for seed := range 18 {
		f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(uint64(seed), 9))}
		for range 12 {
			f.names = append(f.names, f.word())
		}
		night := func(claims []int, isLater bool) {
			var texts []string
			for i, claim := range claims {
				name := fmt.Sprintf("C%d under policy P%d", 4000+claim, 9000+claim)
				if seed >= 12 {
					name = fmt.Sprintf("N%[1]c under policy P%[1]c", 'a'+claim)
				}
				texts = append(texts, fmt.Sprintf("Claim %s has a reserve of %d euros. This place is handled by clerk %s.",
					name, f.r.IntN(100_000), f.names[i]))
			}
			f.loadQueue(texts, isLater)
		}
		claims, closed := f.r.Perm(12), 2+f.r.IntN(8)
		night(claims[1:], false)
		night(claims, true)
		f.closeSomehow(seed%3, fmt.Sprint(closed))
		claims[closed], claims[closed+1] = 20, claims[closed]
		night(claims, true)
		isWalled := slices.Contains(f.wallRows(), fmt.Sprintf("doc:%d,blocked,user:ben", closed+1))
		require.True(t, isWalled || slices.Contains(f.closed(), closed+1), "seed %d", seed)
	}
}

// Each id keeps a clerk, and maybe a number. A closed claim moves on with a new reserve, while the others stay or leave.
func TestNothingThatStaysAtAnIDLetsAClosedRecordIn(t *testing.T) {
	for seed := range 48 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(uint64(seed), 10))}
			way, joined := seed%2, seed/24
			for i := range 12 {
				f.names = append(f.names, f.word()+[]string{"", fmt.Sprint(" on extension ", 2000+i)}[seed/2%2*(1-joined)])
			}
			claims := f.r.Perm(12)
			night := func(claims []int, isLater bool) {
				var texts []string
				for i, claim := range claims {
					texts = append(texts, fmt.Sprintf("Claim C%d has a reserve of %d euros%s handled by clerk %s.",
						4000+claim, f.r.IntN(100_000), []string{". This place is", " and is"}[joined], f.names[i]))
				}
				f.loadQueue(texts, isLater)
			}
			night(claims[1:], false)
			night(claims, true)
			f.closeSomehow(way, "4")
			for at, moved := 5, claims[4]; at < 7; at++ {
				for i := range claims {
					if i == at-1 || seed/4%2 == 1 {
						claims[i] = 100*at + i
					}
				}
				claims[at] = moved
				night(claims, true)
				require.Contains(t, f.closed(), at)
			}
		})
	}
}

func TestAnExpiredClaimThatStaysIsHeldBackWhateverItsNeighbourGains(t *testing.T) {
	for seed := range 6 {
		f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(uint64(seed), 11))}
		reserves := make([]int, 12)
		for range reserves {
			f.names = append(f.names, f.word())
		}
		for n := range 7 {
			var texts []string
			before := reserves[4]
			for i := range reserves {
				if reserves[i] = 10_000 + f.r.IntN(90_000); n == 5 && i == 5 {
					reserves[i] = before
				}
				texts = append(texts, fmt.Sprintf("Claim C%d has a reserve of %d euros. It is handled by clerk %s.",
					4000+i, reserves[i], f.names[i]))
			}
			f.loadQueue(texts[max(0, 1-n):], n > 0)
			switch {
			case n == 1:
				f.closeSomehow(1, "4")
			case n >= 5:
				require.Contains(t, f.closed(), 4, "seed %d, night %d", seed, n)
				require.Subset(t, []int{4, 5}, f.closed(), "seed %d, night %d", seed, n)
			case n > 1:
				require.Equal(t, []int{4}, f.closed(), "seed %d, night %d", seed, n)
			}
		}
	}
}

func TestANewFigureThatMakesARetractedSentenceIsHeldBack(t *testing.T) {
	for _, way := range []int{0, 3} {
		f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(0, 8))}
		textOf := func(i, offer int) string {
			return fmt.Sprintf("The claim of %[1]s is for water damage to the house. %[1]s reported a burst pipe in the cellar. "+
				"The highest offer that we would make for the flood is %d euros.", f.names[i], 1000+313*offer)
		}
		var texts []string
		for i := range 10 {
			f.names = append(f.names, f.word())
			texts = append(texts, textOf(i, i))
		}
		f.loadQueue(texts[1:], false)
		f.loadQueue(texts, true)
		f.closeSomehow(way, "3")
		texts[3] = textOf(3, 77)
		f.loadQueue(texts, true)
		require.NotContains(t, f.closed(), 4)
		texts[4] = textOf(4, 3)
		f.loadQueue(texts, true)
		require.Contains(t, f.closed(), 4, "way %d", way)
	}
}
