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

// A queueFeed has a claim at each of the ids r0, r1 and so on. Every night it repeats the move that each id has had last.
type queueFeed struct {
	*site
	// text is that of a claim at a place, on a night.
	text   func(claim, place, night int) string
	claims []int
	from   [][]string
	days   []int
	nights int
	// omitted has the places that the feed leaves out.
	omitted []int
}

const queuePlaces = 42

func newQueueFeed(t *testing.T, text func(claim, place, night int) string, claims ...int) *queueFeed {
	f := &queueFeed{site: newSite(t), text: text, claims: claims, from: make([][]string, queuePlaces), days: make([]int, queuePlaces)}
	rows := "folder:open,viewer,user:ana\n"
	for i := range queuePlaces {
		rows += fmt.Sprintf("doc:r%d,parent,folder:open\n", i)
	}
	f.syncRows(rows)
	f.loadLines(f.lines(true)...)
	return f
}

func (f *queueFeed) lines(hasTimes bool) (lines []string) {
	for i, claim := range f.claims {
		line := feedLine(fmt.Sprint("r", i), f.text(claim, i, f.nights), f.from[i]...)
		if hasTimes && f.days[i] > 0 {
			line = dated(f.days[i], line)
		}
		if !slices.Contains(f.omitted, i) {
			lines = append(lines, line)
		}
	}
	return lines
}

// night loads the claims at their new places. If some have moved, it first does so without times, which must be refused.
func (f *queueFeed) night(options importer.Options, claims ...int) {
	f.t.Helper()
	f.nights++
	hasMoved := false
	for i, claim := range claims {
		if was := slices.Index(f.claims, claim); was != i {
			f.from[i], f.days[i], hasMoved = nil, f.nights, true
			if was >= 0 {
				f.from[i] = list(fmt.Sprint("r", was))
			}
		}
	}
	if f.claims = claims; hasMoved {
		f.refuses(f.lines(false)...)
	}
	f.writeText("feed.jsonl", strings.Join(f.lines(true), ""))
	_, err := f.try(options, "feed.jsonl")
	require.NoError(f.t, err)
}

// refuses requires an import of some lines to fail, to say how to go on, and to change nothing.
func (s *site) refuses(lines ...string) {
	s.t.Helper()
	rows, live := s.rows(), fmt.Sprint(s.live())
	s.writeText("feed.jsonl", strings.Join(lines, ""))
	_, err := s.try(importer.Options{}, "feed.jsonl")
	require.ErrorContains(s.t, err, "moved_at")
	require.Equal(s.t, rows, s.rows())
	require.Equal(s.t, live, fmt.Sprint(s.live()))
}

// hidden returns the places of which ana can't read all.
func (f *queueFeed) hidden() (places []int) {
	live, rows := f.live(), f.rows()
	for i := range f.claims {
		id := fmt.Sprint("r", i)
		doc := live[id]
		if doc == nil || doc.GetExpiresAt() != nil || len(doc.GetRetractedChunks()) > 0 ||
			slices.Contains(rows, "doc:"+id+",blocked,user:ana") || !slices.Contains(rows, "doc:"+id+",parent,folder:open") {
			places = append(places, i)
		}
	}
	return places
}

func (f *queueFeed) close(how string, place int) {
	id := fmt.Sprint("r", place)
	if strings.Contains(how, "wall") {
		f.relate("doc:"+id, "blocked", "user:ana")
	}
	switch {
	case strings.Contains(how, "chunk"):
		require.NoError(f.t, f.Retract(id, 0))
	case how == "retraction":
		require.NoError(f.t, f.Retract(id))
	case how == "expiry":
		require.NoError(f.t, f.SetExpiry(id, new(int64(1))))
	}
}

func nameOf(n int) string {
	r, letters := rand.New(rand.NewPCG(uint64(n), 1)), []byte("N")
	for range 6 {
		letters = append(letters, byte('a'+r.IntN(26)))
	}
	return string(letters)
}

func upTo(n int) (claims []int) {
	for i := range n {
		claims = append(claims, i+1)
	}
	return claims
}

// queueTexts are records of which a comparison can't tell an edit from a move.
var queueTexts = map[string]func(claim, place, night int) string{
	"countdown": func(claim, _, night int) string {
		return fmt.Sprintf("The policy of %s covers the house and the garden. It has %d days left to run.", nameOf(claim), 1200+claim-night)
	},
	"figures and a changing word": func(claim, _, night int) string {
		return fmt.Sprintf("The claim of %[1]s for water damage has been open for %[2]d days. Its reserve now stands at %[3]d euros. "+
			"%[1]s reported a burst pipe in the cellar of the house. The claim is with the %[4]s.",
			nameOf(claim), night+7*claim+3, 1000+313*claim+10*night, nameOf(100+night))
	},
	"footer": func(claim, _, night int) string {
		return fmt.Sprintf("The claim of %s for water damage has been open for %d days. Ask the claims desk about anything in this record.",
			nameOf(claim), night+7*claim+3)
	},
	"clerks and a citation": func(claim, place, night int) string {
		return fmt.Sprintf("Claim C%d of %s has a reserve of %d euros. This place is handled by clerk %s on extension %d. See also C%d.",
			4000+claim, nameOf(claim), 10000+313*claim+17*night, nameOf(200+place), 2000+place, 4000+claim-1)
	},
	"long form": func(claim, place, night int) string {
		text := fmt.Sprintf("Claim C%d has a reserve of %d euros. It is handled by clerk %s.", 4000+7*claim, 711*claim+night, nameOf(200+place))
		for i := range 1200 {
			text += " " + nameOf(1000+i) + strings.Repeat(".", (i%12)/11)
		}
		return text
	},
}

func TestARepeatedShiftMovesNothingAndALaterOneMovesAll(t *testing.T) {
	for name, text := range queueTexts {
		for _, how := range list("wall", "retraction", "expiry", "wall and chunk") {
			t.Run(name+", "+how, func(t *testing.T) {
				t.Parallel()
				claims, closed := upTo(12), []int{3, 8}
				f := newQueueFeed(t, text, claims[1:]...)
				f.night(importer.Options{}, claims...)
				for _, place := range closed {
					f.close(how, place)
				}
				for night := range 4 {
					if night == 2 && how == "retraction" {
						f.omitted = closed
					}
					f.night(importer.Options{}, claims...)
					require.Equal(t, closed, f.hidden(), "night %d", night)
					f.refusesIfChanged()
				}
				f.omitted = nil
				for shift := 1; shift <= 2; shift++ {
					claims = slices.Insert(slices.Clone(claims), 0, 20+shift)
					f.night(importer.Options{}, claims...)
					closed = slices.Sorted(slices.Values(append(closed, 3+shift, 8+shift)))
					require.Equal(t, closed, f.hidden(), "shift %d", shift)
				}
			})
		}
	}
}

// refusesIfChanged requires tomorrow's edits to be refused if they repeat the moves without their times.
func (f *queueFeed) refusesIfChanged() {
	f.t.Helper()
	f.nights++
	f.refuses(f.lines(false)...)
	f.nights--
}

func TestRestrictionsFollowOneClaimThatMovesOnePlace(t *testing.T) {
	for name, text := range queueTexts {
		for _, how := range list("wall", "retraction", "expiry") {
			claims := []int{7, 2, 9, 0, 5, 11, 3, 8, 1, 10, 6, 4}
			f := newQueueFeed(t, text, claims[1:]...)
			f.night(importer.Options{}, claims...)
			f.close(how, 4)
			claims = slices.Concat(claims[:4], []int{504, claims[4]}, claims[6:])
			f.night(importer.Options{}, claims...)
			require.Equal(t, []int{4, 5}, f.hidden(), "%s, %s", name, how)
		}
	}
}

func TestAWallPassesThroughRetractedIDs(t *testing.T) {
	claims := upTo(14)
	f := newQueueFeed(t, queueTexts["figures and a changing word"], claims[3:]...)
	f.night(importer.Options{}, claims[2:]...)
	f.close("wall", 3)
	for _, place := range []int{4, 5, 6} {
		f.close("retraction", place)
	}
	for _, first := range []int{2, 2, 1, 0} {
		f.night(importer.Options{}, claims[first:]...)
	}
	f.night(importer.Options{Reinstate: true}, claims...)
	require.Equal(t, []int{3, 4, 5}, f.hidden())
}

func TestAShiftThatIsNamedANightLateMovesEachWallOnePlace(t *testing.T) {
	f := newQueueFeed(t, func(claim, _, _ int) string { return prose(fmt.Sprint(claim)) }, upTo(10)...)
	var due []string
	for i := range 10 {
		f.relate(fmt.Sprint("doc:r", i), "blocked", fmt.Sprint("user:u", i))
		due = append(due, fmt.Sprintf("doc:r%d,blocked,user:u%d", i, i), fmt.Sprintf("doc:r%d,blocked,user:u%d", i+1, i))
	}
	shifted := slices.Insert(upTo(10), 0, 0)
	f.claims = shifted
	f.loadLines(f.lines(false)...)
	f.claims = upTo(10)
	f.night(importer.Options{}, shifted...)
	require.ElementsMatch(t, due, f.wallRows())
	require.Empty(t, f.heldByGiver())
}

// A file has given a summary its facts, and later gives it advice that five letters quote.
func TestAdviceThatIsMergedAgainNeedsATime(t *testing.T) {
	for _, first := range [][]record{
		{{id: "file", text: list("own", "facts")}},
		{{id: "file", text: list("facts")}, {id: "summary", text: list("own")}},
	} {
		s := newSite(t)
		s.importRecords("doc:file,viewer,user:ben\ndoc:summary,viewer,user:ben\n", first...)
		summary := record{id: "summary", text: list("own", "facts"), from: list("file")}
		s.importRecords("", summary)
		s.relate("doc:summary", "viewer", "user:ana")
		others := []record{{id: "file", text: list("notes", "advice")}}
		for i := range 5 {
			others = append(others, record{id: fmt.Sprint("letter", i), text: list(fmt.Sprint("reinsurer", i), "advice")})
		}
		s.importRecords("", append(others, summary)...)
		require.Equal(t, list("ana", "ben"), s.readersOf("summary"))

		summary.text = append(summary.text, "advice")
		require.ErrorContains(t, s.tryRecords(append(others, summary)...), `"file" to "summary". Give each a moved_at`)
		require.NotContains(t, s.paragraphs(), "summary advice")
		summary.day = 1
		s.importRecords("", append(others, summary)...)
		require.Contains(t, s.paragraphs(), "summary advice")
		require.Equal(t, list("ben"), s.readersOf("summary"))
	}
}

func TestARefusedLoadStillRestrictsAndOpensNothing(t *testing.T) {
	s := newSite(t)
	s.importRecords("doc:a,viewer,user:lee\n", record{id: "a", text: list("a")}, record{id: "b", text: list("b")}, record{id: "other", text: list("other")})
	s.writeText("acl.csv", "doc:a,viewer,user:ana\ndoc:b,blocked,user:lee\n")
	s.writeText("feed.jsonl", feedLine("b", "First.", "a")+feedLine("c", "Second.", "b")+
		`{"id": "other", "expires_at": "2020-01-01", "chunks": [{"text": "Edited."}]}`)
	_, err := s.try(importer.Options{}, "feed.jsonl", "acl.csv")
	require.ErrorContains(t, err, `"b". Give each of those documents a moved_at`)
	require.Equal(t, list("a a", "b b"), s.paragraphs())
	require.Equal(t, list("lee"), s.readersOf("a"))
	require.Equal(t, list("doc:b,blocked,user:lee"), s.wallRows())
}

func TestAShiftOfSeveralRequestsMovesEachRestrictionOnePlace(t *testing.T) {
	const ids = 2100
	for _, isRing := range []bool{false, true} {
		s := newSite(t)
		var stored, night []string
		for i := range ids {
			to := i + 1
			if isRing {
				to %= ids
			}
			text := fmt.Sprint("Claim ", i)
			stored, night = append(stored, feedLine(fmt.Sprint(i), text)), append(night, dated(1, feedLine(fmt.Sprint(to), text, fmt.Sprint(i))))
		}
		s.loadLines(stored...)
		for i := 50; i < ids; i += 100 {
			s.closeSomehow(1, fmt.Sprint(i))
			s.closeSomehow(2, fmt.Sprint(i))
		}
		s.loadLines(night...)
		closings := s.closings()
		for i := range ids {
			require.Len(t, closings[fmt.Sprint(i)], map[int]int{50: 2, 51: 2}[i%100], i)
		}
	}
}

// A record gains a sentence that has been retracted from the next document at its old id.
func TestANewMoveHoldsBackTheRetractedTextOfItsOldID(t *testing.T) {
	for _, how := range list("retraction", "chunk") {
		offer := 4
		f := newQueueFeed(t, func(claim, place, _ int) string {
			if place == 4 {
				return prose(fmt.Sprint("offer", offer))
			}
			return prose(fmt.Sprint("offer", place))
		}, upTo(6)[1:]...)
		f.night(importer.Options{}, upTo(6)...)
		f.close(how, 3)
		offer = 77
		f.night(importer.Options{}, upTo(6)...)
		require.Equal(t, []int{3}, f.hidden(), how)
		offer = 3
		f.refusesIfChanged()
		f.days[4] = f.nights + 1
		f.night(importer.Options{}, upTo(6)...)
		require.Equal(t, []int{3, 4}, f.hidden(), how)
	}
}
