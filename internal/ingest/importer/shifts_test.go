package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *site) wallRows() []string {
	return slices.DeleteFunc(s.rows(), func(row string) bool { return !strings.Contains(row, ",blocked,") })
}

// Each text has a wall of its own, and one is closed in another way too. The texts go up, down, round or anywhere, and
// the feed says so on five nights. The twin is a table: an id has the walls that it had, and those of its new text.
func TestEachRestrictionFollowsItsOwnTextThroughAShift(t *testing.T) {
	const ids = 8
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, s := rand.New(rand.NewPCG(seed, 0)), newSite(t)
			next, closed, way := r.Perm(ids), 1+r.IntN(ids), seed/4%4
			var stored, night []record
			var walls []string
			rows, lost := folderViewers, map[string]bool{}
			for i := range ids + 2 {
				folder := "intranet"
				if min(max(i, 1), ids) == closed && way == 2 { // a new id's row is for the text that comes
					folder = "legal"
				}
				rows += fmt.Sprintf("doc:%d,parent,folder:%s\n", i, folder)
			}
			for i := 1; i <= ids; i++ {
				from, to := fmt.Sprint(i), fmt.Sprint([]int{i + 1, i - 1, i%ids + 1, next[i-1] + 1}[seed%4])
				text := []string{"first" + from, "second" + from, "third" + from, "fourth" + from, "footer"}
				stored, night = append(stored, record{id: from, text: text}), append(night, record{id: to, text: text})
				if from != to {
					night[i-1].from, night[i-1].day = []string{from}, 1
				}
				walls = append(walls, "doc:"+from+",blocked,user:u"+from, "doc:"+to+",blocked,user:u"+from)
				if i == closed && way < 3 {
					lost[from], lost[to] = false, true
				}
			}
			s.importRecords(rows, stored...)
			for _, line := range stored {
				s.relate("doc:"+line.id, "blocked", "user:u"+line.id)
			}
			if way < 2 {
				s.closeSomehow(int(way), fmt.Sprint(closed))
			}
			for n := range 5 {
				r.Shuffle(ids, func(i, j int) { night[i], night[j] = night[j], night[i] })
				s.importRecords("", night...)
				got := s.wallRows()
				require.Subset(t, got, walls, "night %d, closed %d", n, closed)
				require.Subset(t, walls, got, "night %d, closed %d", n, closed)
				for _, line := range night {
					isRead := slices.Contains(s.paragraphs(), line.id+" "+line.text[0]) && slices.Contains(s.readersOf(line.id), "ana")
					if isLost, ok := lost[line.id]; isLost || !ok {
						require.Equal(t, !isLost, isRead, "night %d, closed %d, %v", n, closed, line)
					}
					if n > 2 {
						line.text[4] = fmt.Sprint("footer", n)
					}
					if n > 0 && r.IntN(2) == 0 {
						line.text[3] += "edited"
					}
				}
			}
		})
	}
}

func TestAWallThatGoesUpDuringAShiftFollowsTheTextThatLeaves(t *testing.T) {
	s := newSite(t)
	s.importRecords("", record{id: "a", text: []string{"one"}}, record{id: "b", text: []string{"two"}}, record{id: "c", text: []string{"three"}})
	s.relate("doc:a", "blocked", "user:ben")
	s.around = func(write func() error) error {
		err := write()
		if slices.Contains(s.rows(), "doc:b,blocked,user:ben") {
			s.around = nil
			s.relate("doc:b", "blocked", "user:ben")
		}
		return err
	}
	s.importRecords("", record{id: "b", text: []string{"one"}, from: []string{"a"}, day: 1},
		record{id: "c", text: []string{"two"}, from: []string{"b"}, day: 1}, record{id: "d", text: []string{"three"}, from: []string{"c"}, day: 1})
	require.Contains(t, s.rows(), "doc:c,blocked,user:ben")
	require.NotContains(t, s.rows(), "doc:d,blocked,user:ben")
}

func TestMovesWithManyWallsAreWrittenInParts(t *testing.T) {
	const walls, parts = 250, 100
	s := newSite(t)
	s.importRecords("", record{id: "whole", text: []string{"text"}})
	for i := range walls {
		s.relate("doc:whole", "blocked", fmt.Sprint("user:u", i))
	}
	var night []record
	for i := range parts {
		night = append(night, record{id: fmt.Sprint(i), text: []string{"text"}, from: []string{"whole"}})
	}
	before := len(s.wallRows())
	had, most := before, 0
	s.around = func(write func() error) error {
		err := write()
		has := len(s.wallRows())
		had, most = has, max(most, has-had)
		return err
	}
	s.importRecords("", night...)
	require.Equal(t, walls*parts, had-before)
	require.LessOrEqual(t, most, 20_000)
}

func TestAdviceThatLettersQuoteIsStillMerged(t *testing.T) {
	for _, quoted := range [][]string{{"advice"}, {"advice", "facts", "visit"}} {
		s := newSite(t)
		file := record{id: "file", text: []string{"facts", "visit"}}
		summary := record{id: "summary", text: []string{"own", "facts", "visit"}, from: []string{"file"}, day: 1}
		s.importRecords("doc:file,viewer,user:lee\ndoc:summary,viewer,user:lee\n", file, record{id: "summary", text: summary.text[:1]})
		s.importRecords("", file, summary)
		s.relate("doc:summary", "viewer", "user:ana")
		file.text = append(file.text, "advice")
		others := []record{file}
		for i := range 5 {
			others = append(others, record{id: fmt.Sprint("letter", i), text: quoted})
		}
		s.importRecords("", append(others, summary)...)
		require.Equal(t, []string{"ana", "lee"}, s.readersOf("summary"))
		summary.text, summary.day = append(summary.text, "advice"), 2
		s.importRecords("", append(others, summary)...)
		require.Equal(t, []string{"lee"}, s.readersOf("summary"), quoted)
	}
}

// The feed numbers from the newest, so each new text shifts all ids, and some nights only repeat the one before.
// One text is closed before the first shift or the second. The twin is the list of texts.
func TestEachRestrictionFollowsItsOwnTextThroughLaterShifts(t *testing.T) {
	const ids, shifts = 5, 3
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, s := rand.New(rand.NewPCG(seed, 1)), newSite(t)
			closed, way, closedAt := r.IntN(ids), int(seed%2), int(seed/2%2)
			rows := folderViewers
			for i := range ids + shifts {
				rows += fmt.Sprintf("doc:%d,parent,folder:intranet\n", i)
			}
			for n := range shifts + 1 {
				night := make([]record, ids+n)
				for i := range night {
					name := fmt.Sprint(i - n + shifts)
					night[i] = record{id: fmt.Sprint(i), text: []string{"first" + name, "second" + name}}
					if night[i].day = n; n > 0 && i > 0 {
						night[i].from = []string{fmt.Sprint(i - 1)}
					}
				}
				for range 1 + r.IntN(2) {
					s.importRecords(rows, night...)
					rows = ""
					for i, line := range night {
						isRead := slices.Contains(s.paragraphs(), line.id+" "+line.text[0])
						// An id that the closed text has left may stay closed.
						if isClosed := n > closedAt && i == closed+n; isClosed || i < closed+closedAt || i > closed+n {
							require.Equal(t, !isClosed, isRead, "night %d, closed %d, %v", n, closed, line)
						}
						if n > 0 && i > 0 {
							require.Contains(t, s.wallRows(), fmt.Sprintf("doc:%d,blocked,user:u%d", i, i-n+shifts), "night %d, closed %d", n, closed)
						}
					}
				}
				for i, line := range night {
					if n == 0 || i == 0 {
						s.relate("doc:"+line.id, "blocked", fmt.Sprint("user:u", i-n+shifts))
					}
				}
				if n == closedAt {
					s.closeSomehow(way, fmt.Sprint(closed+n))
				}
			}
		})
	}
}

// Short records on one pattern get new figures every night, so no sentence shows whether the ids have shifted again.
func TestWallsFollowRecordsWithNewFiguresThroughLaterShifts(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, s := rand.New(rand.NewPCG(seed, 2)), newSite(t)
			footer := []string{"", " Ask the claims desk about this record. Its figures are brought up to date every night."}[seed%2]
			var names []string
			shifts := 0
			for n, newcomers := range []int{12, 1, 1, 0, 1, 0} {
				for range newcomers {
					shifts++
					names = slices.Insert(names, 0, fmt.Sprintf("N%x", r.Uint32()))
				}
				var feed strings.Builder
				for i, name := range names {
					from := ""
					if n > 0 && i > 0 {
						from = fmt.Sprintf(`"%d"`, i-1)
					}
					text := fmt.Sprintf("The claim of %s for water damage has been open for %d days. Its reserve now stands at %d euros.",
						name, r.IntN(1000), r.IntN(100_000))
					feed.WriteString(dated(shifts, fmt.Sprintf(`{"id":"%d","moved_from":[%s],"chunks":[{"text":%q}]}`+"\n", i, from, text+footer)))
				}
				s.writeText("feed.jsonl", feed.String())
				s.load("feed.jsonl")
				for i, name := range names {
					if i < newcomers {
						s.relate(fmt.Sprint("doc:", i), "blocked", "user:"+name)
					}
					require.Contains(t, s.wallRows(), fmt.Sprintf("doc:%d,blocked,user:%s", i, name), "night %d", n)
				}
			}
		})
	}
}
