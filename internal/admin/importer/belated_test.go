package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each id is merged into the next, a line a night in any order. Id 0 is legal's, and its text goes only as far as reach.
func TestMergesInAnyOrderCloseJustTheIDsThatHaveClosedText(t *testing.T) {
	for seed := range uint64(80) {
		r, s, rows := rand.New(rand.NewPCG(seed, 0)), newSite(t), folderViewers+"doc:0,parent,folder:legal\n"
		reach, isNew, repeats := 1+r.IntN(3), r.IntN(3) == 0, r.IntN(2) == 0
		stored, text := []record{{id: "0", text: []string{"secret"}}}, []string{"secret"}
		var lines []record
		for i := 1; i < 4; i++ {
			own := record{id: fmt.Sprint(i), text: []string{fmt.Sprint("text", i)}}
			if i > 1 || !isNew {
				stored, rows = append(stored, own), rows+"doc:"+own.id+",parent,folder:intranet\n"
			}
			if text = slices.Concat(text, own.text); i == reach+1 {
				text = text[1:]
			}
			lines = append(lines, record{id: own.id, text: text, from: []string{fmt.Sprint(i - 1)}})
		}
		s.importRecords(rows, stored...)
		order := r.Perm(len(lines))
		var night []record
		for _, i := range order {
			if night = append(night, lines[i]); !repeats {
				night = night[len(night)-1:]
			}
			s.importRecords("", night...)
		}
		for i, line := range lines {
			if i < reach {
				require.NotContains(t, s.readersOf(line.id), "ana", "seed %d: %v %v %v %v", seed, line, order, isNew, repeats)
			} else if order[2] == 0 && !isNew { // otherwise it may have taken text from an id that was closed by then
				require.Contains(t, s.readersOf(line.id), "ana", "seed %d: %v %v %v %v", seed, line, order, isNew, repeats)
			}
		}
	}
}

func TestAShiftWithAHeaderOrFooterKeepsTheReadersAfterARetractedID(t *testing.T) {
	for way := range 8 {
		s, header, footer := newSite(t), []string{"header"}[:way%2], [][]string{nil, {"footer"}, {"long", "footer", "text"}, {"second"}}[way/2]
		first, isOfFirst := []string{"first", "second"}, way/2 == 3
		s.importRecords(folderViewers+"doc:a,parent,folder:legal\ndoc:b,parent,folder:intranet\ndoc:c,parent,folder:intranet\n",
			record{id: "a", text: first}, record{id: "b", text: []string{"firm"}}, record{id: "c", text: []string{"own"}})
		require.NoError(t, s.Retract("a"))
		if isOfFirst {
			first = first[:1]
		}
		s.importRecords("", record{id: "b", text: slices.Concat(header, first, footer), from: []string{"a"}},
			record{id: "c", text: slices.Concat(header, []string{"firm"}, footer), from: []string{"b"}})
		require.Equal(t, !isOfFirst, slices.Contains(s.readersOf("c"), "ana"), way)
		require.Equal(t, !isOfFirst, slices.Contains(s.paragraphs(), "c firm"), way)
	}
}

func TestAShiftOverTwoNightsClosesAnIDThatTookOneSentenceEarly(t *testing.T) {
	s, closed := newSite(t), []string{"first", "second"}
	s.importRecords(folderViewers+"doc:a,parent,folder:legal\ndoc:b,parent,folder:intranet\ndoc:c,parent,folder:intranet\n",
		record{id: "a", text: closed}, record{id: "b", text: []string{"firm"}}, record{id: "c", text: []string{"own"}})
	s.importRecords("", record{id: "c", text: []string{"firm", "second"}, from: []string{"b"}})
	s.importRecords("", record{id: "b", text: closed, from: []string{"a"}})
	require.NotContains(t, s.readersOf("c"), "ana")
}

// c names b before b names a, and b changes in between. The twin closes c and d just if they have a's own text.
func TestMergesInReverseCloseWhateverHappensInBetween(t *testing.T) {
	for seed := range uint64(120) {
		r, s := rand.New(rand.NewPCG(seed, 1)), newSite(t)
		secret, footer := []string{"secret", "advice"}, []string{"footer"}[:r.IntN(2)]
		night := func(id string, from []string, text ...[]string) {
			lines := []record{{id: id, from: from, text: append(slices.Concat(text...), footer...)}}
			for i := range 5 * len(footer) {
				lines = append(lines, record{id: fmt.Sprint(i), text: []string{"other", "footer"}})
			}
			s.importRecords("", lines...)
		}
		public, taken := []string{"public"}, secret[:r.IntN(3)]
		s.importRecords(folderViewers + "doc:a,parent,folder:legal\n" +
			"doc:b,parent,folder:intranet\ndoc:c,parent,folder:intranet\ndoc:d,parent,folder:intranet\n")
		night("a", nil, secret)
		if r.IntN(4) > 0 || len(footer) > 0 { // a new id would get even its footer from a
			night("b", nil, public)
		}
		night("c", nil, list("own"))
		night("d", nil, list("last"))
		night("c", list("b"), list("own"), public, taken)
		night("d", list("c"), list("last", "own"), public, taken)
		var early, between []string
		for i := range r.IntN(4) {
			step := list("edit", "gain", "edit c")[r.IntN(3)]
			switch between = append(between, step); step {
			case "edit":
				public = append(public, fmt.Sprint("edit", i))
			case "gain":
				early = secret
			default:
				night("c", nil, list("own", "public", fmt.Sprint("more", i)), taken)
			}
			night("b", nil, public, early)
		}
		for range 2 {
			night("b", list("a"), public, secret)
			for _, id := range list("c", "d") {
				require.Equal(t, len(taken) == 0, slices.Contains(s.readersOf(id), "ana"), "seed %d: %s %v %v", seed, id, between, footer)
			}
		}
	}
}

func TestAMoveToAReusedIDSparesThoseThatHaveLeftIt(t *testing.T) {
	s := newSite(t)
	s.importRecords("doc:a,viewer,user:lee\ndoc:intake,viewer,user:lee\ndoc:claim,viewer,user:ana\n",
		record{id: "intake", text: list("form", "flood", "stock")}, record{id: "a", text: list("form", "theft", "stock")})
	s.importRecords("", record{id: "claim", text: list("form", "flood", "stock"), from: list("intake")})
	s.importRecords("", record{id: "intake", text: list("form", "hail")})
	s.importRecords("", record{id: "intake", text: list("form", "theft", "stock"), from: list("a")})
	require.Equal(t, list("ana"), s.readersOf("claim"))
}

func TestARetractionOrExpiryFollowsMergesInReversePastAnEdit(t *testing.T) {
	for way := range 4 {
		s, taken := newSite(t), list("own", "public", "secret")[:2+way/2]
		s.importRecords("", record{id: "a", text: list("secret")}, record{id: "b", text: list("public")}, record{id: "c", text: list("own")})
		s.closeSomehow(way%2, "a")
		s.importRecords("", record{id: "c", text: taken, from: list("b")})
		s.importRecords("", record{id: "b", text: list("public", "edit")})
		s.importRecords("", record{id: "b", text: list("public", "edit", "secret"), from: list("a")})
		require.NotContains(t, s.paragraphs(), "c secret", way)
		require.Equal(t, way < 2, slices.Contains(s.paragraphs(), "c own"), way)
	}
}

// The twin closes c just if it has any of a's own text, whether the feed has all documents or only the changed ones.
func TestALateNamedMergeSparesATakerWithOnlyTheFooter(t *testing.T) {
	for seed := range uint64(40) {
		r, s := rand.New(rand.NewPCG(seed, 2)), newSite(t)
		secret, footer := list("secret", "advice", "sum"), list("footer", "terms", "address", "notice")[:1+r.IntN(4)]
		taken, isFull, isSplit := secret[:r.IntN(2)*(1+r.IntN(3))], r.IntN(3) == 0, r.IntN(2) == 0
		line := func(id string, from []string, text ...[]string) record {
			return record{id: id, from: from, text: append(slices.Concat(text...), footer...)}
		}
		var others []record
		for i := range 6 {
			others = append(others, line(fmt.Sprint(i), nil, list(fmt.Sprint("other", i))))
		}
		s.importRecords(folderViewers+"doc:a,parent,folder:legal\ndoc:b,parent,folder:intranet\ndoc:c,parent,folder:intranet\n",
			append(others, line("a", nil, secret), line("b", nil, list("public")))...)
		if !isFull {
			others = nil
		}
		if !isSplit {
			s.importRecords("", line("c", nil, list("own")))
		}
		s.importRecords("", append(others, line("c", list("b"), list("own", "public"), taken))...)
		s.importRecords("", append(others, line("b", nil, list("public"), secret))...)
		for range 2 {
			s.importRecords("", append(others, line("b", list("a"), list("public"), secret))...)
			require.NotContains(t, s.readersOf("b"), "ana", seed)
			require.Equal(t, len(taken) == 0, slices.Contains(s.readersOf("c"), "ana"), seed)
		}
	}
}

// The twin is the feed that names the split only once.
func TestARepeatedSplitTakesNothingFromALaterMerge(t *testing.T) {
	for way := range 32 {
		closure, taken, namesOnce, staysInFeed := way%4, list("secret")[:way/4%2], way/8%2 == 0, way/16 == 0
		history := func(repeated []string) (isWalled bool, served []string) {
			s, closed := newSite(t), record{id: "a", text: list("secret", "advice")}
			s.importRecords("doc:a,viewer,user:ben\ndoc:b,viewer,user:ben\ndoc:c,viewer,user:ben\n", closed, record{id: "b", text: list("rest", "part")})
			s.closeSomehow(closure, "a")
			part := record{id: "c", text: append(list("part"), taken...), from: list("b")}
			s.importRecords("", record{id: "b", text: list("rest")}, part)
			part.from = repeated
			night := []record{{id: "b", text: list("rest", "secret", "advice"), from: list("a")}, part}
			if staysInFeed {
				night = append(night, closed)
			}
			for range 3 {
				if s.importRecords("", night...); namesOnce {
					night[0].from = nil
				}
			}
			return slices.Contains(s.rows(), "doc:c,blocked,user:ben"), s.paragraphs()
		}
		isWalled, served := history(list("b"))
		require.Equal(t, closure == 2 && len(taken) > 0, isWalled, way)
		if _, want := history(nil); len(taken) == 0 {
			require.Equal(t, want, served, way)
		}
	}
}

func TestARetractionOrExpiryFollowsMergesInReverseThatAreNamedLate(t *testing.T) {
	for seed := range uint64(60) {
		r, s := rand.New(rand.NewPCG(seed, 3)), newSite(t)
		secret, footer := list("secret", "advice")[:1+r.IntN(2)], list("footer", "terms", "address")[:r.IntN(4)]
		way, taken, public := []int{0, 1, 3}[r.IntN(3)], secret[:r.IntN(2)*len(secret)], list("public")
		night := func(id string, from []string, text ...[]string) {
			s.importRecords("", record{id: id, from: from, text: append(slices.Concat(text...), footer...)})
		}
		night("a", nil, secret)
		night("b", nil, public)
		night("c", nil, list("own"))
		s.closeSomehow(way, "a")
		night("c", list("b"), list("own"), public, taken)
		night("d", list("c"), list("last", "own"), public, taken)
		for i := range 1 + r.IntN(2) {
			night("b", nil, public, secret)
			public = append(public, list(fmt.Sprint("edit", i))[:r.IntN(2)]...)
		}
		for range 2 {
			night("b", list("a"), public, secret)
			for _, id := range list("c", "d") {
				require.NotContains(t, s.paragraphs(), id+" secret", "seed %d, way %d", seed, way)
				require.Equal(t, len(taken) == 0 || way == 3, slices.Contains(s.paragraphs(), id+" own"), "seed %d, way %d", seed, way)
			}
		}
	}
}
