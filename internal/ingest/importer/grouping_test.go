package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A record is a line of a feed, with the names of its paragraphs.
type record struct {
	id         string
	text, from []string
	hasExpired bool
	// day is that of its moved_at, counted from 1.
	day int
}

func dayOfMove(day int) *timestamppb.Timestamp {
	return timestamppb.New(time.Date(2026, time.January, day, 0, 0, 0, 0, time.UTC))
}

// dated gives a line of JSON a moved_at.
func dated(day int, line string) string {
	return fmt.Sprintf(`{"moved_at": %q, %s`, dayOfMove(day).AsTime().Format(time.DateOnly), line[1:])
}

func (r record) document() *picketv1.Document {
	doc := &picketv1.Document{Id: r.id, MovedFrom: r.from}
	for _, name := range r.text {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: prose(name)})
	}
	if r.day > 0 {
		doc.MovedAt = dayOfMove(r.day)
	}
	if r.hasExpired {
		doc.ExpiresAt = &timestamppb.Timestamp{Seconds: 1e9}
	}
	return doc
}

func (s *site) importRecords(rows string, records ...record) {
	s.t.Helper()
	var lines []byte
	for _, r := range records {
		line, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(r.document())
		require.NoError(s.t, err)
		lines = append(append(lines, line...), '\n')
	}
	var files []string
	for name, text := range map[string]string{"feed.jsonl": string(lines), "acl.csv": rows} {
		if text != "" {
			s.writeText(name, text)
			files = append(files, name)
		}
	}
	s.load(files...)
}

func (s *site) putRecords(records ...record) {
	s.t.Helper()
	req := &picketv1.PutDocumentsRequest{Load: &picketv1.Load{ReportsEnded: s.sendsEndedIDs}}
	for _, r := range records {
		req.Documents = append(req.Documents, r.document())
	}
	_, err := s.PutDocuments(s.t.Context(), req)
	require.NoError(s.t, err)
}

// paragraphs lists what is served, as "id paragraph". Every expiry has passed.
func (s *site) paragraphs() (served []string) {
	for id, doc := range s.live() {
		for _, chunk := range doc.GetContent().GetChunks() {
			if name, _, ok := strings.Cut(chunk.GetText(), " "); ok && doc.GetExpiresAt() == nil {
				served = append(served, id+" "+name)
			}
		}
	}
	slices.Sort(served)
	return served
}

func (s *site) closeSomehow(way int, id string) {
	switch way {
	case 0:
		require.NoError(s.t, s.Retract(id))
	case 1:
		require.NoError(s.t, s.SetExpiry(id, new(int64(1))))
	case 2:
		s.relate("doc:"+id, "blocked", "user:ben")
	case 3:
		require.NoError(s.t, s.Retract(id, 0))
	}
}

// randomNight renumbers and merges some of six ids. Its lines have the givers first.
func randomNight(r *rand.Rand) (stored, night []record) {
	texts := map[string][]string{}
	for i := range 6 {
		id := fmt.Sprint("id", i)
		line, isStored := record{id: id}, i == 0 || r.IntN(2) == 0
		if isStored {
			line.text = []string{id + "first", id + "second"}
			stored = append(stored, line)
		}
		if i > 0 && r.IntN(5) > 0 {
			line.from, line.day = []string{fmt.Sprint("id", max(0, i-1-r.IntN(4)/3))}, i
			line.text = slices.Concat(line.text, texts[line.from[0]])
		}
		if i > 0 && (len(line.text) == 0 || r.IntN(4) == 0) {
			line.text = slices.Concat(line.text, []string{id + "new"})
		}
		if texts[id], line.hasExpired = line.text, r.IntN(12) == 0; i > 0 {
			night = append(night, line)
		}
	}
	return stored, night
}

// randomFolders returns the rows of two nights. The second may file more ids under legal.
func randomFolders(r *rand.Rand) (before, after string) {
	rows := [2]string{folderViewers, folderViewers}
	for i := range 6 {
		closedFrom := r.IntN(8)
		for night := range rows {
			folder := "intranet"
			if night >= closedFrom {
				folder = "legal"
			}
			rows[night] += fmt.Sprintf("doc:id%d,parent,folder:%s\n", i, folder)
		}
	}
	return rows[0], rows[1]
}

// refiledFolders is randomFolders for a feed that also opens ids, and has no row for one until it loads it.
func refiledFolders(r *rand.Rand, stored []record) (before, after string) {
	before, after = folderViewers, folderViewers
	folders := []string{"intranet", "legal"}
	for _, line := range stored {
		before += fmt.Sprintf("doc:%s,parent,folder:%s\n", line.id, folders[r.IntN(2)])
	}
	for i := range 6 {
		after += fmt.Sprintf("doc:id%d,parent,folder:%s\n", i, folders[r.IntN(2)])
	}
	return before, after
}

// The twin gets the rows, and then one line at a time, givers first. Then both close one more id.
// A row that files a new id in an open folder is the feed's own word: see the next test.
func TestAFeedEndsNoMoreOpenHoweverItsLinesAreGrouped(t *testing.T) {
	seeds := []uint64{249, 444, 499, 566, 1315, 1402} // rare shapes
	for seed := range uint64(150) {
		seeds = append(seeds, seed)
	}
	const firstRefiled = 10_000
	for seed := range uint64(150) {
		seeds = append(seeds, firstRefiled+2*seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, s, twin, isImport := rand.New(rand.NewPCG(seed, 0)), newSite(t), newSite(t), seed%2 == 0
			stored, night := randomNight(r)
			closed, way := stored[r.IntN(len(stored))].id, r.IntN(6)
			before, after := randomFolders(r)
			if seed >= firstRefiled {
				before, after = refiledFolders(r, stored)
			}
			for _, each := range []*site{s, twin} {
				each.sendsEndedIDs = true
				each.importRecords(before, stored...)
				each.closeSomehow(way, closed)
			}
			if isImport {
				twin.importRecords(after)
			}
			for _, line := range night {
				if isImport {
					twin.importRecords("", night[:1+slices.IndexFunc(night, func(r record) bool { return r.id == line.id })]...)
				} else {
					twin.putRecords(line)
				}
			}
			r.Shuffle(len(night), func(i, j int) { night[i], night[j] = night[j], night[i] })
			size := 1 + r.IntN(len(night))
			if isImport {
				s.importRecords(after, night...)
			} else {
				for batch := range slices.Chunk(night, size) {
					s.putRecords(batch...)
				}
			}
			for range 2 {
				t.Log(stored, "closed", closed, way, "night", night, "in batches of", size)
				require.Subset(t, twin.paragraphs(), s.paragraphs())
				for id := range s.live() {
					// Lee may read both folders, and so all the text, even where the twin has closed an id to everybody.
					require.Subset(t, append(twin.readersOf(id), "lee"), s.readersOf(id), "%s\n%s\n%s", id, before, after)
					if wall := "doc:" + id + ",blocked,user:ben"; slices.Contains(twin.rows(), wall) {
						require.Contains(t, s.rows(), wall)
					}
				}
				closed, way = night[r.IntN(len(night))].id, r.IntN(3)
				s.closeSomehow(way, closed)
				twin.closeSomehow(way, closed)
			}
		})
	}
}

// A current row for a new id is the word of the feed that placed the old one, which could as well have opened that.
// It says nothing of what somebody else has placed.
func TestOnlyTheFeedThatFiledTextAwayOpensItUnderANewID(t *testing.T) {
	for _, from := range [][]string{{"a"}, {"a", "b"}} {
		for _, placer := range []string{"the feed", "another feed", "a person"} {
			s, rows, closing := newSite(t), folderViewers+"doc:b,parent,folder:intranet\n", "doc:a,parent,folder:legal\n"
			switch placer {
			case "the feed":
				rows += closing
			case "another feed":
				s.syncRows(closing)
			default:
				s.relate("doc:a", "parent", "folder:legal")
			}
			s.importRecords(rows, record{id: "a", text: []string{"a"}}, record{id: "b", text: []string{"b"}})
			for range 2 {
				s.importRecords(rows+"doc:new,parent,folder:intranet\n", record{id: "new", text: from, from: from})
				require.Equal(t, placer == "the feed", slices.Contains(s.readersOf("new"), "ana"), "%s, from %v", placer, from)
			}
		}
	}
}
