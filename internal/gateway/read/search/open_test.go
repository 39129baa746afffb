package search

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

func TestAWithheldValueCausesNoRefusalForSize(t *testing.T) {
	runScript(t, func(s *script) {
		d := &picketv1.Document{
			Metadata: map[string]string{"amount": "48000"},
			Chunks:   []*picketv1.Chunk{{Text: strings.Repeat(" ", 1<<20)}, {Text: "48000"}},
		}
		s.withheld = fingerprint.AllValues(d)
		const documents = 2 * maxAnswer >> 20
		for i := range documents {
			d.Id = strconv.Itoa(i)
			s.write(d.Id, func(f *file) {
				*f = file{folder: "a", scores: []float32{0.9, 0.1}, blob: s.sealer.Encode(s.latest(), d)}
			})
		}
		s.catchUp()
		for i := range documents {
			s.retract(strconv.Itoa(i), 1)
		}
		require.Empty(t, s.find(&request{Limit: documents, Filter: d.Metadata}))
		found, err := s.service.Search(s.t.Context(), &request{User: "ana", Limit: documents, Filter: d.Metadata, Count: true})
		require.NoError(t, err)
		require.False(t, found.Partial)
		require.Zero(t, found.GetTotal())
	})
}

func TestAnUncheckedValueConfirmsNoGuess(t *testing.T) {
	runScript(t, func(s *script) {
		s.slowToCompare = "x"
		s.put("x", "a", 48000, 0.9, 0.1)
		s.put("y", "b", 7, 0.8, 0.1)
		s.retract("x", 1)
		s.retract("y", 1)
		amount := func(guess string) map[string]string { return map[string]string{"amount": guess} }
		var took []time.Duration
		for _, guess := range []string{"47000", "48000"} {
			began := time.Now()
			want(s, &request{Filter: amount(guess)}, "partial")
			took = append(took, time.Since(began))
			time.Sleep(time.Second)
		}
		require.Equal(t, took[0], took[1], "by the fake clock")
		want(s, &request{Filter: amount("7")}, "y/0 partial")

		t.Log("it concerns only those searches that could filter it")
		want(s, &request{}, "x/0 y/0")
		want(s, &request{Filter: amount("7"), Within: &picketv1.Within{Folders: []string{"b"}}}, "y/0")
		s.move("x", "secret")
		want(s, &request{Filter: amount("48000")}, "")
	})
}

// A clause is retracted from many documents. No search by a value repeats the marking's work on them.
func TestASearchLeavesManyUncheckedValuesToTheMarking(t *testing.T) {
	runScript(t, func(s *script) {
		var many []string
		for i := range 3 * mostCompared {
			many = append(many, "d"+strconv.Itoa(i))
			s.put(many[i], "a", i, 0.9, 0.1)
			s.retract(many[i], 1)
		}
		s.put("y", "b", 7, 0.8)
		seven := map[string]string{"amount": "7"}
		for _, filter := range []map[string]string{seven, {"amount": "-1"}} {
			require.Contains(t, s.find(&request{Filter: filter}), "partial", "whatever it guesses")
		}
		require.LessOrEqual(t, s.compared.Load(), int64(1), "only a winner is compared")
		require.EqualValues(t, 2, s.stoodAside.Load())
		want(s, &request{Filter: seven, Within: &picketv1.Within{Folders: []string{"b"}}}, "y/0")

		s.setDownShard(0)
		require.Contains(t, s.find(&request{Filter: seven}), "partial")
		require.EqualValues(t, 2, s.stoodAside.Load(), "an answer that lacks a shard waits for nothing")
		s.setDownShard(-1)
		time.Sleep(time.Second)

		time.AfterFunc(time.Second, func() {
			for _, doc := range many {
				s.write(doc, func(f *file) { f.isCleared = true })
			}
			s.mirrorAt(pairAt(s.latest()))
		})
		want(s, &request{Filter: seven}, "d7/0 y/0")
	})
}

// titledInDoubt writes so many documents whose titles have the word y, and retracts a chunk of each. Only their text has x.
func titledInDoubt(s *script, count int) (docs []string) {
	s.isFaithful = true
	for i := range count {
		d := &picketv1.Document{Id: "d" + strconv.Itoa(i), Title: "y", Chunks: []*picketv1.Chunk{{Text: "x"}, {Text: "struck"}}}
		s.write(d.Id, func(f *file) {
			*f = file{folder: "a", scores: []float32{0, 0}, retracted: []uint32{1}, blob: s.sealer.Encode(s.latest(), d)}
		})
		docs = append(docs, d.Id)
	}
	s.catchUp()
	return docs
}

func TestAShardThatProposesManyTitlesInDoubtIsToldOfAllAtOnce(t *testing.T) {
	runScript(t, func(s *script) {
		docs := titledInDoubt(s, 1500)
		s.tamper = func(req *wire.ShardSearchRequest) {
			told := len(req.Withheld)
			assert.True(t, told < 32 || told > len(docs)/3, "it was told of %d", told)
		}
		found, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "y", Plain: true, Limit: 50})
		require.NoError(t, err)
		require.Empty(t, found.Results)
		require.False(t, found.Partial)
	})
}

func TestATitleThatIsClearedAfterItsShardWasToldOfTheDoubtCountsAgain(t *testing.T) {
	runScript(t, func(s *script) {
		titledInDoubt(s, 1)
		s.tamper = func(req *wire.ShardSearchRequest) {
			if f := s.states[s.latest()]["d0"]; req.Keywords != nil && len(req.Withheld) > 0 && !f.isCleared {
				f.isCleared = true
				s.states = append(s.states, state{"d0": f})
				s.mirrored, s.indexed = s.latest(), s.latest()
			}
		}
		during := byWords(s, &request{})
		require.False(t, during.Partial)
		require.Equal(t, byWords(s, &request{}).Results[0].Score, during.Results[0].Score)
		require.Equal(t, "y", during.Results[0].Title)
	})
}
