package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func TestAMergeCountsOnlyRowsThatGrantAmongTheOldIDsReaders(t *testing.T) {
	for rows, opens := range map[string]bool{
		"doc:advice,viewer,group:legal\ngroup:legal,member,user:ana\n":                                          false,
		"doc:advice,viewer,group:legal\ngroup:legal,member_walls,user:ana\n":                                    true,
		"doc:advice,viewer,group:legal\ngroup:legal,member_walls,group:all\ngroup:all,member,user:ana\n":        true,
		"doc:advice,parent,folder:legal\nfolder:legal,parent,folder:intranet\n":                                 false,
		"doc:advice,parent,folder:legal\nfolder:legal,parent_walls,folder:intranet\n":                           true,
		"doc:advice,parent,folder:a\nfolder:a,parent,folder:legal\nfolder:legal,parent_walls,folder:intranet\n": true,
	} {
		s := newSite(t)
		s.syncRows(rows + "doc:leaflet,viewer,user:ana\n")
		s.loadLines(feedLine("advice", "Settle."), feedLine("leaflet", "Complain."))
		s.loadLines(feedLine("leaflet", "Complain. Settle.", "advice"))
		require.Equal(t, opens, len(s.readersOf("leaflet")) == 0, rows)
	}
}

func TestAMergeOpensNothingWhateverTheTwoIDsHaveBeen(t *testing.T) {
	for _, past := range []string{"split", "missed night", "retracted"} {
		s := newSite(t)
		s.syncRows("doc:advice,viewer,user:lee\ndoc:leaflet,viewer,user:ana\ndoc:leaflet,viewer,user:lee\n")
		s.sendsEndedIDs = past == "missed night"
		night := feedLine("leaflet", "Settle.", "advice")
		switch past {
		case "split":
			s.loadLines(feedLine("bundle", "Complain. Settle."))
			s.loadLines(feedLine("advice", "Settle.", "bundle"), feedLine("leaflet", "Complain.", "bundle"))
		case "missed night":
			s.loadLines(feedLine("leaflet", "Complain."))
			night += feedLine("advice", "Settle.")
		case "retracted":
			s.loadLines(feedLine("advice", "Settle."), feedLine("leaflet", "Complain."))
			require.NoError(t, s.Retract("leaflet"))
		}
		require.Equal(t, []string{"ana", "lee"}, s.readersOf("leaflet"), past)
		s.writeText("feed.jsonl", night)
		report, err := s.try(importer.Options{Reinstate: past == "retracted"}, "feed.jsonl")
		require.NoError(t, err)
		require.Equal(t, []string{"lee"}, s.readersOf("leaflet"), past)
		require.Contains(t, fmt.Sprint(report.Warnings), "leaflet", past)
	}
}

func TestAFeedThatNamesMoreOfADocumentsEarlierIDsClosesNothing(t *testing.T) {
	s := newSite(t)
	s.syncRows("doc:a,viewer,user:lee\ndoc:b,viewer,user:lee\ndoc:c,viewer,user:lee\ndoc:d,viewer,user:ana\n")
	s.loadLines(feedLine("a", "Settle."))
	for _, move := range [][2]string{{"a", "b"}, {"b", "c"}, {"c", "d"}} {
		s.loadLines(feedLine(move[1], "Settle.", move[0]))
	}
	s.loadLines(`{"id": "d", "moved_from": ["a", "b", "c"], "chunks": [{"text": "Settle."}]}` + "\n")
	require.Equal(t, []string{"ana"}, s.readersOf("d"))
}

// The host's rows may change in the same import, which then replaces its text between the restrictions and the grants.
func TestAnOldIDThatIsFirstLoadedWithItsHostCountsWithItsRows(t *testing.T) {
	shapes := []string{"parent,folder:legal", "parent,folder:intranet", "viewer,user:lee", "viewer,user:ana"}
	for _, host := range shapes {
		for _, old := range shapes {
			s, rows := newSite(t), folderViewers+"doc:book,"+host+"\n"
			s.sendsEndedIDs = true
			s.writeText("acl.csv", rows)
			s.writeText("feed.jsonl", feedLine("book", "Complain."))
			s.load("feed.jsonl", "acl.csv")
			had := s.readersOf("book")
			s.writeText("acl.csv", rows+"doc:note,"+old+"\n")
			s.writeText("feed.jsonl", feedLine("note", "Settle.")+feedLine("book", "Complain. Settle.", "note"))
			s.around = func(write func() error) error {
				err := write()
				if strings.Contains(s.live()["book"].String(), "Settle") {
					assert.Subset(t, s.readersOf("note"), s.readersOf("book"), "halfway, %s into %s", old, host)
				}
				return err
			}
			for night := range 2 {
				warnings := fmt.Sprint(s.load("feed.jsonl", "acl.csv").Warnings)
				allowed := s.readersOf("note")
				require.Subset(t, allowed, s.readersOf("book"), "%s into %s", old, host)
				if !slices.ContainsFunc(had, func(user string) bool { return !slices.Contains(allowed, user) }) {
					require.Equal(t, had, s.readersOf("book"), "%s into %s", old, host)
				} else if night == 0 {
					require.Contains(t, warnings, "book")
				}
			}
		}
	}
}

func TestMergesThatFollowEachOtherInOneImportOpenNothing(t *testing.T) {
	const advice, memo, leaflet = "Counsel advises settling for two million. ", "The office is shut on Friday. ", "Complain within six months. "
	const header, footer = "This policy is underwritten by another company. ", "All rights are reserved by the firm."
	nights := map[string]struct {
		lines  []string
		closed []string
	}{
		"merges": {[]string{
			feedLine("b", memo+advice+footer, "a"),
			feedLine("c", leaflet+memo+advice+footer, "b"),
			feedLine("d", leaflet+advice+footer, "c"),
		}, []string{"b", "c", "d"}},
		"ids shift, and the advice stays in the memo": {
			[]string{feedLine("b", memo+advice+footer, "a"), feedLine("c", leaflet+memo+footer, "b")}, []string{"b", "c"},
		},
		"the memo is left as a stub": {
			[]string{feedLine("b", "Merged into c.", "a"), feedLine("c", leaflet+memo+advice+footer, "b")}, []string{"b", "c"},
		},
		"ids shift, with a new header": {
			[]string{feedLine("b", header+advice+footer, "a"), feedLine("c", header+memo+footer, "b")}, []string{"b", "c"},
		},
		"ids shift": {
			[]string{feedLine("b", advice+footer, "a"), feedLine("c", memo+footer, "b"), feedLine("d", leaflet+footer, "c")}, []string{"b", "c", "d"},
		},
	}
	for name, night := range nights {
		for _, isStored := range []bool{true, false} {
			s := newSite(t)
			s.sendsEndedIDs = true
			rows := "doc:a,viewer,user:lee\n"
			for _, id := range []string{"b", "c", "d"} {
				rows += "doc:" + id + ",viewer,user:lee\ndoc:" + id + ",viewer,user:ana\n"
			}
			s.syncRows(rows)
			s.loadLines(feedLine("b", memo+footer), feedLine("c", leaflet+footer), feedLine("d", footer))
			var lines []string
			for i, line := range night.lines {
				if strings.HasPrefix(name, "ids shift") {
					i = 0
				}
				lines = append(lines, dated(1+i, line))
			}
			if isStored {
				s.loadLines(feedLine("a", advice+footer))
			} else {
				lines = append(slices.Clone(lines), feedLine("a", advice+footer))
			}
			for i := range 2 {
				warnings := fmt.Sprint(s.loadLines(lines...).Warnings)
				for _, id := range []string{"b", "c", "d"} {
					want := []string{"ana", "lee"}
					if slices.Contains(night.closed, id) {
						want = []string{"lee"}
						require.True(t, i > 0 || strings.Contains(warnings, `"`+id+`"`), "%s: %s", name, warnings)
					}
					require.Equal(t, want, s.readersOf(id), "%s: %s, stored %v, night %d", name, id, isStored, i)
				}
			}
		}
	}
}

// A leaflet is split off a bundle, which later gives it more. The feed names the bundle on some nights in between, and
// edits the leaflet on some. The twin closes the leaflet on the night that the advice comes, and on no other.
func TestAMergeIsComparedWheneverItBringsTextFromTheOldID(t *testing.T) {
	const public, advice = "Complain within six months of the letter. ", "Counsel advises settling for two million before the trial begins. "
	for seed := range uint64(40) {
		s, r := newSite(t), rand.New(rand.NewPCG(seed, 0))
		s.sendsEndedIDs = true
		s.syncRows("doc:bundle,viewer,user:lee\ndoc:leaflet,viewer,user:ana\ndoc:leaflet,viewer,user:lee\n")
		s.loadLines(feedLine("bundle", public+advice))
		bundle, leaflet := []string{"", feedLine("bundle", advice)}[r.IntN(2)], public
		s.loadLines(bundle, dated(1, feedLine("leaflet", leaflet, "bundle")))
		for night := range r.IntN(4) {
			if r.IntN(2) == 0 {
				leaflet += fmt.Sprint("The office is shut on day ", night, " of the month. ")
			}
			s.loadLines(bundle, dated(1, feedLine("leaflet", leaflet, []string{"bundle"}[:r.IntN(2)]...)))
		}
		require.Equal(t, []string{"ana", "lee"}, s.readersOf("leaflet"), "seed %d", seed)

		leaflet += []string{advice, strings.Replace(advice, "begins", "starts", 1)}[r.IntN(2)]
		night := []string{dated(2, feedLine("leaflet", leaflet, "bundle")), bundle}[:1+r.IntN(2)]
		require.Contains(t, fmt.Sprint(s.loadLines(night...).Warnings), "leaflet", "seed %d", seed)
		require.Equal(t, []string{"lee"}, s.readersOf("leaflet"), "seed %d", seed)

		s.syncRows("doc:bundle,viewer,user:lee\ndoc:leaflet,viewer,user:bob\ndoc:leaflet,viewer,user:lee\n")
		s.loadLines(night...)
		s.loadLines(dated(2, feedLine("leaflet", leaflet+"Write to us at the usual address.", "bundle")))
		require.Equal(t, []string{"bob", "lee"}, s.readersOf("leaflet"), "seed %d", seed)
	}
}

// A claim gets more text, and is merged into a summary, perhaps not for the first time. The twin gets the rows first.
func TestAMergeIsComparedWithTheRowsAndTheTextThatComeWithIt(t *testing.T) {
	folders := []string{"legal", "intranet"}
	for way := range 32 {
		s, twin := newSite(t), newSite(t)
		rows := func(claim int) string {
			return folderViewers + "doc:summary,parent,folder:intranet\ndoc:claim,parent,folder:" + folders[claim%2] + "\n"
		}
		claim := record{id: "claim", text: []string{"facts", "advice"}}
		summary := record{id: "summary", text: []string{"own", "advice", "facts"}[:2+way/4%2], from: []string{"claim"}, day: 2}
		for _, each := range []*site{s, twin} {
			each.sendsEndedIDs = true
			each.importRecords(rows(way), record{id: "claim", text: claim.text[:1+way/16]})
			each.importRecords("", record{id: "summary", text: summary.text[:1], from: summary.from[:way/8%2], day: 1})
		}
		twin.importRecords(rows(way / 2))
		twin.importRecords("", claim)
		twin.importRecords("", summary)
		for range 2 {
			s.importRecords(rows(way/2), summary, claim)
			require.Subset(t, twin.readersOf("summary"), s.readersOf("summary"), "way %d", way)
			if way%4 == 3 {
				require.Equal(t, []string{"ana", "lee"}, s.readersOf("summary"), "way %d", way)
			}
		}
	}
}

func TestOnlyANewTimeMakesASecondMerge(t *testing.T) {
	for day, closes := range map[int]bool{1: false, 2: true} {
		s := newSite(t)
		claim := record{id: "claim", text: list("flood", "pipe"), from: list("intake"), day: 1}
		s.importRecords("doc:intake,viewer,user:lee\ndoc:claim,viewer,user:ana\n", record{id: "intake", text: claim.text})
		s.importRecords("", claim)
		intake := record{id: "intake", text: list("theft", "stock"), from: list("intake"), day: 1}
		s.importRecords("", intake, claim)
		claim.text, claim.day = append(claim.text, "stock"), day
		s.importRecords("", intake, claim)
		require.Equal(t, closes, len(s.readersOf("claim")) == 0, day)
	}
}

func TestARenumberedDocumentMayGetItsOwnTextBack(t *testing.T) {
	const first, second = "Complain within six months of the letter. ", "The office is shut on Friday."
	s := newSite(t)
	s.syncRows("doc:old,viewer,user:lee\ndoc:new,viewer,user:ana\n")
	s.loadLines(feedLine("old", first+second))
	for _, text := range []string{first + second, first, first + second} {
		s.loadLines(feedLine("new", text, "old"))
		require.Equal(t, []string{"ana"}, s.readersOf("new"))
	}
}

func TestALiftByNameGivesAFolderOnlyTextThatLayInIt(t *testing.T) {
	for row, isRefused := range map[string]bool{
		"viewer,user:ana": true, "parent,folder:intranet": true, "parent_walls,folder:legal": true, "parent,folder:legal": false,
	} {
		for way := range 4 {
			from, last := list("advice", "notes", "advice")[way%2:][:2], list("both", "renamed")[way/2]
			s, text := newSite(t), list("settle", "dismiss")
			s.importRecords(folderViewers+"doc:advice,parent,folder:legal\ndoc:notes,"+row+"\n",
				record{id: "advice", text: text[:1]}, record{id: "notes", text: text[1:]})
			for _, line := range []record{{id: "both", text: text, from: from}, {id: "renamed", text: text, from: list("both")}} {
				s.importRecords("", line)
				held, err := importer.ListHeld(t.Context(), s, importer.HeldFilter{Words: list("doc:" + line.id)})
				require.NoError(t, err)
				if line.id == last && importer.CheckLiftByName(t.Context(), s, held) == nil {
					_, err = importer.Lift(t.Context(), s, held)
					require.NoError(t, err)
				}
				if line.id == last {
					assert.Equal(t, !isRefused, slices.Contains(s.readersOf(last), "lee"), "%s %v: %v", row, from, held)
				}
			}
		}
	}
}
