package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

const folderViewers = "folder:legal,viewer,user:lee\nfolder:intranet,viewer,user:lee\nfolder:intranet,viewer,user:ana\n"

// readersOf knows only of users' grants, and of folders that lie in no other.
func (s *site) readersOf(id string) (users []string) {
	for _, row := range s.rows() {
		for _, object := range []string{"doc:" + id, "folder:" + s.folderOf(id)} {
			if user, ok := strings.CutPrefix(row, object+",viewer,user:"); ok {
				users = append(users, user)
			}
		}
	}
	slices.Sort(users)
	return slices.Compact(users)
}

func (s *site) syncRows(rows string) {
	s.t.Helper()
	s.writeText("acl.csv", folderViewers+rows)
	_, err := importer.Sync(s.t.Context(), s, []string{s.path("acl.csv")}, importer.SyncOptions{Source: "acl", AllowUnknown: true, Complete: true})
	require.NoError(s.t, err)
}

func (s *site) loadLines(lines ...string) *importer.Report {
	s.t.Helper()
	s.writeText("feed.jsonl", strings.Join(lines, ""))
	return s.load("feed.jsonl")
}

func feedLine(id, text string, movedFrom ...string) string {
	return fmt.Sprintf(`{"id": %q, "moved_from": %q, "chunks": [{"text": %q}]}`+"\n", id, movedFrom, text)
}

// A feed moves text to an id that is in service, and all its files are then loaded again. The twin knows who could read
// the text. The id has lost its other readers, and is left alone if it had none.
func TestAFeedsMoveToAnIDInServiceOpensNothing(t *testing.T) {
	shapes := []string{"parent,folder:legal", "parent,folder:intranet", "viewer,user:lee", "viewer,user:ana"}
	for seed := range uint64(160) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, r := newSite(t), rand.New(rand.NewPCG(seed, 0))
			s.sendsEndedIDs = true
			from, to, rows := []string{"a", "z", "legal/a"}[r.IntN(3)], "m", ""
			for _, id := range []string{from, to} {
				rows += "doc:" + id + "," + shapes[r.IntN(4)] + "\n"
				if r.IntN(4) == 0 {
					rows += "doc:" + id + "," + shapes[2+r.IntN(2)] + "\n"
				}
			}
			s.syncRows(rows)
			s.loadLines(feedLine(from, "Settle."), feedLine(to, "Complain."))
			allowed, had := s.readersOf(from), s.readersOf(to)
			act := []string{"merge", "merge, and keep the old id", "reuse", "by way of another id", "swap"}[r.IntN(5)]
			night := []string{feedLine(to, "Settle.", from)}
			switch act {
			case "merge, and keep the old id":
				night = append(night, feedLine(from, "Settle."))
			case "reuse":
				s.loadLines(feedLine("n", "Complain.", to))
			case "by way of another id":
				s.loadLines(feedLine("n", "Settle.", from))
				night, allowed = []string{feedLine(to, "Settle.", "n")}, slices.Concat(allowed, s.readersOf("n"))
			case "swap":
				night = []string{dated(1, night[0]), dated(1, feedLine(from, "Complain.", to))}
			}
			isInnocent := !slices.ContainsFunc(had, func(user string) bool { return !slices.Contains(allowed, user) })
			for range 2 {
				s.loadLines(night...)
				for range 2 {
					require.Subset(t, allowed, s.readersOf(to), "%s:\n%s", act, rows)
					if act == "swap" {
						require.Subset(t, had, s.readersOf(from), rows)
					} else if isInnocent && act == "merge, and keep the old id" {
						require.Equal(t, had, s.readersOf(to), rows)
					}
					s.syncRows(rows)
				}
			}
			if !slices.Equal(had, s.readersOf(to)) {
				held, err := importer.ListHeld(t.Context(), s, importer.HeldFilter{})
				require.NoError(t, err)
				require.NotEmpty(t, held)
			}
		})
	}
}

func TestAWithheldHostIsPlacedByANewRow(t *testing.T) {
	const advice, leaflet = "doc:advice,parent,folder:legal\n", "doc:leaflet,parent,folder:intranet\n"
	for folder, nights := range map[string][]string{
		"":         {advice + leaflet, leaflet},
		"legal":    {advice + leaflet, "doc:leaflet,parent,folder:legal\n"},
		"intranet": {advice, leaflet},
	} {
		s := newSite(t)
		s.syncRows(advice + leaflet)
		s.loadLines(feedLine("advice", "Settle."), feedLine("leaflet", "Complain."))
		merged := feedLine("leaflet", "Complain. Settle.", "advice")
		require.Contains(t, fmt.Sprint(s.loadLines(merged).Warnings), "leaflet")
		for _, rows := range nights {
			s.syncRows(rows)
			s.loadLines(merged)
		}
		require.Equal(t, folder, s.folderOf("leaflet"))
	}
}

func TestAFeedKeepsItsDocumentAtTheIDOfARetractedFileThatHasGone(t *testing.T) {
	for _, history := range []string{"retract, delete", "delete, retract", "retract"} {
		s := newSite(t)
		s.write("hb/a.md", "handbook")
		s.write("hb/memo.md", "memo")
		s.load("hb")
		for act := range strings.SplitSeq(history, ", ") {
			switch act {
			case "retract":
				require.NoError(t, s.Retract("hb/memo.md"))
			case "delete":
				s.remove("hb/memo.md")
			}
			s.load("hb")
		}
		s.loadLines(feedLine("hb/memo.md", "Lorry"))
		_, err := s.try(importer.Options{Reinstate: true}, "feed.jsonl")
		require.NoError(t, err)
		s.remove("hb/memo.md")
		s.load("hb")
		_, isServed := s.live()["hb/memo.md"]
		require.Equal(t, history != "retract", isServed, history)
	}
}

func TestASplitThatIsNamedEveryNightBringsBackNoLiftedWall(t *testing.T) {
	s := newSite(t)
	s.loadLines(feedLine("whole", "Cargo. Transit."))
	s.relate("doc:whole", "blocked", "user:ben")
	parts := []string{feedLine("a", "Cargo.", "whole"), feedLine("b", "Transit.", "whole")}
	s.loadLines(parts...)
	require.Subset(t, s.rows(), []string{"doc:a,blocked,user:ben", "doc:b,blocked,user:ben"})
	s.liftWall("doc:a")
	s.liftWall("doc:b")
	lifted := s.rows()
	s.loadLines(parts...)
	require.Equal(t, lifted, s.rows())
}
